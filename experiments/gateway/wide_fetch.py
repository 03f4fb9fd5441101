"""A large fetch through the usual gateways and from the holders, in turn. Each is a new process's first."""

import multiprocessing
import os
import time
from argparse import ArgumentParser
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import corrow
import numpy as np
import pyarrow as pa
from corrow import fetch, holders

from bench.harness import setup
from bench.harness.answers import check_records
from bench.harness.detector import FULL_RECORD_BYTES


def timed(config: Path, addresses: pa.Array, reach: int) -> str:
    if reach:
        holders.REACH_BYTES = reach << 20
    else:
        fetch._SECTION_RECORDS = 0
    db, cpu, start = corrow.connect(config), time.process_time(), time.perf_counter()
    size = sum(batch.nbytes for batch in db.fetch(addresses))
    peak = int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    took, cpu = time.perf_counter() - start, time.process_time() - cpu
    return f"{size / 1e9:.1f} GB in {took:.1f} s; the client took {cpu:.1f} s and {peak} MB"


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    setup.add_arguments(parser, cores=32)
    parser.add_argument("--stored", type=int, default=20_000, help="records")
    parser.add_argument("--records", type=int, default=40_000, help="drawn from those")
    parser.add_argument("--reach", type=int, nargs="+", default=[0, 512], help="MB; 0 for the usual gateways")
    options = parser.parse_args()
    detector = setup.detector(options, run_seconds=1, raw_bytes=FULL_RECORD_BYTES)
    with setup.cluster(options) as cluster:
        detector.load(cluster.config, detector.runs_for(options.stored))
        db = cluster.connect()
        stored = db.snapshot().search().table
        check_records(
            db.fetch(stored["prompt_address"]), stored["prompt_run"], stored["prompt_event"], detector
        )

        def node_seconds() -> np.ndarray:
            stats = (Path(f"/proc/{node.pid}/stat").read_text().split() for node in cluster.nodes)
            return np.array([int(stat[13]) + int(stat[14]) for stat in stats]) / os.sysconf("SC_CLK_TCK")

        for turn in range(3):
            for reach in options.reach:
                rows = np.random.default_rng(turn).integers(len(stored), size=options.records)
                with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
                    before = node_seconds()
                    said = process.submit(timed, cluster.config, stored["prompt_address"].take(rows), reach)
                    print(f"reach {reach}: {said.result()}", end="")
                spent = node_seconds() - before
                print(f"; all nodes {spent.sum():.1f} s, and the busiest {spent.max():.2f}", flush=True)


if __name__ == "__main__":
    main()
