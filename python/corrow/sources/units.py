"""The one grammar of units, and what a file states of a column by it."""

import re
from dataclasses import dataclass
from fractions import Fraction
from functools import lru_cache
from typing import NamedTuple

from corrow.times import UNITS as _TIMES

# Each unit's kind, and its size in the index's own unit.
_UNITS: dict[str, tuple[str, Fraction]] = {name: ("time", Fraction(size)) for name, size in _TIMES.items()}
_UNITS["ps"] = ("time", Fraction(1, 1000))
for _kind, _powers in {
    "length": {"um": -3, "mm": 0, "cm": 1, "m": 3, "km": 6},
    "energy": {"meV": -9, "eV": -6, "keV": -3, "MeV": 0, "GeV": 3, "TeV": 6},
}.items():
    _UNITS |= {name: (_kind, Fraction(10) ** power) for name, power in _powers.items()}
_WORDS = {"pico": "p", "nano": "n", "micro": "u", "milli": "m", "centi": "c", "kilo": "k", "[µμ]|^mu": "u"}
_WORDS |= {"met(er|re)s?$": "m", "sec(ond)?s?$": "s", "minutes?$": "min", "hours?$": "h", "days?$": "d"}
_WORDS |= {"^mega": "m", "^giga": "g", "^tera": "t", "electronvolts?$": "ev", "(?<=ev)_?(ee|nr)$": ""}
# Those that an expression lacks.
_OTHERS = {"inch(es)?": "25.4 mm", "ft|feet": "304.8 mm", "microns?": "1 um", "PeV": "1e3 TeV"}
_OTHERS |= {"dm|decimet(er|re)s?": "10 cm", "nm|nanomet(er|re)s?": "1e-3 um", "fs|femtoseconds?": "1e-3 ps"}
_OTHERS |= {"mins": "1 min", "hrs?": "1 h", "weeks?": "7 d"}
KINDS = {"time": "time", "saved_time": "time", "energy": "energy", **dict.fromkeys("xyz", "length")}
STANDARD_UNITS = {"time": "ns", "energy": "MeV", "length": "mm"}
CLOCK = r"(?i:gpst?|tai|ptp)"
_RATES = {"Hz": "s", "kHz": "ms", "MHz": "us", "GHz": "ns"}
_SINCE = re.compile(r"(?i)\s+(?:since|after|from|ref)\s+|\s*@\s*")  # As UDUNITS spells it.
_IN_HEADING = re.compile(r"(.*\S)(?:\s*[(\[](?:in )?([^()\[\]]+)[)\]]|(?:\s*/\s*| in )([^/()\[\]]+))\s*")


class Measure(NamedTuple):
    kind: str
    size: Fraction
    quantity: str  # As a step writes it.


@dataclass(frozen=True)
class Stated:
    """What a file says of one column."""

    unit: str = ""
    origin: str = ""  # What it counts from.
    remark: str = ""  # A heading that is more than a name.
    may_be_a_label: bool = False  # As in `z (min)`. Then it is a unit only towards a column of its kind.
    is_typed: bool = False  # A date or a duration, which a step sees in ns.
    is_date: bool = False
    has_zone: bool = False  # A date whose type gives its time zone.

    @staticmethod
    def by_unit(text: str, origin: str = "") -> "Stated":
        """Such as `keV`, `25 ns` or `seconds since 2026-01-01`. A dash or a 1 stands for no unit."""
        unit, *since = _SINCE.split(text.strip(), maxsplit=1)
        return Stated("" if unit in ("-", "1") else unit, (*since, origin)[0])

    @staticmethod
    def by_heading(heading: str) -> "Stated":
        stated = Stated.by_unit(name_and_unit(heading)[1])
        measure, has_number = measure_of(stated.unit), not stated.unit[:1].isalpha()
        if not measure or (has_number and measure.kind != "time"):  # `E (4.4 MeV)` names a line.
            return Stated(remark="" if heading.isidentifier() else heading)
        may_be_a_label = has_number or bool(re.fullmatch("(?i).|min", stated.unit))
        return Stated(stated.unit, stated.origin, heading, may_be_a_label)


@lru_cache(maxsize=4096)
def known_unit(stated: str) -> str | None:
    """As an expression spells it. Only the case of `meV` matters."""
    if stated in _UNITS:
        return stated
    short = stated.lower()
    if re.fullmatch("millie(v|lectronvolts?)", short):
        return "meV"
    for word, sign in _WORDS.items():
        short = re.sub(word, sign, short)
    return next((name for name in _UNITS if name.lower() == short and name != "meV"), None)


@lru_cache(maxsize=4096)
def measure_of(stated: str) -> Measure | None:
    """Of a unit, or of a tick such as `25 ns`. A clock's name may stand beside it."""
    text = re.sub(rf"\b{CLOCK}\b", "", stated).strip("[]() ")
    text = next((size for name, size in _OTHERS.items() if re.fullmatch(name, text, re.I)), text)
    found = re.fullmatch(r"([0-9]*\.?[0-9]+(?:[eE][-+]?[0-9]{1,2})?)[ *]*(\D+)", text)
    number, unit = (found[1], known_unit(found[2])) if found else ("1", known_unit(text))
    if not unit or not Fraction(number):
        return None
    kind, size = _UNITS[unit]
    quantity = f"{float(number) / 1000:g} eV" if unit == "meV" else f"{number} {unit}"
    return Measure(kind, Fraction(number) * size, quantity)


def unit_of_expression(name: str) -> tuple[str, Fraction, int]:
    """Its kind, its size and its power. Raises KeyError if there is none."""
    kind, size = _UNITS[_RATES.get(name, name.replace("\N{GREEK SMALL LETTER MU}", "u"))]
    power = -1 if name in _RATES else 1
    return kind, size**power, power


def name_and_unit(heading: str) -> tuple[str, str]:
    """Of `k (us)`, `k [us]`, `k/us` or `k in us`. The unit is empty unless it is a known one."""
    found = _IN_HEADING.fullmatch(heading)
    if not found or not measure_of(Stated.by_unit(unit := (found[2] or found[3]).strip()).unit):
        return heading, ""
    return found[1], unit
