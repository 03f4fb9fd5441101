"""The units that a CSV file's titles and comments name, whatever they say of them."""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

from corrow.errors import InputError
from corrow.sources.units import is_of_the_index, kind_of, known_unit, one_of, unstated

_WORD = re.compile(r"\bp\.e\b|[^\W\d_]+(?:['\N{RIGHT SINGLE QUOTATION MARK}][^\W\d_]+)?", re.IGNORECASE)
_PARTED = re.compile(
    r"(?i)(pico|nano|micro|milli|centi|kilo|mega|giga|electron)[- ](?=ev\b|electron|volt|sec|met)"
)
_GLUED = re.compile(r"(?=[kKGT]eV)")  # As in `EdepKeV`.
# Those that an expression lacks.
_OTHERS = {
    "time": r"fs|femtoseconds?|(?:mu|[pnum])s|mins|hrs?|weeks?|years?|ticks?|mjd",
    "length": r"[nd]m|(?:nano|deci)met(?:er|re)s?|microns?|inch(?:es)?|ft|feet",
    "energy": r"[kmgtp]?ev(?:ee|nr)?|joules?|ergs?"
    r"|ad[cu]s?|n?pe|p\.e|photoelectrons?",
}


@dataclass
class Mentions:
    """By kind, each unit other than the index's own, with the first comment that names it."""

    of_kind: dict[str, dict[str, str]] = field(default_factory=dict)

    def add(self, comment: str) -> None:
        for word in _WORD.findall(_GLUED.sub(" ", _PARTED.sub(r"\1", comment))):
            if not (unit := known_unit(word)):
                kinds = [kind for kind, others in _OTHERS.items() if re.fullmatch(others, word.lower())]
            else:
                kinds = [] if is_of_the_index(unit) else [kind_of(unit)]
            for kind in kinds:
                self.of_kind.setdefault(kind, {}).setdefault(unit or word, comment)

    def doubt(self, kind: str | None) -> str:
        """What leaves the unit of a column of that kind, or of any, in doubt. Empty if nothing does."""
        return next(
            (
                f"the line {comment[:200]!r} names the unit {unit}"
                for own, units in self.of_kind.items()
                if kind in (None, own)
                for unit, comment in units.items()
            ),
            "",
        )

    def refuse_unstated(self, numbers: Collection[str], steps: Sequence[tuple[str, str]]) -> None:
        """If one of these columns becomes a time, an energy or a position of a kind that is in doubt."""
        lines = []
        for kind, units in self.of_kind.items():
            if bare := unstated(numbers, steps, kind, units):
                factor = one_of(next(iter(units)), kind)
                ways = " ".join(f"--set '{target} = {name} * {factor}'" for target, name in bare.items())
                names = ", ".join(f"`{name}`" for name in bare.values())
                lines.append(f"{self.doubt(kind)}, so state the unit of {names}, as in {ways}.")
        if lines:
            raise InputError(
                "\n".join(lines) + "\nIf the numbers are in ns, MeV and mm already, "
                "give --standard-units (in Python, standard_units=True)"
            )
