"""Units as files spell them, and what a file states of a column."""

import re
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from fractions import Fraction
from functools import lru_cache

from corrow.times import UNITS as _TIMES

# Each unit's kind, and its size in the index's own unit.
_UNITS: dict[str, tuple[str, Fraction]] = {name: ("time", Fraction(size)) for name, size in _TIMES.items()}
_UNITS["ps"] = ("time", Fraction(1, 1000))
for _kind, _powers in {
    "length": {"um": -3, "mm": 0, "cm": 1, "m": 3, "km": 6},
    "energy": {"meV": -9, "eV": -6, "keV": -3, "MeV": 0, "GeV": 3, "TeV": 6},
}.items():
    _UNITS |= {name: (_kind, Fraction(10) ** power) for name, power in _powers.items()}
_WORDS = {"pico": "p", "nano": "n", "micro": "u", "milli": "m", "centi": "c", "kilo": "k", "[µμ]": "u"}
_WORDS |= {"met(er|re)s?$": "m", "sec(ond)?s?$": "s", "minutes?$": "min", "hours?$": "h", "days?$": "d"}
_WORDS |= {"^mega": "m", "^giga": "g", "^tera": "t", "electronvolts?$": "ev"}
KINDS = {"time": "time", "saved_time": "time", "energy": "energy", **dict.fromkeys("xyz", "length")}
# As in a table's `length_unit`.
OF_A_KIND = "(?:time|energy|length|distance|pos(?:ition)?|coord(?:inate)?|spatial|vertex|xyz)s?"
NUMBER = r"(?:[0-9][0-9_]*\.?[0-9_]*|\.[0-9]+)(?:[eE][-+]?[0-9]+)?+"
_RATES = {"Hz": "s", "kHz": "ms", "MHz": "us", "GHz": "ns"}
# Those that an expression lacks.
_OTHERS = {"inch(es)?": "25.4 mm", "ft|feet": "304.8 mm", "dm": "10 cm", "microns?": "1 um", "nm": "1e-3 um"}
_OTHERS |= {"fs|femtoseconds?": "1e-3 ps", "mins": "1 min", "hrs?": "1 h", "weeks?": "7 d", "PeV": "1e3 TeV"}
# Any other may change what a value means, as `(gps)` and `(log)` do.
_REMARK = r"(?i) \((?:calibrated|corrected|reco(?:nstructed)?|fitted|true|visible|deposited)\)$"
_SINCE = re.compile(r"(?i)\s+(?:since|after|from|ref)\s+|\s*@\s*")  # As UDUNITS spells it.
_IN_HEADING = re.compile(r"(.*\S)(?:\s*[(\[](?:in )?([^()\[\]]+)[)\]]|(?:\s*/\s*| in )([^/()\[\]]+))\s*")


@dataclass(frozen=True)
class Stated:
    unit: str = ""
    shared: tuple[str, ...] = ()  # If it has none: those of its table, which doesn't say whose they are.
    may_be_others: bool = False  # Those may all be meant for other columns.
    spare: tuple[str, ...] = ()  # Its table's, but those of other columns. They hold where it isn't scaled.
    mentioned: Mapping[str, tuple[str, ...]] = field(default_factory=dict)  # In comments, by kind.
    origin: str = ""  # What it counts from.
    origin_is_inherited: bool = False  # From a group or a table, so it may only note when a run began.
    undated: int | None = None  # Its first values in ns, if its origin is only implied by its scale.
    time_scale: str = ""  # As an attribute names it.
    is_typed: bool = False  # Its unit comes from its type.
    part_of: str = ""  # The file's column.

    def in_unit(self, text: str) -> "Stated":
        """Which may be like "seconds since 2026-01-01", or empty for no change."""
        if not text:
            return self
        unit, *since = _SINCE.split(text.strip(), maxsplit=1)
        dated = replace(self, origin=since[0], origin_is_inherited=False) if since else self
        return replace(dated, unit=unit, shared=())

    def shared_of(self, kind: str) -> tuple[str, ...]:
        return tuple(unit for unit in self.shared if unit and (measure_of(unit) or (kind,))[0] == kind)

    def units_of(self, kind: str) -> tuple[str, ...]:
        """Those that it may be in if it is of that kind, by its firmest statement."""
        if self.unit:
            return (self.unit,)
        return self.shared_of(kind) or self.mentioned.get(kind, ()) or self.spare_of(kind)

    def spare_of(self, kind: str) -> tuple[str, ...]:
        """Unless the index's is one of several. None of time, whose size tells its unit."""
        units = tuple(unit for unit in self.spare if kind != "time" and _kind_in(unit) == kind)
        measures = {*map(measure_of, units)}
        return () if len(measures) > 1 and (kind, Fraction(1)) in measures else units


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


