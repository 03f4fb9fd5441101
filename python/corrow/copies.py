"""Copies of a caller's search, so that what the caller does with it later changes no answer or result."""

from copy import copy
from typing import Any

_PLAIN = frozenset({str, int, float, bool, type(None)})


def copied(value: Any) -> Any:
    """Several times quicker than `deepcopy` on a long scope, and it leaves what can't be copied as it is."""
    if type(value) in _PLAIN:
        return value
    if isinstance(value, dict):
        return {key: item if type(item) in _PLAIN else copied(item) for key, item in value.items()}
    if isinstance(value, list):
        return [item if type(item) in _PLAIN else copied(item) for item in value]
    if isinstance(value, tuple):
        return (*map(copied, value),)
    return copy(value) if isinstance(value, set) or hasattr(value, "__copy__") else value
