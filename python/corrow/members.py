"""The events that a table's rows name, and what of a fetch is left to one part of those rows.

A record belongs to the first part that needs it. So a part fetches what its own rows need, less what any
earlier row needs, and jobs that never hear from each other fetch every record once.
"""

import operator
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.errors import InputError

Reach = tuple[int, int]  # From a member's time to each end of its window. Both are included.
_TIMES = np.iinfo(np.int64)


@dataclass(frozen=True)
class Members:
    """Each table has `run` and `event`, perhaps with repeats, and may have `time` and `address`."""

    own: pa.Table
    earlier: pa.Table  # Those of the parts before this one.

    @staticmethod
    def of(members: Sequence[pa.Table], part: Sequence[int] | None) -> "Members":
        """From a table for each member, row for row."""
        first, end = rows_of_part(len(members[0]), part or (0, 1))
        own, earlier = (pa.concat_tables(each[rows] for each in members) for rows in np.s_[first:end, :first])
        return Members(own, earlier)


def rows_of_part(rows: int, part: Sequence[int]) -> tuple[int, int]:
    """Its first row, and its end."""
    try:
        index, count = map(operator.index, part)
    except (TypeError, ValueError):
        raise InputError(f"a part is two whole numbers, as in 3 of 200; not {part!r}") from None
    if not 0 <= index < count:
        last = f", so the last is {count - 1}" if count > 0 else ", and there must be one at least"
        raise InputError(f"there is no part {index} of {count}: parts count from 0{last}")
    return rows * index // count, rows * (index + 1) // count


def distinct(events: pa.Table, but_not: pa.Table | None = None) -> pa.Table:
    """Each once, by run and then by event number."""
    run, event = events["run"].to_numpy(), events["event"].to_numpy()
    others = 0
    if but_not is not None:
        near = within_span(but_not.select(["run", "event"]), events)
        run, event = np.r_[near["run"].to_numpy(), run], np.r_[near["event"].to_numpy(), event]
        others = len(near)
    order, first = _sorted(run, event)  # Stable, so of equal ones the first is one of `but_not`, if any is.
    return take(events, order[first & (order >= others)] - others)


def within_span(others: pa.Table, events: pa.Table) -> pa.Table:
    """Those of `others` that may be among `events`, by the range of their numbers."""
    if not len(events):
        return others[:0]
    near = np.ones(len(others), bool)
    for name in ("run", "event"):
        own, other = events[name].to_numpy(), others[name].to_numpy()
        near &= (own.min() <= other) & (other <= own.max())
    return take(others, np.flatnonzero(near))


def places(events: pa.Table) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """For each row, its event's row in `distinct`; and for each of those, its first row here."""
    order, first = _sorted(events["run"].to_numpy(), events["event"].to_numpy())
    place = np.empty_like(order)
    place[order] = np.cumsum(first) - 1
    return place, order[first]


def versions(events: pa.Table) -> tuple[pa.Table, NDArray[np.intp]]:
    """The first row of each event, and any that gives it another time or address; and `places` for these.

    There are such rows in a table that was joined from the results of several snapshots.
    """
    place, firsts = places(events)
    repeats = np.flatnonzero(firsts[place] != np.arange(len(events)))
    these, those = take(events, repeats), take(events, firsts[place[repeats]])
    differs = np.zeros(len(repeats), bool)
    for name in {"time", "address"} & set(events.column_names) if len(repeats) else ():
        differs |= ~_equal(these[name], those[name])
    rows = np.r_[firsts, repeats[differs]]
    return take(events, rows), place[rows]


def by_time(events: pa.Table) -> pa.Table:
    """Puts `distinct` events in event order."""
    return take(events, np.argsort(events["time"].to_numpy(), kind="stable"))


