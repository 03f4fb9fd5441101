"""Lines that set a measurement beside its target."""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TypeVar

import numpy as np

T = TypeVar("T")


def timed(work: Callable[[], T]) -> tuple[float, T]:
    """The seconds that `work` took, and its result."""
    start = time.perf_counter()
    result = work()
    return time.perf_counter() - start, result


def noting_waits(items: Iterable[T], waits: list[float]) -> Iterator[T]:
    """Adds to `waits` the seconds that each item took to come, once it was asked for."""
    asked = time.perf_counter()
    for item in items:
        waits.append(time.perf_counter() - asked)
        yield item
        asked = time.perf_counter()


def number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def p99(values: Sequence[float]) -> float:
    return float(np.quantile(values, 0.99, method="higher"))


def note(label: str, text: str) -> None:
    print(f"{label:<44} {text}", flush=True)


def latencies(label: str, seconds: Sequence[float]) -> None:
    figures = (float(np.median(seconds)), p99(seconds), max(seconds))
    median, high, worst = (number(1000 * figure) for figure in figures)
    note(label, f"median {median} ms, p99 {high} ms, worst {worst} ms, of {len(seconds)}")


def at_least(label: str, runs: Sequence[float], target: float, unit: str) -> None:
    """Judges the median of the runs, and shows the worst."""
    _judge(label, runs, min(runs), np.median(runs) >= target, f"at least {number(target)}", unit)


def at_most(label: str, runs: Sequence[float], target: float, unit: str) -> None:
    _judge(label, runs, max(runs), np.median(runs) <= target, f"at most {number(target)}", unit)


def _judge(label: str, runs: Sequence[float], worst: float, met: object, target: str, unit: str) -> None:
    measured = f"{number(float(np.median(runs)))} {unit}"
    if len(runs) > 1:
        measured += f" (worst of {len(runs)}: {number(worst)})"
    note(label, f"{measured:<42} target {target}: {'met' if met else 'MISSED'}")
