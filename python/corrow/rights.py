"""The keys that say what a user may do, and who may read a dataset."""

from collections.abc import Iterable
from typing import Any

from corrow import removal, times
from corrow.errors import InputError
from corrow.wire import Json


def names(given: str | Iterable[str], what: str) -> list[str]:
    listed = list(given) if isinstance(given, Iterable) and not isinstance(given, str) else [given]
    if not all(isinstance(name, str) for name in listed):
        raise InputError(f"{what} must be a list of texts, not {given!r:.200}")
    return listed


def of_user(**given: Any) -> Json:
    """Without those that are `...`. None takes a right or a limit away."""
    convert = {"write": names, "quota": removal.size_in_bytes, "expires": _expiry}
    return {
        key: convert[key](value, key) if key in convert and value is not None else value
        for key, value in given.items()
        if value is not ...
    }


def _expiry(value: Any, what: str) -> int:
    if not times.is_date(value):  # A year, or seconds, would end the account in 1970.
        raise InputError(f'{what} must be a date or time, such as "2028-09-30"; not {value!r:.200}')
    return times.instant(value, what)
