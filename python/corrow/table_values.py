"""A lookup table's values as the cluster takes them, with no digit of an integer or a time lost."""

import math
import re
from collections.abc import Mapping
from contextlib import suppress
from decimal import Decimal
from fractions import Fraction
from numbers import Integral, Real
from typing import Any

import pyarrow as pa

from corrow import times
from corrow.digits import float_loses, prints_a_float, read_number
from corrow.errors import InputError
from corrow.wire import Json

_PLAIN = frozenset({int, float, bool, type(None)})


def listed(values: Any) -> Any:
    """An array, or the like, as a list."""
    library = type(values).__module__.partition(".")[0]
    if (
        library == "awkward"
        and hasattr(values, "ndim")
        and re.search(r"(datetime|timedelta)64", values.typestr)
    ):
        return list(values)  # Its own list would lose the unit.
    if library == "polars" and hasattr(values, "dtype") and values.dtype.is_temporal():
        values = pa.chunked_array(values)  # Its items would end at microseconds.
    if isinstance(values, pa.Array | pa.ChunkedArray) and pa.types.is_temporal(values.type):
        values = values.to_numpy(zero_copy_only=False)
    if times.numpy_kind(values) in ("M", "m"):  # Their lists would lose the unit.
        return list(values) if values.shape else values
    for method in ("to_pylist", "tolist"):
        if hasattr(values, method):
            return getattr(values, method)()
    return list(values) if isinstance(values, range) else values


def in_order(values: Any, what: str) -> Any:
    """As `listed`, where each one's position says what it is for."""
    if isinstance(values, Mapping | set | frozenset | bytes):
        raise InputError(f"{what} go by position, so give a list, and not a {type(values).__name__}")
    if hasattr(values, "sort_index") and _may_name_bins(values.index):
        refuse_unsorted(values.index)
    if hasattr(values, "iter_columns"):  # A Polars frame would give its columns, and not its rows.
        return list(zip(*map(listed, values.iter_columns()), strict=True))
    return listed(values)


def refuse_unsorted(index: Any) -> None:
    if not index.is_monotonic_increasing:
        raise InputError(
            "the Series' index is out of order, so it is unclear what each value is for. If the values are "
            "in order, give its to_numpy(); if its labels say what they are for, its sort_index()"
        )


def _may_name_bins(index: Any) -> bool:
    """Not if it has a frame's headings, or the numbers of some of its rows."""
    labels = index.tolist()
    if index.name is None and all(isinstance(each, int) for each in labels):
        return min(labels, default=0) <= 1 and max(labels, default=0) - min(labels, default=0) < len(labels)
    return getattr(index, "ordered", False) or not all(isinstance(each, str) for each in labels)


def plain(values: list[Any], unit: Any) -> tuple[list[Any], Json]:
    """Integers, floats and None; and the table's keys that change if they had to become nanoseconds.

    Raises TypeError if one is no number, date or duration.
    """
    if _PLAIN.issuperset(map(type, values)):
        return values, {}
    values = [*map(_unwrapped, values)]
    size = times.size_of(unit)
    if any(map(times.is_time, values)):
        if size is None and (
            unit is not None or not all(times.is_time(each) for each in values if each is not None)
        ):
            raise InputError("some of its values are times, so `unit` must be a unit of time")
    elif size is None or not _need_nanos(values, size):
        return [_number(each) if isinstance(each, Decimal) else each for each in values], {}
    nanos = [None if each is None else _nanos(each, size or 1) for each in values]
    return nanos, {"unit": "ns"} | ({} if unit in (None, "ns") else {"file_unit": unit})


def _need_nanos(values: list[Any], size: int | Fraction) -> bool:
    """Beside fractions of a nanosecond all must be floats, which harms only an exact time."""
    long = [each for each in values if isinstance(each, Decimal) and float_loses(each, size)]
    if not long:
        return False
    nanos = (_nanos(each, size) for each in values if each is not None and math.isfinite(each))
    return all(isinstance(each, int) for each in nanos) or any(
        (Fraction(each) * size).denominator == 1 and not prints_a_float(each) for each in long
    )


def _unwrapped(value: Any) -> Any:
    """None, an int, a float, a Decimal or a time."""
    if isinstance(value, float):
        return float(value)
    if isinstance(value, pa.Scalar):
        value = listed(pa.repeat(value, 1))[0]
    if getattr(value, "ndim", 0):
        raise TypeError
    if times.is_time(value):
        return value if value == value else None
    if type(value).__name__ in ("NoneType", "NAType", "MaskedConstant"):
        return None
    if isinstance(value, Integral) or times.numpy_kind(value) == "b":
        return int(value)
    if isinstance(value, str):  # A sweep has text for what a float would round.
        with suppress(ValueError):
            value = number if isinstance(number := read_number(value), Decimal) else value
    if isinstance(value, Decimal) or (times.numpy_kind(value) == "f" and value.itemsize > 8):
        value = Decimal(str(value))
        return value if math.isfinite(value) else float(value)
    if isinstance(value, Real):
        return float(value)
    if times.numpy_kind(value) in ("i", "u", "f"):
        return value.item()
    raise TypeError


def _number(value: Decimal | Fraction) -> int | float:
    return int(value) if value == int(value) and abs(int(value)) < 2**64 else float(value)


def _nanos(value: Any, size: int | Fraction) -> int | float:
    if times.is_timedelta(value):
        return _number(times.exact_nanos(value))
    if times.is_time(value):
        return times.instant(value, "a date")
    if not math.isfinite(value):
        return float(value)
    if isinstance(value, Decimal) and float_loses(value, size):
        return round(Fraction(value) * size)
    return _number(Fraction(value if isinstance(value, int) else repr(float(value))) * size)
