"""Small text files that people edit, with errors that name the file and the cause."""

import json
import re
import tomllib
import warnings
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from corrow.atomic import PathLike, write_text
from corrow.errors import InputError

CUT_SHORT = "its last number has no line end after it, and may have been cut short"


def read_text(path: PathLike) -> str:
    try:
        return Path(path).read_text(encoding="utf-8-sig")
    except OSError as error:
        raise InputError(f"can't read {path}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text (byte {error.start}): save it as UTF-8") from None


def read_toml(path: PathLike, number: Callable[[str], Any] = float) -> dict[str, Any]:
    return parse_toml(read_text(path), path, number)


def parse_toml(text: str, path: PathLike, number: Callable[[str], Any] = float) -> dict[str, Any]:
    if re.fullmatch(r"[^#]*[0-9]", text[text.rfind("\n") + 1 :]):
        warnings.warn(f"{path}: {CUT_SHORT}", stacklevel=2)
    try:
        return tomllib.loads(text, parse_float=number)
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"{path} is not valid TOML: {error}") from None


def write_toml(path: PathLike, content: dict[str, Any], mode: int = 0o666) -> None:
    import tomli_w

    write_text(path, tomli_w.dumps(content, multiline_strings=True), mode)


def parse_json(text: str, path: PathLike, number: Callable[[str], Any] = float) -> Any:
    def unique(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
        if len(made := dict(pairs)) < len(pairs):
            twice = next(key for key, count in Counter(key for key, _ in pairs).items() if count > 1)
            raise InputError(f"{path} gives the key {twice!r} twice")
        return made

    try:
        return json.loads(text, object_pairs_hook=unique, parse_float=number)
    except json.JSONDecodeError as error:
        raise InputError(f"{path} is not valid JSON: {error}") from None
