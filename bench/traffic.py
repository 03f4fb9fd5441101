"""400 analysts at 50 searches a second, during live ingest; here or on any cluster.

Arrivals don't wait for answers, and every answer is checked. On the cluster of --config it adds users while
it runs, and a short run to the dataset in each phase. The line "started" is the cue for faults from outside.
"""

from argparse import ArgumentParser, Namespace

from bench.harness import history, observatory, report, setup


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser, remote=True)
    setup.add_detector(parser)
    observatory.add_arguments(parser)
    parser.add_argument("--phases", type=int, default=3, help="how many times to measure")
    parser.add_argument("--target-ms", type=float, default=100, help="for the p99")


def run(options: Namespace) -> None:
    with history.anywhere(options) as loaded, observatory.warmed_up(loaded, options) as busy:
        phases = [busy.phase(f"phase {k + 1}") for k in range(options.phases)]
    print()
    p99s = [1000 * report.p99(observatory.seconds_of_small(outcomes)) for outcomes in phases]
    report.at_most("searches of under a million pairs, p99", p99s, options.target_ms, "ms")
    if "reactor" in options.kinds or options.standard_alone:
        p99s = [1000 * report.p99(observatory.seconds_of(outcomes, "reactor")) for outcomes in phases]
        report.at_most("standard search with vetoes, p99", p99s, options.target_ms, "ms")
