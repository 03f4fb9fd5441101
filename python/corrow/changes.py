"""Which runs differ between two snapshots."""

from corrow.connection import Connection
from corrow.wire import Json


def revision_of(snapshot_id: str) -> int:
    return int(snapshot_id.partition("-")[0], 16)


def changed_runs(db: Connection, dataset: str, since: int, snapshot_id: str) -> list[Json]:
    """After that revision and up to this snapshot, as docs/protocol.md lists them."""
    if since >= revision_of(snapshot_id):
        return []
    return list(
        db.read("runs", dataset=dataset, snapshot=snapshot_id, brief=True, changed_since=since)["changed"]
    )
