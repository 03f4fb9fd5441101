"""Which of a live writer's failed batches a later one leaves out. Their time must not count as recorded."""

from contextlib import suppress
from dataclasses import dataclass
from functools import reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from corrow.wire import Json

_SAMPLE_ROWS = 16


@dataclass(frozen=True)
class Failed:
    """Its `until` may be wrong, and so may its events' times."""

    until: int
    end: int  # After its events too, as far as the client knows their times.
    sample: pa.Table  # Of the columns by which its events are known again.

    @staticmethod
    def of(request: Json, pieces: list[pa.RecordBatch]) -> "Failed":
        until, tables = request["until"], [pa.table(piece) for piece in pieces if len(piece)]
        if not tables:
            return Failed(until, until, pa.table({}))
        rows = pa.concat_tables(each for each in tables if each.schema == tables[0].schema)
        has_times = "time" in rows.column_names and not request.get("set")
        rows = rows.select(["time"] if has_times else [name for name in rows.column_names if name != "raw"])
        last = pc.max(rows["time"]).as_py() if has_times and rows["time"].type == pa.int64() else None
        places = np.linspace(0, len(rows) - 1, min(len(rows), _SAMPLE_ROWS)).astype(np.int64)
        return Failed(
            until, until if last is None else min(max(until, last + 1), 2**63 - 1), rows.take(places)
        )

    def is_brought_by(self, until: int, pieces: list[pa.RecordBatch]) -> bool:
        return any(until == self.until or self._shares_a_row(piece) for piece in pieces if len(piece))

    def _shares_a_row(self, piece: pa.RecordBatch) -> bool:
        names = [name for name in self.sample.column_names if name in piece.column_names]
        with suppress(pa.ArrowException):  # Values of types that can't be compared are not the same.
            found = [pc.is_in(piece[name], self.sample[name].combine_chunks()) for name in names]
            return bool(found and pc.any(reduce(pc.and_, found)).as_py())
        return False


def left_out(
    failed: list[Failed], until: int, pieces: list[pa.RecordBatch]
) -> tuple[int | None, list[Failed]]:
    """The end of those that a new batch leaves out, and those that a later one may yet bring or leave out."""
    brought = [each.is_brought_by(until, pieces) for each in failed]
    ends, later = [], []
    for place, each in enumerate(failed):
        if brought[place]:
            continue
        if any(brought) and not any(brought[place:]) and each.end > until:
            later.append(each)
            continue
        ends.append(each.end)
        if each.end > until and not any(map(len, pieces)):  # Only events show that an end was too late.
            later.append(each)
    return max(ends, default=None), later
