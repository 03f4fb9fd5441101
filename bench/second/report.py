"""The tables that the benchmark prints."""

import statistics
from dataclasses import dataclass

from bench.second.analyst import WITH_VETOES, WITHOUT_VETOES
from bench.second.trial import Cost, Outcome, Question, Trial

LEGEND = """\
Times are CPU milliseconds for one search. The nodes' include what they do afterwards, until they are quiet.
  first, later, again  the first of its kind; the mean of a sweep of cut values; one more after all kinds
  after                the part of `later` that came after the last answer
  all, skim            the loop over all events, and over the skim where that serves
  x                    the loop's time over the nodes', so more is better: `first` against all events, and the
                       others against the skim where that serves
  > and <              the search was given up at the time limit, so its count is not checked"""


@dataclass(frozen=True, order=True)
class Ratio:
    value: float
    gave_up: bool

    def __str__(self) -> str:
        return f"{'<' * self.gave_up}{self.value:.3g}"


def ratios(trial: Trial, outcome: Outcome) -> dict[str, list[Ratio]]:
    """For each kind: first, later and again."""

    def ratio(loop_seconds: float, cost: Cost) -> Ratio:
        return Ratio(loop_seconds / cost.seconds, cost.gave_up)

    return {
        kind: [
            ratio(questions[0].all_seconds, outcome.first[kind]),
            ratio(_best_loop(questions[1:-1]), outcome.later[kind]),
            ratio(_best_loop(questions[-1:]), outcome.again[kind]),
        ]
        for kind, questions in trial.questions.items()
    }


def veto_cost(outcome: Outcome) -> float:
    return outcome.later[WITH_VETOES].seconds / outcome.later[WITHOUT_VETOES].seconds


def print_detector(trial: Trial, outcome: Outcome) -> None:
    entries = len(trial.history)
    print(
        f"For each entry: {outcome.load_seconds / entries * 1e9:.0f} ns of CPU to load; at the end "
        f"{outcome.disk_bytes / entries:.1f} bytes on all disks "
        f"and {outcome.memory_bytes / entries:.1f} in memory"
    )
    _row("", "count", "all", "skim", "first", "later", "after", "again", "x first", "x later", "x again")
    for kind, gains in ratios(trial, outcome).items():
        sweep = trial.questions[kind][1:-1]
        _row(
            kind,
            f"{statistics.mean(question.count for question in sweep):.3g}",
            _ms(statistics.mean(question.all_seconds for question in sweep)),
            _ms(_best_loop(sweep)) if sweep[0].search.skimmed else "-",
            _cost(outcome.first[kind]),
            _cost(outcome.later[kind]),
            _ms(outcome.later[kind].afterwards),
            _cost(outcome.again[kind]),
            *gains,
        )
    for message in outcome.wrong:
        print(f"WRONG: {message}")


def print_summary(detectors: list[dict[str, list[Ratio]]], veto_costs: list[float]) -> None:
    _row("", "x first", "", "x later", "", "x again", "")
    _row("", *["worst", "median"] * 3)
    for kind in detectors[0]:
        cells: list[object] = []
        for gains in zip(*(detector[kind] for detector in detectors), strict=True):
            cells += [min(gains), f"{statistics.median(gain.value for gain in gains):.3g}"]
        _row(kind, *cells)
    print(
        f"Vetoes multiply the reactor search's cost by {max(veto_costs):.2f} at worst, "
        f"and {statistics.median(veto_costs):.2f} in the median"
    )


def _best_loop(questions: list[Question]) -> float:
    return statistics.mean(question.skim_seconds or question.all_seconds for question in questions)


def _cost(cost: Cost) -> str:
    return ">" * cost.gave_up + _ms(cost.seconds)


def _ms(seconds: float) -> str:
    return f"{seconds * 1000:.1f}"


def _row(name: str, *cells: object) -> None:
    print(f"{name:<20}" + "".join(f"{cell!s:>10}" for cell in cells))
