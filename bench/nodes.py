"""What grows with the number of nodes: start-up, idle work, connections, the catalog and fan-out.

Every node is a process on this machine that takes itself to have one core. The segments are tiny, so a
search's time is planning and fan-out.
"""

import os
import time
from argparse import ArgumentParser, Namespace
from dataclasses import replace
from random import Random
from typing import Any

import corrow
from corrow.config import Config
from corrow.local import LocalCluster
from corrow.local.cluster import DEFAULT_NODES
from corrow.local.node import start_all

from bench.harness import answers, processes, report, searches, setup
from bench.harness.detector import Detector

SEGMENTS_PER_RUN = 10
SEGMENT_ROWS = 1050  # A little over one second of events.
RUNS_PER_UPLOAD = 100
GATEWAYS = 4
SETTLE_SECONDS = 10
IDLE_SECONDS = 10


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=32)
    parser.add_argument("--segments", type=int, default=20_000)
    parser.add_argument("--member-cores", type=int, default=6, help="kept for the catalog's members; 0: none")
    parser.set_defaults(nodes=300)


def run(options: Namespace) -> None:
    detector = setup.detector(options, run_seconds=SEGMENTS_PER_RUN, reactor_per_day=86_400 * 3)
    runs = range(1, 1 + options.segments // SEGMENTS_PER_RUN)
    settings = {"cores": 1, "segment_rows": SEGMENT_ROWS} | setup.settings(options)
    with setup.machine(options) as folder, LocalCluster(folder) as cluster:
        cluster.configure(options.nodes, settings)
        seconds, _ = report.timed(lambda: _start(cluster, options.member_cores))
        report.note(f"Start of {options.nodes} nodes", f"{seconds:.1f} s")
        config = folder / "gateways.toml"
        gateways = [node.address for node in cluster.nodes[-GATEWAYS:]]
        replace(Config.read(cluster.config), nodes=gateways).write(config)
        seconds, _ = report.timed(lambda: detector.load(config, runs, per_upload=RUNS_PER_UPLOAD))
        db = corrow.connect(config)
        status = db.status(counters=False)
        report.note(f"Load of {status['datasets'][0]['segments']:,} segments", f"{seconds:.1f} s")
        report.note("Catalog", f"{status['catalog']['bytes'] / 1e6:.0f} MB")

        snapshot, truth, random = db.snapshot(), detector.truth(runs), Random(options.seed)
        times = []
        for _ in range(40):
            cuts = searches.VETOED.varied(random)
            seconds, result = report.timed(lambda: snapshot.search(**cuts.search()))  # noqa: B023
            answers.check_against_truth(answers.times_of(result.table), truth, cuts)
            times.append(seconds)
        report.latencies("First searches, opening connections", times[:10])
        report.latencies(f"Standard search with vetoes, {result.table.num_rows:,} pairs", times[10:])
        report.latencies("A search that matches nothing", [_count_nothing(snapshot) for _ in range(20)])
        report.latencies("  on a snapshot just appended", _search_live(db, detector, runs.stop))
        report.latencies("  in one run", [_count_nothing(snapshot, runs=[1]) for _ in range(20)])

        time.sleep(SETTLE_SECONDS)
        processes.report_idle(cluster, IDLE_SECONDS)
        processes.report_sizes(cluster.nodes)
        times = [processes.restart(cluster, cluster.nodes[-1]) for _ in range(3)]
        report.at_most("Restart of a gateway", times, 10, "s")


def _start(cluster: LocalCluster, member_cores: int) -> None:
    """On a busy machine each member would get one node's share of it, yet has all the nodes to serve."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:member_cores] or cores)
    start_all(cluster.nodes[:DEFAULT_NODES])
    os.sched_setaffinity(0, cores[member_cores:])
    cluster.start()


def _count_nothing(snapshot: corrow.Snapshot, **scope: Any) -> float:
    seconds, count = report.timed(lambda: snapshot.count(prompt="energy < -1", **scope))
    answers.require(count == 0, "no energy is negative")
    return seconds


def _search_live(db: corrow.Database, detector: Detector, run: int) -> list[float]:
    """Each search names a snapshot whose commit is still on its way to the nodes."""
    events = detector.events(range(run, run + 1))
    with db.open_run(run, future=True) as live:
        return [
            _count_nothing(live.append(events.slice(row, 100), until=events["time"][row + 100].as_py()))
            for row in range(0, 2000, 100)
        ]
