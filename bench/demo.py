"""The main job from start to finish, on seven local nodes: generate, load, search, fetch, verify."""

import random
import signal
import tempfile
from dataclasses import replace

import numpy as np
import pyarrow as pa
from corrow import Database, Result
from corrow.local import LocalCluster

from bench.harness import report, setup
from bench.harness.answers import check_against_truth, check_records, passing, require, times_of
from bench.harness.detector import FULL_RECORD_BYTES, LITHIUM, REACTOR, Detector
from bench.harness.searches import VETOED, example


def generate_and_load(cluster: LocalCluster, parts: dict[Detector, range]) -> pa.Table:
    """Returns the generator's truth."""
    for detector, runs in parts.items():
        seconds, _ = report.timed(lambda: detector.load(cluster.config, runs))  # noqa: B023
        what = f"Generated and loaded runs {runs[0]}-{runs[-1]}"
        report.note(what, f"{seconds:.1f} s, with raw records of about {detector.raw_bytes:,} bytes")
    return pa.concat_tables(detector.truth(runs) for detector, runs in parts.items())


def search(db: Database, truth: pa.Table) -> Result:
    snapshot = db.snapshot()
    first, result = report.timed(lambda: snapshot.search(**example("juno-design")))
    second, again = report.timed(lambda: snapshot.search(**example("juno-design")))
    require(again.table.equals(result.table), "the same search gives the same table")
    pairs = len(result.table)
    report.note(
        "Searched with examples/juno-design.toml", f"{1000 * first:.0f} ms; again, {1000 * second:.0f} ms"
    )
    report.note("  index entries covered", f"{result.report['entries']:,}")
    report.note("  raw bytes read", f"{setup.counter(db, 'raw_bytes_read'):,}")

    planted = check_against_truth(times_of(result.table), truth, VETOED)
    kinds = truth["kind"].to_numpy()[passing(truth, VETOED)]
    reactor, lithium = (np.count_nonzero(kinds == kind) for kind in (REACTOR, LITHIUM))
    vetoed = passing(truth, replace(VETOED, vetoes=False)).sum() - planted
    report.note(
        "  pairs found", f"{pairs}: {reactor} reactor, {lithium} Li-9, {pairs - reactor - lithium} other"
    )
    report.note(
        "  against the generator's truth", f"all {planted} that pass, and none of the {vetoed} vetoed"
    )
    return result


def fetch(db: Database, result: Result, parts: dict[Detector, range]) -> None:
    seconds, size = 0.0, 0
    for detector, runs in parts.items():
        pairs = result.table.filter(np.isin(result.table["prompt_run"], runs))
        for member in ("prompt", "delayed"):
            took, batches = report.timed(lambda: list(db.fetch(pairs[f"{member}_address"])))  # noqa: B023
            seconds += took
            size += check_records(batches, pairs[f"{member}_run"], pairs[f"{member}_event"], detector)
    records = 2 * len(result.table)
    report.note(
        f"Fetched {records} raw records", f"{1000 * seconds:.0f} ms, {size:,} bytes, each as generated"
    )
    rows = {run["run"]: run["rows"] for run in db.runs()}
    stored = sum(detector.raw_bytes * rows[run] for detector, runs in parts.items() for run in runs)
    read = setup.counter(db, "raw_bytes_read")
    report.note("  raw bytes read", f"{read:,} of about {stored:,} stored ({read / stored:.2%})")


def demonstrate() -> None:
    history = Detector(seed=random.randrange(2**31), run_seconds=1300, raw_bytes=16)
    # A two-second run with full-size records, in which the reactors shine brightly enough to give some pairs.
    full_size = replace(history, gap_seconds=1298, raw_bytes=FULL_RECORD_BYTES, reactor_per_day=500_000)
    parts = {history: range(1, 9), full_size: range(10, 11)}
    with tempfile.TemporaryDirectory(prefix="corrow-demo-") as folder:
        seconds, cluster = report.timed(lambda: LocalCluster.up(folder, nodes=7))
        with cluster:
            report.note("Started 7 nodes", f"{seconds:.1f} s; the detector's seed is {history.seed}")
            truth = generate_and_load(cluster, parts)
            with cluster.connect() as db:
                fetch(db, search(db, truth), parts)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    report.note("Verified, and stopped the cluster", f"{report.timed(demonstrate)[0]:.1f} s in all")
