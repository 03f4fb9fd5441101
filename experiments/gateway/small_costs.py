"""The nodes' CPU for searches that find nothing, and for each output: small_costs.py DATA FOLDER.

DATA is what bench/halls makes for balloon or modules. FOLDER holds a cluster while this runs.
"""

import json
import shutil
import sys
import time
import warnings
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from corrow import InputError
from corrow.local import LocalCluster

ENERGY = {"of": "prompt.energy", "bins": 200, "range": [0, 10]}


def used(cluster):
    return np.array([time.clock_gettime((~node.pid << 3) | 2) for node in cluster.nodes])


def measure(cluster, label, calls):
    try:
        for call in calls:
            call()
    except InputError as error:
        return print(f"{label:24} refused: {str(error)[:80]}")
    before = used(cluster)
    time.sleep(0.5)
    idle, before, start, count = 2 * (used(cluster) - before), used(cluster), time.monotonic(), 0
    while time.monotonic() < start + 2:
        count += len([call() for call in calls])
    each = 1e3 * (used(cluster) - before - idle * (time.monotonic() - start)) / count
    print(f"{label:24} CPU ms: all {each.sum():8.2f}, gateway {each[0]:8.2f}, a node {each[1:].mean():8.2f}")


def loaded(cluster, name, events):
    cluster.connect(name).load(events)
    return cluster.connect(name).through(0).snapshot()


def first_rows(file, count):
    return pa.table(next(pq.ParquetFile(file).iter_batches(count)))


def fixed_costs(cluster, files, standard):
    many, row = first_rows(files[0], 126 * 4000), np.arange(126 * 4000)
    many = many.set_column(many.column_names.index("run"), "run", pa.array(row // 4000 + 1, pa.uint32()))
    few = pa.concat_tables([first_rows(file, 8000) for file in files])
    nothing = [each | {"prompt": f"({each['prompt']}) and energy < -1e6", "runs": None} for each in standard]
    for name, events in ("few", few), ("many", many.filter(row % 4000 > 20)):
        count = loaded(cluster, name, events).count
        measure(cluster, f"{name}: no scope", [partial(count, runs=[])])
        measure(cluster, f"{name}: one cut", [partial(count, prompt="energy < -1e6")])
        measure(cluster, f"{name}: standard", [partial(count, **each) for each in nothing])


def outputs(cluster, files, standard):
    snapshot, one = loaded(cluster, "all", files), standard[0]
    quality = {"longest_gap": "10 s"}
    if "module" in pq.read_schema(files[0]).names:
        quality["parts"] = {"module": [1, 2, 3, 4, 5, 6]}
    unwatched = ["prompt", "delayed"] * ("parts" not in quality) + [f"veto {n}.events" for n in range(1, 7)]
    live = {"quality": quality, "efficiency": unwatched, "volume": "r < 5 m"}
    cuts = [one | {"prompt": f"{one['prompt']} and energy > {1 + n / 500}"} for n in range(1000)]
    scales = [one | {"define": one.get("define", {}) | {"e": f"energy * {1 + n / 1e4}"}} for n in range(1000)]
    for label, calls in {
        "count": [partial(snapshot.count, **each) for each in standard[:6]],
        "cut flow": [partial(snapshot.cut_flow, **each) for each in standard[:6]],
        "one cut": [partial(snapshot.count, prompt="energy != 0.1234")],
        "histogram": [partial(snapshot.histogram_table, ENERGY)],
        "with a weight": [partial(snapshot.histogram_table, ENERGY, weight="prompt.x")],
        "rows": [lambda: sum(map(len, snapshot.stream(prompt="energy > 2")))],
        "live time": [partial(snapshot.live_time, **one, **live)],
        "sweep of thresholds": [partial(snapshot.sweep, cuts)],
        "sweep of scales": [
            partial(snapshot.sweep, [each | {"prompt": f"{one['prompt']} and e > 1.5"} for each in scales])
        ],
    }.items():
        measure(cluster, label, calls)


def main(data, folder):
    warnings.simplefilter("ignore")
    files = sorted(data.glob("run*.parquet"))
    searches = json.loads((data / "searches.json").read_text())
    standard = [each["arguments"] for each in searches if each["kind"].startswith("ibd")]
    with LocalCluster.up(folder, 5, {"cores": 2, "cache_bytes": 200_000_000}) as cluster:
        fixed_costs(cluster, files, standard)
        outputs(cluster, files, standard)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
