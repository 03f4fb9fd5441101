"""The date that a file's times count from, and whether a step adds it."""

import re
from collections.abc import Iterator
from fractions import Fraction
from itertools import accumulate

from corrow import times
from corrow.errors import InputError
from corrow.sources.terms import Sum, Value

_EPOCH = re.compile(
    r"(?i)[0.]+|((the )?(epoch|(unix|posix)( epoch| time)?)"
    r"|(0?1(st)?[- ]jan(uary)?[- ]|jan(uary|\.)? 0?1(st)?,? )?1970( 00:00(:00)?)?)( \(?(utc|gmt)\)?)?"
)
# As UDUNITS writes it, with fields of any width; or without separators.
_LOOSE_DATES = (
    r"(\d{4})[-/](\d\d?)[-/](\d\d?)(?:[T _]+(\d\d?)(?::(\d\d?)(?::(\d\d?)(\.\d+)?)?)?)?",
    r"((?:19|20)\d\d)(\d\d)(\d\d)(?:[T _](\d\d)(\d\d)(\d\d)?(\.\d+)?)?",
    r"((?:19|20)\d\d)(\d\d)(\d\d)(\d\d)(\d\d)(\d\d)(\.\d+)?",
)
_ZONE = r" *(?:Z|UTC|GMT)? *(?:([-+])(\d\d?):?(\d\d)?)?"
# In Unix seconds, those of NTP, LabVIEW, EPICS and ROOT, and that of GPS, with or without its leap seconds.
_EPOCHS = [*map(Fraction, (-2208988800, -2082844800, 631152000, 788918400))]
GPS_EPOCH = 315964800
_GPS_EPOCHS = [GPS_EPOCH - leaps for leaps in (0, *range(13, 19))]
_EPOCHS += map(Fraction, _GPS_EPOCHS)
_JULIAN_1970 = (Fraction(40587), Fraction("2440587.5"))  # As an MJD and a JD.
_UNIX_DATES = (10**18, 2**63)  # From 2001 on. A number lies between these in at most one unit.


def date_of(origin: str) -> int | None:
    """In nanoseconds. None if it is neither a date nor Unix time."""
    if _EPOCH.fullmatch(origin):
        return 0
    if re.fullmatch("(?i)(the )?gps( epoch| time)?", origin):
        return int(_GPS_EPOCHS[0] * times.SECOND)
    if found := next(filter(None, (re.fullmatch(form + _ZONE, origin) for form in _LOOSE_DATES)), None):
        *fields, fraction, sign, hours, minutes = found.groups("")
        origin = "{}-{:0>2}-{:0>2}T{:0>2}:{:0>2}:{:0>2}".format(*fields)
        origin += f"{fraction}{sign or '+'}{hours:0>2}:{minutes:0>2}"
    try:
        return times.instant(origin, "the origin")
    except InputError:
        return next((round(nanos) for nanos in _in_each_unit(origin) if is_date(nanos)), None)


def is_date(nanos: Fraction | int) -> bool:
    return _UNIX_DATES[0] <= nanos < _UNIX_DATES[1]


def is_origin(offset: Fraction | int) -> bool:
    """Whether it is too large to be a correction."""
    return abs(Fraction(offset)) > 366 * 86400 * 10**9


def as_quantity(origin: str) -> str:
    return "UNIX_SECONDS * 1 s" if (nanos := date_of(origin)) is None else quantity(nanos)


def quantity(nanos: int) -> str:
    return f"{nanos} ns" if nanos % times.SECOND else f"{nanos // times.SECOND} s"


def offsets(terms: Sum) -> list[Fraction]:
    return [term.scale for term in terms if term.is_constant]


def added_by(terms: Sum) -> set[int]:
    """The dates that it may be meant to add, before any corrections."""
    return {round(each) for each in (Fraction(0), *offsets(terms), *accumulate(offsets(terms)))}


def is_waived(terms: Sum, of_any_file: Value) -> bool:
    """By a term `0 s`, unless that is only one of several shifts from a date."""
    return _adds_zero(terms) and (not is_date(sum(offsets(terms))) or all(map(_adds_zero, of_any_file)))


def _adds_zero(terms: Sum) -> bool:
    return any(
        each.kind == "time" and not each.number for term in terms if term.is_constant for each in term.factors
    )


def is_added(origin: str, terms: Sum) -> bool:
    """A number that is no date may be in any unit. Words, such as "the start of the run", take any date."""
    added = added_by(terms)
    if any(abs(each - date) <= slack for date, slack in _from_other_epochs(origin) for each in added):
        return True
    if (nanos := date_of(origin)) == _GPS_EPOCHS[0] * times.SECOND:
        return any(epoch * times.SECOND in added for epoch in _GPS_EPOCHS)
    if nanos is not None:
        return nanos in added
    if numbers := _in_each_unit(origin):
        return any(round(each) in added - {0} for each in numbers)
    return any(map(is_origin, added))


def _from_other_epochs(origin: str) -> Iterator[tuple[Fraction, Fraction]]:
    """A number doesn't say what it counts from. These are the dates that it may be, and how exactly."""
    numbers = _in_each_unit(origin)
    yield from ((epoch * times.SECOND + round(each), Fraction(0)) for epoch in _EPOCHS for each in numbers)
    if days := re.fullmatch(r"\d+\.?(\d*)", origin):
        day = 86400 * times.SECOND
        slack = min(
            max(Fraction(day, 10 ** len(days[1])), Fraction(origin) * day / 2**52), Fraction(times.SECOND)
        )
        yield from (((Fraction(origin) - first) * day, slack) for first in _JULIAN_1970)


def _in_each_unit(origin: str) -> list[Fraction]:
    found = re.fullmatch(r"([-+]?\d+\.?\d*(?:[eE][-+]?\d\d?)?) *(s|ms|us|ns)?", origin)
    units = [found[2]] if found and found[2] else ["s", "ms", "us", "ns"]
    return [Fraction(found[1]) * times.UNITS[unit] for unit in units] if found else []
