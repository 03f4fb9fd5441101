"""A quality as the text of a file, with each entry under a heading that a person can rename."""

import json
import re
from typing import Any

from corrow.quality import LISTS
from corrow.wire import Json, encode


def as_json(quality: Json) -> str:
    return json.dumps(json.loads(encode(quality)), indent=1, ensure_ascii=False) + "\n"


def as_toml(quality: Json) -> str:
    plain = json.loads(encode(quality))
    head = _lines({key: value for key, value in plain.items() if key not in LISTS})
    return head + "".join(f"\n[[{name}]]\n{_lines(each)}" for name in LISTS for each in plain.get(name, ()))


def _lines(keys: Json) -> str:
    return "".join(f"{_key(key)} = {_value(value)}\n" for key, value in keys.items() if value is not None)


def _key(key: str) -> str:
    return key if re.fullmatch(r"[A-Za-z0-9_-]+", key) else _value(key)


def _value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{_key(key)} = {_value(item)}" for key, item in value.items()) + " }"
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")
