"""The folders and servers that the reader has named, and ranges of bytes from them."""

import os
import sys
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import accumulate, groupby, pairwise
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
        self.is_sealed: dict[str, bool] = {}  # By folder, for `raw_files.hold_own_checksums`.
        self.unread: set[str] = set()  # The roots that this function could not read.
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
            system, top = self._opened.get(root) or _open(root, self.places[root])
            if system.async_impl:  # Any other has one connection, which threads can't share.
                self._opened[root] = system, top
            return system, top

    def reconnect(self, root: str) -> None:
        """Reads that hang may hold all the connections that a file system allows itself."""
        with self._lock:
            self._opened.pop(root, None)

    def close(self) -> None:
        """fsspec closes the connections of a file system that is no longer used."""
        with self._lock:
            self._opened.clear()

    def read(self, root: str, ranges: Sequence[Range], on_bytes: Callable[[], None]) -> memoryview:
        """Their bytes end to end, or an EOFError. Over HTTP it calls `on_bytes` whenever some have come."""
        import pyarrow as pa

        sizes = [end - start for _, start, end in ranges]
        whole = memoryview(pa.allocate_buffer(sum(sizes))).cast("B")  # Arrow reuses its pages.
        rooms = [whole[start:end] for start, end in pairwise(accumulate(sizes, initial=0))]
        if "://" not in (place := self.places[root].removeprefix("file://")):
            _read_folder(place, ranges, rooms)
        elif place.startswith(("http://", "https://")):
            from corrow.raw_http import read_all

            system, top = self.open(root)
            wanted = [
                (f"{top}/{path}", start, room) for (path, start, _), room in zip(ranges, rooms, strict=True)
            ]
            require("fsspec.asyn", "files").sync(
                system.loop, read_all, system, wanted, self.timeout, on_bytes
            )
        elif ranges:
            _read_url(*self.open(root), ranges, rooms)
        return whole


def _read_folder(folder: str, ranges: Sequence[Range], rooms: list[memoryview]) -> None:
    """Not by fsspec, which can't turn off the kernel's read-ahead."""
    for path, own in groupby(zip(ranges, rooms, strict=True), lambda each: each[0][0]):
        with open(f"{folder}/{path}", "rb", buffering=0) as file:
            if sys.platform == "linux":
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
            for (_, start, _), room in own:
                file.seek(start)
                while room:
                    if not (size := file.readinto(room)):
                        raise EOFError
                    room = room[size:]


def _read_url(system: Any, top: str, ranges: Sequence[Range], rooms: list[memoryview]) -> None:
    paths, starts, ends = zip(*ranges, strict=True)
    with telling_if_missing(system, f"{top}/{paths[0]}"):
        answers = system.cat_ranges([f"{top}/{path}" for path in paths], list(starts), list(ends))
    for answer, room in zip(answers, rooms, strict=True):
        if isinstance(answer, BaseException):
            raise answer
        if len(answer) != len(room):
            raise (
                EOFError
                if len(answer) < len(room)
                else InputError("its server gave more than the range that was asked for")
            )
        room[:] = answer


@contextmanager
def telling_if_missing(system: Any, path: str) -> Iterator[None]:
    """XRootD's file system raises a bare OSError for all that goes wrong."""
    try:
        yield
    except OSError as error:
        if type(error) is OSError and error.errno is None and not system.exists(path):
            raise FileNotFoundError(path) from None
        raise


def _open(root: str, place: str) -> tuple[Any, str]:
    try:
        system, top = require("fsspec", "files").url_to_fs(place, skip_instance_cache=True)
    except (ImportError, ValueError) as error:
        raise InputError(f"can't open the raw root {root!r}: {error}") from None
    return system, top.removesuffix("/")
