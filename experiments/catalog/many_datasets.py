"""many_datasets.py FOLDER DATASETS LIVE_RUNS: restores so many without a backup, and times each phase."""

import itertools
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from corrow import catalog
from corrow.cli.restore_review import agree_to, report
from corrow.local import LocalCluster

START = 1_700_000_000 * 10**9
RUNS_IN_DATASET = 100
folder, datasets, live_runs = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
recorded = live_runs // RUNS_IN_DATASET
written = itertools.count(1)


def events(run):
    return {"run": [run], "event": [0], "time": [START + run * 10**9], "raw": [b"record %d" % run]}


def fill(number):
    with cluster.connect(f"user{number}", timeout=300) as db:
        for run in range(1, RUNS_IN_DATASET + 1 if number < recorded else 2):
            if number < recorded:
                with db.open_run(run) as writer:
                    writer.append(events(run), until=START + run * 10**9 + 1)
            else:
                db.load(events(run))
            if (count := next(written)) % 1000 == 0:
                say(f"{count} runs are written")


def say(text):
    statuses = [Path(f"/proc/{node.pid}/status").read_text() for node in cluster.nodes]
    peak = max(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) for status in statuses)
    print(f"{time.monotonic() - began:6.0f} s {peak >> 10:5} MiB  {text}", flush=True)


began = time.monotonic()
with LocalCluster.up(folder, nodes=5, settings={"cores": 1, "cache_bytes": 10**8}) as cluster:
    with ThreadPoolExecutor(24) as pool:
        list(pool.map(fill, range(datasets)))
    admin = cluster.connect("user0", timeout=120)
    before = admin.datasets(), admin.snapshot().id
    cluster.down()

    began = time.monotonic()
    catalog.restore(cluster, None)
    review = report(admin, 120)  # It fails if the progress stands still for so long.
    say(f"the review has {review.count('is as of snapshot')} datasets")
    say(agree_to(admin, re.search(r"agree (\w+)$", review)[1], False, 120))
    assert (admin.datasets(), admin.snapshot().id) == before
    records = [raw for part in admin.snapshot().search().fetch() for raw in part["raw"].to_pylist()]
    assert records == [events(run)["raw"][0] for run in range(1, RUNS_IN_DATASET + 1)]
    admin.load(events(RUNS_IN_DATASET + 1))
    say("all is back, and a load is taken")
