"""Fetching scattered 63 kB records that are in no cache: many at once, and 40 at a time beside other work.

Without --config it starts a cluster, loads it, and takes its files out of the kernel's cache. With --config,
use the step `load` once, and empty every machine's cache before each other step. No record is fetched twice.
Steps print their Unix times, by which to read the disks' own counters. Start `repair` as a machine is lost.
"""

import multiprocessing
import os
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import corrow
import numpy as np
import pyarrow as pa
from corrow.fetch import as_addresses, lengths
from corrow.local import LocalCluster

from bench.harness import report, setup
from bench.harness.answers import check_records
from bench.harness.daq import Daq
from bench.harness.detector import FULL_RECORD_BYTES, Detector


def _detector(options: Namespace) -> Detector:
    return setup.detector(options, run_seconds=5, raw_bytes=FULL_RECORD_BYTES)


@contextmanager
def _noting_times() -> Iterator[None]:
    start = time.time()
    yield
    report.note("Unix times", f"{start:.1f}-{time.time():.1f}")


def _stored(config: Path) -> pa.Table:
    with corrow.connect(config) as db:
        return db.snapshot().search().table.select(["prompt_address", "prompt_run", "prompt_event"])


def _shuffled(config: Path) -> pa.Table:
    events = _stored(config)
    return events.take(np.random.default_rng().permutation(len(events)))


def _fetch(config: Path, events: pa.Table, detector: Detector) -> float:
    """Returns the longest wait for a batch."""
    waits: list[float] = []
    with corrow.connect(config, timeout=600) as db:
        records = report.noting_waits(db.fetch(events["prompt_address"]), waits)
        check_records(records, events["prompt_run"], events["prompt_event"], detector)
    return max(waits)


def _warm_up(seconds: float) -> None:
    """A process imports this module to run it, and that is no part of a fetch."""
    time.sleep(seconds)


def _clients(count: int) -> ProcessPoolExecutor:
    pool = ProcessPoolExecutor(count, multiprocessing.get_context("spawn"))
    list(pool.map(_warm_up, [1] * count))
    return pool


def _small_fetches(config: Path, events: pa.Table, options: Namespace, size: int = 40) -> list[float]:
    """Four a second, or one after another if they take longer."""
    taken: list[float] = []
    with corrow.connect(config) as db:
        for first in range(0, min(len(events), options.seconds * 4 * size), size):
            some = events[first : first + size]
            start = time.perf_counter()
            records = list(db.fetch(some["prompt_address"]))
            taken.append(time.perf_counter() - start)
            check_records(records, some["prompt_run"], some["prompt_event"], _detector(options))
            time.sleep(max(0, 0.25 - taken[-1]))
    return taken


def load(config: Path, options: Namespace) -> None:
    detector = _detector(options)
    with _noting_times():
        detector.load(config, detector.runs_for(options.stored))


def stored(config: Path, _: Namespace) -> None:
    """For a cluster that holds just the load."""
    loaded = lengths(as_addresses(_shuffled(config)["prompt_address"])).sum()
    with corrow.connect(config) as db:
        report.at_most(
            "raw bytes on the disks", [setup.counter(db, "raw_bytes_stored") / loaded], 1.5, "times"
        )


def repair(config: Path, _: Namespace) -> None:
    with corrow.connect(config) as db:
        while not db.status()["ready"]:
            time.sleep(0.2)
        before = setup.counter(db, "repair_bytes_written")
        while setup.counter(db, "repair_bytes_written") == before:
            time.sleep(0.2)
        with _noting_times():
            start = time.perf_counter()
            while db.status()["redundancy"]["degraded_volumes"]:
                time.sleep(0.5)
            seconds = time.perf_counter() - start
        megabytes = (setup.counter(db, "repair_bytes_written") - before) / 1e6
    report.note("repair", f"{megabytes:,.0f} MB in {seconds:.1f} s, {megabytes / seconds:.0f} MB/s")


