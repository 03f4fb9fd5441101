"""The date that a file's times count from."""

import re
from fractions import Fraction

from corrow import times
from corrow.errors import InputError

_EPOCH = re.compile(
    r"(?i)[0.]+|((the )?(epoch|(unix|posix)( epoch| time)?)"
    r"|(0?1(st)?( of)?[- ]jan(uary)?,?[- ]|jan(uary|\.)? 0?1(st)?,? |(0?1[-/.]){2})?1970( 00:00(:00)?)?)"
    r"( \(?(utc|gmt)\)?)?"
)
# Words before a date that leave it as it is.
FILLER = "the|unix|posix|gps|epoch|time|midnight|00:00(?::00)?|utc|gmt|on|of|at|is"
# As UDUNITS writes it, with fields of any width; or without separators.
_LOOSE_DATES = (
    r"(\d{4})[-/](\d\d?)[-/](\d\d?)(?:[T _]+(\d\d?)(?::(\d\d?)(?::(\d\d?)(\.\d+)?)?)?)?",
    r"((?:19|20)\d\d)(\d\d)(\d\d)(?:[T _](\d\d)(\d\d)(\d\d)?(\.\d+)?)?",
    r"((?:19|20)\d\d)(\d\d)(\d\d)(\d\d)(\d\d)(\d\d)(\.\d+)?",
)
_ZONE = r" *(?:Z|UTC|GMT)? *(?:([-+])(\d\d?):?(\d\d)?)?"
_NUMBER = re.compile(r"([-+]?\d+\.?\d*(?:[eE][-+]?\d\d?)?) *(s|ms|us|ns)?")


def date_of(origin: str) -> int | None:
    """In nanoseconds. None if it is neither a date nor Unix time."""
    origin = re.sub(rf"(?i)^(?:(?:{FILLER})[ ,:=(]+)+(?=\d|jan)", "", origin)
    if _EPOCH.fullmatch(origin):
        return 0
    if found := next(filter(None, (re.fullmatch(form + _ZONE, origin) for form in _LOOSE_DATES)), None):
        *fields, fraction, sign, hours, minutes = found.groups("")
        origin = "{}-{:0>2}-{:0>2}T{:0>2}:{:0>2}:{:0>2}".format(*fields)
        origin += f"{fraction}{sign or '+'}{hours:0>2}:{minutes:0>2}"
    elif found := _NUMBER.fullmatch(origin):
        units = [found[2]] if found[2] else ["s", "ms", "us", "ns"]
        return next(filter(is_date, (round(Fraction(found[1]) * times.UNITS[unit]) for unit in units)), None)
    try:
        return times.instant(origin, "the origin")
    except InputError:
        return None


def is_date(nanos: Fraction | int) -> bool:
    """From 2001 on. A number is one in at most one unit."""
    return 10**18 <= nanos < 2**63


def is_early(origin: str) -> bool:
    """Whether nanoseconds since then could pass for a date of Unix time, which the cluster would take."""
    date = date_of(origin)
    year = re.search(r"\b1[6-9]\d\d\b", origin)
    return bool(year) if date is None else date != 0 and date < 10**18


def quantity(nanos: int) -> str:
    return f"{nanos} ns" if nanos % times.SECOND else f"{nanos // times.SECOND} s"
