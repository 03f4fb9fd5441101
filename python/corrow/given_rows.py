"""What a watch has given, in 16 bytes a row, for when the snapshots that held it have expired."""

from array import array
from bisect import bisect_left
from typing import Any

import pyarrow as pa

Row = tuple[Any, ...]  # It begins with its prompt's time.


class GivenRows:
    def __init__(self, start: int) -> None:
        self._start = start  # Of the prompts that it knows.
        self._times, self._digests = array("q"), array("q")

    def replace_from(self, start: int, table: pa.Table) -> None:
        self._start, at = min(self._start, start), bisect_left(self._times, start)
        del self._times[at:], self._digests[at:]
        for time, digest in digests(table):
            self._times.append(time)
            self._digests.append(digest)

    def between(self, start: int, end: int) -> list[Row] | None:
        """As `digests`. None if it does not know them all."""
        own = slice(bisect_left(self._times, start), bisect_left(self._times, end))
        return None if start < self._start else list(zip(self._times[own], self._digests[own], strict=True))


def digests(table: pa.Table) -> list[Row]:
    """Alike whatever the columns' types, and whether a column is null or absent."""

    def digest(row: dict[str, Any]) -> int:
        cells = ((name, value) for name, value in sorted(row.items()) if value is not None)
        return hash(
            str(
                [
                    (name, int(own) if isinstance(own, float | bool) and own % 1 == 0 else own)
                    for name, own in cells
                ]
            )
        )

    return [
        (row["prompt_time"], digest(row)) for batch in table.to_batches(1 << 14) for row in batch.to_pylist()
    ]
