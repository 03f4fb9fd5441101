"""The units and clocks that a file's titles, comments and attributes name, whatever they say of them."""

import re
import threading
from typing import NamedTuple

from corrow.sources import origins
from corrow.sources.units import CLOCK, Measure, Stated, measure_of, name_and_unit

_LATIN = "[A-Za-zµμÀ-ÖØ-öø-ɏ]+"  # Other scripts set no space before a unit.
# Letters, with what binds them into one word: `Alice's`, `p.m.`, the `%m` of a date.
_WORD = re.compile(rf"\b[ap]\.[emM]\b|%?{_LATIN}(?:['\u2019]{_LATIN})?")
_PARTED = re.compile(
    r"(?i)(pico|nano|micro|milli|centi|kilo|mega|giga|electron)[- ](?=ev\b|electron|volt|sec|met)"
)
# As in `EdepKeV`, `zmaxCm` and `GPSTime`.
_GLUED = re.compile(r"(?=[kKGT]eV)|(?<=[a-z]{2})(?=[A-Z][A-Za-z])|(?<=GPS)(?=[A-Z]?[a-z])")
_OF_NO_SIZE = {"time": r"ticks?|mjd|years?", "energy": r"ad[cu]s?|n?pe|p\.e|photoelectrons?|joules?|ergs?"}
# Units that are everyday words too. All are far longer than a nanosecond.
_EVERYDAY = re.compile(r"(?i)[shd]|us|mins?|hrs?|second|(minute|hour|day|week|year)s?")
_CLOCK = re.compile(
    rf"(?<![A-Za-z])({CLOCK})(?![A-Za-z])|(?i:time[ _]?(?:sys|scale|standard)\w*) = (TT|TDB)\b"
)
# Attributes for what times count from. NeXus has `offset` and `start`.
ORIGIN = "(?:time_?)?(?:offset|start|origin|epoch)(?:_?time)?|reference_time|time_zero|t0"
_YEAR = r"(?:1[6-9]|20)\d\d"
_OFFSET = r"(?: ?(?:Z|UTC|GMT))?(?: ?[-+]\d\d?(?::?\d\d)?(?![-/\d]))?"
_DAY_OR_MONTH = r"\d\d?(?:st|nd|rd|th)?|of|(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
_DATE = (
    rf"{_YEAR}[-/]\d\d?[-/]\d\d?(?:[T ]\d\d?:[\d:.]*\d{_OFFSET})?"
    rf"|(?:(?:{_DAY_OR_MONTH})[ ,./-]+){{1,3}}{_YEAR}"
)
_LEAD = rf"(?:(?:{origins.FILLER}|noon|start|beginning|year|\d\d?:[\d:]+)[ ,:=(]+)*"
_FROM = "(?:from|after|relative to)"
_COUNTED = r"(?:[a-z]*sec(?:ond)?s?|[mnuµp]?s|ticks|minutes|hours|days)[)\]]?"
_SINCE = re.compile(
    rf"(?i)\b(?:since|epoch|origin|{_COUNTED} {_FROM})\b[ :=(]*"
    rf"({_LEAD}(?:{_DATE}|{_YEAR})|(?:\w+[ /-]){{1,2}}(?:{_DATE}|{_YEAR}))\b"
)
_DATED = re.compile(rf"(?i)\b({_FROM}|{ORIGIN.replace('_', '[_ ]')})[ :=(]+({_LEAD}(?:{_DATE}))\b")
# Before a recent date, these words tell when the data were taken.
_OF_A_PERIOD = re.compile(f"(?i){_FROM}|start")
_LOCAL_DATE = re.compile(rf"{_YEAR}[-/]\d\d?[-/]\d\d?(?:[T ][\d:.]+)?")
_ZONE = re.compile(
    r"(?i:\b(?:UTC|GMT) ?[-+] ?0?[1-9]|local[ _]?time|time[ _]?zone\W+(?!\W|UTC|GMT|Z\b|None|Etc/UTC|00|$))"
    r"|(?<![A-Za-z])(?:[CE]ES?T|[ECMP][SD]T|[JKIB]ST|A[CEW][SD]T|NZ[SD]T|MSK)(?![A-Za-z])"
    r"|\b(?:Africa|America|Antarctica|Asia|Atlantic|Australia|Europe|Pacific|US)/[A-Z]"
    r"|(?i:(?:utc|gmt|tz)[ _]?offset\W+0*[1-9])"
    r"|(?i:(?:beijing|china|japan|moscow|eastern|pacific|standard|daylight|summer) time)"
)


