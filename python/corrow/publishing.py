"""Publishing a result or a file. What is stored names no file, so it means the same to every reader."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

import pyarrow as pa

from corrow import good_runs, lineage, loading, published, quality, saved, sweeps, table_files, tables
from corrow.connection import Connection, for_log
from corrow.errors import InputError
from corrow.includes import Resolver
from corrow.named_files import SCHEME, files_in, is_url
from corrow.origin import Origin, sources_in, uncited
from corrow.pairs import Pairs
from corrow.query import event_columns
from corrow.search_file import read_search
from corrow.sources import Source
from corrow.text_files import parse_json, parse_toml, read_text
from corrow.wire import Json, encode

_PIECE_BYTES = 4 << 20
_SCHEMA = pa.schema({"raw": pa.binary()})
_OF_A_SEARCH = {"prompt", "delayed", "window", "where", "classes", "define", "tables", "near", "vetoes"}
_OF_A_SEARCH |= {"include", "sweep", "runs", "times", "events", "good_runs", "quality", "friends", "columns"}


class Content(NamedTuple):
    kind: str
    suffix: str
    data: bytes
    holds: tuple[str, ...] = ()
    uses: tuple[str, ...] = ()  # The other sources that it is hidden with: see `corrow.lineage`.


def publish(db: Connection, name: str, what: Any, message: str | None) -> str:
    own, version = published.name_and_version(name)
    if version is not None:
        raise InputError(f"a version gets the next number by itself: publish as {own!r}")
    said = for_log(message)
    return upload(db, own, _content_of(db, what), said)


def upload(db: Connection, own: str, content: Content, more_keys: Json) -> str:
    request: Json = {"op": "publish", "dataset": own, "kind": content.kind, "suffix": content.suffix}
    request |= {"holds": content.holds, **more_keys}
    if content.uses:
        request["uses"] = [*dict.fromkeys(map(uncited, content.uses))]
    starts = range(0, len(content.data), _PIECE_BYTES)

    def pieces() -> Iterator[pa.RecordBatch]:
        return (pa.record_batch([[content.data[at : at + _PIECE_BYTES]]], _SCHEMA) for at in starts)

    answer = loading.send(db, request, _SCHEMA, [Source(own, _SCHEMA, len(starts), pieces)], "pieces")
    return f"{own}@{answer['version']}"


def _content_of(db: Connection, what: Any) -> Content:
    if isinstance(what, Pairs):
        return _of_pairs(what)
    if is_url(what):
        with published.brief_copy_of(db, what) as copy:
            if copy.kind == "result":
                content = _of_result(copy.path, saved.read_origin(copy.path))
            else:  # Only its kind was checked.
                content = Content(copy.kind, copy.path.suffix, copy.path.read_bytes())
            return content._replace(uses=(*content.uses, copy.url))
    if not isinstance(what, str | os.PathLike):
        raise InputError(
            "publish a result, or the path of a search, quality, good-run list, table or saved result; "
            f"not a {type(what).__name__}"
        )
    path = Path(what)
    if not path.is_file():
        raise InputError(f"there is no file {path}")
    content = _of_file(db, path)
    return content._replace(uses=(*content.uses, *lineage.sources_beside(path)))


def _of_file(db: Connection, path: Path) -> Content:
    if saved.names_its_origin(path):
        return _of_saved(db, path)
    kind, suffix = _kind_of(path)
    if kind != "search":
        return Content(kind, suffix, path.read_bytes())
    if not files_in(search := read_search(path)):
        return Content(kind, suffix, path.read_bytes(), uses=sources_in(search))
    whole = _self_contained(db, search, path)
    return Content(kind, ".json", encode(whole), uses=sources_in(whole))


def _of_pairs(pairs: Pairs) -> Content:
    with TemporaryDirectory(prefix="corrow-") as folder:
        pairs.save(path := Path(folder, "result.parquet"))
        return _of_result(path, pairs.origin)


def _of_saved(db: Connection, path: Path) -> Content:
    origin = saved.read_origin(path)
    table = saved.read_table(path)  # Also to refuse a damaged one.
    if path.suffix.lower() in published.SUFFIXES["result"]:
        return _of_result(path, origin)
    if origin.output == "rows":
        return _of_pairs(Pairs(table, origin, {}, lambda: db))
    with TemporaryDirectory(prefix="corrow-") as folder:
        saved.save_table(path := Path(folder, "result.parquet"), table, origin)
        return _of_result(path, origin)


def _of_result(path: Path, origin: Origin) -> Content:
    published.refuse_local_files(origin.search, "the result")
    return Content("result", path.suffix.lower(), path.read_bytes(), origin.snapshots, origin.uses)


def _kind_of(path: Path) -> tuple[str, str]:
    """And the suffix that readers are to go by. Fails unless the file can be read as that."""
    suffix = path.suffix.lower()
    if suffix in published.SUFFIXES["search"]:
        return _kind_of_keys(path), suffix
    if suffix in (".root", ".h5", ".hdf5", ".hdf", ".he5", ".lh5"):
        raise InputError(
            f"{path}: a ROOT or HDF5 file could make its readers run code or open their own files, so "
            "publish the table as Parquet or CSV, or a search that names it"
        )
    as_list = ("good_runs", suffix if suffix in published.SUFFIXES["good_runs"] else ".txt")
    if suffix not in published.SUFFIXES["table"]:
        good_runs.check(path, ignore_remarks=True)
        return as_list
    # Text may be either, and its readers may take it as either, so this decides only how it is listed.
    if _is_list(path, ignore_remarks=False):
        return as_list
    try:
        table_files.check(path)
    except InputError as error:
        if _is_list(path, ignore_remarks=True):
            return as_list
        raise InputError(f"it is no good-run list, and no table: {error}") from None
    return "table", suffix


def _is_list(path: Path, ignore_remarks: bool) -> bool:
    with suppress(InputError):
        good_runs.check(path, ignore_remarks)
        return True
    return False


def _kind_of_keys(path: Path) -> str:
    with suppress(InputError):
        if quality.prepared(path)[0]:  # First, since only a quality takes long to read.
            return "quality"
    said = (parse_json if path.suffix.lower() == ".json" else parse_toml)(read_text(path), path)
    keys = {key.lower() for key in said} if isinstance(said, dict) else set()
    if keys & set(quality.KEYS):
        quality.prepared(path)  # For its error.
    if keys & _OF_A_SEARCH:
        return "search"
    if path.suffix.lower() == ".toml" or not all(key.strip()[:1].isdecimal() for key in keys):
        raise InputError(f"{path} has none of the keys of a search, a quality or a good-run list")
    good_runs.check(path, ignore_remarks=False)
    return "good_runs"


def _self_contained(db: Connection, search: Json, path: Path) -> Json:
    """With the content of all that it names. Only `events` stay a URL, whose numbering each use checks."""

    def columns() -> list[str]:
        return event_columns(db, "latest", search.get("friends"))

    resolver = Resolver(db, columns)

    def with_content(keys: Json) -> Json:
        events = keys.get("events")
        keys = good_runs.with_content(resolver.resolved(keys), lambda: db.read("runs", brief=True)["runs"])
        if is_url(events):
            keys["events"] = SCHEME + Path(keys["events"]).stem
        if keys.get("quality") is not None:
            keys["quality"] = quality.prepared(keys["quality"])[0]
        if keys.get("tables") is not None:
            keys["tables"] = tables.prepared(keys["tables"], columns)[0]
        return keys

    whole = with_content(search) if search.get("sweep") is None else sweeps.with_content(search, with_content)
    published.refuse_local_files(whole, path)
    return whole
