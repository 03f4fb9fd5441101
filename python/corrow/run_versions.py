"""What two versions of a run show about events that have no record to be known by."""

from collections import defaultdict
from collections.abc import Iterator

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

    def traded(self, run: int, picks: NDArray[np.uint64], ties: NDArray[np.uint64]) -> tuple[int, int] | None:
        """One of `picks`, and the number of its time, among `ties`, that now has more of its values."""
        before, after = (
            {
                row["prompt_event"]: row
                for batch in self._batches(each, {"events": {run: numbers}})
                for row in batch.to_pylist()
            }
            for each, numbers in zip(self._ids, (picks, ties), strict=True)
        )
        by_time = defaultdict(list)
        for row in after.values():
            by_time[row["prompt_time"]].append(row)
        for number, meant in before.items():
            kept = _alike(meant, after[number])
            for rival in by_time[after[number]["prompt_time"]] if kept < _alike(meant, meant) else ():
                if _alike(meant, rival) > kept:
                    return number, rival["prompt_event"]
        return None

    def _batches(self, snapshot_id: str, search: Json) -> Iterator[pa.RecordBatch]:
        return Query(self._db, snapshot_id, search).batches(limited=False, hints=False)


def _alike(one: Json, other: Json) -> int:
    return sum(one[name] == other.get(name) for name in one.keys() - _NO_VALUES)
