"""Putting a sweep's values in the place of their names."""

import re
from decimal import Decimal
from pathlib import Path
from typing import Any

from corrow.digits import read_number
from corrow.named_files import is_url
from corrow.wire import Json

# Keys whose text is no expression, but for the `_EXPRESSIONS_INSIDE`.
_PLAIN_KEYS = (
    "good_runs",
    "prompt_good_runs",
    "runs",
    "times",
    "prompt_times",
    "columns",
    "tables",
    "friends",
    "events",
    "position",
    "quality",
    "include",
)
_EXPRESSIONS_INSIDE = {"tables": ("by", "edges"), "quality": ("longest_gap",)}
_TAKE_DATES = ("edges", "range", "per")
_DATE = re.compile(r"\s*(?:19|2[0-2])[0-9]{2}-[0-9]{2}-[0-9]{2}(?:[T ][0-9]{2}.*|\s*)")
_MARK = "0value0"
_PLACEHOLDER = re.compile(r"\{(\w+)\}")
_NUMBER = re.compile(r"[-+]?(?:[0-9][\w.]*|\.[0-9]\w*)(?:(?<=[eE])[-+][0-9]+)?(?:\s+[^\W\d]+)?")
_FRACTION = re.compile(r"-?[0-9]+\.[0-9]+")
_NAME = re.compile(r"[\w.]+")
_WORDS = r"\b(?:and|or|not)"
_ENDS_WITH_OPERAND = re.compile(rf"(?!.*{_WORDS}\s*$).*[\w.)`]\s*", re.S)
_CONTINUES_NAME = re.compile(rf"(?!{_WORDS}\b)[\w.]")
_STARTS_WITH_OPERATOR = re.compile(r"\s*(?:[*/%<>=&|,)]|\.(?![0-9])|!=|(?:and|or)\b)")


def filled(search: Json, point: Json) -> Json:
    """`search` itself, unless some text in it has a name of `point` in braces."""
    made: Json = _filled(search, point, ())
    return made


def is_in_a_name(name: str, search: Json) -> bool:
    """Whether its values name a file, a tag or a column, or are otherwise part of a word."""
    marked = filled({key: value for key, value in search.items() if key != "sweep"}, {name: _MARK})
    named = repr([marked.get(key) for key in ("good_runs", "friends", "events", "include")])
    if not isinstance(marked.get("quality"), dict):
        named += repr(marked.get("quality"))
    is_in_a_path = re.search(rf"{_MARK}[^']*\.[^\W\d]", repr(marked.get("tables")))
    return _MARK in named or bool(is_in_a_path or re.search(rf"(?<!\\)[\w.]{_MARK}", repr(marked)))


def _filled(value: Any, point: Json, keys: tuple[Any, ...]) -> Any:
    if isinstance(value, str):
        if value[1:-1] in point and value[0] + value[-1] == "{}":
            return _whole(point[value[1:-1]], keys)
        text = _PLACEHOLDER.sub(lambda name: _put(name, point, True), value)
        if _is_expression(keys) and not (keys[-1] in _TAKE_DATES and _DATE.fullmatch(text)):
            text = _PLACEHOLDER.sub(lambda name: _put(name, point, False), value)
        return value if text == value else text
    if isinstance(value, Path):
        # A part that becomes an absolute path drops those before it, but no value may make a file of a URL.
        parts = [str(value)] if is_url(value) else value.parts
        path = Path(*(_PLACEHOLDER.sub(lambda name: _put(name, point, True), part) for part in parts))
        return value if path == value else path
    if isinstance(value, dict):
        items = list(value.values())
        made = [_filled(item, point, (*keys, key)) for key, item in value.items()]
    elif isinstance(value, list | tuple):
        items = list(value)
        made = [_filled(item, point, keys) for item in items]
    else:
        return value
    if all(new is old for new, old in zip(made, items, strict=True)):
        return value
    return dict(zip(value, made, strict=True)) if isinstance(value, dict) else made


def _is_expression(keys: tuple[Any, ...]) -> bool:
    """Of the text that these keys lead to."""
    if keys[0] not in _PLAIN_KEYS:
        return keys != ("vetoes", "name")
    names_a_table = keys[0] == "tables" and len(keys) == 2
    return keys[-1] in _EXPRESSIONS_INSIDE.get(keys[0], ()) and not names_a_table


def _whole(value: Any, keys: tuple[Any, ...]) -> Any:
    """A long decimal is a number, though a saved sweep has it as text. A quantity takes the text."""
    if keys[0] == "define":
        return str(value) if isinstance(value, Decimal) else value
    is_long = (
        isinstance(value, str) and _FRACTION.fullmatch(value) and isinstance(read_number(value), Decimal)
    )
    return Decimal(value) if is_long else value


def _put(name: re.Match[str], point: Json, plain: bool) -> str:
    if name[1] not in point:
        return name[0]
    value = point[name[1]]
    text = str(value).lower() if isinstance(value, bool) else str(value)
    before, after = name.string[: name.start()], name.string[name.end() :]
    return f"({text})" if not plain and _needs_parentheses(text.strip(), before, after) else text


def _needs_parentheses(text: str, before: str, after: str) -> bool:
    """Whether the operators around a whole value could tear it apart.

    What is no whole value, such as `<=`, `and not muon` or a part of a name, goes in as it is.
    """
    if _NAME.fullmatch(text) or _ENDS_WITH_OPERAND.fullmatch(before) or _CONTINUES_NAME.match(after):
        return False
    if _NUMBER.fullmatch(text):  # Only a power binds more tightly than a sign or a unit.
        return after.lstrip().startswith("**")
    is_list = before.rstrip().endswith(("(", ",")) and after.lstrip().startswith((")", ","))
    return not is_list and bool(_ENDS_WITH_OPERAND.fullmatch(text)) and not _STARTS_WITH_OPERATOR.match(text)
