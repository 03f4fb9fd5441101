"""Which runs differ between two snapshots."""

from corrow.connection import Connection
from corrow.wire import Json


def revision_of(snapshot_id: str) -> int:
    return int(snapshot_id.partition("-")[0], 16)


def changed_runs(db: Connection, dataset: str, since: int, snapshot_id: str) -> list[Json]:
    """After that revision and up to this snapshot, as docs/protocol.md lists them."""
    if since >= revision_of(snapshot_id):
        return []
    keys = {"brief": True, "changed_since": since, "ignorable": ["changed_since"]}
    return list(db.read("runs", dataset=dataset, snapshot=snapshot_id, **keys).get("changed", ()))


def shifted_runs(db: Connection, snapshot_id: str, other_id: str) -> dict[int, int]:
    """How much later each run is in the other snapshot, if it is as long there and has as many events.

    Not one whose events may be evenly spaced, and so may rather have lost the first and gained a last.
    """
    before, after = (
        {
            (run["run"], run["rows"], run["end"] - run["start"]): run["start"]
            for run in db.read("runs", snapshot=each)["runs"]
            if not run["live"] and (run["end"] - 1 - run["start"]) % max(run["rows"] - 1, 1)
        }
        for each in (snapshot_id, other_id)
    )
    return {key[0]: after[key] - start for key, start in before.items() if after.get(key, start) != start}
