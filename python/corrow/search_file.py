"""Searches kept in files."""

import json
from pathlib import Path
from typing import Any

from corrow.atomic import PathLike
from corrow.config import read_text, read_toml
from corrow.errors import InputError

# Tables whose keys the user chose, and so keep their case.
_NAMED = ("classes", "near", "columns")
_CURLY_QUOTES = "\u201c\u201d\u2018\u2019"


def read_search(path: PathLike) -> dict[str, Any]:
    """The arguments in a TOML or JSON search file: `snapshot.search(**read_search(path))`."""
    content = _read_json(path) if Path(path).suffix.lower() == ".json" else _read_toml(path)
    search: dict[str, Any] = _lower_keys(content, path)
    if not search:
        raise InputError(f'{path} holds no search; to list every event, write prompt = "true"')
    if isinstance(good_runs := search.get("good_runs"), str):
        search["good_runs"] = Path(path).parent / good_runs
    return search


def _read_toml(path: PathLike) -> dict[str, Any]:
    try:
        return read_toml(path)
    except InputError as error:
        if any(quote in read_text(path) for quote in _CURLY_QUOTES):
            raise InputError(f'{error}. It has curly quotes, where TOML needs straight ones (")') from None
        raise


def _read_json(path: PathLike) -> dict[str, Any]:
    if not isinstance(content := read_json(path), dict):
        raise InputError(f"{path} must hold one JSON object")
    return content


def read_json(path: PathLike) -> Any:
    try:
        return json.loads(read_text(path))
    except json.JSONDecodeError as error:
        raise InputError(f"{path} is not valid JSON: {error}") from None


def _lower_keys(value: Any, path: PathLike, *, named: bool = False) -> Any:
    if isinstance(value, list):
        return [_lower_keys(item, path) for item in value]
    if not isinstance(value, dict):
        return value
    lowered = {
        key if named else key.lower(): _lower_keys(item, path, named=not named and key.lower() in _NAMED)
        for key, item in value.items()
    }
    if len(lowered) < len(value):
        raise InputError(f"{path} gives a key twice, in different letter case: {', '.join(value)}")
    return lowered
