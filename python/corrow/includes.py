"""Brings into a search what it names elsewhere: published files, and the definitions that it includes.

Every search passes here, and gets the sources of all its inputs.
"""

import json
import os
from collections.abc import Mapping
from functools import cache, partial
from pathlib import Path
from typing import Any

from corrow import lineage, published, tables
from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.errors import InputError
from corrow.named_files import RECORD, RECORDS, files_in, is_url, with_each_file
from corrow.origin import listed_in, sources_in, uncited, with_sources
from corrow.wire import Json, encode

# A text file may be both a good-run list and a table.
_KINDS = {
    "good_runs": ("good_runs", "table"),
    "prompt_good_runs": ("good_runs", "table"),
    "tables": ("table", "good_runs", "result"),
    "events": published.EVENTS,
    "quality": ("quality",),
    "include": ("search",),
}
_SORTS = {"classes": "class", "define": "quantity", "tables": "table", "near": "near", "vetoes": "veto"}


class Resolver:
    """For the searches of one call: a name without a version means the same in all of them."""

    def __init__(self, db: Connection, event_columns: tables.EventColumns) -> None:
        self._copy_of = cache(partial(published.copy_of, db))
        self._dataset = db.dataset
        self._read = cache(published.search_in)
        self._sources_of_file = cache(lineage.sources_of)
        self._event_columns = event_columns

    def resolved(self, search: Json) -> Json:
        """With local copies for its URLs. Unless it is a sweep, it also has what it includes."""
        return self._resolved(search, ())

    def _resolved(self, search: Json, within: tuple[Path, ...]) -> Json:
        sources: list[str] = []
        read_under: dict[str, str] = {}  # For each published name, the key that names it.
        is_sweep = search.get("sweep") is not None

        def take(found: tuple[str, ...], key: str) -> None:
            # Numbers of the searched dataset are refused in any other.
            sources.extend(each for each in found if key != "events" or each != self._dataset)

        def local(name: PathLike, key: str) -> PathLike:
            if is_url(name) and not (is_sweep and "{" in os.fspath(name)):
                copy = self._copy_of(os.fspath(name), _KINDS[key])
                read_under[copy.url.partition("@")[0]], name = key, copy.path
            take(self._sources_of_file(os.fspath(name)), key)
            return name

        for keys in search, *(search["sweep"] if isinstance(search.get("sweep"), list) else ()):
            if isinstance(keys, Mapping) and not isinstance(keys.get("events"), str | os.PathLike | list):
                take(lineage.sources_of(keys.get("events")), "events")
        search = with_each_file(search, local)
        if read_under and (earlier := listed_in(search, RECORD)):
            # An older version is no longer cited once it is replaced. Nothing shows that all of it is gone.
            replaced = {name for name, key in read_under.items() if not _has_content(search, key)}
            older = [url for url in earlier if url.partition("@")[0] in replaced and url not in sources]
            search[RECORD] = [url for url in earlier if url not in older]
            sources += map(uncited, older)
        if not is_sweep and (names := search.pop("include", None)) is not None:
            parts = [
                self._included(name, within)
                for name in (names if isinstance(names, list | tuple) else [names])
            ]
            sources += sources_in(*(part for _, part in parts))
            search |= self._joined([*parts, ("the search", search)])
        return with_sources(search, sources)

    def _included(self, name: Any, within: tuple[Path, ...]) -> tuple[str, Json]:
        if not isinstance(name, str | os.PathLike):
            raise InputError(f"include: name a search's file, or a published search; not {name!r:.80}")
        if (path := Path(name).resolve()) in within:
            raise InputError(f"include: {name} includes itself")
        own = {
            key: value
            for key, value in self._read(os.fspath(name)).items()
            if key in (*_SORTS, "include", *RECORDS)
        }
        if own.keys() <= {*RECORDS}:
            raise InputError(f"include: {path.name} has no classes, quantities, tables, nears or vetoes")
        return path.name, self._resolved(own, (*within, path))

    def _joined(self, parts: list[tuple[str, Json]]) -> Json:
        joined: Json = {}
        for key, sort in _SORTS.items():
            known: dict[Any, tuple[str, Any]] = {}
            for place, part in parts:
                own = _by_name(key, part.get(key), place)
                for name in filter(known.__contains__, own):
                    if self._content(key, name, known[name][1]) != self._content(key, name, own[name]):
                        raise InputError(
                            f"include: the {sort} `{name}` is defined in {known[name][0]}, and differently "
                            f"in {place}: rename one, or leave it out"
                        )
                new = {name: value for name, value in own.items() if name not in known}
                known |= {name: (place, value) for name, value in new.items()}
                if new and key == "vetoes":
                    joined.setdefault(key, []).extend(veto for veto in part[key] if _name_of(veto) in new)
                elif new:
                    joined.setdefault(key, {}).update(new)
        return joined

    def _content(self, key: str, name: str, value: Any) -> Any:
        if key == "tables":
            value = tables.prepared({name: value}, self._event_columns)[1]
        return json.loads(encode({key: value}))


def _has_content(search: Json, key: str) -> bool:
    """Whether the search holds anything of this key's sort itself, rather than naming a file."""
    if key == "include":
        return any(search.get(sort) for sort in _SORTS)
    given = search.get(key)
    if key == "tables" and isinstance(given, Mapping):
        return any(not files_in({key: {name: table}}) for name, table in given.items())
    return isinstance(given, list | tuple) and len(files_in({key: given})) < len(given)


def _by_name(key: str, given: Any, place: str) -> Mapping[Any, Any]:
    """Vetoes may share a name within one search."""
    if given is None:
        return {}
    if key != "vetoes":
        if not isinstance(given, Mapping):
            raise InputError(f"{place}: `{key}` must give a name to each, as a dict or under [{key}]")
        return given
    if not isinstance(given, list | tuple) or not all(isinstance(veto, Mapping) for veto in given):
        raise InputError(f"{place}: `vetoes` must be a list of dicts, each under [[vetoes]]")
    named: dict[str, list[Any]] = {}
    for veto in given:
        named.setdefault(_name_of(veto), []).append(veto)
    return named


def _name_of(veto: Mapping[str, Any]) -> str:
    """One without a name is known by what it says."""
    return str(veto.get("name") or encode(dict(sorted(veto.items()))))
