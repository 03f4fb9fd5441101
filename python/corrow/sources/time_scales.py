"""Clocks that count leap seconds, as Unix time doesn't, and so are ahead of UTC."""

import re
import time
from collections.abc import Mapping, Sequence
from dataclasses import replace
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
_OF_UTC = "utc|unix|posix"
_ANY = rf"(?:{_OF_UTC}|{'|'.join(_BY_WORD)})\b(?: time| epoch| seconds)?"
_DENIED = re.compile(rf"(?i)\b(?:not|non|neither)[- ](?:in |the )?{_ANY}(?:(?:/| n?or ){_ANY})*")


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
    origin = re.sub(r"[ ,]*\(\)$", "", _DENIED.sub("", stated.origin))
    date = origins.date_of(origin)
    of_unit = _affirmed(stated)
    named = [_BY_WORD[word.lower()] for word in _WORD.findall(f"{of_unit} {origin}")]
    if len({each.name for each in named}) > 1 or (named and re.search(_OF_UTC, of_unit.lower())):
        return Clock(named[0], None, True)
    if found := _WORD.search(origin):
        scale, rest = _BY_WORD[found[1].lower()], _WORD.sub("", origin).strip(" ,:()[]")
        if not rest and len(scale.epochs) == 1:
            return Clock(scale, scale.epochs[0] * SECOND, True)
        if rest and not re.search(r"\d", rest):  # As `the last GPS pulse`.
            return None
        date = origins.date_of(rest) if re.match(r"\d{4}([-/]|$)", rest) else None
        if date is not None and not re.search(r"Z|UTC|GMT|:.*[-+]", rest):
            return Clock(scale, date, True)
    elif named:
        scale = named[0]
    elif date and re.fullmatch(r"\d{10}(\d{3})*\.?\d*", origin) and is_gps_count(date):
        return Clock(_GPS, _GPS_EPOCH + date, False)
    else:
        scales = (each for each in (_GPS, _TAI, _TT) if date == each.epochs[0] * SECOND)
        return next((Clock(each, date, False) for each in scales), None)
    is_epoch = date in [epoch * SECOND for epoch in scale.epochs]  # Another date may be given in UTC.
    return Clock(scale, date if is_epoch else None, True)


def _affirmed(stated: Stated) -> str:
    return _DENIED.sub("", " ".join([stated.unit, *stated.shared, stated.time_scale]))


def may_imply_gps_epoch(stated: Stated) -> bool:
    """As `GPS seconds` may. In `Unix time (GPS)` or `GPS-locked UTC`, it only set the clock."""
    if not (stated.origin_is_inherited or re.fullmatch("(?i)((the )?epoch)?", stated.origin)):
        return False
    if re.search(r"(?:unix|posix) epoch|\b1970\b", said := _affirmed(stated).lower()):
        return False
    said = re.split(rf"(?:gps[- ]\w+ed )?(?:{_OF_UTC})", said)[0]
    return any(_BY_WORD[word] is _GPS for word in _WORD.findall(said))


def sizes_of_unit(stated: Stated) -> Sequence[Fraction | int]:
    """What it may be in ns, if it is like `GPS seconds` or just `GPS time`."""
    if measure := measure_of(unit := _bare(stated.unit)):
        return [measure[1]]
    return _SIZES if stated.unit and not unit else ()


def with_scale_apart(stated: Stated) -> Stated:
    """`s (GPS)` as the unit `s` and that scale."""
    is_known = measure_of(unit := _bare(stated.unit)) and _WORD.search(stated.unit)
    return replace(stated, unit=unit, time_scale=_affirmed(stated)) if is_known else stated


def as_unix_time(stated: Stated) -> Stated:
    """Without its scale, and the origin that this implies."""
    origin = stated.origin if stated.undated is None else ""
    shared = tuple(map(_bare, stated.shared))
    return replace(stated, unit=_bare(stated.unit), shared=shared, time_scale="", origin=origin)


def _bare(unit: str) -> str:
    return re.sub(r"[(),_\[\]]|\b(since|in)\b", " ", _WORD.sub("", _DENIED.sub("", unit))).strip()


def is_gps_count(nanos: int) -> bool:
    """It leads from the epoch of GPS to a past date, as no recent Unix time does."""
    return origins.is_date(date := _GPS_EPOCH + nanos) and date < time.time_ns() + 86400 * SECOND
