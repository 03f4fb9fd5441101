"""Further connections for a large upload, since one is encrypted, and decrypted, by a single thread."""

from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import suppress

import pyarrow as pa
from pyarrow import flight

from corrow import workers


class Lane:
    """A stream that writes one batch at a time, on another thread."""

    def __init__(self, connect: Callable[[], flight.FlightStreamWriter]) -> None:
        self._writer = workers.submit(connect)
        self._writing: Future[object] = self._writer

    def settle(self) -> None:
        """Waits until the lane is open and its last batch has gone. Raises what either of them raised."""
        self._writing.result()

    def write(self, batch: pa.RecordBatch) -> None:
        """Comes after `settle`."""
        self._writing = workers.submit(lambda: self._writer.result().write_batch(batch))

    def close(self) -> None:
        wait([self._writing])
        if self._writer.exception() is None:
            with suppress(pa.ArrowException, flight.FlightError, OSError):
                self._writer.result().close()