def is_of_the_index(unit: str) -> bool:
    return _UNITS[unit][1] == 1


def kind_of(unit: str) -> str:
    return _UNITS[unit][0]


def sizes_of(kind: str) -> set[Fraction]:
    return {size for own, size in _UNITS.values() if own == kind}


def measure_of(stated: str) -> tuple[str, Fraction] | None:
    """The kind and size of a unit such as `keV` or `25 ns`."""
    number, unit = _parted(stated)
    return (kind_of(unit), Fraction(number) * _UNITS[unit][1]) if unit and Fraction(number) else None


def _kind_in(stated: str) -> str | None:
    return measure[0] if (measure := measure_of(stated)) else None


def go_by_place(units: Sequence[str], names: Sequence[str]) -> bool:
    """Unless that gives standard columns other kinds of unit, and in some other order all have theirs."""
    if len(units) != len(names):
        return False
    kinds = [*map(_kind_in, units)]
    standard = {"run": None, "event": None, **KINDS}
    misfits = [
        kind
        for name, kind, unit in zip(names, kinds, units, strict=True)
        if standard.get(name, kind) != kind and (kind or not unit)  # An unknown one may be of any kind.
    ]
    if len(misfits) < 2 or not any(misfits):  # One alone may be a `z` that is still a drift time.
        return True
    given, needed = Counter(filter(None, kinds)), Counter(KINDS[name] for name in names if name in KINDS)
    is_one_of_each = len(given) == given.total() and needed.keys() <= given.keys()
    return not (needed <= given or is_one_of_each)


def unit_of_expression(name: str) -> tuple[str, Fraction, int]:
    """Its kind, its size and its power. Raises ValueError if there is none."""
    if (unit := _RATES.get(name, name.replace("\N{GREEK SMALL LETTER MU}", "u"))) not in _UNITS:
        raise ValueError(name)
    power = -1 if name in _RATES else 1
    return kind_of(unit), _UNITS[unit][1] ** power, power


def one_of(stated: str, kind: str) -> str:
    """The quantity that converts from that unit, or a blank to fill if it is none of that kind."""
    number, unit = _parted(stated)
    if unit and kind_of(unit) == kind:
        return f"{float(number):g}e-3 eV" if unit == "meV" else f"{number} {unit}"
    return {"time": "ITS_SIZE * 1 ns", "energy": "ITS_SIZE * 1 keV", "length": "ITS_SIZE * 1 mm"}[kind]


def name_and_unit(heading: str) -> tuple[str, str]:
    """Of `k (us)`, `k [us]`, `k/us` or `k in us`. The unit is empty unless it is a known one."""
    found = _IN_HEADING.fullmatch(heading)
    if not found or not measure_of(Stated().in_unit(unit := (found[2] or found[3]).strip()).unit):
        return heading, ""
    return found[1], unit


def stated_by(heading: str) -> Stated:
    """What may be a label, as in `z (min)`, `E (D)` or `charge (100 ns)`, is a unit only for its own kind."""
    stated = Stated().in_unit(name_and_unit(heading)[1])
    if stated.origin or not (measure := measure_of(stated.unit)):
        return stated
    if re.match(NUMBER, stated.unit):  # Only a clock has ticks: `E (4.4 MeV)` names a line.
        return Stated(shared=(stated.unit,)) if measure[0] == "time" else Stated()
    return Stated(shared=(stated.unit,)) if re.fullmatch("(?i).|min", stated.unit) else stated


def _parted(stated: str) -> tuple[str, str | None]:
    stated = re.sub(_REMARK, "", stated)
    stated = re.sub(r"(?i)(?<=eV)_?(ee|nr|/c(\^?2)?)$", "", stated.strip("[]() "))
    stated = next((size for name, size in _OTHERS.items() if re.fullmatch(name, stated, re.I)), stated)
    found = re.fullmatch(r"([0-9]*\.?[0-9]+(?:[eE][-+]?[0-9]{1,2})?)[ *]*(\D+)", stated)
    return (found[1], known_unit(found[2])) if found else ("1", known_unit(stated))
