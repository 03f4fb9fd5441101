"""Several builds in turn on a drawn detector. Their answers must agree.

python experiments/floor/turns.py DETECTOR FOLDER PROGRAMS... [--kinds singles ratio] [--no-skims]

They take turns on one cluster in FOLDER, which is kept. It prints the least ns and the bytes read an entry.
"""

import json
import time
import warnings
from argparse import ArgumentParser
from collections import defaultdict
from contextlib import suppress
from fnmatch import fnmatch
from pathlib import Path
from random import Random

import numpy as np
from corrow.local import LocalCluster

from bench import loops
from bench.harness import setup
from bench.harness.detector import Detector
from bench.harness.drawn import KINDS, Analyst
from bench.harness.processes import cpu_seconds
from tests import counters

parser = ArgumentParser()
option = parser.add_argument
option("detector", help="a drawn one, or a folder as for `bench loops`")
option("folder", type=Path)
option("programs", type=Path, nargs="+")
option("--kinds", nargs="+", default=["standard", "singles", "muon-followers", "ratio", "histogram"])
option("--no-skims", action="store_true")
option("--seed", type=int, default=990813865)
option("--runs", type=int, default=4)
option("--cache", type=float, default=12, help="bytes an entry; four segments leave one node idle")
option("--searches", type=int, default=5)
option("--only", type=int, help="one search of each kind, which is printed")
option("--each", action="store_true", help="a line for each search, in place of their mean")
option("--turns", type=int, default=1, help="starts of each build")
option("--rounds", type=int, default=3, help="askings after each start")
option("--memory", action="store_true", help="print what each node holds in the end")
option("--perf", type=Path, help="of the last build")
options = parser.parse_args()
warnings.simplefilter("ignore")
detector, runs = Detector(options.detector, options.seed), range(1, 1 + options.runs)
files = sorted(Path(options.detector).glob("run*.parquet"))
described = {"columns": ["energy"], "hits_per_mev": 0} if files else detector.describe(runs)
size = "energy" if "energy" in described["columns"] else "hits"


def searches_of(kind):
    """Each is a function of a snapshot, and its arguments."""
    random = Random(f"{options.seed} {options.detector} {kind.split(':')[-1]}")

    def drawn(name):
        if files:
            given = json.loads((files[0].parent / "searches.json").read_text())
            return [each["arguments"] for each in given if fnmatch(each["id"], name)][: options.searches]
        return [KINDS[name](Analyst(described, random)).search() for _ in range(options.searches)]

    def rows(snapshot, **search):
        return sum(batch.num_rows for batch in snapshot.stream(**search))

    if kind == "ratio":
        return [(lambda snapshot, **search: snapshot.count(**search), {"prompt": "x / y > 100"})]
    if kind == "nothing":
        return [(lambda snapshot, **search: snapshot.count(**search), {"prompt": f"{size} < -1e30"})]
    if kind == "histogram":
        axis = {"of": f"prompt.{size}", "bins": 100, "range": [0, 10 * (described["hits_per_mev"] or 1)]}
        return [(lambda snapshot, **search: str(snapshot.histogram(axis, **search).values()), {})]
    if kind == "picks":
        return [(rows, {"events": [[1, event] for event in random.sample(range(3_000_000), 1000)]})]
    if kind == "pick":
        return [(rows, {"prompt": "2000000 <= event <= 2000000 and run == 2"})]
    if kind.startswith("rows:"):
        return [(rows, each) for each in drawn(kind[5:])]
    if kind.startswith("flow:"):
        return [
            (lambda snapshot, **search: str(snapshot.cut_flow(**search)), each) for each in drawn(kind[5:])
        ]
    return [(lambda snapshot, **search: snapshot.count(**search), each) for each in drawn(kind)]


def busy_seconds(cluster):
    """But for the scrub that follows each start."""
    scrub = 0
    for thread in (thread for node in cluster.nodes for thread in Path(f"/proc/{node.pid}/task").iterdir()):
        with suppress(OSError):
            if (thread / "comm").read_text() == "storage\n":
                scrub += int((thread / "schedstat").read_text().split()[0])
    return cpu_seconds(cluster) - scrub / 1e9


def ask(cluster, db, snapshot, method, search, is_first):
    def bytes_read():  # Asking the nodes sets off work of its own.
        return counters.total(db, "index_bytes_searched") if is_first and not options.perf else 0

    read, before = bytes_read(), busy_seconds(cluster)
    answer = method(snapshot, **search, skims=not options.no_skims)
    cost = busy_seconds(cluster) - before
    return answer, 1e9 * cost / entries, (bytes_read() - read) / entries


found = defaultdict(lambda: defaultdict(list))  # By search and build.
folder = options.folder / f"of-{Path(options.detector).name}"
settings = {"cores": 2} | setup.cache(4e6 * options.runs, 5, options.cache) | setup.NO_HOUSEKEEPING
for programs in options.programs * options.turns:
    is_new = not folder.exists()
    with (
        setup.on_path(programs.absolute()),
        LocalCluster.up(folder, 5, settings) as cluster,
        cluster.connect() as db,
    ):
        if is_new:
            db.load(files) if files else detector.load(cluster.config, runs)
        snapshot, entries = db.snapshot(), sum(run["rows"] for run in db.runs())
        time.sleep(1)
        with loops._profiled(cluster, options.perf if programs == options.programs[-1] else None):
            for kind in options.kinds * options.rounds:
                for number, (method, search) in enumerate(searches_of(kind)):
                    if options.only in (None, number):
                        own = found[kind, number][programs]
                        own.append(ask(cluster, db, snapshot, method, search, is_first=not own))
        if options.memory:
            statuses = (Path(f"/proc/{node.pid}/status").read_text() for node in cluster.nodes)
            print(programs.name, "kB:", *(text.split("RssAnon:")[1].split()[0] for text in statuses))

print(f"{entries:<20,}", *(f"{programs.name:>21}" for programs in options.programs))
totals = defaultdict(list)
for (kind, number), builds in found.items():
    [answer] = {answer for each in builds.values() for answer, _, _ in each}
    name = f"{kind} {number}" if options.each else kind
    totals[name].append([(min(cost for _, cost, _ in each), each[0][2]) for each in builds.values()])
    if options.only is not None:
        print(json.dumps(searches_of(kind)[number][1]), answer)
for name, searches in totals.items():
    means = np.mean(searches, axis=0)
    print(f"{name:20}", *(f"{cost:6.2f} {read:5.1f} B {means[0][0] / cost:5.2f}x" for cost, read in means))
