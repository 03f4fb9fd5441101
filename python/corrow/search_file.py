"""Searches kept in files."""

import re
import tomllib
import unicodedata
from datetime import datetime
from pathlib import Path
from typing import Any

from corrow.atomic import PathLike
from corrow.digits import read_number
from corrow.errors import InputError
from corrow.named_files import is_url, with_each_file
from corrow.text_files import parse_json, read_text, read_toml

# Tables whose keys the user chose, and so keep their case.
_NAMED = ("classes", "near", "columns", "sums", "define", "tables", "sweep")
# The search's own keys whose value is text, and so would pass for a class.
_TEXT_KEYS = ("prompt", "delayed", "where", "runs", "gap_margin", "scope_of", "good_runs", "include")


def read_search(path: PathLike) -> dict[str, Any]:
    """The arguments in a TOML or JSON search file: `snapshot.search(**read_search(path))`."""
    is_json = Path(path).suffix.lower() == ".json"
    search: dict[str, Any] = _tidied(_read_json(path) if is_json else _read_toml(path), path)
    if not is_json:
        _check_headings(search, path)
    if not search:
        raise InputError(f'{path} holds no search; to list every event, write prompt = "true"')
    return with_each_file(search, lambda name, _: name if is_url(name) else Path(path).parent / name)


def _read_toml(path: PathLike) -> dict[str, Any]:
    try:
        content = read_toml(path, read_number)
    except InputError as error:
        if not (place := re.search(r"\(at line ([0-9]+),", str(error))):
            raise
        line = read_text(path).split("\n")[int(place[1]) - 1]
        odd = sorted({unicodedata.name(sign, repr(sign)).lower() for sign in line if not sign.isascii()})
        hint = f"\nIt has a {' and a '.join(odd)}: use straight quotes and plain spaces." if odd else ""
        raise InputError(f"{error}:\n    {line}{hint}") from None
    # TOML keeps six digits of a second, so any further one is moved to the sixth, where it shows.
    _refuse_fractions(tomllib.loads(re.sub(r"(:[0-9]{2}\.0{5})0+(?=[1-9])", r"\1", read_text(path))), path)
    return content


def _refuse_fractions(value: Any, path: PathLike) -> None:
    if isinstance(value, datetime) and value.microsecond:
        shown = value.isoformat(timespec="seconds")
        raise InputError(f"{path}: put the time near {shown} in quotes, or TOML drops its nanoseconds")
    for item in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
        _refuse_fractions(item, path)


def _check_headings(search: dict[str, Any], path: PathLike) -> None:
    """A key below `[classes]` makes a class that nothing uses, and the search would run without that cut."""
    if isinstance(search.get("vetoes"), dict):
        raise InputError(f"{path}: head each veto with [[vetoes]], in two pairs of brackets")
    for heading, sort in [("classes", "class"), ("define", "quantity"), ("tables", "table")]:
        named = search.get(heading)
        for name, value in named.items() if isinstance(named, dict) else ():
            is_file = str(value).lower().endswith((".toml", ".json")) or is_url(value)
            is_key = name.lower() in _TEXT_KEYS or (name.lower() == "quality" and is_file)
            if name.lower() not in search and (is_key or isinstance(value, list)):
                raise InputError(
                    f"{path}: `{name}` stands below [{heading}], which makes it a {sort}: "
                    f"move it above the first [heading]. If it is a {sort}, rename it"
                )


def _read_json(path: PathLike) -> dict[str, Any]:
    if not isinstance(content := parse_json(read_text(path), path, read_number), dict):
        raise InputError(f"{path} must hold one JSON object")
    return content


def _tidied(value: Any, path: PathLike, *, named: bool = False) -> Any:
    if isinstance(value, list):
        return [_tidied(item, path) for item in value]
    if not isinstance(value, dict):
        return value
    lowered = {
        key if named else key.lower(): item
        if not named and key.lower() == "quality"  # It names columns, and has its own reader.
        else _tidied(item, path, named=not named and key.lower() in _NAMED)
        for key, item in value.items()
    }
    if len(lowered) < len(value):
        raise InputError(f"{path} gives a key twice, in different letter case: {', '.join(value)}")
    return lowered
