"""Batches as they come from the cluster, for a loop or for any library that takes Arrow streams."""

from collections.abc import Callable, Generator, Iterator

import pyarrow as pa

Batches = Generator[pa.RecordBatch, None, None]


class Stream(Iterator[pa.RecordBatch]):
    """Its answer never changes, so each library that scans it gets all rows, however often it does so."""

    def __init__(self, read: Callable[[], Batches], schema: Callable[[], pa.Schema]) -> None:
        self._read, self._schema = read, schema
        self._batches = read()

    def __next__(self) -> pa.RecordBatch:
        return next(self._batches)

    def close(self) -> None:
        self._batches.close()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        reader = pa.RecordBatchReader.from_batches(self._schema(), self._read())
        return reader.__arrow_c_stream__(requested_schema)
