"""What a watch has given, in 16 bytes a row, for when the snapshots that held it have expired."""

from array import array
from bisect import bisect_left
from copy import copy
from hashlib import blake2b
from itertools import accumulate
from typing import Any, Self

import pyarrow as pa

from corrow.marks import Checksum

Row = tuple[Any, ...]  # It begins with its prompt's time.


class GivenRows:
    """It never changes."""

    def __init__(self, start: int) -> None:
        self._start = start  # Of the prompts that it knows.
        self._times, self._digests = array("q"), array("Q")
        self._columns = frozenset({"prompt_time"})

    def replaced(self, start: int, end: int, table: pa.Table) -> Self:
        """The table has all the rows in that span. They are of no use if a gap follows them."""
        new = copy(self)
        new._columns |= set(table.column_names)
        if end < self._start:
            return new
        rows, own = digests(table), self._between(start, end)
        new._start = min(self._start, start)
        if rows or own.start < own.stop:
            new._times, new._digests = self._times[:], self._digests[:]
            new._times[own] = array("q", (time for time, _ in rows))
            new._digests[own] = array("Q", (digest for _, digest in rows))
        return new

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

    def recognised(self, checksum: Checksum, end: int, rows: pa.Table) -> Self:
        """With the first few of the `rows` from its start to `end`, if just those have that checksum."""
        totals = [total % 2**64 for total in accumulate((digest for _, digest in digests(rows)), initial=0)]
        if checksum.total not in totals:
            return self
        return self.replaced(checksum.start, end, rows[: totals.index(checksum.total)])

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
