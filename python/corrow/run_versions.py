"""What two versions of a run show about events that have no record to be known by."""

from functools import reduce
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.connection import Connection
from corrow.query import Query
from corrow.wire import Json

_NO_VALUES = {"prompt_run", "prompt_event", "prompt_time", "prompt_address"}
_Column = list[NDArray[np.int64]]  # Of the picks before and after, then of all events at their times.


class RunVersions:
    """In the snapshot that a table came from, and in the one where it is to pick events."""

    def __init__(self, db: Connection, own_id: str, other_id: str) -> None:
        self._db, self._ids = db, (own_id, other_id)
        before, after = (
            {
                (run["run"], run["rows"], run["end"] - run["start"]): run["start"]
                for run in db.read("runs", snapshot=each)["runs"]
                if not run["live"]
            }
            for each in self._ids
        )
        # How much later each run is, if it is as long and has as many events.
        self.shifts: dict[int, int] = {
            key[0]: after[key] - start for key, start in before.items() if after.get(key, start) != start
        }

    def is_shifted(self, run: int) -> bool:
        """Whether most numbers have moved by the run's shift, and their longest stretch is like no other.

        If its gaps repeat, as a pulser's, the run may as well have lost its first events and gained as many.
        """
        scope = {"runs": [run], "columns": ["prompt_event", "prompt_time"]}
        before, after = (self._table(each, scope) for each in self._ids)
        if before["prompt_event"] != after["prompt_event"]:
            return False
        times, later = before["prompt_time"].to_numpy(), after["prompt_time"].to_numpy()
        alike = times + self.shifts[run] == later
        if alike.mean() <= 0.5 or np.isin(times[alike], times[~alike]).any():  # A tie may part either way.
            return False
        edges = np.r_[-1, np.flatnonzero(~alike), len(times)]
        longest = np.argmax(np.diff(edges))
        stretch = np.diff(times[edges[longest] + 1 : edges[longest + 1]])
        half = stretch[: len(stretch) // 2].tobytes()
        both = (np.diff(each).tobytes() for each in (times, later))
        return not any(half in gaps[gaps.find(half) + 1 :] for gaps in both)

    def traded(self, run: int, picks: NDArray[np.uint64]) -> tuple[int, int] | None:
        """One of `picks`, and another number of its time to which its values seem to have moved."""
        before, after = (
            self._table(each, {"events": {run: picks}}).sort_by("prompt_event") for each in self._ids
        )
        names = [*{*before.column_names} & {*after.column_names} - _NO_VALUES]
        if before.select(names) == after.select(names):
            return None
        ties = self._ties(self._ids[1], after)
        tables = before, after, self._ties(self._ids[0], before), ties
        times = [each["prompt_time"].to_numpy() for each in tables]
        columns = [_codes([np.asarray(each[name]) for each in tables]) for name in names]
        for row in np.flatnonzero(_moved(times, columns)):
            first, end = np.searchsorted(times[3], times[1][row] + np.arange(2))
            alike = np.sum([there[first:end] == old[row] for old, _, _, there in columns], axis=0)
            if alike.max() > sum(old[row] == new[row] for old, new, _, _ in columns):
                return before["prompt_event"][row].as_py(), ties["prompt_event"][
                    first + alike.argmax()
                ].as_py()
        return None

    def _ties(self, snapshot_id: str, picks: pa.Table) -> pa.Table:
        moments = np.unique(picks["prompt_time"])
        return self._table(snapshot_id, {"times": np.c_[moments, moments + 1]})

    def _table(self, snapshot_id: str, search: Json) -> pa.Table:
        return pa.Table.from_batches(Query(self._db, snapshot_id, search).batches(limited=False, hints=False))


def _moved(times: _Column, columns: list[_Column]) -> NDArray[np.bool_]:
    """The picks that have lost all their values to another event, or one in a column that mostly moves.

    A column whose old values mostly vanish was computed anew, and matches in it are chance.
    """
    old_times, old_ties = _codes(times[::2])
    new_times, new_ties = _codes(times[1::2])
    regrouped = _counts(old_times, old_ties) != _counts(new_times, new_ties)

    def holders(column: _Column) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """How many events of each pick's time had its old value, and how many have it."""
        old, _, were, are = column
        return (
            _counts(_pairs(old_times, old), _pairs(old_ties, were)),
            _counts(_pairs(new_times, old), _pairs(new_ties, are)),
        )

    whole = reduce(lambda one, other: _codes([*map(_pairs, one, other)]), columns)
    found: NDArray[np.bool_] = (whole[0] != whole[1]) & (holders(whole)[1] > 0)
    for column in columns:
        if (changed := column[0] != column[1]).any():
            had, have = holders(column)
            moved = changed & (have > 0) & ((have == had) | regrouped)
            if moved.sum() >= (changed & ~moved).sum():
                found |= moved
    return found


def _codes(parts: list[NDArray[Any]]) -> list[NDArray[np.int64]]:
    """Small numbers that are equal where the values are."""
    codes = np.unique(np.concatenate(parts), return_inverse=True)[1]
    return np.split(codes, np.cumsum([len(part) for part in parts[:-1]]))


def _pairs(one: NDArray[np.int64], other: NDArray[np.int64]) -> NDArray[np.int64]:
    return one << 32 | other


def _counts(keys: NDArray[np.int64], among: NDArray[np.int64]) -> NDArray[np.int64]:
    among = np.sort(among)
    return np.searchsorted(among, keys, "right") - np.searchsorted(among, keys)
