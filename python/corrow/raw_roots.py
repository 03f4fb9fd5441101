"""The folders and servers that the reader has named, and ranges of bytes from them."""

import os
import threading
from collections.abc import Mapping, Sequence
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import Any

from corrow.errors import InputError
from corrow.extras import require

Range = tuple[str, int, int]  # A path within a root, and the start and end of some bytes.


def checked_roots(roots: object, base: Path) -> dict[str, str]:
    """A folder that is not absolute lies in `base`."""
    if not isinstance(roots, Mapping):
        raise InputError(f"raw_roots gives each root its folder or URL, and can't be {roots!r}")
    for root, place in roots.items():
        if not (isinstance(root, str) and "/" not in root and isinstance(place, str | os.PathLike) and place):
            raise InputError(f"raw_roots: {root!r} must be a name without '/', and have a folder or URL")
    return {
        root: place if "://" in str(place) else str(base.absolute() / Path(place).expanduser())
        for root, place in roots.items()
    }


class Roots:
    """Safe to share between threads."""

    def __init__(self, places: Mapping[str, str], timeout: float) -> None:
        self.places = places
        self.timeout = timeout
        self._opened: dict[str, tuple[Any, str]] = {}
        self._lock = threading.Lock()

    def require(self, root: str, name: str) -> None:
        if root not in self.places:
            raise InputError(
                f"the raw file {name!r} needs the root {root!r}: give its folder or URL under [raw_roots] in "
                f"client.toml, which has {', '.join(map(repr, self.places)) or 'none'}"
            )

    def open(self, root: str) -> tuple[Any, str]:
        """Its file system, and its path there. Only the reader's own text is ever parsed as a URL."""
        with self._lock:
            if root not in self._opened:
                self._opened[root] = _open(root, self.places[root])
            return self._opened[root]

    def reconnect(self, root: str) -> None:
        """Reads that hang may hold all the connections that a file system allows itself."""
        with self._lock:
            self._opened.pop(root, None)

    def read(self, root: str, ranges: Sequence[Range]) -> list[bytes]:
        """The caller must check their lengths."""
        system, top = self.open(root)
        paths, starts, ends = zip(*ranges, strict=True)
        read = system.cat_ranges([f"{top}/{path}" for path in paths], list(starts), list(ends))
        for each in read:
            if isinstance(each, BaseException):
                raise each
        return list(read)


def _open(root: str, place: str) -> tuple[Any, str]:
    if "://" not in place or place.startswith("file://"):
        return _Folder, place.removeprefix("file://")
    options: dict[str, Any] = {"skip_instance_cache": True}
    if place.startswith(("http://", "https://")):
        options["raise_for_status"] = _require_range
    try:
        system, top = require("fsspec", "files").url_to_fs(place, **options)
    except (ImportError, ValueError) as error:
        raise InputError(f"can't open the raw root {root!r}: {error}") from None
    return system, top.removesuffix("/")


async def _require_range(response: Any) -> None:
    """Before the body is read, which would be the whole file."""
    asked = response.request_info.headers["Range"].replace("=", " ")
    given = response.headers.get("Content-Range", "")
    if response.status == 200 or (response.status == 206 and given.split("-")[0] != asked.split("-")[0]):
        response.close()
        raise InputError("its server does not give ranges of bytes")
    if response.status == 416:
        response.close()
        raise EOFError


class _Folder:
    """fsspec would read a local file through a buffer, whose last refill sets off the kernel's read-ahead."""

    @staticmethod
    def cat_ranges(paths: list[str], starts: list[int], ends: list[int]) -> list[bytes]:
        read = []
        for path, ranges in groupby(zip(paths, starts, ends, strict=True), itemgetter(0)):
            file = os.open(path, os.O_RDONLY)
            try:
                read += [os.pread(file, end - start, start) for _, start, end in ranges]
            finally:
                os.close(file)
        return read
