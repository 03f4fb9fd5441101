"""How soon the nodes stop working on a search that is cancelled, or whose client dies."""

import subprocess
import sys
import time
from argparse import ArgumentParser, Namespace

from corrow.local import LocalCluster

from bench.harness import bursts, processes, report, setup
from bench.harness.answers import require

# A hundred billion candidates, whose test no index can decide.
_CLIENT = """import sys, corrow
snapshot = corrow.connect(sys.argv[1], "calibration").snapshot()
snapshot.count(window=["0 s", "2 s"], where="prompt.energy * delayed.x > delayed.energy * prompt.y")"""
_STEP_SECONDS = 0.1
_IDLE_CORES = 0.35


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8)
    parser.add_argument("--turns", type=int, default=3, help="of each way to leave")


def seconds_until(cluster: LocalCluster, busy: bool) -> float:
    """Until the start of the first step in which the nodes are busy, or idle."""
    start = time.monotonic()
    while (waited := time.monotonic() - start) < 60:
        before = processes.cpu_seconds(cluster)
        time.sleep(_STEP_SECONDS)
        if (processes.cpu_seconds(cluster) - before > _IDLE_CORES * _STEP_SECONDS) == busy:
            break
    return waited


def leave(cluster: LocalCluster, cancel: bool) -> float:
    with (
        cluster.connect() as db,
        subprocess.Popen(
            [sys.executable, "-c", _CLIENT, cluster.config], stderr=subprocess.DEVNULL
        ) as client,
    ):
        try:
            seconds_until(cluster, busy=True)
            time.sleep(1.5)
            searches = db.status()["searches"]
            require(searches, "the search is still running")
            if cancel:
                for search in searches:
                    db.cancel(search["id"])
            else:
                client.kill()
            return seconds_until(cluster, busy=False)
        finally:
            client.kill()


def run(options: Namespace) -> None:
    with setup.cluster(options) as cluster:
        bursts.calibration_run(cluster, options, pairs=1e8)
        for label, cancel in (("cancelled", True), ("client killed", False)):
            report.at_most(
                f"{label}: nodes idle after", [leave(cluster, cancel) for _ in range(options.turns)], 1, "s"
            )
