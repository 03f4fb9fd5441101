"""Standard, off-time and low-threshold searches of the whole history, one at a time; here or on any cluster.

Each answer is compared with the C++ loop's on many stretches, and juno's standard search with the truth
throughout. The first turn is shown apart: it is cold if the nodes have just started with an empty page cache.
"""

import time
from argparse import ArgumentParser, Namespace
from random import Random

import numpy as np
from corrow import Snapshot

from bench.harness import history, report, setup
from bench.harness.answers import times_of
from bench.harness.audit import Audit
from bench.harness.mix import Form, forms_for
from bench.harness.searches import Cuts
from bench.harness.selection import Span

# The kind in the analysts' traffic, and a target in seconds.
CASES = {"standard": ("reactor", 0.25), "off-time": ("off-time", 5), "low-threshold": ("low-threshold", 60)}


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser, remote=True)
    setup.add_detector(parser)
    parser.add_argument("--searches", nargs="+", choices=CASES, default=list(CASES), help="which to time")
    parser.add_argument("--turns", type=int, default=3, help="after the first")


def ask(name: str, form: Form, snapshot: Snapshot, audit: Audit, scope: Span) -> float:
    cuts, selection = (form, form.selection()) if isinstance(form, Cuts) else (None, form)
    start = time.perf_counter()
    pairs, kept = 0, [np.empty((0, 2), np.int64)]
    for times in map(times_of, snapshot.stream(**form.search())):
        pairs += len(times)
        kept.append(times if cuts else audit.stretches.within(times))
    seconds = time.perf_counter() - start
    found = np.concatenate(kept)
    rows = audit.check_stretches(found, selection, scope)
    planted = audit.check_truth(found, cuts, scope) if cuts else 0
    report.note(
        f"  {name}", f"{seconds:.3f} s, {pairs:,} pairs; {rows:,} as the loop, {planted:,} as the truth"
    )
    return seconds


def run(options: Namespace) -> None:
    random = Random()
    with history.anywhere(options) as loaded, loaded.connect() as db:
        audit, forms, snapshot = Audit(loaded), forms_for(loaded), db.snapshot()
        print(f"{sum(run['rows'] for run in db.runs()):,} entries", flush=True)
        for name in options.searches:
            kind, target = CASES[name]
            turns = [random.choice(forms[kind]) for _ in range(1 + options.turns)]
            first, *later = [ask(name, form, snapshot, audit, (loaded.start, loaded.end)) for form in turns]
            report.at_most(f"{name}, first", [first], max(5, target), "s")
            if later:
                report.at_most(f"{name}, later", later, target, "s")
