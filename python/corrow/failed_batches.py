"""Which of a live writer's failed batches a later one leaves out. Their time must not count as recorded."""

from contextlib import suppress
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from corrow.errors import InputError
from corrow.wire import Json

_SAMPLE_ROWS = 16


@dataclass(frozen=True)
class Failed:
    """Its `until` may be wrong, and so may its events' times."""

    until: int
    end: int  # After its events too, as far as the client knows their times.
    # Its first and its last rows, from either end inwards, in the columns by which they are known again.
    head: pa.Table
    tail: pa.Table

    @staticmethod
    def of(request: Json, pieces: list[pa.RecordBatch]) -> "Failed":
        until, tables = request["until"], [pa.table(piece) for piece in pieces if len(piece)]
        if not tables:
            return Failed(until, until, pa.table({}), pa.table({}))
        rows = pa.concat_tables(each for each in tables if each.schema == tables[0].schema)
        has_times = "time" in rows.column_names and not request.get("set")
        rows = rows.select(["time"] if has_times else [name for name in rows.column_names if name != "raw"])
        end = until
        if has_times and rows["time"].type == pa.int64() and not rows["time"].null_count:
            rows = rows.sort_by("time")
            end = min(max(until, rows["time"][-1].as_py() + 1), 2**63 - 1)
        places = np.arange(min(len(rows), _SAMPLE_ROWS))
        return Failed(until, end, rows.take(places), rows.take(len(rows) - 1 - places))


def _brings(sample: pa.Table, pieces: list[pa.RecordBatch]) -> bool:
    """Whether they have its outermost row, or else half of its rows, since that one may have been mended."""
    found = np.zeros(len(sample), bool)
    for piece in pieces:
        with suppress(pa.ArrowException):  # Values of types that can't be compared are not the same.
            names = [name for name in sample.column_names if name in piece.column_names]
            if same := [pc.is_in(sample[name], piece[name]).to_numpy() for name in names]:
                found |= np.all(same, axis=0)
    return bool(len(found) and (found[0] or found.mean() >= 0.5))


def left_out(
    failed: list[Failed], until: int, pieces: list[pa.RecordBatch]
) -> tuple[int | None, list[Failed]]:
    """The end of those that a new batch leaves out, and those that a later one may yet bring or leave out."""
    if not any(map(len, pieces)):  # Only events show that an end was too late.
        return max((each.end for each in failed), default=None), [each for each in failed if each.end > until]
    ends, later, first = [], [], None
    for each in failed:
        if each.until == until or _brings(each.head, pieces):
            first = first or each
            if each.until > until and not _brings(each.tail, pieces):
                later.append(replace(each, head=each.tail))
        elif first is None:
            ends.append(each.end)
        elif each.end > until:
            later.append(each)
        elif each.end > first.end:
            raise InputError(
                f"this batch brings the failed one until {first.until}, but leaves out the one until "
                f"{each.until}, whose time would count as recorded: "
                "append the events before and after that apart"
            )
    return max(ends, default=None), later
