"""CPU of real nodes for drawn searches, each asked once after a restart."""

import argparse
import json
import os
import signal
import subprocess
import time
import zlib
from pathlib import Path
from random import Random

import numpy as np
from corrow.local import LocalCluster

from bench.harness import setup
from bench.harness.detector import Detector
from bench.harness.drawn import KINDS, Analyst
from bench.harness.processes import cpu_seconds

LINE = "{:.1f} ms client {:.1f} results {:.0f} exact rows {:.0f} MB {:.2f} gather {:.2f} ms"
p = argparse.ArgumentParser()
p.add_argument("detector")
p.add_argument("programs")
p.add_argument("jobs", nargs="+")
p.add_argument("--entries", type=float, default=2e7)
p.add_argument("-n", type=int, default=12)
p.add_argument("--perf")
p.add_argument("--repeat", type=int, default=1)
p.add_argument("-v", action="store_true")
p.add_argument("--cache", type=float, default=24)
o = p.parse_args()
os.environ["PATH"] = os.path.abspath(o.programs) + ":" + os.environ["PATH"]
det = Detector(o.detector, 220816015)
runs = det.runs_for(o.entries)
described = det.describe(runs)
folder = Path(os.environ["TMPDIR"]) / f"c{o.detector}"
fresh = not folder.exists()
known_at = folder.with_suffix(".json")
known = json.loads(known_at.read_text()) if known_at.exists() else {}


def rows(s, **q):
    return list(s.stream(**q))


def digest(batches):
    import pyarrow as pa

    if not batches:
        return [0, 0]
    t = pa.Table.from_batches(batches).combine_chunks()
    return [
        t.num_rows,
        sum(
            zlib.crc32(np.asarray(c).tobytes())
            for n, c in zip(t.column_names, t.columns, strict=False)
            if "address" not in n
        ),
    ]


size = "energy" if "energy" in described["columns"] else "hits"


def hist(s, **q):
    step = (1 if size == "energy" else described["hits_per_mev"]) / 4
    axes = [{"of": f"prompt.{size}", "edges": [k * step for k in range(49)]}]
    if "window" in q:
        axes.append({"of": "dt", "edges": [q["window"][1] * k // 50 for k in range(51)]})
    c = np.asarray(s.histogram_table(axes, **q)["count"])
    return [int(c.sum()), zlib.crc32(c.tobytes())]


ways = {"count": lambda s, **q: [s.count(**q)], "rows": rows, "hist": hist}
with LocalCluster.up(
    folder,
    5,
    setup.cache(o.entries, 5, o.cache)
    | {"scrub_bytes_per_second": 1024, "scrub_pause_seconds": 86400, "rebalance_pause_seconds": 86400},
) as cluster:
    if fresh:
        det.load(cluster.config, runs)
    db = cluster.connect()
    s = db.snapshot()
    time.sleep(2.5)
    while setup.counter(db, "segments_to_warm"):
        time.sleep(0.3)

    def counters():
        nodes = db.status()["nodes"]
        return np.array(
            [
                sum(n["counters"].get(k, 0) for n in nodes)
                for k in ("exact_rows_searched", "index_bytes_searched", "index_cache_bytes")
            ]
        )

    if o.perf:
        perf = subprocess.Popen(
            [
                "perf",
                "record",
                "-q",
                "-F",
                "5000",
                *o.perf.split(),
                "-o",
                os.environ["TMPDIR"] + "/perf.data",
                "-p",
                ",".join(str(n.pid) for n in cluster.nodes),
            ]
        )
        time.sleep(1)
    for job in o.jobs * o.repeat:
        kind, way = job.split(":")[:2]
        if kind.isdigit():
            number, run, costs = int(kind), runs[0], []
            for _ in range(o.n):
                events = sorted(Random().sample(range(900000), number))
                tests = [f"event == {e}" for e in events]
                cut = " or ".join(f"({' or '.join(tests[k : k + 50])})" for k in range(0, number, 50))
                q = {
                    "list": {"events": [[run, e] for e in events]},
                    "cut": {"prompt": f"run == {run} and ({cut})"},
                }
                if way == "times":
                    q[way] = {
                        "prompt": cut,
                        "times": [
                            [t, t + 1] for b in s.stream(**q["list"]) for t in b["prompt_time"].to_pylist()
                        ],
                    }
                a = cpu_seconds(cluster)
                got = rows(s, **q[way])
                costs.append(1e3 * (cpu_seconds(cluster) - a))
                assert digest(got)[0] == number
            print(job, f"first {costs[0]:.1f} median {np.median(costs):.1f} worst {max(costs):.1f} ms")
            continue
        random = Random(f"220816015 {o.detector} {job}")
        total = np.zeros(6)
        for i in range(o.n):
            q = {**KINDS, "peak": Analyst.capture_peak}[kind](Analyst(described, random)).search()
            c0 = counters()
            a = cpu_seconds(cluster)
            b = time.process_time()
            got = ways[way](s, **q)
            b = time.process_time() - b
            a = cpu_seconds(cluster) - a
            c = counters() - c0
            if way == "rows":
                got = digest(got)
            assert known.setdefault(f"{job}{i}", got) == got, (job, i, got)
            line = np.array([a * 1e3, b * 1e3, got[0], c[0] % 2**36, c[1] / 1e6, (c[0] >> 36) / 1e3])
            total += line
            if o.v:
                print("  ", LINE.format(*line))
        print(
            o.detector,
            Path(o.programs).name,
            job,
            LINE.format(*total / o.n),
            "cache MB",
            counters()[2] >> 20,
            flush=True,
        )
    if o.perf:
        perf.send_signal(signal.SIGINT)
        perf.wait()
known_at.write_text(json.dumps(known))
