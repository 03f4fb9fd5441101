"""Engines taking turns at the same searches, with their answers compared."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from statistics import median
from typing import TypeVar

from bench.harness import report
from bench.harness.answers import require
from bench.harness.peers import SqlEngine
from bench.harness.selection import Search

Question = TypeVar("Question")
Outcome = tuple[float, int | str]  # Seconds; and a count, or a digest of rows.


def best_formulation(engine: SqlEngine, trial: Search, count: bool) -> Callable[[Search], Outcome]:
    """The engine, with the formulation that is fastest on `trial`."""

    def ask(search: Search, formulation: int) -> Outcome:
        return report.timed(lambda: engine.answer(search, count, formulation))

    best = min(range(engine.formulations), key=lambda formulation: ask(trial, formulation)[0])
    return lambda search: ask(search, best)


@dataclass
class Timings:
    seconds: dict[str, list[float]]
    last_answer: int | str

    def gain(self, rivals: Sequence[str], engine: str = "Corrow") -> list[float]:
        """For each turn, how many times faster `engine` was than the fastest of the rivals."""
        turns = zip(self.seconds[engine], *(self.seconds[name] for name in rivals), strict=True)
        return [min(theirs) / ours for ours, *theirs in turns]

    def show(self, entries: int) -> None:
        for name, seconds in self.seconds.items():
            middle, worst = (report.number(1000 * figure(seconds)) for figure in (median, max))
            speed = report.number(entries / median(seconds) / 1e6)
            report.note(f"  {name}", f"median {middle} ms, worst {worst} ms, {speed} million entries/s")


def take_turns(
    engines: Mapping[str, Callable[[Question], Outcome]], questions: Sequence[Question]
) -> Timings:
    timings = Timings({name: [] for name in engines}, 0)
    for question in questions:
        answers = {}
        for name, engine in engines.items():
            seconds, answers[name] = engine(question)
            timings.seconds[name].append(seconds)
        require(len(set(answers.values())) == 1, f"all agree on {question}, but they gave {answers}")
        timings.last_answer = answers.popitem()[1]
    return timings
