"""The detectors benchmark's searches, on a cluster that is kept, so that builds can take turns.

python -m experiments.index.kinds FOLDER --seed 5 --detector 12   # loads it, and times the loops
python -m experiments.index.kinds FOLDER --programs A B A B --rows hours --perf '-o {}.data'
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

from bench import detectors
from bench.harness import processes, setup, wording_costs
from bench.harness.asker import Asker
from bench.harness.readings import Reading

ROWS = ["standard", "bi-po", "li-9", "muon-followers", "singles", "off-time", "shifts", "hours"]


def main():
    parser = argparse.ArgumentParser()
    setup.add_arguments(parser, cores=4, entries=3e7)
    setup.add_detector(parser)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rows", nargs="+", default=ROWS)
    parser.add_argument("--programs", nargs="+", type=Path, default=[None])
    parser.add_argument("--only", type=int, help="the search of each kind")
    parser.add_argument("--perf", help="arguments for `perf record` of the nodes, with {} for the kind")
    parser.set_defaults(searches=5, burst=3, give_up=4)
    options = parser.parse_args()
    if not options.folder.exists():
        prepare(options)
    for programs in options.programs:
        with (
            detectors._on_path(programs),
            LocalCluster.up(options.folder, None, setup.settings(options)) as cluster,
        ):
            measure(cluster, options, programs.name if programs else "")


def prepare(options):
    detector = setup.detector(options)
    trial = detectors.Trial(detector, options, sorted(os.sched_getaffinity(0)))
    print(detectors._summary(trial._described))
    kinds = {}
    for kind, selections in {"cold": trial._cold, **trial._plan}.items():
        answers = [trial._yardsticks.expect(each, 1e10) for each in selections]
        kinds[kind] = [(s.search(), a.count, a.loop) for s, a in zip(selections, answers, strict=True)]
    settings = setup.cache(trial._entries, options.nodes) | detectors._NO_HOUSEKEEPING
    with LocalCluster.up(options.folder, options.nodes, settings | {"cores": options.cores}) as cluster:
        trial._detector.load(cluster.config, trial._runs)
    (options.folder / "kinds.json").write_text(json.dumps(kinds))
    np.save(options.folder / "times.npy", trial._yardsticks.all_events.columns["time"])


def start_perf(cluster, arguments):
    pids = ",".join(str(node.pid) for node in cluster.nodes)
    (orders, order), (answer, answers) = os.pipe(), os.pipe()
    command = ["perf", "record", "-q", "-B", "-N", "-p", pids, "-D", "-1", f"--control=fd:{orders},{answers}"]
    perf = subprocess.Popen([*command, *arguments], pass_fds=(orders, answers))
    os.close(answers)
    os.write(order, b"enable\n")
    os.read(answer, 5)
    return perf


def measure(cluster, options, label):
    kinds = json.loads((options.folder / "kinds.json").read_text())
    kinds["nothing"] = [({"prompt": f"energy < -{10**9 + each}"}, 0, 0) for each in range(300)]
    kinds["one"] = [({"prompt": f"run == 2 and event == {997 * each}"}, 1, 0) for each in range(300)]
    times = np.load(options.folder / "times.npy", "r")
    for events in (sorted(Random(each).sample(range(3 * 10**6), 1000)) for each in range(20)):
        cut, scope = f"event in {events}", [[int(time), int(time) + 1] for time in times[events]]
        kinds.setdefault("list", []).append(({"events": [[1, event] for event in events]}, 1000, 0))
        kinds.setdefault("cut", []).append(({"prompt": cut, "runs": [1]}, 1000, 0))
        kinds.setdefault("times", []).append(({"prompt": cut, "times": scope}, 1000, 0))
    db = cluster.connect()
    snapshot = db.snapshot()
    snapshot.count(**kinds["cold"][0][0])
    time.sleep(1.5)
    for kind in filter(kinds.__contains__, options.rows):
        searches = kinds[kind] if options.only is None else [kinds[kind][options.only]]
        perf = options.perf and start_perf(cluster, options.perf.format(kind).split())
        before, used = Reading.of(db), [processes.cpu_seconds(cluster)]
        for search, count, loop in searches:
            assert (
                snapshot.count(**search) if loop else sum(map(len, snapshot.stream(**search)))
            ) == count, search
            used.append(processes.cpu_seconds(cluster))
        if options.perf:
            perf.send_signal(signal.SIGINT)
            perf.wait()
        ms, loop = 1000 * np.diff(used), 1000 * np.mean([each[2] for each in searches])
        each, counted = " ".join(f"{cost:.0f}" for cost in ms[:10]), Reading.of(db) - before
        for name in ("index_bytes", "sketch_rows", "skim_rows", "exact_rows"):
            each += f"; {name} {sum(counted.each(name + '_searched')) / len(searches) / 1e6:.2f}M"
        print(
            options.folder.name,
            f"{label:6} {kind:14} {ms.mean():7.1f} ms, gain {loop / ms.mean():.2f}: {each}",
        )
    if "picks" in options.rows:
        rows = {run["run"]: run["rows"] for run in db.runs()}
        with Asker(cluster, 10, skims=True) as asker:
            for number in (1, 1, 1000, 1000):
                wording_costs.of_picks(asker, number, rows, times, Random())


if __name__ == "__main__":
    main()
