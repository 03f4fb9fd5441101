"""Puts searches to a local cluster, meters its CPU, and gives up on those that take too long."""

import json
import math
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, Self

from corrow import Snapshot
from corrow.local import LocalCluster

from bench.harness import meter
from bench.harness.answers import require
from bench.harness.scorecard import Kind
from bench.harness.selection import Search, Selection
from bench.harness.yardsticks import Expected


class Asker:
    def __init__(self, cluster: LocalCluster, patience: float, skims: bool) -> None:
        self._cluster = cluster
        self._patience = patience
        self._skims = skims
        self._db = cluster.connect()
        self._snapshot = self._db.snapshot()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._db.close()

    def ask(self, method: Callable[..., Any], searches: Sequence[Search]) -> list[tuple[float, Any]]:
        """Each one's CPU seconds and answer, or infinity and None if it is cut off."""

        def call(search: Search) -> Any:
            with suppress(_GivenUp), _alarm(self._patience):
                return method(self._snapshot, **search, skims=self._skims)
            return None

        seconds, answers = meter.measure(self._cluster, [partial(call, search) for search in searches])
        return [
            (math.inf if answer is None else cpu, answer)
            for cpu, answer in zip(seconds, answers, strict=True)
        ]

    def counts(self, selections: Sequence[Selection], expected: Sequence[int]) -> list[float]:
        searches = [selection.search() for selection in selections]
        answers = self.ask(Snapshot.count, searches)
        for search, (_, count), right in zip(searches, answers, expected, strict=True):
            require(count in (right, None), f"{json.dumps(search)} counts {right}, not {count}")
        return [seconds for seconds, _ in answers]

    def kind(self, name: str, selections: Sequence[Selection], expected: list[Expected]) -> Kind:
        kind = Kind(name, self.counts(selections, [each.count for each in expected]), expected, selections)
        print(kind, flush=True)
        return kind


class _GivenUp(KeyboardInterrupt):
    pass


@contextmanager
def _alarm(seconds: float) -> Iterator[None]:
    def give_up(*_: object) -> None:
        raise _GivenUp

    signal.signal(signal.SIGALRM, give_up)
    signal.setitimer(signal.ITIMER_REAL, seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
