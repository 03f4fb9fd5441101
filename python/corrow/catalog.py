"""Backups of the catalog. A backup is an etcd snapshot, which ends in its own SHA-256."""

import hashlib
from collections.abc import Generator
from pathlib import Path
from typing import TYPE_CHECKING

from corrow.atomic import PRIVATE, PathLike, replacing
from corrow.errors import InputError, RetryableError
from corrow.local import LocalCluster
from corrow.text_files import read_toml

if TYPE_CHECKING:
    from corrow.database import Database
    from corrow.wire import Call

_DIGEST_BYTES = 32
_PATIENCE_SECONDS = 5.0
_NO_BACKUP = b"no backup\n"


def backup(db: "Database", path: PathLike) -> None:
    """Writes a backup that holds every commit acknowledged before this call."""
    from corrow.wire import encode

    def pieces(call: "Call") -> Generator[tuple[int, bytes], None, None]:
        offset, done = 0, False
        for batch, note in call.download(encode({"op": "backup"})):
            piece: bytes = batch["raw"][0].as_py()
            yield offset, piece
            offset, done = offset + len(piece), note["done"]
        if not done:
            raise RetryableError(f"{call.node.address} ended the backup early")

    patience = db.gateways.patience("backup", _PATIENCE_SECONDS)
    with replacing(path, PRIVATE) as draft:
        with draft.open("wb") as file:
            for offset, piece in db.gateways.stream(lambda: pieces, patience):
                file.seek(offset)  # Another node starts again from 0.
                file.write(piece)
            file.truncate()
        if not _is_whole(draft):
            raise RetryableError("the backup arrived damaged")


def restore(cluster: LocalCluster, path: PathLike | None) -> None:
    """Replaces the catalog of a stopped local cluster, by an empty one if `path` is None, and starts it."""
    if path is not None and not (Path(path).is_file() and _is_whole(Path(path))):
        raise InputError(f"{path} is not a whole backup of a catalog")
    if not cluster.nodes:
        raise InputError(f"{cluster.folder} holds no cluster")
    content = _NO_BACKUP if path is None else Path(path).read_bytes()
    # The backup names its members. Under another cluster's catalog, the nodes would delete all their data.
    cluster_id = read_toml(cluster.nodes[0].folder / "node.toml")["cluster"]
    if path is not None and f'"name":"{cluster_id}-'.encode() not in content:
        raise InputError(f"{path} is a backup of another cluster than {cluster.folder}")
    if any(node.running for node in cluster.nodes):
        raise InputError(f"a restore replaces the catalog: first run `corrow down {cluster.folder}`")
    founders = read_toml(cluster.folder / "nodes.toml")["founders"]
    copies = [cluster.nodes[founder].data / "etcd/restore.db" for founder in founders]
    for copy in copies:
        copy.parent.mkdir(parents=True, exist_ok=True)
        with replacing(copy, PRIVATE) as draft:
            draft.write_bytes(content)
    try:
        cluster.start()
    except InputError:  # A node has refused it, and would go on doing so.
        cluster.down()
        for copy in copies:
            copy.unlink(missing_ok=True)
        raise


def _is_whole(path: Path) -> bool:
    content = memoryview(path.read_bytes())
    return hashlib.sha256(content[:-_DIGEST_BYTES]).digest() == content[-_DIGEST_BYTES:]