class Mention(NamedTuple):
    kind: str
    word: str
    measure: Measure | None
    text: str

    @property
    def is_foreign(self) -> bool:
        return not self.measure or self.measure.size != 1

    @property
    def is_everyday(self) -> bool:
        return bool(_EVERYDAY.fullmatch(self.word))

    def __str__(self) -> str:
        return f"{self.text[:200]!r} names the unit {self.word}"


class Remarks:
    """A comment may stand anywhere, so several threads add to it as they read."""

    def __init__(self, *texts: str) -> None:
        self._mentions: dict[str, Mention] = {}
        self._lock = threading.Lock()
        self.clock = ""  # The first text that names one which counts leap seconds.
        self.zone = ""  # The first text that names a time zone other than UTC.
        # How many groups lie between the events and the texts now added. None for notes off that path.
        self.distance: int | None = 0
        self._origins: dict[tuple[str, int | None], None] = {}
        for text in texts:
            self.add(text)

    @staticmethod
    def of_column(heading: str, unit: str) -> "Remarks":
        """A tick, as in `x (0.1 mm)`, counts whole."""
        tick = name_and_unit(heading)[1]
        if tick[:1].isalpha() or not (measure := measure_of(tick)):
            return Remarks(heading, unit)
        remarks = Remarks()
        remarks._mentions[tick] = Mention(measure.kind, tick, measure, heading)
        return remarks

    @property
    def origin(self) -> str:
        """What the file's times may count from. It may only note when the run began, unless it is early.

        Origins that disagree make one that is no date, so that none of them is advised or demanded.
        """
        with self._lock:
            named = [each for each in self._origins if origins.date_of(each[0]) != 0]
        early = [each for each in named if origins.is_early(each[0])]
        nearest = min((distance for _, distance in early or named if distance is not None), default=None)
        by_date: dict[int | str, str] = {}
        for text, distance in early or named:
            if distance in (nearest, None):
                by_date.setdefault(origins.date_of(text) or text, text)
        origin = " or ".join(by_date.values())
        return (
            f"{origin}, local time" if self.zone and not early and _LOCAL_DATE.fullmatch(origin) else origin
        )

    def add_origin(self, origin: str) -> None:
        with self._lock:
            self._origins[origin, self.distance] = None

    def add(self, text: str) -> None:
        self._add_words(text)
        self._add_dated(text)

    def _add_dated(self, text: str) -> None:
        for words, date in _DATED.findall(text):
            if origins.is_early(date) or not _OF_A_PERIOD.search(words):
                self.add_origin(date)

    def _add_words(self, text: str) -> None:
        with self._lock:
            for word in _WORD.findall(_GLUED.sub(" ", _PARTED.sub(r"\1", text))):
                if word in self._mentions or word in ("D", "H"):  # As in `Hall D`.
                    continue
                if measure := measure_of(word):
                    self._mentions[word] = Mention(measure.kind, word, measure, text)
                for kind, words in _OF_NO_SIZE.items():
                    if re.fullmatch(words, word.lower()):
                        self._mentions[word] = Mention(kind, word, None, text)
            if not self.clock and _CLOCK.search(_GLUED.sub(" ", text)):
                self.clock = text
            if not self.zone and _ZONE.search(text):
                self.zone = text
        for origin in _SINCE.findall(text):
            self.add_origin(origin)

    def add_attribute(self, name: str, value: str, is_of_column: bool = False) -> None:
        origin = Stated.by_unit(value).origin if re.search("(?i)units?$", name) else ""
        if not is_of_column and re.fullmatch(rf"(?i)(.*\.)?({ORIGIN})", name):
            origin = value
        if origin:
            self.add_origin(origin)
        self._add_words(f"{name} = {value}")
        self._add_dated(value)

    def units(self, kind: str | None = None) -> list[Mention]:
        """Of that kind, or of any."""
        with self._lock:
            return [each for each in self._mentions.values() if kind in (None, each.kind)]

    def alarm(self, kind: str | None = None) -> Mention | None:
        """What leaves the unit of a bare number of that kind, or of any, in doubt."""
        return next((each for each in self.units(kind) if each.is_foreign), None)
