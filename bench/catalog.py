"""The catalog after ten years: its size, and what it costs a node to start and to run.

The records are written straight into the cluster's etcd. They name holders and segments that do not exist,
so the timed searches keep to one real run, and a starting node has no disk to check.
"""

import socket
import subprocess
import time
from argparse import ArgumentParser, Namespace
from dataclasses import replace
from random import Random

import corrow
from corrow.config import Config
from corrow.local import LocalCluster
from corrow.local.ports import LOOPBACK

from bench.harness import answers, processes, report, searches, setup

RUNS_IN_YEAR = 1096  # Of eight hours.
SPARE_NODES = 2  # Beyond the catalog's members.
IDLE_SECONDS = 20
ROUNDS = 3


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=32)
    parser.add_argument("--years", type=float, default=10)
    parser.add_argument("--reprocessed", type=float, default=0.25, help="the share of runs")
    parser.add_argument("--holders", type=int, default=1000, help="the nodes that the records name")
    parser.set_defaults(nodes=7 + SPARE_NODES)


def run(options: Namespace) -> None:
    history = round(options.years * RUNS_IN_YEAR)
    real = range(history + 1, history + 2)
    detector = setup.detector(options, run_seconds=100, reactor_per_day=86_400)
    truth, random = detector.truth(real), Random(options.seed)
    with setup.cluster(options) as cluster, socket.socket() as refusing:
        refusing.bind((LOOPBACK, 0))
        detector.load(cluster.config, real)
        seconds, _ = report.timed(lambda: _fill(cluster, options, history, refusing.getsockname()[1]))

        gateway, config = cluster.nodes[-1], cluster.folder / "gateway.toml"
        replace(Config.read(cluster.config), nodes=[gateway.address]).write(config)

        def search(db: corrow.Database) -> float:
            cuts = searches.VETOED.varied(random)
            seconds, result = report.timed(lambda: db.snapshot().search(runs=list(real), **cuts.search()))
            answers.check_against_truth(answers.times_of(result.table), truth, cuts)
            return seconds

        db = corrow.connect(config)
        status = db.status(counters=False)
        dataset = status["datasets"][0]
        held = f"{dataset['rows']:,} entries, {dataset['runs']:,} runs, {dataset['segments']:,} segments"
        report.note(f"Filled in {seconds:.0f} s", f"{held}, {status['redundancy']['volumes']:,} volumes")
        report.at_most("Catalog", [status["catalog"]["bytes"] / 1e6], 1000, "MB")
        report.latencies("Search of one run", [search(db) for _ in range(50)])
        report.latencies("Status", [report.timed(lambda: db.status(counters=False))[0] for _ in range(10)])
        processes.report_idle(cluster, IDLE_SECONDS)
        processes.report_sizes(cluster.nodes)

        ready, first, before = [], [], processes.cpu_seconds(cluster, leave_out=gateway)
        for _ in range(ROUNDS):
            ready.append(processes.restart(cluster, gateway))
            first.append(search(corrow.connect(config)))
            time.sleep(3)
        cost = (processes.cpu_seconds(cluster, leave_out=gateway) - before) / ROUNDS / (options.nodes - 1)
        report.at_most("Restart of a gateway", ready, 10, "s")
        report.latencies("  its first search", first)
        report.note("  processor time of each other node", f"{1000 * cost:.0f} ms")
        processes.report_sizes([gateway])
        report.note("Restart of a catalog member", f"{processes.restart(cluster, cluster.nodes[0]):.1f} s")
        for node in cluster.nodes:
            node.kill()
        report.note("Start after a power cut", f"{report.timed(cluster.start)[0]:.1f} s")
        search(corrow.connect(config))


def _fill(cluster: LocalCluster, options: Namespace, runs: int, port: int) -> None:
    sizes = {"runs": runs, "reprocessed": round(runs * options.reprocessed), "holders": options.holders}
    flags = [f"--{name}={value}" for name, value in (sizes | {"port": port}).items()]
    subprocess.run(["fill_catalog", cluster.nodes[0].folder / "node.toml", *flags], check=True)
