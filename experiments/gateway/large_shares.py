"""Overload where a usual search costs each node over 0.1 s: `python -m experiments.gateway.large_shares`.

Searches arrive whether or not earlier ones have ended, and each is tried once. Every count is checked.
"""

import os
import random
import subprocess
import time
from argparse import ArgumentParser
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import numpy as np
from corrow import RetryableError
from corrow.wire import Call, encode

from bench.harness import processes, setup
from bench.harness.readings import Reading
from bench.stragglers import ENDLESS, OFF_TIME, SECOND, Observatory, events, gateways_of, meanwhile, open_loop

KINDS = {
    "usual": OFF_TIME | {"window": ["1 s", "10 s"]},
    "dear": ENDLESS | {"window": ["1 s", "1.1 s"]},
    "pick": {"prompt": "event == 7", "runs": [3]},
}
COUNTERS = "slice_calls slice_calls_hedged search_calls_repeated probations"
now = time.monotonic


class InOurSession(subprocess.Popen):
    """The kernel shares cores by session, and would ignore the priorities of nodes that have their own."""

    def __init__(self, *arguments, start_new_session=False, **options):
        super().__init__(*arguments, process_group=0 if start_new_session else None, **options)


@patch("subprocess.Popen", InOurSession)
def main():
    parser = ArgumentParser()
    setup.add_arguments(parser, cores=3, entries=36e6)
    parser.set_defaults(nodes=6)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--dear-share", type=float, default=0.1, help="dear searches for each usual one")
    parser.add_argument("--usual-window", default="10 s", help="its end, which sets their cost")
    parser.add_argument("--dear-window", default="1.1 s", help="likewise")
    parser.add_argument(
        "--patience", type=float, default=45, help="seconds, after which a search is given up"
    )
    parser.add_argument(
        "--loads", nargs="+", default=["0.6", "3", "10", "3+dear"], help="times the best rate"
    )
    options = parser.parse_args()
    KINDS["usual"]["window"] = ["1 s", options.usual_window]
    KINDS["dear"]["window"] = ["1 s", options.dear_window]
    with setup.cluster(options, {"cores": 1, "cache_bytes": 256 << 20}) as cluster:
        admin, runs = cluster.connect(), 12 * options.nodes
        rows = int(options.entries / runs)
        for run in range(runs):
            admin.load(events(run, 0, rows, run * (rows // 1000 + 10) * SECOND, rows / 1000))
        gateways = gateways_of([admin.add_user(f"user-{number}") for number in range(60)])
        request = {"op": "search", "snapshot": admin.snapshot().id, "output": "count", "dataset": "main"}
        counts, answers, refused = {}, defaultdict(list), defaultdict(int)

        def ask(kind):
            began, call = now(), Call(random.choice(gateways))
            try:
                for _, note in call.download(encode(request | {"search": Observatory.fresh(KINDS[kind])})):
                    if note.get("done"):
                        assert counts.setdefault(kind, note["report"]["count"]) == note["report"]["count"]
                        answers[kind].append((began, now()))
                    elif now() > began + options.patience:
                        answers[kind + ", given up"].append((began, now()))
                        return call.cancel()
            except RetryableError:
                refused[kind] += 1

        live = cluster.connect("live").open_run(1)

        def append():
            began, at = now(), time.time_ns()
            live.append({"event": [at], "time": [at]}, at + 1)
            answers["append"].append((began, now()))
            time.sleep(0.2)

        for kind in [*KINDS, "usual", "usual", "usual"]:
            began, used = now(), processes.cpu_seconds(cluster)
            ask(kind)
            used = (processes.cpu_seconds(cluster) - used) / options.nodes
            print(f"{kind} alone: {now() - began:.2f} s, {used:.3f} CPU s a node", flush=True)
        best = len(os.sched_getaffinity(0)) / options.nodes / used
        print(f"best {best:.1f} a second, by CPU")

        for load in options.loads:
            rate = float(load.split("+")[0]) * best
            rates = {"usual": rate, "pick": 3} | (
                {"dear": rate * options.dear_share} if "dear" in load else {}
            )
            answers.clear()
            refused.clear()
            before, used, start = Reading.of(admin), processes.cpu_seconds(cluster), now()
            with meanwhile(append), ThreadPoolExecutor() as pool:
                list(
                    pool.map(
                        lambda k, r: open_loop(lambda: ask(k), r, options.seconds), rates, rates.values()
                    )
                )
            used, gained = processes.cpu_seconds(cluster) - used, Reading.of(admin) - before
            during = sum(ended < start + options.seconds for _, ended in answers["usual"]) / options.seconds
            print(
                f"load {load}: {during / best:.0%} of the best rate meanwhile, over at {now() - start:.0f} s"
            )
            print(
                f"  {used / (now() - start):.1f} cores",
                {name: gained.total(name) for name in COUNTERS.split()},
            )
            for kind in sorted({*rates, *answers}):
                waits = [ended - began for began, ended in answers[kind]] or [0]
                print(
                    f"  {kind}: {len(answers[kind])} answered, {refused[kind]} refused,",
                    f"median {np.median(waits):.2f} s, p99 {np.quantile(waits, 0.99):.2f} s,",
                    f"worst {max(waits):.2f} s",
                    flush=True,
                )
            if answers["dear"]:
                times = (
                    f"{began - start:.0f}-{ended - start:.0f}" for began, ended in sorted(answers["dear"])
                )
                print("  dear ones came and ended at", *times)


if __name__ == "__main__":
    main()
