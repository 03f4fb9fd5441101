"""Reading what is published. Anyone may have written its bytes, so each copy is checked before it is used."""

import os
import re
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Lock
from typing import Any, NamedTuple

from corrow import lineage, saved
from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.errors import InputError
from corrow.named_files import SCHEME, files_in, is_url
from corrow.origin import Origin, with_sources
from corrow.search_file import read_search
from corrow.wire import Json

_CSV = (".csv", ".tsv", ".txt", ".dat", ".gz", ".bz2", ".zst")
# Neither HDF5, whose links lead to other files, nor ROOT, from whose streamers uproot makes code.
SUFFIXES = {
    "result": (".parquet", ".arrow"),
    "search": (".toml", ".json"),
    "quality": (".toml", ".json"),
    "good_runs": (".json", *_CSV),
    "table": (".parquet", ".pq", ".arrow", ".arrows", ".feather", ".ipc", *_CSV),
}
EVENTS = ("result", "table")
_IN_WORDS = {"good_runs": "good-run list"}
_NAME = re.compile(r"(?:corrow://?)?([A-Za-z0-9_.-]+)(?:@([0-9]{1,9}))?")
_ADDRESS_BYTES = 32

_lock = Lock()
_folders: dict[str, TemporaryDirectory[str]] = {}  # By the id of the version that each holds.


class Copy(NamedTuple):
    url: str  # With its version.
    kind: str
    path: Path


def name_and_version(text: object) -> tuple[str, int | None]:
    if not (match := isinstance(text, str | os.PathLike) and _NAME.fullmatch(os.fspath(text))):
        raise InputError(
            "a published name has letters, digits, '_', '-' and '.', and then perhaps its version, as in "
            f"{SCHEME}dq.good@2; not {text!r:.200}"
        )
    return match[1], int(match[2]) if match[2] else None


def listed(db: Connection, pattern: str) -> list[Json]:
    if isinstance(pattern, str) and "@" in pattern:
        found = _find(db, pattern, SUFFIXES)
        return [{key: value for key, value in found.items() if key not in ("suffix", "id", "uses")}]
    if not isinstance(pattern, str) or not re.fullmatch(r"[A-Za-z0-9_.*-]+", pattern.removeprefix(SCHEME)):
        raise InputError(f'give a name, in which * stands for any text, as in "ana.*"; not {pattern!r:.200}')
    return list(db.read("published", pattern=pattern.removeprefix(SCHEME))["versions"])


def copy_of(db: Connection, url: PathLike, kinds: Collection[str] = SUFFIXES) -> Copy:
    """It lasts as long as the process. The cluster is asked each time whether the version still stands."""
    found = _find(db, url, kinds)
    if found["id"] not in _folders:
        folder = TemporaryDirectory(prefix="corrow-")
        _download(db, found, Path(folder.name))
        with _lock:
            _folders.setdefault(found["id"], folder)
    return _copy_in(Path(_folders[found["id"]].name), found)


@contextmanager
def brief_copy_of(db: Connection, url: PathLike, kinds: Collection[str] = SUFFIXES) -> Iterator[Copy]:
    with TemporaryDirectory(prefix="corrow-") as folder:
        copy = _download(db, _find(db, url, kinds), Path(folder))
        try:
            yield copy
        finally:
            lineage.cited.pop(copy.path, None)


def read_origin(path: PathLike) -> Origin:
    """That of a saved result. If the file is a copy of a published version, the origin lists that version."""
    return saved.read_origin(path).using(lineage.sources_beside(path))


def remove_copies() -> None:
    """For a process that ends without Python's own cleaning up."""
    while _folders:
        _folders.popitem()[1].cleanup()


def local_events(db: Connection, events: Any) -> Any:
    """The same tables or files, with a copy for each that is published."""
    if isinstance(events, list) and any(map(is_url, events)):
        return [local_events(db, each) for each in events]
    return copy_of(db, events, EVENTS).path if is_url(events) else events


def search_in(path: PathLike) -> Json:
    """That of a search file, with the file's own sources likewise."""
    return with_sources(read_search(path), lineage.sources_beside(path))


def refuse_local_files(search: Json, place: PathLike) -> None:
    if local := [name for name in files_in(search) if not is_url(name)]:
        raise InputError(
            f"{place} names the file {os.fspath(local[0])!r:.200}, which nothing published may do: "
            f"publish that file too, and name it as {SCHEME}NAME"
        )


def _find(db: Connection, url: PathLike, kinds: Collection[str]) -> Json:
    name, version = name_and_version(url)
    found = db.read("published", dataset=name, version=version)
    place, kind = _url_of(found), found["kind"]
    if found["suffix"] not in SUFFIXES.get(kind, ()):
        raise InputError(f"{place} is a {kind!r} in a {found['suffix']!r} file, which this client won't read")
    if kind not in kinds:
        wanted = " or a ".join(_IN_WORDS.get(each, each) for each in kinds)
        raise InputError(f"{place} is a {_IN_WORDS.get(kind, kind)}, and here it takes a {wanted}")
    return found


def _url_of(found: Json) -> str:
    return f"{SCHEME}{found['name']}@{found['version']}"


def _copy_in(folder: Path, found: Json) -> Copy:
    url = _url_of(found)
    return Copy(url, found["kind"], folder / (url.removeprefix(SCHEME) + found["suffix"]))


def _download(db: Connection, found: Json, folder: Path) -> Copy:
    from corrow.fetch import as_addresses, record_bytes, stored_batches

    copy = _copy_in(folder, found)
    answer = db.read("published", dataset=found["name"], version=found["version"], addresses=True)
    joined = bytes.fromhex(answer["addresses"])
    addresses = [joined[at : at + _ADDRESS_BYTES] for at in range(0, len(joined), _ADDRESS_BYTES)]
    with copy.path.open("wb") as file:
        for batch in stored_batches(db, as_addresses(addresses)):
            file.write(record_bytes(batch["raw"])[1])
    if copy.kind == "search":
        refuse_local_files(read_search(copy.path), copy.url)
    elif copy.kind == "result":
        refuse_local_files(saved.read_origin(copy.path).search, copy.url)
    lineage.cited[copy.path] = copy.url
    return copy
