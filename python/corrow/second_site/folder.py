"""The files of a dataset's export. Each but the manifest has its checksum in its name, and never changes."""

import hashlib
import json
import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from corrow.atomic import PathLike
from corrow.errors import Error, InputError
from corrow.progress import Progress
from corrow.second_site.stores import Store
from corrow.wire import Json, encode

_FORMAT = 1
_STEADY = {"time", "event"}
_ROOM_FOR_COLUMN = 16 << 10
_MANIFEST = "manifest.json"
_PATH = re.compile(r"(?:runs/[0-9]+|published)/[\w-]+\.([0-9a-f]{64})\.\w+", re.ASCII)
_NAME = re.compile(r"(?!\.\.?$)[\w.-]+", re.ASCII)


class FileError(InputError):
    """A file of the export is missing or damaged."""


class Folder:
    """A file's *entry* has its `path`, `bytes` and `sha256`. Safe to share between threads."""

    def __init__(self, place: PathLike, name: str, progress: Progress) -> None:
        if not _NAME.fullmatch(name):
            raise InputError(f"a dataset named {name!r:.200} can't have a folder")
        self._store = Store(place)
        self._system, self._root = self._store.system, f"{self._store.root}/{name}"
        self._shown = f"{self._store.shown}/{name}"
        self._progress, self._lock = progress, threading.Lock()
        self._moved = {"files": 0, "bytes": 0}

    def __str__(self) -> str:
        return self._shown

    def report(self, complete: bool) -> Json:
        return self._moved | {"complete": complete}

    def listed(self, inside: str) -> dict[str, Json]:
        """The entries of the files there, by path. Nothing is read."""
        with self._naming(inside, "list"):
            try:
                found = self._store.listed(f"{self._root}/{inside}")
            except FileNotFoundError:
                return {}
        sizes = {f"{inside}/{each['name'].rpartition('/')[2]}": each["size"] for each in found}
        return {
            path: {"path": path, "bytes": size, "sha256": match[1]}
            for path, size in sorted(sizes.items())
            if (match := _PATH.fullmatch(path))
        }

    def write(self, stem: str, suffix: str, data: Any) -> Json:
        digest = hashlib.sha256(data).hexdigest()
        with self._naming(path := f"{stem}.{digest}{suffix}", "write"):
            self._store.put(f"{self._root}/{path}", data)
        self._count(len(data))
        return {"path": path, "bytes": len(data), "sha256": digest}

    def write_table(self, stem: str, table: pa.Table) -> Json:
        """Records and measurements hardly repeat: encoding them would cost time and save nothing."""
        room = pa.allocate_buffer(
            2 * table.nbytes + _ROOM_FOR_COLUMN * table.num_columns
        )  # Growing one copies it.
        sink = pa.FixedSizeBufferWriter(room)
        pq.write_table(
            table,
            sink,
            compression=dict.fromkeys(["address", *_STEADY], "zstd"),
            use_dictionary=["run", "raw_file"],
            column_encoding=dict.fromkeys(_STEADY & {*table.column_names}, "DELTA_BINARY_PACKED"),
            write_statistics=["run", *_STEADY],
            write_page_checksum=True,
            write_batch_size=64 if "raw" in table.column_names else None,
        )
        return self.write(stem, ".parquet", memoryview(room[: sink.tell()]))

    def read(self, entry: Json, *, counts: bool = True) -> bytes:
        with self._naming(path := self._checked(entry), "read"):
            data = self._store.get(f"{self._root}/{path}")
        if hashlib.sha256(data).hexdigest() != entry["sha256"]:
            raise self.damaged(path)
        if counts:
            self._count(len(data))
        return data

    def read_table(self, entry: Json) -> pa.Table:
        return pq.ParquetFile(pa.BufferReader(self.read(entry))).read(use_threads=False)

    def read_columns(self, entry: Json, names: list[str]) -> pa.Table:
        """These alone are read, and checked by their pages' checksums."""
        path = self._checked(entry)
        with self._naming(path, "read"), self._system.open(f"{self._root}/{path}", cache_type="none") as file:
            try:
                return pq.ParquetFile(file, page_checksum_verification=True).read(names, use_threads=False)
            except (pa.ArrowException, OSError):
                raise self.damaged(path) from None

    def manifest(self) -> Json | None:
        with self._naming(_MANIFEST, "read"):
            try:
                text = self._store.get(f"{self._root}/{_MANIFEST}")
            except FileNotFoundError:
                return None
        try:
            manifest = dict(json.loads(text))
        except (ValueError, TypeError):
            raise self.damaged(_MANIFEST) from None
        if manifest.pop("sha256", None) != hashlib.sha256(encode(manifest)).hexdigest():
            raise self.damaged(_MANIFEST)
        if manifest.get("format") != _FORMAT:
            raise InputError(f"a later version of Corrow wrote {self}: upgrade the client")
        return manifest

    def write_manifest(self, manifest: Json) -> None:
        manifest = {"format": _FORMAT, **manifest}
        if manifest == self.manifest():
            return
        text = json.dumps(manifest | {"sha256": hashlib.sha256(encode(manifest)).hexdigest()}, indent=1)
        with self._naming(_MANIFEST, "write"):
            self._store.replace(f"{self._root}/{_MANIFEST}", text.encode())

    def damaged(self, path: str) -> FileError:
        return FileError(f"{self}/{path} is damaged: copy it anew, or delete it and export again")

    def _checked(self, entry: Json) -> str:
        if not (isinstance(path := entry["path"], str) and _PATH.fullmatch(path)):
            raise FileError(f"{self} names {path!r:.200}, which is no file of an export")
        return path

    def _count(self, size: int) -> None:
        with self._lock:
            self._moved["files"] += 1
            self._moved["bytes"] += size
            self._progress.add(size)

    @contextmanager
    def _naming(self, path: str, verb: str) -> Iterator[None]:
        with self._store.turn(f"{verb} {self}/{path}"):
            try:
                yield
            except FileNotFoundError:
                if verb != "read":
                    raise
                raise FileError(f"{self}/{path} is missing: copy it anew, or export again") from None


def datasets_in(place: PathLike) -> list[str]:
    """As far as the store tells: many a web server lists no folders."""
    store = Store(place)
    with suppress(Error), store.turn("list"):
        names = {path.rstrip("/").rpartition("/")[2] for path in store.system.ls(store.root, detail=False)}
        return sorted(
            name
            for name in filter(_NAME.fullmatch, names)
            if store.system.exists(f"{store.root}/{name}/{_MANIFEST}")
        )
    return []
