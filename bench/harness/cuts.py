"""Cuts on one event, as data, in MeV and mm. Both Corrow's text and the C++ loop's are written from them."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np


@dataclass(frozen=True)
class Range:
    column: str
    low: float
    high: float
    signs: tuple[str, str] = ("<=", "<=")

    def __str__(self) -> str:
        return f"{self.low} {self.signs[0]} {self.column} {self.signs[1]} {self.high}"

    def ends(self, kind: np.dtype[Any]) -> tuple[float, float]:
        """The least and the greatest value of that type that pass."""
        open_low, open_high = (sign == "<" for sign in self.signs)
        if kind != np.float32:
            return self.low + open_low, min(self.high - open_high, np.iinfo(kind).max)
        low = np.nextafter(self.low, np.inf) if open_low else self.low
        high = np.nextafter(self.high, -np.inf) if open_high else self.high
        return float32_limit(float(low), True), float32_limit(float(high), False)


@dataclass(frozen=True)
class Bits:
    """Any of them is set; or is clear, and set in the column `applied` if there is one."""

    column: str
    mask: int
    clear: bool = False
    applied: str = ""

    def word(self, index: str = "") -> str:
        return f"{self.applied}{index} & " * bool(self.applied) + "~" * self.clear + self.column + index

    def __str__(self) -> str:
        return f"({self.word()} & {self.mask:#x}) != 0"


@dataclass(frozen=True)
class ByRun:
    """A table. Runs before and after those that it has get the nearest's value."""

    name: str
    values: tuple[float, ...]
    first_run: int
    run_seconds: int
    unit: str = ""
    runs_each: int = 1

    def search(self) -> dict[str, Any]:
        starts = [0, *(self.first_run + k * self.runs_each for k in range(1, len(self.values))), 2**31]
        values = {f"{starts[k]}-{starts[k + 1] - 1}": value for k, value in enumerate(self.values)}
        return {"by": "run", "values": values} | ({"unit": self.unit} if self.unit else {})


@dataclass(frozen=True)
class ByBin:
    """A table, with bins of one width from 0."""

    name: str
    values: tuple[float, ...]
    by: str
    width: int
    unit: str  # Of the bins.

    def search(self) -> dict[str, Any]:
        edges = [f"{k * self.width} {self.unit}".strip() for k in range(len(self.values) + 1)]
        return {"by": [self.by], "edges": [edges], "values": list(self.values)}


@dataclass(frozen=True)
class Quantity:
    name: str
    text: str


Definition = ByRun | ByBin | Quantity


@dataclass(frozen=True)
class Formula:
    """Arithmetic and comparisons in Corrow's language, with mm and MeV as the only units."""

    text: str
    uses: tuple[Definition, ...] = ()
    loose: Range | None = None  # What it implies for one column, which the loop tries first.

    def __str__(self) -> str:
        return self.text

    def columns(self) -> set[str]:
        texts = [self.text, *(getattr(use, key, "") for use in self.uses for key in ("text", "by"))]
        placed = bool(re.search(r"\b[xyzr]\b", " ".join(texts)))
        return {*["r"] * placed, *([self.loose.column] if self.loose else [])}


class _Form(NamedTuple):
    text: str
    cpp: str
    columns: tuple[str, ...]  # A place counts as one.


_RHO = "double(x[i]) * x[i] + double(y[i]) * y[i]"
CURVES = {
    "sphere": _Form("r < {0} mm", _RHO + " + double(z[i]) * z[i] < {0} * {0}", ("r",)),
    "cylinder": _Form(
        "rho <= {0} mm and abs(z) <= {1} mm", f"({_RHO} <= {{0}} * {{0}}) & (std::abs(z[i]) <= {{1}})", ("r",)
    ),
    "no plugs": _Form(
        "not (abs(z) > {1} mm and rho < {0} mm)",
        f"!(({_RHO} < {{0}} * {{0}}) & (std::abs(z[i]) > {{1}}))",
        ("r",),
    ),
    "ellipse": _Form(
        "(shape - {0})**2 * {1} + (rise - {2})**2 * {3} < 1",
        "(shape[i] - {0}) * (shape[i] - {0}) * {1} + (rise[i] - {2}) * (rise[i] - {2}) * {3} < 1",
        ("shape", "rise"),
    ),
    "line": _Form("shape + {0} * rise > {1}", "shape[i] + {0} * rise[i] > {1}", ("shape", "rise")),
    "no corner": _Form(
        "not (shape < {0} or rise < {1})", "!((shape[i] < {0}) | (rise[i] < {1}))", ("shape", "rise")
    ),
}


@dataclass(frozen=True)
class Curve:
    """A test of several columns at once."""

    form: str  # One of CURVES.
    values: tuple[float, ...]

    def __str__(self) -> str:
        return CURVES[self.form].text.format(*self.values)


@dataclass(frozen=True)
class Either:
    terms: tuple["Term", ...]

    def __str__(self) -> str:
        return f"({' or '.join(map(str, self.terms))})"


@dataclass(frozen=True)
class Named:
    """A class that is only a cut."""

    name: str
    term: "Term"

    def __str__(self) -> str:
        return self.name


@dataclass(frozen=True)
class Not:
    term: "Term"
    as_word: bool = True  # Or, for bits, as `== 0`.

    def __str__(self) -> str:
        return f"not {self.term}" if self.as_word else str(self.term).replace("!=", "==")


Term = Range | Bits | Curve | Formula | Either | Named | Not


@dataclass(frozen=True, init=False)
class Cut:
    """An event must pass all the terms."""

    terms: tuple[Term, ...]

    def __init__(self, *terms: Term) -> None:
        object.__setattr__(self, "terms", terms)

    def __str__(self) -> str:
        return " and ".join(map(str, self.terms))

    def parts(self) -> Iterator[Term]:
        """The terms, and those inside them."""
        for term in self.terms:
            yield term
            if isinstance(term, Either):
                yield from Cut(*term.terms).parts()
            elif isinstance(term, Named | Not):
                yield from Cut(term.term).parts()

    def columns(self) -> set[str]:
        plain = {part.column for part in self.parts() if isinstance(part, Range | Bits)}
        plain |= {part.applied for part in self.parts() if isinstance(part, Bits) and part.applied}
        plain.update(*(part.columns() for part in self.parts() if isinstance(part, Formula)))
        return plain.union(*(CURVES[part.form].columns for part in self.parts() if isinstance(part, Curve)))

    def excludes(self, other: "Cut") -> bool:
        """True only if no event passes both."""
        if any(isinstance(term, Not) and term.term in other.terms for term in self.terms):
            return True
        clear: dict[str, int] = {}
        for bits in (bits for term in self.terms if isinstance(term, Not) for bits in any_bits(term.term)):
            clear[bits.column] = clear.get(bits.column, 0) | bits.mask
        needs = filter(None, map(any_bits, other.terms))
        return any(all(bits.mask & ~clear.get(bits.column, 0) == 0 for bits in need) for need in needs)


def any_bits(term: Term) -> list[Bits]:
    """If the term says just that some of certain bits are set, those; otherwise none."""
    if isinstance(term, Named):
        return any_bits(term.term)
    if isinstance(term, Either) and all(each := list(map(any_bits, term.terms))):
        return [bits for some in each for bits in some]
    return [term] if isinstance(term, Bits) else []


def float32_limit(limit: float, round_up: bool) -> float:
    """The float32 limit that gives the same answers, which spares widening a whole column."""
    near = np.float32(limit)
    if float(near) < limit if round_up else float(near) > limit:
        near = np.nextafter(near, np.float32(np.inf if round_up else -np.inf))
    return float(near)
