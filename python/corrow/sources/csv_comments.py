"""The units that a CSV file's titles and comments name, whatever they say of them."""

import re
import threading
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from corrow.sources.units import KINDS, is_of_the_index, kind_of, known_unit, name_and_unit

_WORD = re.compile(r"\bp\.e\b|[^\W\d_]+(?:['\N{RIGHT SINGLE QUOTATION MARK}][^\W\d_]+)?", re.IGNORECASE)
_PARTED = re.compile(
    r"(?i)(pico|nano|micro|milli|centi|kilo|mega|giga|electron)[- ](?=ev\b|electron|volt|sec|met)"
)
_GLUED = re.compile(r"(?=[kKGT]eV)")  # As in `EdepKeV`.
# As in `Hall D`. After any other word a capital may be a unit, as in `LENGTH M`.
_LABEL = re.compile(r"\b((?i:hall|building|lab|room|site|sector|station|crate|rack|setup))[ -][A-Z]\b")
_FILLER = re.compile(r"(?i)\b(?:the|all|is|are|given|measured|units?(?: of)?)\b *")
_BREAK = re.compile(r"[#,;]|(?<=\])\s+(?=\w+ ?\[)")
_GROUPS = {"energies": "energy", "times": "time"}
_GROUPS |= dict.fromkeys(["lengths", "position", "positions", "coordinates"], "x y z")
# Those that an expression lacks.
_OTHERS = {
    "time": r"fs|femtoseconds?|(?:mu|[pnum])s|mins|hrs?|weeks?|years?|ticks?|mjd",
    "length": r"[nd]m|(?:nano|deci)met(?:er|re)s?|microns?|inch(?:es)?|ft|feet",
    "energy": r"[kmgtp]?ev(?:ee|nr)?|joules?|ergs?"
    r"|ad[cu]s?|n?pe|p\.e|photoelectrons?",
}


def _statements(comment: str) -> Iterator[tuple[list[str], str]]:
    """The columns and the unit of each clause that says just that, or of each in a list of units."""
    clauses = [clause for each in _BREAK.split(comment) if (clause := _FILLER.sub("", each).strip(' .:"'))]
    units = [known_unit(clause.removeprefix("in ").strip("[]()")) or "" for clause in clauses]
    for unit in units if all(units) and len({*map(kind_of, units)}) == len({*units}) else ():
        yield [name for name, kind in KINDS.items() if kind == kind_of(unit)], unit
    for clause in clauses:
        subject, unit = name_and_unit(re.sub(r" *[:=] *(?:in )?(?=[^\W\d]+$)", " in ", clause))
        if unit[:1].isalpha() or (unit and f"in {unit}" in clause):  # `energy (4.4 MeV)` gives a value.
            yield _GROUPS.get(subject.lower(), "").split() or [subject.lower()], unit


@dataclass
class Mentions:
    of_kind: dict[str, dict[str, str]] = field(default_factory=dict)  # Each unit, and its first comment.
    of_column: dict[str, str] = field(default_factory=dict)  # Where one is plainly given as a column's.
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def add(self, comment: str, columns: Sequence[str]) -> None:
        with self._lock:
            for word in _WORD.findall(_GLUED.sub(" ", _PARTED.sub(r"\1", _LABEL.sub(r"\1", comment)))):
                unit = known_unit(word)
                for kind, others in _OTHERS.items():
                    if kind_of(unit) == kind if unit else re.fullmatch(others, word.lower()):
                        self.of_kind.setdefault(kind, {}).setdefault(unit or word, comment)
            for meant, unit in _statements(comment):
                self.of_column |= {name: unit for name in columns if name.lower() in meant}

    def by_kind(self) -> dict[str, tuple[str, ...]]:
        with self._lock:
            return {kind: tuple(units) for kind, units in self.of_kind.items()}

    def doubt(self, kind: str | None) -> str:
        """What leaves the unit of a column of that kind, or of any, in doubt. Empty if nothing does."""
        return next(
            (
                f"the line {comment[:200]!r} names the unit {unit}"
                for own, units in self.of_kind.items()
                if kind in (None, own)
                for unit, comment in units.items()
                if not (known_unit(unit) and is_of_the_index(unit))
            ),
            "",
        )
