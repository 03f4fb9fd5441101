"""Batches as they come from the cluster, for a loop or for any library that takes Arrow streams."""

import threading
from collections.abc import Callable, Generator, Iterator
from contextlib import closing
from functools import partial
from typing import NamedTuple

import pyarrow as pa

from corrow import interrupts, workers
from corrow.origin import Origin

Batches = Generator[pa.RecordBatch, None, None]


class Position(NamedTuple):
    """How far an answer has been read."""

    rows: int = 0
    cursor: str | None = None  # Of a search.


# Each batch, which may be empty, with the position after it.
Steps = Generator[tuple[pa.RecordBatch, Position], None, None]


class Stream(Iterator[pa.RecordBatch]):
    """After an error or an interrupt, a loop goes on with the first row that has not come.

    Its answer never changes, so each library that scans it gets all rows, however often it does so.
    """

    def __init__(
        self,
        read_from: Callable[[Position], Steps],
        schema: Callable[[], pa.Schema],
        origin: Origin | None = None,
    ) -> None:
        self.origin = origin
        self._read_from, self._schema = read_from, schema
        self._position: Position | None = Position()  # None once it has ended.
        self._steps: Steps | None = None  # Only if they go on from the position.
        self._lock = threading.Lock()

    @staticmethod
    def of_rows(
        from_row: Callable[[int], Batches], schema: pa.Schema, origin: Origin | None = None
    ) -> "Stream":
        return Stream(partial(_counted, from_row), lambda: schema, origin)

    def __next__(self) -> pa.RecordBatch:
        with self._lock:
            if self._position is not None:
                steps, self._steps = self._steps or self._read_from(self._position), None
                for batch, position in steps:
                    if batch.num_rows:
                        self._steps, self._position = steps, position
                        return batch
                self._position = None
        raise StopIteration

    def close(self) -> None:
        with self._lock:
            if self._steps:
                self._steps.close()
            self._steps = self._position = None

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        interrupts.listen()
        batches = workers.lent(_until_interrupted(self._read_from(Position())))
        return pa.RecordBatchReader.from_batches(self._schema(), batches).__arrow_c_stream__(requested_schema)


def _until_interrupted(steps: Steps) -> Batches:
    before = interrupts.count()
    with closing(steps):
        for batch, _ in steps:
            if interrupts.count() > before and threading.current_thread() is not threading.main_thread():
                raise KeyboardInterrupt
            if batch.num_rows:
                yield batch


def _counted(from_row: Callable[[int], Batches], start: Position) -> Steps:
    rows = start.rows
    with closing(from_row(rows)) as batches:
        for batch in batches:
            rows += batch.num_rows
            yield batch, Position(rows)
