"""Standard, off-time and low-threshold searches of the whole history, one at a time; here or on any cluster.

Each is drawn afresh, and compared with the C++ loop on many stretches. The first of each kind is shown apart:
it is cold if the nodes have just started with an empty page cache.
"""

import time
from argparse import ArgumentParser, Namespace
from random import Random

import numpy as np
from corrow import Snapshot

from bench.harness import analysts, history, report, setup
from bench.harness.answers import times_of
from bench.harness.audit import Audit
from bench.harness.drawn import KINDS, Analyst
from bench.harness.selection import Selection, Span

_TARGET_SECONDS = {"standard": 0.25, "off-time": 5, "low-threshold": 60}


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser, remote=True)
    setup.add_detector(parser)
    kinds = [kind for kind in KINDS if not kind.startswith(("burst", "hours"))]
    parser.add_argument("--searches", nargs="+", choices=kinds, default=list(_TARGET_SECONDS), help="to time")
    parser.add_argument("--turns", type=int, default=3, help="after the first")
    parser.add_argument("--output", choices=["rows", "counts"], default="rows", help="to ask for")


def ask(name: str, selection: Selection, snapshot: Snapshot, audit: Audit, scope: Span, output: str) -> float:
    start = time.perf_counter()
    if output == "counts":
        bins = analysts.counts(snapshot, selection.search(), audit.stretches)
        seconds, pairs = time.perf_counter() - start, sum(bins)
        checked = audit.check_counts(bins[1::2], selection, scope)
    else:
        pairs, kept = 0, [np.empty((0, 2 if selection.delayed else 1), np.int64)]
        for times in map(times_of, snapshot.stream(**selection.search())):
            pairs += len(times)
            kept.append(audit.stretches.within(times))
        seconds = time.perf_counter() - start
        checked = audit.check_stretches(np.concatenate(kept), selection, scope)
    report.note(f"  {name}", f"{seconds:.3f} s, {pairs:,} pairs; {checked:,} compared with the C++ loop")
    return seconds


def run(options: Namespace) -> None:
    random = Random()
    with history.anywhere(options) as loaded, loaded.connect() as db:
        audit, snapshot, scope = Audit(loaded), db.snapshot(), (loaded.start, loaded.end)
        print(f"{sum(run['rows'] for run in db.runs()):,} entries", flush=True)
        for name in options.searches:
            turns = (KINDS[name](Analyst(loaded.described, random)) for _ in range(1 + options.turns))
            first, *later = [
                ask(name, turn, snapshot, audit, scope, options.output) for turn in turns if turn
            ]
            target = _TARGET_SECONDS.get(name, 5)
            report.at_most(f"{name}, first", [first], max(5, target), "s")
            if later:
                report.at_most(f"{name}, later", later, target, "s")
