"""The observatory at work: analysts and live ingest on one cluster, with every answer checked."""

import os
from argparse import ArgumentParser, Namespace
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, nullcontext
from dataclasses import replace
from functools import partial

from corrow import Database

from bench.harness import analysts, report, setup
from bench.harness.analysts import Outcome
from bench.harness.audit import Audit
from bench.harness.daq import Daq
from bench.harness.detector import FULL_RECORD_BYTES
from bench.harness.history import History
from bench.harness.mix import SHARES, Mix, Request
from bench.harness.readings import Reading

Disturbance = Callable[[], AbstractContextManager[object]]
_TRAITS: dict[str, Callable[[Request], bool]] = {
    "on `latest`": lambda request: request.latest,
    "with tables": lambda request: "tables" in request.search,
    "with neither": lambda request: not request.latest and "tables" not in request.search,
}


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--rate", type=float, default=50, help="searches a second")
    parser.add_argument("--seconds", type=float, default=30, help="of each phase")
    parser.add_argument("--users", type=int, default=400, help="each with a credential and a connection")
    parser.add_argument("--processes", type=int, default=8, help="that the users share")
    parser.add_argument("--kinds", nargs="+", choices=SHARES, default=list(SHARES), help="of search")
    parser.add_argument("--whole-history", action="store_true", help="in every search, not in a third")
    parser.add_argument(
        "--standard-alone",
        action="store_true",
        help="only standard searches of the whole history, no two alike",
    )
    parser.add_argument(
        "--output",
        choices=["rows", "times", "counts"],
        default="rows",
        help="the last two spare the client's network",
    )
    parser.add_argument("--live-raw-bytes", type=int, default=FULL_RECORD_BYTES, help="in the live run")
    parser.add_argument("--no-ingest", action="store_true", help="leave out the live run")


class Observatory:
    def __init__(self, history: History, options: Namespace) -> None:
        self._history = history
        self._options = options
        self._kinds = ["reactor"] if options.standard_alone else options.kinds
        self._audit = Audit(history)
        self._mix = Mix(history, self._audit.stretches.spans(), int.from_bytes(os.urandom(4)), options.users)
        self._db = history.connect()
        self.used = Reading({})  # By the last phase.
        self._names = [f"bench-{os.urandom(4).hex()}-{user}" for user in range(options.users)]
        with ThreadPoolExecutor(8) as pool:
            self._users = list(pool.map(self._db.add_user, self._names))

    def close(self) -> None:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self._db.remove_user, self._names))

    def warm_up(self) -> None:
        """Counts a few searches of each kind, one at a time. The times show what a cold start costs."""
        for kind in self._kinds:
            searches = [self._mix.request(kind).search for _ in range(4 if kind == "reactor" else 1)]
            seconds = (report.timed(partial(self._db.snapshot().count, **search))[0] for search in searches)
            report.note(
                f"  first {kind} searches", f"{'; '.join(report.number(1000 * s) for s in seconds)} ms"
            )

    def phase(self, title: str, disturbance: Disturbance = nullcontext, **changes: object) -> list[Outcome]:
        """Runs the traffic for `--seconds`, prints the latencies, and checks the answers.

        `changes` override options.
        """
        options = Namespace(**vars(self._options) | changes)
        return self.send(title, self.draw(**changes), options.seconds, disturbance)

    def draw(self, **changes: object) -> list[Request]:
        options = Namespace(**vars(self._options) | changes)
        alone = options.standard_alone
        kinds = ["reactor"] if alone else options.kinds
        drawn = self._mix.requests(
            options.rate, options.seconds, kinds, alone or options.whole_history, alone
        )
        return [with_output(request, options.output) for request in drawn]

    def send(
        self,
        title: str,
        requests: Sequence[Request],
        duration: float,
        disturbance: Disturbance = nullcontext,
        retry: bool = True,
    ) -> list[Outcome]:
        options = self._options
        print(f"\n{title}: {len(requests)} searches in {duration:g} s", flush=True)
        before = Reading.of(self._db)

        @contextmanager
        def meanwhile() -> Iterator[None]:
            with ExitStack() as stack:
                delays = None
                if not options.no_ingest:
                    daq = next_live_run(self._history, self._db, options.live_raw_bytes, duration)
                    delays = stack.enter_context(daq.in_background())
                stack.enter_context(disturbance())
                print("  started", flush=True)
                yield
                if delays:
                    report.latencies("  live batches acknowledged", delays.result())

        outcomes = analysts.send(
            self._history, self._audit.stretches, self._users, requests, options.processes, meanwhile, retry
        )
        self.used = Reading.of(self._db) - before
        self.used.show(len(requests))
        show(outcomes, duration)
        check(self._audit, outcomes)
        return outcomes


