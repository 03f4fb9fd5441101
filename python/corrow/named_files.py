"""Where a search names files, and the URLs that stand for published ones."""

import os
from collections.abc import Callable, Mapping
from typing import Any

from corrow.atomic import PathLike

SCHEME = "corrow://"
# The key in which a search lists the published versions that it was made from.
RECORD = "published"
# The key in which it lists all else that it is hidden with: see `corrow.lineage`.
MADE_FROM = "made_from"
RECORDS = (RECORD, MADE_FROM)
Change = Callable[[PathLike, str], Any]


def is_url(name: object) -> bool:
    """A `Path` makes one slash of the two, or none if nothing follows."""
    return isinstance(name, str | os.PathLike) and os.fspath(name).partition("/")[0] == SCHEME.rstrip("/")


def with_each_file(search: Mapping[str, Any], change: Change) -> dict[str, Any]:
    """The search with `change(name, key)` for each name that the client would open, in its sweep too."""

    def one(value: Any, key: str) -> Any:
        return change(value, key) if isinstance(value, str | os.PathLike) else value

    def table(value: Any) -> Any:
        if not isinstance(value, Mapping):
            return one(value, "tables")
        return {
            key: one(item, "tables") if key in ("file", "values") else item for key, item in value.items()
        }

    def changed(key: str, value: Any) -> Any:
        if key == "tables":
            is_dict = isinstance(value, Mapping)  # Text is a sweep's {NAME}, which may stand for any file.
            return {name: table(each) for name, each in value.items()} if is_dict else one(value, key)
        if not isinstance(value, list | tuple):
            return value if key == "sweep" else one(value, key)
        if key == "sweep":
            return [with_each_file(own, change) if isinstance(own, Mapping) else own for own in value]
        if key == "include":
            return [one(each, key) for each in value]
        if key.endswith("good_runs"):  # Other text in such a list is refused.
            return [each if isinstance(each, str) and not is_url(each) else one(each, key) for each in value]
        return value

    keys = ("good_runs", "prompt_good_runs", "events", "quality", "tables", "include", "sweep")
    return {key: changed(key, value) if key in keys else value for key, value in search.items()}


def files_in(search: Mapping[str, Any]) -> list[PathLike]:
    found: list[PathLike] = []
    with_each_file(search, lambda name, _: found.append(name))
    return found
