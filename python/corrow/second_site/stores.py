"""The disk or server that holds exports."""

import os
import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Any

from corrow import extras
from corrow.atomic import PathLike, replacing
from corrow.errors import Error, InputError
from corrow.raw_roots import telling_if_missing

_PASSWORD = re.compile(r"(://[^/:\s]*:)[^/\s]*@")


class Store:
    """A file system of fsspec, which threads may share if each use of it has its `turn`."""

    def __init__(self, place: PathLike) -> None:
        self.shown = _without_passwords(os.fspath(place).rstrip("/"))
        self._fsspec = extras.require("fsspec", "files")
        self._lock: Any = nullcontext()
        with self.turn(f"open {self.shown}"):
            try:
                # Its own instance, without the listings that an earlier call has seen.
                self.system, root = self._fsspec.url_to_fs(os.fspath(place), skip_instance_cache=True)
            except (ImportError, ValueError) as error:
                raise InputError(_without_passwords(f"can't open {self.shown}: {error}")) from None
        self.root: str = root.rstrip("/")
        self._is_local = isinstance(self.system, self._fsspec.get_filesystem_class("file"))
        if not (self._is_local or self.system.async_impl):  # It has a single connection.
            self._lock = threading.RLock()
        self._folders: set[str] = set()

    @contextmanager
    def turn(self, deed: str) -> Iterator[None]:
        try:
            with self._lock:
                yield
        except Error:
            raise
        except Exception as error:  # Each of fsspec's stores has its own.
            raise Error(_without_passwords(f"can't {deed}: {error}")) from None

    def get(self, path: str) -> bytes:
        with telling_if_missing(self.system, path):
            return bytes(self.system.cat_file(path, start=None, end=None))

    def listed(self, folder: str) -> list[dict[str, Any]]:
        self.system.invalidate_cache(folder)
        with telling_if_missing(self.system, folder):
            return list(self.system.ls(folder, detail=True))

    def put(self, path: str, data: Any) -> None:
        folder = path.rpartition("/")[0]
        if folder not in self._folders:
            self._make(folder)
            self._folders.add(folder)
        if not self._is_local:
            with self.system.open(path, "wb") as file:
                file.write(data)
            return
        with replacing(path) as draft:
            draft.write_bytes(data)
        _sync(Path(folder))

    def replace(self, path: str, data: bytes) -> None:
        """A reader gets the old bytes or the new. A store that can't rename shows only whole objects."""
        if self._is_local or type(self.system).mv is self._fsspec.AbstractFileSystem.mv:
            return self.put(path, data)
        self.put(draft := f"{path}.{os.urandom(4).hex()}.tmp", data)
        self.system.mv(draft, path)

    def _make(self, folder: str) -> None:
        bucket = self.root.partition("/")[0]  # Only an object store's paths start with a name.
        if bucket and not self._folders and "://" not in self.root and not self.system.exists(bucket):
            raise InputError(f"can't write to {self.shown}: there is no bucket {bucket!r}")
        new = [each for each in (Path(folder), *Path(folder).parents) if self._is_local and not each.exists()]
        self.system.makedirs(folder, exist_ok=True)
        for each in new:
            _sync(each.parent)


def _sync(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _without_passwords(text: str) -> str:
    return _PASSWORD.sub(r"\1***@", text)
