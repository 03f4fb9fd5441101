"""The searches that the benchmarks time, with cut values that differ every time."""

import tomllib
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from typing import Self

from bench.harness.cuts import Bits, Curve, Cut, Not, Range, Term
from bench.harness.selection import MUON, Search, Selection, Veto

CHECKOUT = Path(__file__).resolve().parents[2]
EXAMPLES = sorted(path.stem for path in (CHECKOUT / "examples").glob("*.toml"))
MILLISECOND = 1_000_000

_DESIGN_VETOES = (
    Veto("after a muon", MUON, (-1_500_000, 0), "span"),
    Veto(
        "near a good track",
        Cut(Bits("flags", 2)),
        (-1200 * MILLISECOND, 0),
        "prompt",
        "near its track",
        3000,
    ),
    Veto("after a bad track", Cut(Bits("flags", 4)), (-1200 * MILLISECOND, 0), "prompt"),
)


def example(name: str) -> Search:
    return tomllib.loads((CHECKOUT / "examples" / f"{name}.toml").read_text())


@dataclass(frozen=True)
class Cuts:
    """A pair search in MeV, ns and mm. The defaults are the standard search."""

    prompt: tuple[float, float] = (0.7, 12)
    delayed: tuple[float, float] = (1.9, 2.5)
    window: tuple[int, int] = (0, MILLISECOND)
    distance: float = 1500
    radius: float | None = None
    vetoes: bool = False  # Those of examples/juno-design.toml.

    def varied(self, random: Random) -> Self:
        """Each limit tightened by up to 2%, so that no cache of answers can help."""

        def nudge(value: float, direction: int) -> float:
            return round(value * (1 + direction * random.uniform(0, 0.02)), 4)

        start, end = self.window
        return replace(
            self,
            prompt=(nudge(self.prompt[0], 1), nudge(self.prompt[1], -1)),
            delayed=(nudge(self.delayed[0], 1), nudge(self.delayed[1], -1)),
            window=(start, start + int(nudge(end - start, -1))),
            distance=nudge(self.distance, -1),
            radius=self.radius and nudge(self.radius, -1),
        )

    def selection(self) -> Selection:
        """The same search, for the C++ loop."""
        shared: list[Term] = [
            *[Not(Bits("flags", 1))] * self.vetoes,
            *[Curve("sphere", (self.radius or 0,))] * bool(self.radius),
        ]
        prompt, delayed = (Cut(Range("energy", *band), *shared) for band in (self.prompt, self.delayed))
        return Selection(prompt, delayed, self.window, self.distance, vetoes=_DESIGN_VETOES * self.vetoes)

    def search(self) -> Search:
        shared = f" and r < {self.radius} mm" if self.radius else ""
        shared += " and not muon" if self.vetoes else ""
        return (example("juno-design") if self.vetoes else {}) | {
            "prompt": f"{self.prompt[0]} <= energy <= {self.prompt[1]}{shared}",
            "delayed": f"{self.delayed[0]} <= energy <= {self.delayed[1]}{shared}",
            "window": list(self.window),
            "where": f"distance <= {self.distance} mm",
        }


STANDARD = Cuts()
VETOED = Cuts(radius=17_200, vetoes=True)
LOOSE = Cuts(prompt=(0, 100), delayed=(0, 100), distance=2000)
OFF_TIME = Cuts(window=(2000 * MILLISECOND, 4000 * MILLISECOND))
