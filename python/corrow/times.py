"""Times and durations as integer nanoseconds, never by way of a float."""

import operator
import re
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, date, datetime, timedelta
from fractions import Fraction
from numbers import Integral, Real
from typing import Any

import pyarrow as pa

from corrow.errors import InputError

SECOND = 10**9
_OPEN = -(2**63) - 1  # Before any time.
Around = str | int | timedelta | Sequence[str | int | timedelta]  # What `reach` reads.
UNITS = {"ns": 1, "us": 10**3, "µs": 10**3, "ms": 10**6, "s": SECOND}
UNITS |= {"min": 60 * SECOND, "h": 3600 * SECOND, "d": 86_400 * SECOND}
# A timedelta64 without a unit counts nanoseconds, as an integer does.
_NUMPY_UNITS: dict[str, int | Fraction] = {
    "generic": 1,
    "m": UNITS["min"],
    "D": UNITS["d"],
    "W": 7 * UNITS["d"],
}
_NUMPY_UNITS |= UNITS | {"ps": Fraction(1, 10**3), "fs": Fraction(1, 10**6), "as": Fraction(1, 10**9)}
_DURATION = re.compile(r"\s*([-+]?[0-9]*\.?[0-9]+(?:[eE][-+]?[0-9]{1,2})?)\s*(\S*)\s*")


def instant(value: Any, what: str) -> int:
    """From integer nanoseconds, ISO 8601 text or a date; UTC unless it says otherwise."""
    try:
        if isinstance(value, str) or hasattr(value, "isoformat"):
            text = value if isinstance(value, str) else value.isoformat()
            return int(parse_iso(pa.array([text]))[0].value)
        if numpy_kind(value) == "M":
            return operator.index(numpy_instants(value))
        return operator.index(value.as_py() if isinstance(value, pa.Scalar) else value)
    except (TypeError, pa.ArrowInvalid):
        raise InputError(f"{what} must be integer nanoseconds or an ISO 8601 time, not {value!r}") from None


def is_date(value: Any) -> bool:
    """Whether a value that `instant` takes is other than a number."""
    return isinstance(value, str) or hasattr(value, "isoformat") or numpy_kind(value) == "M"


def numpy_instants(values: Any) -> Any:
    """A datetime64, or an array of them, as integer nanoseconds in the same shape. Raises ArrowInvalid.

    By way of text, because a cast lets NaT through and wraps round in the year 2262.
    """
    import numpy as np

    is_finer = _NUMPY_UNITS.get(np.datetime_data(values.dtype)[0], 1) < 1
    if is_finer and np.any(values.astype("datetime64[ns]").astype(values.dtype) != values):
        raise pa.ArrowInvalid("a time lies between two nanoseconds")
    texts = np.asarray(np.datetime_as_string(values, "ns"))
    nanos = parse_iso(pa.array(texts.ravel(), pa.string())).cast(pa.int64())
    return nanos.to_numpy().reshape(texts.shape).tolist()


def intervals(pairs: Any, what: str, known: Mapping[str, int] | None = None) -> list[tuple[int, int]]:
    """`known` is from `read_at_once`."""

    def read(value: Any) -> int:
        if type(value) is int:
            return value
        return known[value] if known and isinstance(value, str) else instant(value, what)

    try:
        spans = [(read(start), read(end)) for start, end in pairs]
    except (TypeError, ValueError):
        raise InputError(f"{what} must be a list of [start, end]") from None
    if wrong := next((span for span in spans if span[0] > span[1]), None):
        raise InputError(f"{what}: {list(wrong)} ends before it starts. Swap the two, or give a real end")
    return spans


def scope(pairs: Any, what: str) -> list[tuple[int, int]]:
    """The `intervals` of a search's `times`, where a start of 0 is open. `as_scope` turns them back."""
    spans = intervals(pairs, what)
    if all(start for start, _ in spans):
        return spans
    return [
        (_OPEN if start == 0 and not is_date(given) else start, end)
        for (start, end), (given, _) in zip(spans, pairs, strict=True)
    ]


def as_scope(spans: Iterable[Sequence[int]]) -> list[tuple[int | str, int]]:
    """As a search's `times`, in which only a date can start at the time 0."""
    return [("1970-01-01" if start == 0 else 0 if start == _OPEN else start, end) for start, end in spans]


def read_at_once(lists: Iterable[Any]) -> dict[str, int]:
    """The instant of each text in these lists of pairs, far sooner than one by one. Empty if any is bad."""
    try:
        texts = [end for pairs in lists for pair in pairs or () for end in pair if isinstance(end, str)]
        nanos = parse_iso(pa.array(texts, pa.string())).cast(pa.int64()).to_pylist() if texts else []
    except (TypeError, pa.ArrowInvalid):
        return {}
    return dict(zip(texts, nanos, strict=True))


