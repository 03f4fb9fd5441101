"""The main job and the analysts' traffic on borrowed machines, one step for each call.

Whatever needs no cluster is done without one: `prepare` draws the audit's samples beforehand, and `audit`
checks all answers afterwards. Each other step leaves its times and answers in --notes. Load the history with
--raw-bytes 63000 --raw-only-planted.
"""

import pickle
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random
from typing import Any

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from corrow.config import Config

from bench.harness import analysts, observatory, report
from bench.harness.analysts import Outcome
from bench.harness.answers import check_records, digest, require, times_of
from bench.harness.audit import Audit, Stretches
from bench.harness.cuts import Cut, Range
from bench.harness.detector import FULL_RECORD_BYTES, Detector
from bench.harness.history import History
from bench.harness.mix import SHARES, Mix, Request
from bench.harness.readings import Reading
from bench.harness.searches import MILLISECOND, VETOED
from bench.harness.selection import Veto

_USERS = 400
_COUNTERS = [
    "cpu_microseconds",
    "index_bytes_searched",
    "skim_rows_searched",
    "exact_rows_searched",
    "searches_refused",
    "probations",
    "raw_bytes_read",
    "hedged_bytes",
]
# Without it each shower gives 100,000 pairs.
_ISOLATION = Veto("isolation", Cut(Range("energy", 0.7, 10**6)), (-MILLISECOND, MILLISECOND), "span")


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("step", choices=["prepare", "alone", "traffic", "job", "audit"])
    parser.add_argument("--notes", type=Path, required=True, help="a folder that all steps share")
    parser.add_argument("--config", type=Path, help="of the cluster")
    parser.add_argument("--name", default="unnamed", help="of this step in the notes")
    parser.add_argument("--seed", type=int, default=7, help="for `prepare`: of the history of `harsh`")
    parser.add_argument("--runs", type=int, default=3243, help="likewise")
    parser.add_argument("--run-seconds", type=int, default=29_300, help="likewise")
    parser.add_argument(
        "--kinds",
        nargs="+",
        choices=SHARES,
        default=["reactor"],
        help="unless --mixed; `alone` takes them in turn",
    )
    parser.add_argument("--mixed", action="store_true", help="traffic; else searches of everything")
    parser.add_argument("--rate", type=float, default=5, help="searches a second")
    parser.add_argument("--seconds", type=float, default=60, help="for which searches are sent")
    parser.add_argument("--patience", type=float, default=60, help="seconds to wait after the last")
    parser.add_argument("--output", choices=["rows", "times", "counts"], default="rows", help="to ask for")
    parser.add_argument("--single-tries", action="store_true", help="a refusal ends a search")
    parser.add_argument("--gateways", type=int, help="users know only the first so many nodes")
    parser.add_argument("--processes", type=int, default=8, help="that the users share")
    parser.add_argument("--live-raw-bytes", type=int, default=6300, help="in the live run; 0 for no such run")


@dataclass
class Phase:
    name: str
    start: float  # Unix time.
    end: float = 0
    outcomes: list[Outcome] = field(default_factory=list)
    used: dict[int, dict[str, int]] = field(default_factory=dict)  # What each node's counters gained.

    def show(self) -> None:
        answered = [outcome for outcome in self.outcomes if not outcome.refused]
        groups = {kind: [each for each in answered if each.request.kind == kind] for kind in SHARES}
        groups["standard, under a million"] = [each for each in groups["reactor"] if each.pairs < 1e6]
        groups["all under a million"] = [each for each in answered if each.pairs < 1e6]
        groups["refused or unfinished"] = [each for each in self.outcomes if each.refused]
        for name, outcomes in groups.items():
            if outcomes:
                report.latencies(f"  {name}", [each.seconds for each in outcomes])
        if self.used:
            used, count = Reading(self.used), max(1, len(self.outcomes))
            used.show(count)
            totals = (f"{name} {report.number(used.total(name) / count)}" for name in _COUNTERS)
            report.note("  and", ", ".join(totals))


def phases(notes: Path) -> list[Phase]:
    return [pickle.loads(file.read_bytes()) for file in sorted(notes.glob("*.phase"))]


