"""Other ways to write a search, which select the same events."""

import json
import re
from collections.abc import Iterable
from typing import Any


def _apart(one: str, other: str) -> str:
    return " + ".join(f"({one}{axis} - {other}{axis})**2" for axis in "xyz")


_LENGTH = r"(<=?) ([\d.]+ mm)"
WORDINGS = {  # Patterns, and what replaces them.
    "squares": {
        rf"\br {_LENGTH}": r"x*x + y*y + z*z \1 (\2)**2",
        rf"\bdistance\(member\) {_LENGTH}": rf"{_apart('member.', '')} \1 (\2)**2",
        rf"\bdistance {_LENGTH}": rf"{_apart('prompt.', 'delayed.')} \1 (\2)**2",
    },
    "roots": {
        r"\br\b": "sqrt(x**2 + y**2 + z**2)",
        r"\brho\b": "sqrt(x*x + y*y)",
        r"\bdistance\(member\)": f"sqrt({_apart('', 'member.')})",
        r"\bdistance ": f"sqrt({_apart('delayed.', 'prompt.')}) ",
    },
    "negations": {
        r"(-?[\d.]+) (<=?) (\w+) <= (-?[\d.]+)": r"(\1 \2 \3 and not \3 > \4)",
        r"(-?[\d.]+) (<=?) (\w+) < (-?[\d.]+)": r"(\1 \2 \3 and not \3 >= \4)",
        r"([\w.]*module) == ([\w.]*module)": r"not \1 != \2",
    },
    "arithmetic": {
        r"\((\w+) & ~(\w+) & (\w+)\) ([!=]=) 0": r"(\1 & \2 & \3) \4 (\1 & \3)",
        r"\(~(\w+) & (\w+)\) ([!=]=) 0": r"(\1 & \2) \3 \2",
        r"\((\w+ & \w+)\) != 0(?!x)": r"(\1) > 0",
        r"([\w.]*module) == ([\w.]*module)": r"abs(\1 - \2) < 1",
    },
}


def reworded(search: dict[str, Any], wordings: Iterable[str]) -> dict[str, Any]:
    text = json.dumps(search)
    for wording in wordings:
        for pattern, replacement in WORDINGS[wording].items():
            text = re.sub(pattern, replacement, text)
    return dict(json.loads(text))
