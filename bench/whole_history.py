"""Standard, off-time and skimless searches of the whole history, one at a time; here or on any cluster.

Each answer is compared with Polars on several stretches, and the standard search with the truth throughout.
The first turn is shown apart: it is cold if the nodes have just started with an empty page cache.
"""

from argparse import ArgumentParser, Namespace
from dataclasses import replace
from random import Random

from bench.harness import history, report
from bench.harness.answers import times_of
from bench.harness.audit import Audit
from bench.harness.searches import MILLISECOND, OFF_TIME, VETOED, Cuts

# With targets in seconds.
CASES = {
    "standard": (VETOED, 0.5),
    "off-time": (replace(OFF_TIME, radius=17_200), 5),
    "no-skim": (Cuts(prompt=(0.1, 0.7), delayed=(0.1, 0.7), window=(0, 3 * MILLISECOND), distance=200), 60),
}


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser, remote=True)
    parser.add_argument("--searches", nargs="+", choices=CASES, default=list(CASES), help="which to time")
    parser.add_argument("--turns", type=int, default=3, help="after the first")


def run(options: Namespace) -> None:
    random = Random()
    with history.anywhere(options) as loaded:
        audit = Audit(loaded)
        snapshot = loaded.connect().snapshot()
        scope = loaded.start, loaded.end

        def ask(name: str, cuts: Cuts) -> float:
            seconds, result = report.timed(lambda: snapshot.search(**cuts.search()))
            found = times_of(result.table)
            rows = sum(
                audit.check_stretch(found, cuts.search(), stretch, scope) for stretch in audit.stretches
            )
            planted = audit.check_truth(found, cuts, scope)
            answer = f"{len(found):,} pairs in {result.report['entries']:,} entries"
            report.note(f"  {name}", f"{seconds:.3f} s, {answer}; {rows} as Polars, {planted:,} as the truth")
            return seconds

        for name in options.searches:
            cuts, target = CASES[name]
            first, *later = [ask(name, cuts.varied(random)) for _ in range(1 + options.turns)]
            report.at_most(f"{name}, first", [first], target, "s")
            if later:
                report.at_most(f"{name}, later", later, target, "s")
