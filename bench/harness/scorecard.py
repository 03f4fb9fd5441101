"""What `detectors` measured, and its table: for each target, the worst detector beside the median."""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from statistics import mean, median

from bench.harness.report import number

WITHOUT_VETOES = {"standard": "no vetoes", "off-time": "off-time, no vetoes", "shower": "shower, no vetoes"}


@dataclass
class Kind:
    """CPU seconds for each search of one kind, in turn."""

    name: str
    corrow: list[float]
    all_events: list[float]
    skim: list[float]  # Empty if the skim would not serve.
    answer: int | None  # None if Corrow was given up on. Its last figure is then infinite.

    def usual(self, seconds: Sequence[float]) -> float:
        """After the first. Each step of a sweep is another search, so all count."""
        return (mean if self.name == "sweep" else median)(seconds[1:] or seconds)

    @property
    def later(self) -> float:
        return math.inf if self.answer is None else self.usual(self.corrow)

    @property
    def gain(self) -> float:
        return self.usual(self.skim or self.all_events) / self.later

    @property
    def dearest(self) -> float:
        """The most that any turn cost, against the loop over all events."""
        return max(ours / loop for ours, loop in zip(self.corrow, self.all_events, strict=True))

    @staticmethod
    def heading() -> str:
        return _columns("  CPU ms", "first", "later", "worst later", "all events", "skim", "gain", "answer")

    def __str__(self) -> str:
        corrow = self.corrow[0], self.later, max(self.corrow[1:] or self.corrow)
        figures = [number(1000 * seconds) for seconds in corrow]
        figures += [number(1000 * self.usual(loop)) if loop else "-" for loop in (self.all_events, self.skim)]
        answer = "given up" if self.answer is None else f"{self.answer:,}"
        return _columns(f"  {self.name}", *figures, f"{number(self.gain)}x", answer)


@dataclass
class Score:
    detector: str
    load_speed: float = 0  # Entries for each CPU second of the nodes.
    bytes_an_entry: float = 0
    kinds: dict[str, Kind] = field(default_factory=dict)
    traffic_p99: float | None = None
    dirty: bool = False
    baseline: "Score | None" = None


Figures = Iterable[tuple[float, str]]  # Each with the kind of search that it is for, or "".


@dataclass(frozen=True)
class _Row:
    title: str
    figures: Callable[[Score], Figures]
    unit: str
    at_least: bool
    target: float | None


def _whole(score: Score) -> list[Kind]:
    return [kind for name, kind in score.kinds.items() if not name.startswith("shower")]


def _price_of_vetoes(score: Score) -> Figures:
    kinds = score.kinds
    both = (
        name
        for name, bare in WITHOUT_VETOES.items()
        if name in kinds and bare in kinds and kinds[bare].answer is not None
    )
    return [(kinds[name].later / kinds[WITHOUT_VETOES[name]].later, name) for name in both]


def _in_a_shower(score: Score) -> Figures:
    """The loop drops vetoed events before it pairs any, so its cost follows the events and the answer."""
    kind = score.kinds.get("shower")
    return [(kind.later / kind.usual(kind.all_events), "")] if kind else []


def _traffic(score: Score, dirty: bool) -> Figures:
    return [(score.traffic_p99, "")] if score.traffic_p99 is not None and score.dirty == dirty else []


def _slowdown(score: Score) -> Figures:
    before = score.baseline.kinds if score.baseline else {}
    return [
        (score.kinds[name].later / kind.later, name)
        for name, kind in before.items()
        if kind.answer is not None
    ]


_ROWS = [
    _Row(
        "Standard search: gain on the loop over a skim",
        lambda s: [(k.gain, "") for k in _whole(s) if k.name == "standard"],
        "x",
        True,
        10,
    ),
    _Row(
        "Any search seen before: gain on the better loop",
        lambda s: [(k.gain, k.name) for k in _whole(s)],
        "x",
        True,
        3,
    ),
    _Row(
        "First of its kind, or dearest: cost by the full loop",
        lambda s: [(k.dearest, k.name) for k in _whole(s)],
        "x",
        False,
        1,
    ),
    _Row("Adding vetoes: cost", _price_of_vetoes, "x", False, 2),
    _Row("In a shower, with vetoes: cost by the full loop", _in_a_shower, "x", False, 1),
    _Row("Mixed traffic, under a million pairs: p99", lambda s: _traffic(s, False), " s", False, 0.1),
    _Row("The same on the dirtiest detectors", lambda s: _traffic(s, True), " s", False, 0.25),
    _Row("The default detector: cost by --baseline's", _slowdown, "x", False, 1),
    _Row("On disk, an entry a copy", lambda s: [(s.bytes_an_entry, "")], " B", False, 34),
    _Row("Load, million entries a CPU second", lambda s: [(s.load_speed / 1e6, "")], "", True, None),
    _Row(
        "Load speed by --baseline's",
        lambda s: [(s.load_speed / s.baseline.load_speed, "")] if s.baseline else [],
        "x",
        True,
        0.8,
    ),
]


def show(scores: Sequence[Score]) -> None:
    """A detector's figure is that of its worst kind of search."""
    print(f"\n{f'Of {len(scores)} detectors':<54}{'median':>9}{'worst':>9}{'target':>9}")
    for row in _ROWS:
        worst_of = min if row.at_least else max
        found = [(*worst_of(figures), score.detector) for score in scores if (figures := row.figures(score))]
        if not found:
            print(f"{row.title:<54} not measured")
            continue
        worst, kind, detector = worst_of(found)
        shown = [f"{number(value)}{row.unit}" for value in (median(value for value, _, _ in found), worst)]
        target, verdict = "", ""
        if row.target:
            target = f"{number(row.target)}{row.unit}"
            verdict = "met" if worst_of(worst, row.target) == row.target else "MISSED"
        where = ", ".join(filter(None, (f"detector {detector}", kind)))
        print(f"{row.title:<54}{shown[0]:>9}{shown[1]:>9}{target:>9}  {verdict:<7} {where}")


def _columns(label: str, *figures: str) -> str:
    return f"{label:<22}" + "".join(f"{figure:>12}" for figure in figures[:-1]) + f"{figures[-1]:>16}"
