"""Each target for a billion entries in turn, during live ingest; here or on any cluster.

Arrivals don't wait for answers, and every answer is checked. A row of traffic has 1,000 searches, or lasts
three minutes. With --config the row `faults` causes none itself: the line "started" is the cue for one.
"""

import time
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from dataclasses import dataclass, replace
from functools import cached_property, partial
from random import Random
from threading import Event

import numpy as np
from corrow import RetryableError
from corrow.local import LocalCluster
from corrow.wire import Call, Node, encode

from bench.faults import two_nodes_down
from bench.harness import history, observatory, report, setup
from bench.harness.analysts import Outcome
from bench.harness.answers import require
from bench.harness.history import History
from bench.harness.mix import Request
from bench.harness.observatory import Disturbance, Observatory, seconds_of_small
from bench.harness.readings import Reading

_ROWS = ["nothing", "standard", "faults", "rows", "mixed", "overload", "hog"]
_SLOW_RATE = 5
_RECOVERY_SECONDS = 5
# Ten thousand pairs for each event.
_ENDLESS = {"window": ["1 ns", "10 s"], "where": "(prompt.energy * delayed.energy * 1e6) % 2 < 1"}


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser, remote=True)
    setup.add_detector(parser)
    observatory.add_arguments(parser)
    parser.add_argument("--rows", nargs="+", choices=_ROWS, default=_ROWS, help="to measure")
    parser.add_argument("--lower-rates", nargs="*", type=float, default=[], help="for `standard`, first")
    parser.add_argument("--searches", type=int, default=1000, help="for each row, unless --seconds end first")
    parser.add_argument("--flood-seconds", type=float, default=30, help="of the overload")
    parser.add_argument("--capacity", type=float, help="standard counts a second; else it is measured")
    parser.set_defaults(seconds=180)


