"""A search as data, in MeV, mm and ns, from which both Corrow's search and the C++ loop are written."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from random import Random
from typing import Any, Literal, Self

Search = dict[str, Any]
Span = tuple[int, int]
Bits = tuple[str, int]  # A column and a mask.

_LENGTHS = ("x", "y", "z")
_WHOLE_NUMBERS = ("hits", "module")


@dataclass(frozen=True)
class Range:
    """Includes both ends."""

    column: str
    low: float
    high: float

    def __str__(self) -> str:
        unit = " mm" if self.column in _LENGTHS else ""
        return f"{self.low}{unit} <= {self.column} <= {self.high}{unit}"

    def varied(self, random: Random) -> Self:
        if self.column == "module":
            return self
        digits = None if self.column in _WHOLE_NUMBERS else 4
        return replace(self, low=_moved(self.low, random, digits), high=_moved(self.high, random, digits))


@dataclass(frozen=True)
class Cut:
    """On one event. It needs a range or `any_of`, and the loop tries the first of those first."""

    ranges: tuple[Range, ...] = ()
    any_of: Bits | None = None
    none_of: tuple[Bits, ...] = ()
    radius: float | None = None

    def __str__(self) -> str:
        parts = list(map(str, self.ranges))
        parts += [f"({column} & {mask:#x}) != 0" for column, mask in filter(None, [self.any_of])]
        parts += [f"({column} & {mask:#x}) == 0" for column, mask in self.none_of]
        return " and ".join([*parts, f"r < {self.radius} mm"] if self.radius else parts)

    def varied(self, random: Random) -> Self:
        # A fiducial radius moves little, or it would take in the wall.
        radius = self.radius and round(self.radius * random.uniform(0.99, 1.002), 2)
        return replace(self, ranges=tuple(part.varied(random) for part in self.ranges), radius=radius)

    def without(self, flags: Iterable[Bits]) -> Self:
        masks = dict(self.none_of)
        for column, mask in flags:
            masks[column] = masks.get(column, 0) | mask
        return replace(self, none_of=tuple(masks.items()))

    def excludes(self, other: "Cut") -> bool:
        """True only if no event passes both."""
        return other.any_of is not None and other.any_of[1] & ~dict(self.none_of).get(other.any_of[0], 0) == 0


MUON = Cut(any_of=("flags", 1))


@dataclass(frozen=True)
class Veto:
    name: str
    events: Cut
    window: Span
    around: Literal["prompt", "either", "span"] = (
        "either"  # A span runs from the prompt to the delayed event.
    )
    where: Literal["anywhere", "near", "near its track", "same module"] = "anywhere"
    distance: float = 0
    after_muon: Span | None = None  # The event must also follow a muon by this much.

    def varied(self, random: Random) -> Self:
        start, end = (int(_moved(limit, random, None)) for limit in self.window)
        distance = _moved(self.distance, random, 2)
        return replace(self, events=self.events.varied(random), window=(start, end), distance=distance)

    def search(self) -> Search:
        start, end = self.window
        found: Search = {"name": self.name, "events": "neutron" if self.after_muon else str(self.events)}
        if self.around == "span":
            return found | {"window": [f"prompt - {-start} ns", f"delayed + {end} ns"]}
        found |= {"around": self.around, "window": [start, end]}
        where = {
            "near": f"distance(member) <= {self.distance} mm",
            "near its track": f"line_distance(member, x, y, z, ux, uy, uz) <= {self.distance} mm",
            "same module": "module == member.module",
        }
        return found | {"where": where[self.where]} if self.where in where else found


@dataclass(frozen=True)
class Selection:
    prompt: Cut
    delayed: Cut | None = None  # None for single events.
    window: Span = (0, 0)
    distance: float | None = None
    same_module: bool = False
    vetoes: tuple[Veto, ...] = ()
    times: Span | None = None

    def cuts(self) -> Iterator[Cut]:
        yield from filter(None, (self.prompt, self.delayed, *(veto.events for veto in self.vetoes)))

    def varied(self, random: Random) -> Self:
        """Every limit moves by up to 3% either way, so that no cache of answers can help."""
        start, end = self.window
        return replace(
            self,
            prompt=self.prompt.varied(random),
            delayed=self.delayed and self.delayed.varied(random),
            window=(start, start + int(_moved(end - start, random, None))),
            distance=self.distance and _moved(self.distance, random, 2),
            vetoes=tuple(veto.varied(random) for veto in self.vetoes),
        )

    def search(self) -> Search:
        found: Search = {"prompt": str(self.prompt)}
        if self.delayed:
            found |= {"delayed": str(self.delayed), "window": list(self.window)}
        if self.distance:
            found["where"] = f"distance <= {self.distance} mm"
        elif self.same_module:
            found["where"] = "prompt.module == delayed.module"
        for veto in self.vetoes:
            found.setdefault("vetoes", []).append(veto.search())
            if veto.after_muon:
                window = [-veto.after_muon[1], -veto.after_muon[0]]
                found["classes"] = {
                    "neutron": {"events": str(veto.events), "with": str(MUON), "window": window}
                }
        return found | {"times": [list(self.times)]} if self.times else found


def _moved(value: float, random: Random, digits: int | None) -> float:
    return round(value * random.uniform(0.97, 1.03), digits)
