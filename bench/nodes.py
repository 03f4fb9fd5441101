"""What grows with the number of nodes: start-up, idle work, connections, the catalog and fan-out.

Every node is a process on this machine that takes itself to have one core. The segments are tiny, so a
search's time is planning and fan-out.
"""

import time
from argparse import ArgumentParser, Namespace
from dataclasses import replace
from pathlib import Path
from random import Random

import corrow
from corrow.config import Config
from corrow.local import LocalCluster, LocalNode

from bench.harness import answers, report, searches, setup

SEGMENTS_PER_RUN = 10
SEGMENT_ROWS = 1050  # A little over one second of events.
RUNS_PER_UPLOAD = 100
GATEWAYS = 4
IDLE_SECONDS = 5
TICKS_PER_SECOND = 100


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=32)
    parser.add_argument("--segments", type=int, default=20_000)
    parser.set_defaults(nodes=300)


def run(options: Namespace) -> None:
    detector = setup.detector(options, run_seconds=SEGMENTS_PER_RUN, reactor_per_day=86_400 * 3)
    runs = range(1, 1 + options.segments // SEGMENTS_PER_RUN)
    settings = {"cores": 1, "segment_rows": SEGMENT_ROWS} | setup.settings(options)
    with setup.machine(options) as folder:
        seconds, cluster = report.timed(lambda: LocalCluster.up(folder, options.nodes, settings))
        with cluster:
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
            nothing = [report.timed(lambda: snapshot.count(prompt="energy < -1"))[0] for _ in range(20)]
            report.latencies("A search that matches nothing", nothing)

            _report_processes(cluster)
            _report_restart(cluster, cluster.nodes[-1])


def _report_processes(cluster: LocalCluster) -> None:
    processes = [Path(f"/proc/{node.pid}") for node in cluster.nodes]

    def ticks() -> int:
        return sum(sum(map(int, (process / "stat").read_text().split()[13:15])) for process in processes)

    before = ticks()
    time.sleep(IDLE_SECONDS)
    share = (ticks() - before) / TICKS_PER_SECOND / IDLE_SECONDS / len(processes)
    report.note("Idle node, without etcd", f"{100 * share:.2f}% of a core")
    for label, counts in {
        "Threads": [len(list((process / "task").iterdir())) for process in processes],
        "Open files and connections": [len(list((process / "fd").iterdir())) for process in processes],
        "Own memory, MB": [_own_megabytes(process) for process in processes],
    }.items():
        report.note(label, f"median {sorted(counts)[len(counts) // 2]}, most {max(counts)}")


def _own_megabytes(process: Path) -> int:
    return int((process / "status").read_text().partition("RssAnon:")[2].split()[0]) // 1000


def _report_restart(cluster: LocalCluster, node: LocalNode) -> None:
    def restart() -> None:
        node.start()
        cluster.wait_ready([node])

    times = []
    for _ in range(3):
        node.kill()
        times.append(report.timed(restart)[0])
    report.at_most("Restart of a gateway", times, 10, "s")
