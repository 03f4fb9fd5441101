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
_DATE = rf"{_YEAR}(?:[-/]\d\d?[-/]\d\d?(?:[T ]\d\d?:[\d:.]*\d(?:Z|[-+]\d[\d:]*)?)?)?"
_SINCE = re.compile(
    rf"(?i)\b(?:since|epoch|origin)\b[ :=(]*(?:is |at |of )?({_DATE}|(?:[\w.,]+[ /-]){{1,2}}{_YEAR})\b"
)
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
        self._origins: dict[str, None] = {}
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
        """What the file's times may count from. It may only note when the run began, unless it is early."""
        with self._lock:
            named = [each for each in self._origins if origins.date_of(each) != 0]
        return next(filter(origins.is_early, named), named[0] if named else "")

    def add(self, text: str) -> None:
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
            self._origins |= dict.fromkeys(_SINCE.findall(text))

    def add_attribute(self, name: str, value: str, is_of_column: bool = False) -> None:
        origin = Stated.by_unit(value).origin if re.search("(?i)units?$", name) else ""
        if not is_of_column and re.fullmatch(rf"(?i)(.*\.)?({ORIGIN})", name):
            origin = value
        if origin:
            with self._lock:
                self._origins[origin] = None
        self.add(f"{name} = {value}")

    def units(self, kind: str | None = None) -> list[Mention]:
        """Of that kind, or of any."""
        with self._lock:
            return [each for each in self._mentions.values() if kind in (None, each.kind)]

    def alarm(self, kind: str | None = None) -> Mention | None:
        """What leaves the unit of a bare number of that kind, or of any, in doubt."""
        return next((each for each in self.units(kind) if each.is_foreign), None)
