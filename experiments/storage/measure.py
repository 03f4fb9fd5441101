"""Measures what the choice of code and of hedging changes. journal/storage-*.md have the results.

    ./dev run python -m experiments.storage.measure --nodes 12 --set raw_data_fragments=1 fetch ingest repair

A large fetch draws its records with repeats, so that the data fits a small disk. It is in the page cache.
"""

import os
import resource
import threading
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import corrow
import numpy as np
import pyarrow as pa
from corrow.local import LocalCluster, LocalNode

from bench.harness import report, setup

RECORD_BYTES = 63_000
BATCH_RECORDS = 143  # A tenth of a second at 90 MB/s.


@contextmanager
def paused(*nodes: LocalNode) -> Iterator[None]:
    for node in nodes:
        node.pause()
    try:
        yield
    finally:
        for node in nodes:
            node.resume()


@contextmanager
def stuttering(node: LocalNode) -> Iterator[None]:
    """Paused for 20 ms in every 100: too briefly to miss a ping."""
    done = threading.Event()

    def stutter() -> None:
        while not done.wait(0.08):
            with paused(node):
                time.sleep(0.02)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


class Experiment:
    def __init__(self, cluster: LocalCluster, options: Namespace) -> None:
        self.cluster, self.options = cluster, options
        # The client leaves out the nodes that will be troubled, so that its own failover plays no part.
        self.config = cluster.folder / "gateways.toml"
        text = cluster.config.read_text()
        for node in cluster.nodes[-2:]:
            text = text.replace(node.address, cluster.nodes[node.id - 2].address)
        self.config.write_text(text)
        self.db = corrow.connect(self.config)
        self.random = np.random.default_rng(options.seed)
        detector = setup.detector(options, run_seconds=2, raw_bytes=RECORD_BYTES)
        seconds, _ = report.timed(lambda: detector.load(cluster.config, detector.runs_for(options.stored)))
        self.addresses = self.db.snapshot().search().table["prompt_address"].combine_chunks()
        size = sum(batch["raw"].total_values_length for batch in self.db.fetch(self.addresses))
        stored = setup.counter(self.db, "raw_bytes_stored") / size
        report.note("load", f"{size / seconds / 1e6:.0f} MB/s, stored {stored:.4f} times")

    def node_seconds(self) -> float:
        stats = (Path(f"/proc/{node.pid}/stat").read_text().split() for node in self.cluster.nodes)
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def fetch_once(self, count: int) -> tuple[float, int]:
        wanted = self.addresses.take(self.random.integers(len(self.addresses), size=count))
        return report.timed(lambda: sum(batch["raw"].total_values_length for batch in self.db.fetch(wanted)))

    def fetch_while(
        self, label: str, trouble: Callable[[], AbstractContextManager[None]], count: int, times: int
    ) -> None:
        time.sleep(2)
        self.cluster.wait_ready()
        read, busy = setup.counter(self.db, "raw_bytes_read"), self.node_seconds()
        hedged = setup.counter(self.db, "hedged_bytes")
        own = sum(resource.getrusage(resource.RUSAGE_SELF)[:2])
        with trouble():
            seconds, sizes = zip(*(self.fetch_once(count) for _ in range(times)), strict=True)
        busy, own = self.node_seconds() - busy, sum(resource.getrusage(resource.RUSAGE_SELF)[:2]) - own
        time.sleep(1)
        read = setup.counter(self.db, "raw_bytes_read") - read
        hedged = setup.counter(self.db, "hedged_bytes") - hedged
        gigabytes = sum(sizes) / 1e9
        report.latencies(f"{count} records, {label}", seconds)
        report.note(
            "",
            f"{gigabytes / sum(seconds):.2f} GB/s, read {read / sum(sizes):.3f} times, "
            f"hedged {hedged / sum(sizes):.1%}, CPU s/GB: nodes "
            f"{busy / gigabytes:.2f}, client {own / gigabytes:.2f}; load {os.getloadavg()[0]:.0f}",
        )

    def fetch_all_ways(self, count: int, times: int) -> None:
        node = self.cluster.nodes[-1]
        self.fetch_while("healthy", paused, count, times)
        self.fetch_while("a node stuttering", lambda: stuttering(node), count, times)
        self.fetch_while("a node paused", lambda: paused(node), count, times)

    def fetch(self) -> None:
        self.fetch_all_ways(self.options.records, 1)

    def small(self) -> None:
        self.fetch_all_ways(40, 400)

    def ingest(self) -> None:
        """90 MB/s for 6 s, and for 3 s more with two nodes paused. A delay includes any backlog."""
        records = pa.array([self.random.bytes(RECORD_BYTES) for _ in range(BATCH_RECORDS)])
        with corrow.connect(self.config, "live").open_run(1) as run:

            def append(batches: range) -> Iterator[float]:
                start = time.perf_counter() - batches.start / 10
                for k in batches:
                    time.sleep(max(0, start + k / 10 - time.perf_counter()))
                    events = np.arange(BATCH_RECORDS) + k * BATCH_RECORDS
                    run.append(
                        pa.table({"time": events, "run": [1] * len(events), "event": events, "raw": records}),
                        until=int(events[-1]) + 1,
                    )
                    yield time.perf_counter() - start - k / 10

            report.latencies("90 MB/s", list(append(range(60))))
            with paused(*self.cluster.nodes[-2:]):
                report.latencies("90 MB/s, two nodes paused", list(append(range(60, 90))))

    def repair(self) -> None:
        self.cluster.wait_ready()
        self.cluster.nodes[0].kill()
        while not self.db.status()["redundancy"]["degraded_volumes"]:
            time.sleep(0.05)
        start = time.perf_counter()
        while self.db.status()["redundancy"]["degraded_volumes"]:
            time.sleep(0.05)
        read, written = (setup.counter(self.db, f"repair_bytes_{way}") / 1e6 for way in ("read", "written"))
        report.note(
            "repair", f"{time.perf_counter() - start:.1f} s, read {read:.0f} MB, wrote {written:.0f} MB"
        )


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    setup.add_arguments(parser, cores=32)
    parser.add_argument("--stored", type=int, default=20_000, help="records")
    parser.add_argument("--records", type=int, default=200_000, help="in the large fetch")
    parser.add_argument("steps", nargs="+", choices=["fetch", "small", "ingest", "repair"])
    options = parser.parse_args()
    with setup.cluster(options) as cluster:
        experiment = Experiment(cluster, options)
        for step in options.steps:
            getattr(experiment, step)()


if __name__ == "__main__":
    main()