@dataclass
class Trial:
    options: Namespace
    loaded: History
    busy: Observatory
    cluster: LocalCluster | None

    def nothing(self) -> None:
        db, searches = self.loaded.connect(), self.options.searches
        count = partial(db.snapshot().count, prompt="energy < -1")
        count()
        before = Reading.of(db)
        seconds, counts = zip(*(report.timed(count) for _ in range(searches)), strict=True)
        after = Reading.of(db)
        time.sleep(sum(seconds))
        used, idle = after - before, Reading.of(db) - after
        require(not any(counts), "no energy is negative")
        print(f"\nnothing: {searches} searches, one at a time")
        used.show(searches)
        report.latencies("  time", seconds)
        busy_ms, idle_ms = (
            np.array(each.each("cpu_microseconds")) / 1000 / searches for each in (used, idle)
        )
        report.note("  the gateway's CPU", f"{report.number(busy_ms.max() - np.median(idle_ms))} ms")
        report.at_most("a search that finds nothing", [1000 * np.median(seconds)], 20, "ms")
        report.at_most("  a node's CPU", [np.median(busy_ms) - np.median(idle_ms)], 0.5, "ms")

    def standard(self) -> None:
        seconds = self._seconds(self.options.rate)
        for rate in self.options.lower_rates:
            self.busy.send(f"standard, {rate:g} a second", self._drawn_counts(rate, seconds), seconds)
        outcomes = self._counts("standard")
        report.at_most("standard searches, counted: p99", [_p99(outcomes)], 0.25, "s")
        report.at_most("calls beyond one for each node", [self.busy.used.extra_calls(len(outcomes))], 5, "%")

    def faults(self) -> None:
        faults: dict[str, Disturbance] = {"a fault from outside": nullcontext}
        if self.cluster:
            strike = partial(two_nodes_down, self.cluster, after=self._seconds(self.options.rate) / 5)
            faults = {f"two {how}": partial(strike, how) for how in ("killed", "paused")}
        for name, fault in faults.items():
            outcomes = self._counts(name, fault)
            report.at_most(f"{name}: p99", [_p99(outcomes)], 0.5, "s")
            named = [each for each in outcomes if not each.request.latest]
            report.at_most(f"{name}: p99 without those on `latest`", [_p99(named)], 0.5, "s")
            report.at_most(f"{name}: the slowest", [max(each.seconds for each in outcomes)], 2, "s")

    def rows(self) -> None:
        self._slowly("standard searches with rows", standard_alone=True)

    def mixed(self) -> None:
        self._slowly("mixed traffic", standard_alone=False)

    def overload(self) -> None:
        best, flood = self.options.capacity or self._capacity(), self.options.flood_seconds
        outcomes = self._single_tries("overload", [(10 * best, flood), (best / 3, 2 * _RECOVERY_SECONDS)])
        during = [each for each in outcomes if each.request.at < flood]
        later = [each for each in outcomes if each.request.at > flood + _RECOVERY_SECONDS]
        report.at_least("finished, of the best rate", [100 * _finished(during, 0, flood) / best], 80, "%")
        report.at_most("admitted: p99", [_p99([each for each in during if not each.refused])], 2, "s")
        if refusals := [each.seconds for each in during if each.refused]:
            report.latencies("refusals", refusals)
        report.at_most(f"{_RECOVERY_SECONDS} s later: refused", [sum(each.refused for each in later)], 0, "")
        report.latencies(f"{_RECOVERY_SECONDS} s later", [each.seconds for each in later])

    def hog(self) -> None:
        quiet, hogged = self._counts("quiet"), self._counts("beside an endless search", self._hogging)
        report.at_most("others' p99", [_p99(hogged) / _p99(quiet)], 2, "times the quiet one")

    def _seconds(self, rate: float) -> float:
        return float(min(self.options.seconds, self.options.searches / rate))

    def _counts(self, title: str, disturbance: Disturbance = nullcontext) -> list[Outcome]:
        seconds = self._seconds(self.options.rate)
        return self.busy.send(title, self._drawn_counts(self.options.rate, seconds), seconds, disturbance)

    def _drawn_counts(self, rate: float, seconds: float) -> list[Request]:
        drawn = self.busy.draw(standard_alone=True, rate=rate, seconds=seconds)
        return [replace(request, records=0, counted=True) for request in drawn]

    def _slowly(self, title: str, standard_alone: bool) -> None:
        pace = {"rate": _SLOW_RATE, "seconds": self._seconds(_SLOW_RATE)}
        outcomes = self.busy.phase(title, nullcontext, standard_alone=standard_alone, output="rows", **pace)
        report.at_most(f"{title}, under a million: p99", [report.p99(seconds_of_small(outcomes))], 1, "s")

    @cached_property
    def _some(self) -> list[Request]:
        """Few, since checking an answer costs more than giving it."""
        return self._drawn_counts(self.options.searches / 10, 1)

    def _single_tries(self, title: str, stages: Sequence[tuple[float, float]]) -> list[Outcome]:
        """Standard counts, at each rate for so many seconds. Nodes keep no answers, so cuts may repeat."""
        users = [request.user for request in self._drawn_counts(self.options.searches, 1)]
        random, requests, at, end = Random(), [], 0.0, 0.0
        for rate, seconds in stages:
            at, end = end, end + seconds
            while (at := at + random.expovariate(rate)) < end:
                requests.append(
                    replace(random.choice(self._some), at=at, user=random.choice(users), latest=False)
                )
        return self.busy.send(title, requests, end, retry=False)

    def _capacity(self) -> float:
        """The best rate, as the arrivals double until a fifth of them don't get through."""
        rate, best = self.options.rate, 0.0
        while True:
            finished = _finished(self._single_tries(f"{rate:g} a second", [(rate, 10)]), 2, 10)
            best = max(best, finished)
            if finished < 0.8 * rate:
                report.note("the best rate", f"{report.number(best)} a second")
                return best
            rate *= 2

    @contextmanager
    def _hogging(self) -> Iterator[None]:
        db, over = self.loaded.connect(), Event()
        user = db.add_user("hog")
        ticket = encode({"op": "search", "dataset": db.dataset, "output": "count", "search": _ENDLESS})

        def search() -> None:
            while not over.is_set():
                with suppress(RetryableError):
                    call = Call(Node(user.nodes[0], user))
                    any(over.is_set() for _ in call.download(ticket))
                    call.cancel()

        with ThreadPoolExecutor(1) as pool:
            searching = pool.submit(search)
            try:
                yield
            finally:
                over.set()
                searching.result()
                db.remove_user("hog")


def _p99(outcomes: Sequence[Outcome]) -> float:
    return report.p99([outcome.seconds for outcome in outcomes])


def _finished(outcomes: Sequence[Outcome], start: float, end: float) -> float:
    """Searches a second that got their answers between these times."""
    return sum(not each.refused and start <= each.request.at + each.seconds < end for each in outcomes) / (
        end - start
    )


def run(options: Namespace) -> None:
    with ExitStack() as stack:
        if options.config:
            cluster, loaded = None, stack.enter_context(history.anywhere(options))
        else:
            cluster, loaded = stack.enter_context(history.local(options))
        options.standard_alone = "mixed" not in options.rows  # For the warm-up.
        trial = Trial(options, loaded, stack.enter_context(observatory.warmed_up(loaded, options)), cluster)
        for row in options.rows:
            getattr(trial, row)()
