"""What two versions of a run show about events that have no record to be known by."""

from collections.abc import Generator
from contextlib import closing

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.connection import Connection
from corrow.query import Query
from corrow.wire import Json

_NO_VALUES = {"prompt_run", "prompt_event", "prompt_time", "prompt_address"}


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

    def is_only_shifted(self, run: int) -> bool:
        """Whether each number has moved by the run's shift, and the gaps don't repeat.

        If they do, as a pulser's, the run may as well have lost its first events and gained as many.
        """
        scope = {"runs": [run], "columns": ["prompt_event", "prompt_time"]}
        before, after = (pa.Table.from_batches(self._batches(each, scope)) for each in self._ids)
        times = before["prompt_time"].to_numpy()
        gaps = np.diff(times)
        return (
            before["prompt_event"] == after["prompt_event"]
            and np.array_equal(times + self.shifts[run], after["prompt_time"].to_numpy())
            and gaps[: len(gaps) // 2].tobytes() not in gaps[1:].tobytes()
        )

    def traded(self, run: int, picks: NDArray[np.uint64]) -> tuple[int, int] | None:
        """One of `picks`, and another number of its time that now has more of its values."""
        before, after = (
            pa.Table.from_batches(self._batches(each, {"events": {run: picks}})).sort_by("prompt_event")
            for each in self._ids
        )
        names = {*before.column_names} & {*after.column_names} - _NO_VALUES
        meant = {name: before[name].to_numpy() for name in names}
        times = after["prompt_time"].to_numpy()
        kept = sum((meant[name] == after[name].to_numpy() for name in names), np.zeros(len(times), int))
        if not len(moments := np.unique(times[kept < len(names)])):
            return None
        with closing(self._batches(self._ids[1], {"times": np.c_[moments, moments + 1]})) as batches:
            for batch in batches:
                there = {name: np.asarray(batch[name]) for name in names}
                rivals, ends = np.searchsorted(batch["prompt_time"], [times, times + 1])
                while len(rows := np.flatnonzero(rivals < ends)):
                    alike = sum(meant[name][rows] == there[name][rivals[rows]] for name in names)
                    for row in rows[alike > kept[rows]]:
                        return before["prompt_event"][row].as_py(), batch["prompt_event"][rivals[row]].as_py()
                    rivals += 1
        return None

    def _batches(self, snapshot_id: str, search: Json) -> Generator[pa.RecordBatch, None, None]:
        return Query(self._db, snapshot_id, search).batches(limited=False, hints=False)
