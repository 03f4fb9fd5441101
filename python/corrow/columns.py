"""A snapshot's columns: their types and ranges, and the runs that lack them."""

from functools import partial
from itertools import pairwise

from corrow import workers
from corrow.connection import Connection
from corrow.progress import Progress
from corrow.wire import Json

_ROWS_IN_STRETCH = 1 << 26
_AT_ONCE = 16


def described(db: Connection, snapshot_id: str, runs: list[Json]) -> list[Json]:
    """`runs` are as `Snapshot.describe_runs` gives them."""
    runs = [run for run in runs if run["rows"]]
    types: dict[str, dict[str, None]] = {}
    for run in runs:
        for name, kind in run["columns"].items():
            types.setdefault(name, {})[kind] = None
    ends: dict[str, list[float]] = {name: [] for name in types}
    rows = 0 if any("of" in run for run in runs) else sum(run["rows"] for run in runs)
    stretches = [*pairwise([*range(0, rows, _ROWS_IN_STRETCH), rows])]
    found = workers.in_order((partial(_ranges, db, snapshot_id, *each) for each in stretches), _AT_ONCE)
    with Progress("describing", " events", rows) as progress:
        for (first, end), ranges in zip(stretches, found, strict=True):
            for each in ranges:
                number = float if any(kind.startswith("float") for kind in types[each["name"]]) else int
                ends[each["name"]] += [number(each["min"]), number(each["max"])]
            progress.add(end - first)
    return [
        {
            "name": name,
            "type": ", ".join(kinds),
            "min": min(ends[name], default=None),
            "max": max(ends[name], default=None),
            "missing_in": sorted(run["run"] for run in runs if name not in run["columns"]),
        }
        for name, kinds in types.items()
    ]


def _ranges(db: Connection, snapshot_id: str, first: int, end: int) -> list[Json]:
    ranges = []
    while first < end:
        answer = db.read("ranges", snapshot=snapshot_id, until=end, **{"from": first})
        ranges += answer["ranges"]
        first = answer["end"]
    return ranges
