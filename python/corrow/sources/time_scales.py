"""Clocks that count leap seconds, as Unix time doesn't, and so are ahead of UTC."""

import re
import time
from collections.abc import Mapping, Sequence
from fractions import Fraction
from typing import NamedTuple

from corrow.sources import origins
from corrow.sources.terms import Sum
from corrow.sources.units import Stated, measure_of
from corrow.times import SECOND

_LAST_LEAP = 1483228800 * SECOND  # It ended 2016.
_GPS_EPOCH = origins.GPS_EPOCH * SECOND
_SIZES = (1, 10**3, 10**6, SECOND)


class _Scale(NamedTuple):
    name: str
    lead: str  # In seconds, since the last leap.
    epochs: tuple[int, ...]  # In Unix seconds, as if its clock showed UTC.


_GPS = _Scale("GPS time", "18", (origins.GPS_EPOCH,))
_TAI = _Scale("TAI", "37", (-378691200, 0))
_TT = _Scale("TT", "69.184", (946728000,))
_BY_WORD = {"gps": _GPS, "gpst": _GPS, "tai": _TAI, "tai93": _TAI._replace(epochs=())}
_BY_WORD |= {"ptp": _TAI._replace(epochs=(0,)), "j2000": _TT, "tt": _TT._replace(epochs=())}
_WORD = re.compile(rf"(?i)(?:the )?(?<![a-z])({'|'.join(_BY_WORD)})(?![a-z0-9])(?: time)?(?: epoch| ?scale)?")


class Clock(NamedTuple):
    scale: _Scale
    date: int | None  # What it showed at its origin, if the file leaves no doubt of that.
    is_named: bool  # By the file. Otherwise only its origin suggests it.

    def offset(self, terms: Sum, least: Mapping[str, float]) -> str:
        """What this sum lacks of Unix time, given its columns' least values. Empty if that needs a guess."""
        counts = {
            term: term.scale * Fraction(least.get(term.columns[0][0], 0))
            for term in terms
            if len(term.columns) == 1 and not term.varies
        }
        if not (self.is_named and counts) or self.date is None:
            return ""
        own = max(counts, key=counts.__getitem__)
        may_be_subtracted = any(term.scale >= SECOND or term.scale < 0 for term in terms if term != own)
        if may_be_subtracted or self.date - self._lead + counts[own] < _LAST_LEAP:
            return ""
        return (
            f"{origins.quantity(self.date)} - {self.scale.lead} s" if self.date else f"-{self.scale.lead} s"
        )

    def is_converted(self, terms: Sum) -> bool:
        """The sum adds its origin, less a lead that it has had."""
        date = self.date
        return date is not None and any(0 < date - each <= self._lead for each in origins.added_by(terms))

    def hint(self) -> str:
        name, lead, _ = self.scale
        counts = (
            f"{name} counts leap seconds"
            if self.is_named and self.date is not None
            else f"If it is {name}, it counts leap seconds"
        )
        adds = f"add {origins.quantity(self.date)} and " if self.date else ""
        return (
            f"{counts}, so the step must {adds}subtract its lead over UTC: {lead} s since 2017, less before"
        )

    @property
    def _lead(self) -> Fraction:
        return Fraction(self.scale.lead) * SECOND


def clock_of(stated: Stated) -> Clock | None:
    """None unless the file names such a scale, or its origin may be in one."""
    date = origins.date_of(stated.origin)
    of_unit = " ".join([stated.unit, *stated.shared, stated.time_scale])
    named = [_BY_WORD[word.lower()] for word in _WORD.findall(f"{of_unit} {stated.origin}")]
    if len({each.name for each in named}) > 1 or (named and re.search("(?i)utc|unix|posix", of_unit)):
        return Clock(named[0], None, True)
    if found := _WORD.search(stated.origin):
        scale, rest = _BY_WORD[found[1].lower()], _WORD.sub("", stated.origin).strip(" ,:()[]")
        if not rest and len(scale.epochs) == 1:
            return Clock(scale, scale.epochs[0] * SECOND, True)
        if rest and not re.search(r"\d", rest):  # As `the last GPS pulse`.
            return None
        date = origins.date_of(rest) if re.match(r"\d{4}([-/]|$)", rest) else None
        if date is not None and not re.search(r"Z|UTC|GMT|:.*[-+]", rest):
            return Clock(scale, date, True)
    elif named:
        scale = named[0]
    elif date and re.fullmatch(r"\d{10}(\d{3})*\.?\d*", stated.origin) and is_gps_count(date, [1]):
        return Clock(_GPS, _GPS_EPOCH + date, False)
    else:
        scales = (each for each in (_GPS, _TAI, _TT) if date == each.epochs[0] * SECOND)
        return next((Clock(each, date, False) for each in scales), None)
    is_epoch = date in [epoch * SECOND for epoch in scale.epochs]  # Another date may be given in UTC.
    return Clock(scale, date if is_epoch else None, True)


def sizes_in_gps_time(stated: Stated) -> Sequence[Fraction | int]:
    """What its unit may be in ns, if that is like `GPS seconds`, `ns (gps)` or `GPS time`."""
    said = f"{stated.unit} {stated.time_scale}"
    if not stated.unit or not any(_BY_WORD[word.lower()] is _GPS for word in _WORD.findall(said)):
        return ()
    if not (unit := re.sub(r"[(),_\[\]]|\b(since|in)\b", " ", _WORD.sub("", said)).strip()):
        return _SIZES
    return [measure[1]] if (measure := measure_of(unit)) else ()


def is_gps_count(number: float, sizes: Sequence[Fraction | int]) -> bool:
    """In one of these units it leads from the epoch of GPS to a past date, as no recent Unix time does."""
    dates = (_GPS_EPOCH + round(number * size) for size in sizes)
    return any(origins.is_date(date) and date < time.time_ns() + 86400 * SECOND for date in dates)
