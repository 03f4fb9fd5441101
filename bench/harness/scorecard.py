"""What `detectors` measured, and its table: for each target, the worst detector beside the median."""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from statistics import geometric_mean, mean, median

from bench.harness.report import number
from bench.harness.yardsticks import Expected

CROWDED = ("dense", "burst")  # Kinds that are held against the baseline, not the loops.


@dataclass
class Kind:
    """The searches of one kind. Figures are means, so that whatever the nodes spend counts."""

    name: str
    seconds: list[float]  # Of the nodes' CPU. Infinite for a search that was given up.
    expected: list[Expected]

    @property
    def cost(self) -> float:
        return mean(self.seconds)

    @property
    def gain(self) -> float:
        return mean(each.loop for each in self.expected) / self.cost

    @property
    def by_roofline(self) -> float:
        return self.cost / mean(each.roofline for each in self.expected)

    @staticmethod
    def heading() -> str:
        names = "nodes", "median", "worst", "all events", "better loop", "roofline", "gain", "by roofline"
        return _columns("CPU ms a search", *names, "results")

    def __str__(self) -> str:
        theirs = (
            [getattr(each, name) for each in self.expected] for name in ("all_events", "loop", "roofline")
        )
        seconds = self.cost, median(self.seconds), max(self.seconds), *map(mean, theirs)
        ratios = (f"{number(ratio)}x" for ratio in (self.gain, self.by_roofline))
        results = f"{mean(each.count for each in self.expected):,.0f}"
        return _columns(self.name, *(number(1000 * figure) for figure in seconds), *ratios, results)


@dataclass
class Score:
    detector: str
    dirty: bool = False
    kinds: dict[str, Kind] = field(default_factory=dict)
    figures: dict[str, float] = field(default_factory=dict)  # For the rows that are no kind of search.
    baseline: "Score | None" = None


Figures = Iterable[tuple[float, str]]  # Each with what it is for, or "".


@dataclass(frozen=True)
class _Row:
    title: str
    figures: Callable[[Score], Figures]
    unit: str
    at_least: bool = False
    target: float | None = None


def _of_kinds(figure: str, standard: bool) -> Callable[[Score], Figures]:
    return lambda score: [
        (getattr(kind, figure), name)
        for name, kind in score.kinds.items()
        if name not in CROWDED and (name == "standard") == standard
    ]


def _named(*names: str) -> Callable[[Score], Figures]:
    return lambda score: [
        (score.figures[name], name * (len(names) > 1)) for name in names if name in score.figures
    ]


def _crowded(score: Score) -> Figures:
    before = score.baseline.kinds if score.baseline else {}
    return [(score.kinds[name].cost / min(kind.cost, 1e9), name) for name, kind in before.items()]


def _traffic(dirty: bool, score: Score) -> Figures:
    return _named("traffic")(score) if score.dirty == dirty else []


def _load(score: Score) -> Figures:
    return [(score.figures["load"] / score.baseline.figures["load"], "")] if score.baseline else []


_ROWS = [
    _Row("Standard search: gain on the better loop", _of_kinds("gain", True), "x", True, 5),
    _Row("  cost by its roofline", _of_kinds("by_roofline", True), "x"),
    _Row("  the very first, cold: cost by the loop over all", _named("cold"), "x"),
    _Row("Every other kind: gain on the better loop", _of_kinds("gain", False), "x", True, 2),
    _Row("  cost by its roofline", _of_kinds("by_roofline", False), "x"),
    _Row("Dense, or in a burst: cost by --baseline's, no skims", _crowded, "x", False, 1),
    _Row(
        "Rows in place of a count: more for each pair",
        _named("scattered rows", "dense rows"),
        " us",
        False,
        0.3,
    ),
    _Row("Other outputs: cost by the count's", _named("cut flow", "histogram", "live time"), "x", False, 2),
    _Row("Many at once: cost by one search's", _named("sweep of 100", "10,000 shifts"), "x", False, 5),
    _Row("Mixed traffic, under a million pairs: p99", partial(_traffic, False), " s", False, 0.1),
    _Row("  on the dirtiest detectors", partial(_traffic, True), " s", False, 0.25),
    _Row("With half the memory: cost of the standard search", _named("half of the memory"), "x", False, 3),
    _Row("  with a quarter", _named("a quarter of the memory"), "x"),
    _Row("Index on disk, an entry a copy", _named("disk"), " B", False, 36),
    _Row("Load, million entries a CPU second", _named("load"), "", True),
    _Row("  speed by --baseline's", _load, "x", True, 0.8),
]


def show(scores: Sequence[Score]) -> None:
    """A detector's figure is that of its worst kind of search."""
    print(f"\n{f'Of {len(scores)} detectors':<54}{'median':>10}{'worst':>10}{'target':>10}")
    for row in _ROWS:
        worst_of = min if row.at_least else max
        found = [(*worst_of(figures), score.detector) for score in scores if (figures := row.figures(score))]
        if not found:
            print(f"{row.title:<54} not measured")
            continue
        worst, what, detector = worst_of(found)
        shown = [f"{number(value)}{row.unit}" for value in (median(value for value, _, _ in found), worst)]
        target, verdict = "", ""
        if row.target:
            target = f"{number(row.target)}{row.unit}"
            verdict = "met" if worst_of(worst, row.target) == row.target else "MISSED"
        where = ", ".join(filter(None, (f"detector {detector}", what)))
        print(f"{row.title:<54}{shown[0]:>10}{shown[1]:>10}{target:>10}  {verdict:<7} {where}")
    gains = [kind.gain for score in scores for name, kind in score.kinds.items() if name not in CROWDED]
    headline = geometric_mean(gains) if gains and all(gains) else 0 if gains else math.nan
    print(f"\nGeometric mean over kinds and detectors of the gain on the better loop: {headline:.3f}")


def _columns(label: str, *figures: str) -> str:
    return f"  {label:<16}" + "".join(f"{figure:>12}" for figure in figures[:-1]) + f"{figures[-1]:>14}"