def bulk(config: Path, options: Namespace) -> None:
    events, db = _shuffled(config)[: options.records], corrow.connect(config)
    share = -(-len(events) // options.clients)
    shares = [
        events.take(np.arange(first, min(first + share, len(events))))
        for first in range(0, len(events), share)
    ]
    before = setup.counter(db, "raw_disk_reads")
    with _clients(len(shares)) as pool, _noting_times():
        start = time.perf_counter()
        fetches = [pool.submit(_fetch, config, each, _detector(options)) for each in shares]
        stall = max(fetched.result() for fetched in fetches)
        seconds = time.perf_counter() - start
    report.note(
        f"{len(events):,} records, {len(shares)} at once",
        f"{seconds:.1f} s, {len(events) / seconds:,.0f} a second",
    )
    report.at_most("the longest wait for a batch", [stall], 1, "s")
    reads = setup.counter(db, "raw_disk_reads") - before
    report.at_most("reads that the nodes asked of their disks", [reads / len(events)], 1.2, "for each record")


def small(config: Path, options: Namespace) -> None:
    report.latencies("40 records", _small_fetches(config, _shuffled(config), options))


def neighbours(config: Path, options: Namespace) -> None:
    """Fetches of two events that follow each other, as a pair's mostly do."""
    events, db = _stored(config), corrow.connect(config)
    firsts = np.random.default_rng().integers(len(events) - 1, size=options.seconds * 4)
    before = setup.counter(db, "raw_disk_reads")
    with _noting_times():
        taken = _small_fetches(config, events.take(np.add.outer(firsts, [0, 1]).ravel()), options, size=2)
    report.latencies("2 neighbours", taken)
    report.note("reads for each fetch", f"{(setup.counter(db, 'raw_disk_reads') - before) / len(taken):.2f}")


def ingest(config: Path, options: Namespace) -> None:
    with _noting_times():
        delays = _daq(config, options).record()
    report.latencies(f"{options.megabytes:g} MB/s", delays)
    report.at_most("acknowledgement p99", [report.p99(delays)], 0.5, "s")


def burst(config: Path, options: Namespace) -> None:
    bursting = setup.detector(options, shower=2, raw_bytes=1000)
    delays = Daq(config, f"burst-{time.time_ns()}", bursting, 1, 14, options.batch_seconds).record()
    report.latencies("100 kHz for 10 s, none refused", delays)


def _daq(config: Path, options: Namespace) -> Daq:
    hz = max(0, options.megabytes * 1e6 / FULL_RECORD_BYTES - 65)
    steady = setup.detector(options, low_energy_hz=hz, raw_bytes=FULL_RECORD_BYTES)
    return Daq(config, f"live-{time.time_ns()}", steady, 1, options.seconds, options.batch_seconds)


def mixed(config: Path, options: Namespace) -> None:
    events = _shuffled(config)
    with _clients(1) as pool, _daq(config, options).in_background() as recorded, _noting_times():
        large = pool.submit(_fetch, config, events.take(np.arange(options.records)), _detector(options))
        taken = _small_fetches(config, events[options.records :], options)
        report.note(
            "the bulk fetch", "ended early: ask for more --records" if large.done() else "ran throughout"
        )
        large.result()
    report.latencies(f"ingest at {options.megabytes:g} MB/s", recorded.result())
    report.latencies("40 records beside both", taken)
    report.at_most("their p99", [report.p99(taken)], 0.15, "s")


_STEPS: dict[str, Callable[[Path, Namespace], None]] = {
    step.__name__: step for step in (load, stored, bulk, small, neighbours, mixed, ingest, burst, repair)
}


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=32)
    parser.set_defaults(nodes=12)
    parser.add_argument("--config", type=Path, help="of a running cluster; give --seed as for its load")
    parser.add_argument("--steps", nargs="+", choices=_STEPS, default=["load", "bulk", "small", "mixed"])
    parser.add_argument("--stored", type=float, default=100_000, help="records to load")
    parser.add_argument("--records", type=int, default=10_000, help="in a bulk fetch")
    parser.add_argument("--clients", type=int, default=1, help="processes that share the step `bulk`")
    parser.add_argument("--seconds", type=int, default=20, help="of ingest, and of fetches of 40")
    parser.add_argument("--megabytes", type=float, default=90, help="of ingest a second")
    parser.add_argument("--batch-seconds", type=float, default=0.1, help="of detector time in a batch")


def _device_bytes(cluster: LocalCluster) -> int:
    """What the kernel has read from the disks for the nodes, with all that it read ahead."""
    counts = (Path(f"/proc/{node.pid}/io").read_text().split() for node in cluster.nodes)
    return sum(int(words[words.index("read_bytes:") + 1]) for words in counts)


def _evict(folder: Path) -> None:
    for path in folder.glob("*/data/objects/*/extents/*.extent"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _run_locally(cluster: LocalCluster, step: str, options: Namespace) -> None:
    _evict(cluster.folder)
    with cluster.connect() as db:
        device, asked = _device_bytes(cluster), setup.counter(db, "raw_bytes_read")
        _STEPS[step](cluster.config, options)
        if asked := setup.counter(db, "raw_bytes_read") - asked:
            read = _device_bytes(cluster) - device
            report.at_most("bytes that the disks read", [read / asked], 1.1, "times those asked of them")


def run(options: Namespace) -> None:
    with ExitStack() as stack:
        cluster = None if options.config else stack.enter_context(setup.cluster(options))
        for step in options.steps:
            if cluster:
                _run_locally(cluster, step, options)
            else:
                _STEPS[step](options.config, options)
