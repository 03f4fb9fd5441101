"""The analysts' traffic while two nodes are killed, and while two are paused.

The fault comes a fifth of the way into a phase and lasts to its end. One of the two leads the catalog.
With --config it causes no fault itself: the line "started" is the cue for one from outside.
"""

import random
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from threading import Timer

from corrow.local import LocalCluster

from bench.harness import history, observatory, report, setup


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser, remote=True)
    setup.add_detector(parser)
    observatory.add_arguments(parser)
    parser.add_argument("--rounds", type=int, default=2, help="of each fault")


@contextmanager
def two_nodes_down(cluster: LocalCluster, fault: str, after: float) -> Iterator[None]:
    with cluster.connect() as db:
        leader = cluster.nodes[db.status(counters=False)["catalog"]["leader"]]
    victims = [leader, random.choice([node for node in cluster.nodes if node is not leader])]
    timers = [Timer(after, node.kill if fault == "killed" else node.pause) for node in victims]
    for timer in timers:
        timer.start()
    try:
        yield
    finally:
        for timer, node in zip(timers, victims, strict=True):
            timer.join()
            if node.paused:
                node.resume()
        cluster.start()


def run(options: Namespace) -> None:
    with ExitStack() as stack:
        faults: dict[str, observatory.Disturbance]
        if options.config:
            loaded = stack.enter_context(history.anywhere(options))
            faults = {"a fault from outside": nullcontext}
        else:
            cluster, loaded = stack.enter_context(history.local(options))
            after = options.seconds / 5
            faults = {
                f"two {how}": partial(two_nodes_down, cluster, how, after) for how in ("killed", "paused")
            }
        busy = stack.enter_context(observatory.warmed_up(loaded, options))
        for fault, disturbance in faults.items():
            rounds = [busy.phase(fault, disturbance) for _ in range(options.rounds)]
            p99s = [report.p99(observatory.seconds_of_small(outcomes)) for outcomes in rounds]
            report.at_most(f"{fault}: p99 under a million pairs", p99s, 1, "s")
            for latest, snapshot, target in ((False, "a named snapshot", 1), (True, "latest", 3)):
                p99s = [
                    report.p99(observatory.seconds_of(outcomes, "reactor", latest)) for outcomes in rounds
                ]
                report.at_most(f"{fault}: p99 on {snapshot}", p99s, target, "s")
