"""The files of a dataset's export. Each but the manifest has its checksum in its name, and never changes."""

import hashlib
import json
import os
import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from corrow import extras
from corrow.atomic import PathLike, replacing
from corrow.errors import Error, InputError
from corrow.progress import Progress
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
        self._system, root = _open(place)
        self._root = f"{root.rstrip('/')}/{name}"
        self._shown = f"{os.fspath(place).rstrip('/')}/{name}"
        self._progress, self._lock = progress, threading.Lock()
        self._moved = {"files": 0, "bytes": 0}

    def __str__(self) -> str:
        return self._shown

    def report(self, complete: bool) -> Json:
        return self._moved | {"complete": complete}

    def listed(self, inside: str) -> dict[str, Json]:
        """The entries of the files there, by path. Nothing is read."""
        with self._naming(inside, "list"):
            self._system.invalidate_cache()
            try:
                found = self._system.ls(f"{self._root}/{inside}", detail=True)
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
        self._put(path := f"{stem}.{digest}{suffix}", data)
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
            data: bytes = self._system.cat_file(f"{self._root}/{path}")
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
                text = self._system.cat_file(f"{self._root}/{_MANIFEST}")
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
        self._put(draft := f".{_MANIFEST}.{os.urandom(4).hex()}", text.encode())
        with self._naming(_MANIFEST, "write"):
            self._system.mv(f"{self._root}/{draft}", f"{self._root}/{_MANIFEST}")

    def damaged(self, path: str) -> FileError:
        return FileError(f"{self}/{path} is damaged: copy it anew, or delete it and export again")

    def _checked(self, entry: Json) -> str:
        if not (isinstance(path := entry["path"], str) and _PATH.fullmatch(path)):
            raise FileError(f"{self} names {path!r:.200}, which is no file of an export")
        return path

    def _put(self, path: str, data: Any) -> None:
        whole = f"{self._root}/{path}"
        with self._naming(path, "write"):
            self._system.makedirs(whole.rpartition("/")[0], exist_ok=True)
            if "file" not in self._system.protocol:
                self._system.pipe_file(whole, bytes(data))
                return
            with replacing(whole) as draft:
                draft.write_bytes(data)
            descriptor = os.open(Path(whole).parent, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)

    def _count(self, size: int) -> None:
        with self._lock:
            self._moved["files"] += 1
            self._moved["bytes"] += size
            self._progress.add(size)

    @contextmanager
    def _naming(self, path: str, verb: str) -> Iterator[None]:
        try:
            yield
        except Error:
            raise
        except Exception as error:  # Each of fsspec's stores has its own.
            if isinstance(error, FileNotFoundError) and verb == "read":
                raise FileError(f"{self}/{path} is missing: copy it anew, or export again") from None
            raise Error(f"can't {verb} {self}/{path}: {error}") from error


def datasets_in(place: PathLike) -> list[str]:
    system, root = _open(place)
    return sorted(path.split("/")[-2] for path in system.glob(f"{root.rstrip('/')}/*/{_MANIFEST}"))


def _open(place: PathLike) -> tuple[Any, str]:
    try:
        system, root = extras.require("fsspec.core", "files").url_to_fs(os.fspath(place))
    except (ImportError, ValueError) as error:
        raise InputError(f"can't open {place}: {error}") from None
    return system, root
