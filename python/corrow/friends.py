"""Names each friend's snapshot by its id, so that a search can be resumed and repeated."""

import re
from collections.abc import Callable, Iterable
from functools import cache, partial
from typing import Any

from corrow.connection import Connection
from corrow.errors import InputError
from corrow.wire import Json

_ID = re.compile(r"([0-9a-f]+-){3}[0-9a-f]{16}")


def pinned(db: Connection, search: Json) -> Json:
    """The search with each of its `friends`, and of its sweep's, as "DATASET@ID"."""
    return all_pinned(db, [search])[0]


def all_pinned(db: Connection, searches: Iterable[Json]) -> list[Json]:
    """A name means the same in all of them."""
    by_id = cache(partial(_by_id, db))
    return [_pinned(search, by_id) for search in searches]


def pinned_name(db: Connection, snapshot: Any, place: str) -> str:
    return _by_id(db, _name(snapshot, place))


def _pinned(search: Json, by_id: Callable[[str], str]) -> Json:
    if isinstance(sweep := search.get("sweep"), list):
        search = search | {"sweep": [_pinned(own, by_id) if isinstance(own, dict) else own for own in sweep]}
    if (friends := search.get("friends")) is None:
        return search
    listed = friends if isinstance(friends, list | tuple) else [friends]
    names = [_name(each, "friends") for each in listed]
    # A sweep has yet to fill in a {NAME}.
    return search | {
        "friends": [name if "sweep" in search and "{" in name else by_id(name) for name in names]
    }


def _name(snapshot: Any, place: str) -> str:
    if isinstance(snapshot, str):
        if _ID.fullmatch(snapshot):
            raise InputError(f'{place}: a snapshot\'s id needs its dataset, as in "DATASET@{snapshot}"')
        return snapshot
    if isinstance(getattr(snapshot, "db", None), Connection):
        return f"{snapshot.db.dataset}@{snapshot.id}"
    raise InputError(f'{place}: give a snapshot, a dataset\'s name or "NAME@TAG", not {snapshot!r}')


def _by_id(db: Connection, name: str) -> str:
    dataset, mark, snapshot = name.partition("@")
    if _ID.fullmatch(snapshot):
        return name
    found = db.read("snapshot", dataset=dataset, snapshot=snapshot if mark else "latest", brief=True)
    return f"{dataset}@{found['id']}"