def show(outcomes: Sequence[Outcome], duration: float) -> None:
    for kind in SHARES:
        if seconds := seconds_of(outcomes, kind):
            report.latencies(f"  {kind}", seconds)
    for name, has in _TRAITS.items():
        if seconds := [outcome.seconds for outcome in outcomes if has(outcome.request)]:
            report.latencies(f"  those {name}", seconds)
    if small := seconds_of_small(outcomes):
        report.latencies("  all of under a million pairs", small)
    if fetches := [outcome.fetch_seconds for outcome in outcomes if outcome.fetch_seconds]:
        report.latencies("  fetches", fetches)
    worst = [0.0] * 10
    for outcome in outcomes:
        tenth = int(10 * outcome.request.at / duration)
        worst[tenth] = max(worst[tenth], outcome.seconds)
    report.note("  the worst in each tenth of the time", f"{'; '.join(map(report.number, worst))} s")


def next_live_run(history: History, db: Database, raw_bytes: int, duration: float) -> Daq:
    detector = replace(history.detector, raw_bytes=raw_bytes)
    latest = db.runs()[-1]
    if latest["live"]:  # An interrupted benchmark left it open.
        db.open_run(latest["run"]).close()
    seconds = min(duration, detector.run_seconds)
    return Daq(history.config, history.dataset, detector, latest["run"] + 1, seconds)


def check(audit: Audit, outcomes: Sequence[Outcome]) -> None:
    answered, asked = [outcome for outcome in outcomes if not outcome.refused], len(outcomes)

    def compared(outcome: Outcome) -> tuple[int, int]:
        request, times = outcome.request, outcome.times
        if not request.selection:  # Picks were checked on arrival.
            return 0, 0
        if outcome.digest:
            return audit.check_digest(outcome.digest, request.selection, request.scope), 0
        if times is None:
            return audit.check_counts(outcome.counts or [], request.selection, request.scope), 0
        rows = audit.check_stretches(times, request.selection, request.scope)
        return rows, audit.check_truth(times, request.cuts, request.scope) if request.cuts else 0

    def gist(outcome: Outcome) -> object:
        """A search that came again with the same counts needs no second check."""
        request = outcome.request
        return (request.selection, request.scope, *outcome.counts) if outcome.counts else id(outcome)

    distinct = {gist(outcome): outcome for outcome in answered}.values()
    with ThreadPoolExecutor(setup.cores()) as pool:
        rows, planted = map(sum, zip((0, 0), *pool.map(compared, distinct), strict=True))
    checked = f"{rows:,} rows compared with the C++ loop, {planted:,} with the truth"
    report.note("  answers", f"{len(answered)} right ({checked}), {asked - len(answered)} refused")


def with_output(request: Request, output: str) -> Request:
    """Picks, and searches whose records are fetched, need their rows."""
    if output == "rows" or request.records or not request.selection:
        return request
    if output == "counts":
        return replace(request, counted=True)
    columns = ["prompt_time", "delayed_time"] if request.selection.delayed else ["prompt_time"]
    return replace(request, search=request.search | {"columns": columns})


def seconds_of(outcomes: Sequence[Outcome], kind: str, latest: bool | None = None) -> list[float]:
    """A refused search counts with the whole time that its client kept trying."""
    chosen = (outcome for outcome in outcomes if outcome.request.kind == kind)
    return [outcome.seconds for outcome in chosen if latest in (None, outcome.request.latest)]


def seconds_of_small(outcomes: Sequence[Outcome]) -> list[float]:
    return [outcome.seconds for outcome in outcomes if outcome.pairs < 1_000_000]


def judge_slowdown(quiet: Sequence[Outcome], disturbed: Sequence[Outcome]) -> None:
    before, after = (report.p99(seconds_of(outcomes, "reactor")) for outcomes in (quiet, disturbed))
    report.at_most("others' p99, standard search with vetoes", [after / before], 2, "times the quiet one")
    before, after = (report.p99([outcome.seconds for outcome in outcomes]) for outcomes in (quiet, disturbed))
    report.at_most("others' p99, all searches", [after / before], 2, "times the quiet one")


@contextmanager
def warmed_up(history: History, options: Namespace) -> Iterator[Observatory]:
    with closing(Observatory(history, options)) as observatory:
        observatory.warm_up()
        yield observatory