def reach(value: Any, what: str) -> tuple[int, int]:
    """The ends of a window around a time: from one duration for both sides, or from a `[start, end]`."""
    if not isinstance(value, list | tuple) and not getattr(value, "ndim", 0):
        either = duration(value, what)
        return -either, either
    ends = [signed_duration(end, what) for end in value]
    if len(ends) != 2 or not ends[0] <= 0 <= ends[1]:
        raise InputError(
            f"{what} is one time for both sides, or a start and an end that have the member between them, "
            f'as "-1 ms" and "5 ms" do; not {value!r}'
        )
    return ends[0], ends[1]


def duration(value: Any, what: str) -> int:
    """From text with a unit, a timedelta or integer nanoseconds."""
    if (nanos := signed_duration(value, what)) < 0:
        raise InputError(f"{what} must be a whole number of nanoseconds, and not negative: {value!r}")
    return nanos


def signed_duration(value: Any, what: str) -> int:
    if is_timedelta(value):
        try:
            nanos = Fraction(timedelta_nanos(value))
        except (TypeError, ValueError) as error:
            raise InputError(f"{what}: {error}") from None
    elif isinstance(value, Integral):
        nanos = Fraction(int(value))
    elif (match := _DURATION.fullmatch(str(value).replace("\N{GREEK SMALL LETTER MU}", "u"))) and (
        match[2] in UNITS or match[0] == "0"
    ):
        nanos = Fraction(match[1]) * UNITS.get(match[2], 0)
    else:
        raise InputError(
            f'{what} needs a number and a unit ({", ".join(UNITS)}), as in "1 ms"; not {value!r}'
        )
    if nanos.denominator != 1:
        raise InputError(f"{what} must be a whole number of nanoseconds: {value!r}")
    return int(nanos)


def is_timedelta(value: Any) -> bool:
    return isinstance(value, timedelta) or numpy_kind(value) == "m"


def lacks_unit(value: Any) -> bool:
    """Whether it is a bare number, as is a timedelta64 without a unit."""
    return value.dtype.name == "timedelta64" if numpy_kind(value) == "m" else isinstance(value, Real)


def is_time(value: Any) -> bool:
    """A date or a duration."""
    return isinstance(value, date | timedelta) or numpy_kind(value) in ("M", "m")


def timedelta_nanos(value: Any) -> Any:
    """A timedelta, a timedelta64 or an array of them, as integer nanoseconds in the same shape.

    Raises ValueError where a cast would round, wrap round, guess a month's length or let NaT through.
    """
    if getattr(value, "ndim", 0):
        import numpy as np

        return [timedelta_nanos(each) for each in np.asarray(value)]
    if (nanos := exact_nanos(value)).denominator != 1 or abs(nanos) >= 2**63:
        raise ValueError(f"{value!r} must be a whole number of nanoseconds, and at most 292 years")
    return int(nanos)


def exact_nanos(value: Any) -> Fraction:
    """Of one timedelta or timedelta64."""
    if isinstance(value, timedelta):  # That of pandas has nanoseconds too.
        nanos = ((value.days * 86_400 + value.seconds) * 10**6 + value.microseconds) * 1000
        return Fraction(nanos + getattr(value, "nanoseconds", 0))
    import numpy as np

    unit, step = np.datetime_data(value.dtype)
    if np.isnat(value) or unit not in _NUMPY_UNITS:
        raise ValueError(f"{value!r} has no fixed length; give a number of weeks, or of a shorter unit")
    return Fraction(int(value.astype("int64")) * step) * _NUMPY_UNITS[unit]


def size_of(unit: Any) -> int | Fraction | None:
    """In nanoseconds, if it is a unit of time as an expression spells it."""
    return (
        _NUMPY_UNITS[unit] if unit == "ps" else UNITS.get(str(unit).replace("\N{GREEK SMALL LETTER MU}", "u"))
    )


def parse_iso(texts: pa.Array) -> pa.Array:
    """Timestamps in nanoseconds. Raises ArrowInvalid, naming the text that is none."""
    import pyarrow.compute as pc

    texts = pc.utf8_trim_whitespace(texts)
    if pc.any(pc.match_substring(texts, "/")).as_py():  # Only with the year first is their order certain.
        padded = pc.replace_substring_regex(texts, r"^([0-9]{4})/([0-9]+)/", r"\1/0\2/0")
        texts = pc.replace_substring_regex(
            padded, r"^([0-9]{4})/0?([0-9]{2})/0?([0-9]{2})([T ]|$)", r"\1-\2-\3\4"
        )
    if not pc.all(pc.ends_with(texts, "Z")).as_py():  # These two take most of the time.
        dated = pc.replace_substring_regex(texts, r"^([0-9-]{10})$", r"\1T00:00")
        texts = pc.replace_substring_regex(dated, r"([T ][0-9:.]+)( UTC)?$", r"\1Z")
    return texts.cast(pa.timestamp("ns", "UTC"))


def iso(nanos: int) -> str:
    seconds, fraction = divmod(nanos, SECOND)
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%S}.{fraction:09}Z"


def numpy_kind(value: Any) -> str:
    return str(getattr(getattr(value, "dtype", None), "kind", ""))
