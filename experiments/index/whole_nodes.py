"""What drawn standard searches cost whole nodes: `python -m experiments.index.whole_nodes FOLDER`.

By default a node has what one of 240 has of a billion entries: 83 segments of 50,000 rows of `harsh`. Each
search is asked once. The folder is kept for the next run, with the counts of the exact engine alone.
"""

import argparse
import json
import os
import signal
import subprocess
import time
from pathlib import Path
from random import Random

import numpy as np
from corrow.local import LocalCluster

from bench.harness import processes
from bench.harness.detector import Detector
from bench.harness.drawn import Analyst
from bench.harness.readings import Reading


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--detector", default="harsh")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--runs", type=int, default=5, help="of 4 million entries")
    parser.add_argument("--segment-rows", type=int, default=50_000)
    parser.add_argument("--cache-bytes", type=float, default=8e8)
    parser.add_argument("--searches", type=int, default=100)
    parser.add_argument("--perf", help="arguments for `perf record` of the nodes, with {} for the kind")
    options = parser.parse_args()
    fresh = not options.folder.exists()
    detector, runs = Detector(options.detector), range(1, 1 + options.runs)
    described, random = detector.describe(runs), Random(1)
    kinds = {
        "standard": [Analyst(described, random).standard().search() for _ in range(options.searches)],
        "nothing": [{"prompt": f"energy < -{1 + each}"} for each in range(300)],
    }
    settings = {"cores": 1, "segment_rows": options.segment_rows, "cache_bytes": int(options.cache_bytes)}
    settings |= {"scrub_bytes_per_second": 1000, "rebalance_pause_seconds": 86_400}
    with LocalCluster.up(options.folder, options.nodes, settings) as cluster:
        if fresh:
            detector.load(cluster.config, runs)
        db = cluster.connect()
        snapshot = db.through(options.nodes - 1).snapshot()
        time.sleep(3)
        for kind, searches in kinds.items():
            counts = measure(cluster, db, snapshot, kind, searches, options.perf)
            known = options.folder / f"{kind}-{len(searches)}.json"
            if not known.exists():
                known.write_text(json.dumps([snapshot.count(**each, skims=False) for each in searches[:20]]))
            assert counts[:20] == json.loads(known.read_text())


def measure(cluster, db, snapshot, kind, searches, perf):
    *workers, gateway = cluster.nodes
    if perf:
        pids = ",".join(str(node.pid) for node in workers)
        perf = subprocess.Popen(["perf", "record", "-q", "-p", pids, *perf.format(kind).split()])
        time.sleep(1)
    before, counts, used = Reading.of(db), [], [processes.cpu_seconds(cluster, gateway)]
    for search in searches:
        counts.append(snapshot.count(**search))
        used.append(processes.cpu_seconds(cluster, gateway))
    if perf:
        perf.send_signal(signal.SIGINT)
        perf.wait()
    after, ms = Reading.of(db), 1000 * np.diff(used) / len(workers)
    print(f"{kind}: CPU ms a node: first {ms[0]:.2f}, first ten {ms[:10].mean():.2f},", end=" ")
    print(f"mean {ms.mean():.2f}, median {np.median(ms):.2f}, most {ms.max():.2f}; {sum(counts)} pairs")
    for name in ("index_bytes_searched", "sketch_rows_searched", "skim_rows_searched", "exact_rows_searched"):
        print(f"  {name} {np.mean((after - before).each(name)) / len(searches):.0f}", end="")
    print(f"  cached MB {np.mean(after.each('index_cache_bytes')) / 1e6:.1f}; load {os.getloadavg()[0]:.0f}")
    return counts


if __name__ == "__main__":
    main()
