"""What a watch has given, in 16 bytes a row, for when the snapshots that held it have expired."""

from array import array
from bisect import bisect_left
from hashlib import blake2b
from itertools import accumulate
from typing import Any

import pyarrow as pa

from corrow.marks import Checksum

Row = tuple[Any, ...]  # It begins with its prompt's time.


class GivenRows:
    def __init__(self, start: int) -> None:
        self._start = start  # Of the prompts that it knows.
        self._times, self._digests = array("q"), array("Q")
        self._columns = {"prompt_time"}

    def replace(self, start: int, end: int, table: pa.Table) -> None:
        """The table has all the rows in that span. They are of no use if a gap follows them."""
        self._columns.update(table.column_names)
        if end < self._start:
            return
        rows = digests(table)
        self._start, own = min(self._start, start), self._between(start, end)
        self._times[own] = array("q", (time for time, _ in rows))
        self._digests[own] = array("Q", (digest for _, digest in rows))

    def between(self, start: int, end: int) -> list[Row] | None:
        """As `digests`. None if it does not know them all."""
        own = self._between(start, end)
        return None if start < self._start else list(zip(self._times[own], self._digests[own], strict=True))

    def digests_like_own(self, table: pa.Table) -> list[Row]:
        """A column that has been added since changes no row."""
        return digests(table.select([name for name in table.column_names if name in self._columns]))

    def checksum(self, start: int, end: int) -> Checksum:
        """Of those that it knows in that span."""
        start = max(start, self._start)
        return Checksum(start, sum(self._digests[self._between(start, end)]) % 2**64)

    def recognise(self, checksum: Checksum, end: int, rows: pa.Table) -> None:
        """Takes the first few of the `rows` from its start to `end`, if just those have that checksum."""
        totals = [total % 2**64 for total in accumulate((digest for _, digest in digests(rows)), initial=0)]
        if checksum.total in totals:
            self.replace(checksum.start, end, rows[: totals.index(checksum.total)])

    def _between(self, start: int, end: int) -> slice:
        return slice(bisect_left(self._times, start), bisect_left(self._times, end))


def digests(table: pa.Table) -> list[Row]:
    """Alike whatever the columns' types, and whether a column is null or absent."""

    def digest(row: dict[str, Any]) -> int:
        cells = ((name, value) for name, value in sorted(row.items()) if value is not None)
        plain = [
            (name, int(own) if isinstance(own, float | bool) and own % 1 == 0 else own) for name, own in cells
        ]
        return int.from_bytes(blake2b(str(plain).encode(), digest_size=8).digest(), "little")

    return [
        (row["prompt_time"], digest(row)) for batch in table.to_batches(1 << 14) for row in batch.to_pylist()
    ]
