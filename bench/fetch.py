"""Fetching scattered 63 kB records: 200,000 and 40 at a time, healthy and with a node paused.

The client verifies every checksum as it is timed. One pass more compares each record with the generator's.
The records, with their redundancy, take up to three times their size on disk.
"""

import time
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from statistics import median

import numpy as np
import pyarrow as pa
from corrow import Database
from corrow.local import LocalCluster, LocalNode

from bench.harness import report, setup
from bench.harness.answers import check_records, require
from bench.harness.detector import FULL_RECORD_BYTES


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=32)
    parser.add_argument("--records", type=int, default=200_000, help="in the large fetch")
    parser.add_argument("--turns", type=int, default=3, help="timed on the healthy cluster")
    parser.add_argument("--small-turns", type=int, default=50, help="fetches of 40 for each paused node")


@contextmanager
def paused(cluster: LocalCluster, node: LocalNode) -> Iterator[None]:
    node.pause()
    try:
        yield
    finally:
        node.resume()
        cluster.wait_ready()


def timed_fetch(db: Database, events: pa.Table) -> float:
    seconds, records = report.timed(lambda: sum(map(len, db.fetch(events["prompt_address"]))))
    require(records == len(events), "every record asked for is returned")
    return seconds


def interrupted_fetch(db: Database, events: pa.Table, pause: AbstractContextManager[None]) -> float:
    """Enters `pause` once a quarter of the records have come."""
    with ExitStack() as stack:
        start, records = time.perf_counter(), 0
        for batch in db.fetch(events["prompt_address"]):
            if records <= len(events) // 4 < records + len(batch):
                stack.enter_context(pause)
            records += len(batch)
        seconds = time.perf_counter() - start
    require(records == len(events), "every record asked for is returned")
    return seconds


def run(options: Namespace) -> None:
    detector = setup.detector(options, run_seconds=5, raw_bytes=FULL_RECORD_BYTES)
    random = np.random.default_rng(options.seed)
    with setup.cluster(options) as cluster:
        detector.load(cluster.config, detector.runs_for(1.05 * options.records + 2500))
        db = cluster.connect()
        stored = db.snapshot().search().table

        def scattered(count: int) -> pa.Table:
            return stored.take(random.choice(len(stored), count, replace=False))

        events = scattered(options.records)
        size = check_records(
            db.fetch(events["prompt_address"]), events["prompt_run"], events["prompt_event"], detector
        )
        before = setup.counter(db, "raw_bytes_read")
        healthy = [timed_fetch(db, events) for _ in range(options.turns)]
        read = (setup.counter(db, "raw_bytes_read") - before) / options.turns
        report.at_least(f"{len(events):,} records", [size / seconds / 1e9 for seconds in healthy], 2, "GB/s")
        report.at_most("bytes read", [read / size], 1.05, "times those returned")
        report.latencies("40 records", [timed_fetch(db, scattered(40)) for _ in range(options.small_turns)])

        slowdowns, small = [], []
        for node in cluster.nodes:
            with paused(cluster, node):
                slowdowns.append(timed_fetch(db, events) / median(healthy))
            timed_fetch(db, events[:10_000])  # So that the next pause finds nobody avoiding the node already.
            with paused(cluster, node):
                small += [timed_fetch(db, scattered(40)) for _ in range(options.small_turns)]
        report.note("with each node paused", ", ".join(map(report.number, slowdowns)) + " times as long")
        report.at_most("the worst of those", [max(slowdowns)], 1.25, "times")
        report.latencies("40 records, one node paused", small)
        report.at_most("their p99", [1000 * report.p99(small)], 100, "ms")

        slowdowns = []
        for _ in range(options.turns):
            seconds = timed_fetch(db, events)
            gateway = db.gateways.responsive().address
            node = next(node for node in cluster.nodes if node.address == gateway)
            slowdowns.append(interrupted_fetch(db, events, paused(cluster, node)) / seconds)
        report.at_most("with a gateway paused on the way", slowdowns, 1.25, "times as long")
