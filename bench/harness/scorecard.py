"""What `detectors` measured, and its table: for each target, the worst detector beside the median."""

import json
import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from statistics import geometric_mean, mean, median

from bench.harness.report import number
from bench.harness.selection import Selection
from bench.harness.yardsticks import Expected

CROWDED = ("dense", "burst")  # Kinds that are also held against the baseline.


@dataclass
class Kind:
    """The searches of one kind. Figures are means, so that whatever the nodes spend counts."""

    name: str
    seconds: list[float]  # Of the nodes' CPU. Infinite for a search that was given up.
    expected: list[Expected]
    selections: Sequence[Selection]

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
        return _columns(self.name, *(number(1000 * figure) for figure in seconds), *ratios, results) + (
            f"  {cut_off} cut off" if (cut_off := self.seconds.count(math.inf)) else ""
        )


@dataclass
class Score:
    detector: str
    dirty: bool = False
    entries: int = 0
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
        if (name == "standard") == standard
    ]


def _named(*names: str) -> Callable[[Score], Figures]:
    return lambda score: [
        (score.figures[name], name * (len(names) > 1)) for name in names if name in score.figures
    ]


def _crowded(score: Score) -> Figures:
    before = score.baseline.kinds if score.baseline else {}
    return [
        (score.kinds[name].cost / min(kind.cost, 1e9), name)
        for name, kind in before.items()
        if name in CROWDED
    ]


def _traffic(dirty: bool, score: Score) -> Figures:
    return _named("traffic")(score) if score.dirty == dirty else []


def _load(score: Score) -> Figures:
    return [(score.figures["load"] / score.baseline.figures["load"], "")] if score.baseline else []


_ROWS = [
    _Row("Standard search: gain on the better loop", _of_kinds("gain", True), "x", True, 3),
    _Row("  cost by its roofline", _of_kinds("by_roofline", True), "x"),
    _Row("  the very first, cold: cost by the loop over all", _named("cold"), "x"),
    _Row("Every other kind: gain on the better loop", _of_kinds("gain", False), "x", True, 1),
    _Row("  cost by its roofline", _of_kinds("by_roofline", False), "x"),
    _Row("Dense, or in a burst: cost by --baseline's", _crowded, "x", False, 1),
    _Row(
        "Rows in place of a count: more for each pair",
        _named("scattered rows", "dense rows", "single rows"),
        " us",
        False,
        0.3,
    ),
    _Row(
        "Other outputs: cost by the count's",
        _named("cut flow", "cut flow in a burst", "histogram", "live time"),
        "x",
        False,
        2,
    ),
    _Row("Many at once: cost by one search's", _named("sweep of 100", "10,000 shifts"), "x", False, 5),
    _Row("Two wordings: the dearer by the cheaper", _named("wordings"), "x", False, 2),
    _Row("One event by number, in the dearest wording", _named("picks of 1"), " ms", False, 2),
    _Row("  1,000 events", _named("picks of 1000"), " ms", False, 20),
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
    summary = []
    if baselines := [score.baseline for score in scores if score.baseline]:
        summary += _show_kinds("Baseline", baselines)
    summary += _show_kinds("Candidate", scores)
    print("", *summary, sep="\n")
    gains = [kind.gain for score in scores for kind in score.kinds.values()]
    headline = geometric_mean(gains) if gains and all(gains) else 0 if gains else math.nan
    print(f"Geometric mean over kinds and detectors of the gain on the better loop: {headline:.3f}")


def _show_kinds(build: str, scores: Sequence[Score]) -> list[str]:
    """Prints each kind's figures and the dearest search. Returns the lines of the summary."""
    print("\n" + _columns(build, "median gain", "worst gain", "ns an entry", "worst ns", "worst on"))
    gains, figures = {}, {}
    for name in dict.fromkeys(name for score in scores for name in score.kinds):
        kinds = [(score.kinds[name], score) for score in scores if name in score.kinds]
        worst, detector = min((kind.gain, score.detector) for kind, score in kinds)
        gains[name] = median(kind.gain for kind, _ in kinds), worst
        nanos = [1e9 * kind.cost / score.entries for kind, score in kinds]
        row = *gains[name], median(nanos), max(nanos)
        print(_columns(name, *map(number, row), detector))
        if name == "standard":
            titles = "median gain", "worst gain", "median ns an entry", "worst ns an entry"
            figures = {f"standard, {title}": figure for title, figure in zip(titles, row, strict=True)}
    searches = [
        (seconds / expected.loop, f"{name} on detector {score.detector}", selection)
        for score in scores
        for name, kind in score.kinds.items()
        for seconds, expected, selection in zip(kind.seconds, kind.expected, kind.selections, strict=True)
    ]
    finished = [search for search in searches if search[0] < math.inf]
    dearest = sorted(finished, key=lambda search: search[0])[-1:]
    for ratio, where, selection in [search for search in searches if search[0] == math.inf] + dearest:
        title = "Cut off" if ratio == math.inf else f"Dearest, at {number(ratio)} times its loop"
        print(f"{title}: {where}\n{json.dumps(selection.search())}")
    if finished:
        figures["worst kind, median gain"], figures["worst kind, worst gain"] = map(
            min, zip(*gains.values(), strict=True)
        )
        figures["dearest finished search by its loop"] = dearest[0][0]
    figures |= {"searches asked": len(searches), "searches cut off": len(searches) - len(finished)}
    for name, unit in {"wordings": "ratio", "picks of 1": "ms", "picks of 1000": "ms"}.items():
        if found := [score.figures[name] for score in scores if name in score.figures]:
            figures[f"{name}, worst {unit}"] = max(found)
    return [f"{build}, {title}: {figure:.4g}" for title, figure in figures.items()]


def _columns(label: str, *figures: str) -> str:
    return f"  {label:<16}" + "".join(f"{figure:>12}" for figure in figures[:-1]) + f"{figures[-1]:>14}"