class Steps:
    def __init__(self, options: Namespace, history: History, stretches: Stretches) -> None:
        self._options, self._history, self._stretches = options, history, stretches
        self._mix = Mix(history, stretches.spans(), Random().getrandbits(32), _USERS)

    def alone(self) -> None:
        """One at a time. The first waits for a cluster that is starting."""
        options, outcomes = self._options, list[Outcome]()
        with corrow.connect(options.config, timeout=options.patience) as db:
            phase, snapshot = Phase(options.name, time.time(), outcomes=outcomes), None
            while (at := time.time() - phase.start) < options.seconds:
                drawn = self._mix.request(options.kinds[len(outcomes) % len(options.kinds)], at=at)
                request = replace(observatory.with_output(drawn, options.output), latest=False)
                due, snapshot = time.monotonic(), snapshot or db.snapshot()
                outcomes.append(analysts.ask(self._history, self._stretches, db, snapshot, request, due))
        phase.end = time.time()
        report.note("the first", f"{'; '.join(report.number(each.seconds) for each in outcomes[:12])} s")
        self._keep(phase)

    def traffic(self) -> None:
        options, history, alone = self._options, self._history, not self._options.mixed
        kinds = options.kinds if alone else list(SHARES)
        drawn = self._mix.requests(options.rate, options.seconds, kinds, alone, alone)
        requests = [observatory.with_output(request, options.output) for request in drawn]
        db, phase = history.connect(), Phase(options.name, 0)
        users = [replace(user, nodes=user.nodes[: options.gateways]) for user in self._users(db)]
        before = Reading.of(db)

        @contextmanager
        def ingest() -> Iterator[None]:
            with ExitStack() as stack:
                if options.live_raw_bytes:
                    daq = observatory.next_live_run(history, db, options.live_raw_bytes, options.seconds)
                    delays = stack.enter_context(daq.in_background())
                phase.start = time.time()
                print(f"started at {phase.start:.0f}", flush=True)
                yield
                phase.end = time.time()
            if options.live_raw_bytes and delays.exception():
                report.note("  the live run FAILED", repr(delays.exception()))
            elif options.live_raw_bytes:
                report.latencies("  live batches acknowledged", delays.result())

        how = options.processes, ingest, not options.single_tries, options.patience
        phase.outcomes = analysts.send(history, self._stretches, users, requests, *how)
        self._write(phase)  # An overwhelmed cluster may not give its counters.
        phase.used = (Reading.of(db) - before).nodes
        self._keep(phase)

    def job(self) -> None:
        """All pairs of the design study's search, and then the records that their events have."""
        history, scope = self._history, (self._history.start, self._history.end)
        selection = VETOED.varied(Random()).selection()
        selection = replace(selection, vetoes=(*selection.vetoes, _ISOLATION))
        search = selection.search() | {"times": [scope]}
        with history.connect() as db:
            began = time.time()
            pairs = pa.Table.from_batches(db.snapshot().stream(**search))
            found = time.time()
            columns = [
                pa.chunked_array([*pairs[f"prompt_{name}"].chunks, *pairs[f"delayed_{name}"].chunks])
                for name in ("address", "run", "event")
            ]
            addresses, runs, events = (column.filter(pc.is_valid(columns[0])) for column in columns)
            before, asked = Reading.of(db), time.time()
            batches = list(db.fetch(addresses))
            fetch = Phase(f"{self._options.name}: fetch", asked, time.time())
            fetch.used = (Reading.of(db) - before).nodes
        request = Request(0, 0, "reactor", search, scope, selection, None, False, 0)
        times = times_of(pairs)
        require((np.diff(times[:, 0]) >= 0).all(), "the pairs are in order")
        outcome = Outcome(request, found - began, len(pairs), self._stretches.within(times))
        self._write(Phase(f"{self._options.name}: search", began, found, [outcome]))
        self._write(fetch)
        report.note("search", f"{found - began:.2f} s, {len(pairs):,} pairs, {pairs.nbytes / 1e6:.0f} MB")
        size = check_records(batches, runs, events, replace(history.detector, raw_bytes=FULL_RECORD_BYTES))
        report.note(
            "fetch", f"{fetch.end - asked:.2f} s, {len(addresses):,} right records, {size / 1e6:.0f} MB"
        )
        fetch.show()

    def audit(self) -> None:
        audit = Audit(self._history)
        for phase in phases(self._options.notes):
            if phase.outcomes:
                print(phase.name)
                observatory.check(audit, phase.outcomes)

    def _users(self, db: corrow.Database) -> list[Config]:
        if not (file := self._options.notes / "users").exists():
            own = Random().getrandbits(32)  # Other client machines add theirs at the same time.
            with ThreadPoolExecutor(8) as pool:
                names = [f"bench-{own:x}-{user}" for user in range(_USERS)]
                users = list(pool.map(db.add_user, names))
            file.touch(0o600)
            file.write_bytes(pickle.dumps(users))
        return list(pickle.loads(file.read_bytes()))

    def _keep(self, phase: Phase) -> None:
        self._write(phase)
        print(f"{phase.name}: {len(phase.outcomes)} searches in {phase.end - phase.start:.0f} s")
        phase.show()

    def _write(self, phase: Phase) -> None:
        for outcome in phase.outcomes:  # Notes must stay small enough to take away.
            outcome.request = replace(outcome.request, search={})
            if outcome.times is not None and not outcome.request.cuts:
                outcome.digest, outcome.times = digest(outcome.times), None
        (self._options.notes / f"{phase.start:.3f}.phase").write_bytes(pickle.dumps(phase))


def run(options: Namespace) -> None:
    prepared = options.notes / "prepared"
    if options.step == "prepare":
        detector = Detector("harsh", options.seed, options.run_seconds)
        history = History(Path(), "main", detector, range(1, options.runs + 1))
        kept: Any = history, history.described, Audit(history).stretches
        options.notes.mkdir(parents=True, exist_ok=True)
        prepared.write_bytes(pickle.dumps(kept))
        return
    history, described, stretches = pickle.loads(prepared.read_bytes())
    history = replace(history, config=options.config)
    vars(history)["described"] = described
    getattr(Steps(options, history, stretches), options.step)()