def windows(own: NDArray[np.int64], earlier: NDArray[np.int64], reach: Reach) -> NDArray[np.int64]:
    """Rows of `[start, end)`, apart and ascending: the times in reach of `own`, and not of `earlier`.

    All windows have one width. So what the earlier ones take from a window is at its two ends, and the
    nearest on each side takes the most.
    """
    own, earlier = np.sort(own), np.sort(earlier)
    starts, ends = _shifted(own, reach[0]), _shifted(own, reach[1] + 1)
    before = np.searchsorted(earlier, own)
    starts = np.maximum(starts, np.r_[_TIMES.min, _shifted(earlier, reach[1] + 1)][before])
    ends = np.minimum(ends, np.r_[_shifted(earlier, reach[0]), _TIMES.max][before])
    starts, ends = starts[starts < ends], ends[starts < ends]
    apart = starts[1:] > ends[:-1]
    return np.stack([np.r_[starts[:1], starts[1:][apart]], np.r_[ends[:-1][apart], ends[-1:]]], axis=1)


def overlapping(own: NDArray[np.int64], reach: Reach) -> list[int]:
    """The `[start, end)` of the times whose windows may overlap those of `own`."""
    width = reach[1] - reach[0]
    return [max(int(own.min()) - width, _TIMES.min), min(int(own.max()) + width + 1, _TIMES.max)]


def neighbours(own: NDArray[np.int64], earlier: pa.Table) -> pa.Table:
    """Those of `earlier` that matter to `distinct` or to `windows`, whatever the reach."""
    return distinct(take(earlier, np.flatnonzero(_is_neighbour(own, earlier["time"].to_numpy()))))


def rows_near(own: pa.Table, earlier: pa.Table, members: Sequence[str]) -> pa.Table:
    """A copy of the `earlier` rows of a result that may matter to a fetch of its `own` rows.

    Those have one of its events, or a neighbour in time. Without all members' times, any row may.
    """
    names = [[f"{member}_{field}" for field in ("run", "event", "time")] for member in members]
    whole = {field.name for field in own.schema if pa.types.is_integer(field.type)}
    if any(name not in whole or own[name].null_count + earlier[name].null_count for name in chain(*names)):
        return copy_of(earlier)
    ours, theirs = (
        [np.concatenate([rows[name].to_numpy() for name in field]) for field in zip(*names, strict=True)]
        for rows in (own, earlier)
    )
    same = np.isin(theirs[0], ours[0]) & np.isin(theirs[1], ours[1])
    matters = same | _is_neighbour(ours[2], theirs[2])
    return take(earlier, np.flatnonzero(matters.reshape(len(members), -1).any(axis=0)))


def copy_of(table: pa.Table) -> pa.Table:
    return take(table, np.arange(len(table)))


def take(table: pa.Table, rows: NDArray[np.intp]) -> pa.Table:
    """`pa.array` would import pandas."""
    return table.take(
        pa.Array.from_buffers(pa.int64(), len(rows), [None, pa.py_buffer(rows.astype(np.int64))])
    )


def _is_neighbour(own: NDArray[np.int64], times: NDArray[np.int64]) -> NDArray[np.bool_]:
    ascending = np.sort(times)
    after = np.searchsorted(ascending, own)
    nearest = np.r_[after[after < len(times)], after[after > 0] - 1]
    return np.isin(times, ascending[nearest])


def _sorted(run: NDArray[Any], event: NDArray[Any]) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """The rows in order, and which of them differ from the one before."""
    order = np.lexsort((event, run))
    first = np.ones(len(order), bool)
    first[1:] = (np.diff(run[order]) != 0) | (np.diff(event[order]) != 0)
    return order, first


def _equal(these: pa.ChunkedArray, those: pa.ChunkedArray) -> NDArray[np.bool_]:
    """Row for row. Two nulls are equal."""
    if these.equals(those):
        return np.ones(len(these), bool)
    import pyarrow.compute as pc

    return np.asarray(pc.coalesce(pc.equal(these, those), pc.and_(these.is_null(), those.is_null())))


def _shifted(times: NDArray[np.int64], by: int) -> NDArray[np.int64]:
    """Stops at the ends of time."""
    by = min(max(by, -_TIMES.max), _TIMES.max)
    return np.clip(times, _TIMES.min - min(by, 0), _TIMES.max - max(by, 0)) + by
