"""More searches than nodes on few cores can answer: `python -m experiments.gateway.flood FOLDER`.

The folder must be new. Searches arrive whether or not earlier ones have ended.
"""

import argparse
import multiprocessing
import os
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from pathlib import Path
from threading import Timer

import corrow
import numpy as np
from corrow.local import LocalCluster

from tests import counters

CLIENTS = 4  # Processes.
COUNTERS = "searches searches_refused slice_calls slice_calls_hedged slice_calls_lost search_calls_repeated"
COUNTERS += " search_questions branches_bypassed probations"
now = time.monotonic


def events(run, rows):
    random = np.random.default_rng(run)
    return {
        "run": np.full(rows, run),
        "event": np.arange(rows),
        "time": (1_700_000_000 + run * 10_000) * 10**9 + np.sort(random.integers(0, rows * 10**6, rows)),
        "energy": random.exponential(1, rows).astype("f4"),
        **{axis: random.uniform(-1e4, 1e4, rows).astype("f4") for axis in "xyz"},
    }


@cache
def analyst(config, timeout, gateway):
    db = corrow.connect(config, timeout=timeout)
    return (db if gateway is None else db.through(gateway)).snapshot()


def door(options, number):
    user = number % options.users
    gateway = None if options.any_gateway else user % options.nodes
    return analyst(options.folder / f"user-{user}.toml", options.timeout, gateway)


def ask(options, number):
    """When it began and ended, and its count or its error."""
    search = {"prompt": "energy > 0.2", "window": ["1 us", options.window], "where": "distance <= 1.5 m"}
    began, snapshot = now(), door(options, number)
    try:
        if options.rows:
            answer = len(snapshot.search(**search | {"where": "distance <= 0.3 m"}))
        else:
            answer = snapshot.count(**search)
    except corrow.RetryableError as error:
        answer = "".join(letter for letter in str(error) if not letter.isdigit())[:90]
    return began, now(), answer


def offer(options, client, start, rate, seconds):
    with ThreadPoolExecutor(2000) as pool:
        asked = []
        for number in range(client, int(rate * seconds), CLIENTS):
            time.sleep(max(0, start + number / rate - now()))
            asked.append(pool.submit(ask, options, number))
    return [each.result() for each in asked]


def connect(options, client):
    for number in range(client, options.users, CLIENTS):
        door(options, number)


def append_until(run, done):
    took = []
    while not done():
        began = now()
        run.append(None, time.time_ns())
        took.append(now() - began)
        time.sleep(0.2)
    return took


def cpu(cluster):
    stats = [Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def confine(cluster, cores):
    for node in cluster.nodes:
        for thread in os.listdir(f"/proc/{node.pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)


def spread(seconds):
    return "median {:.2f}, p99 {:.2f}, most {:.2f} s".format(*np.quantile(seconds or [0], [0.5, 0.99, 1]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=40)
    parser.add_argument("--cores", type=int, default=2)
    parser.add_argument("--users", type=int, default=40)
    parser.add_argument("--window", default="40 ms")
    parser.add_argument("--rows", action="store_true")
    parser.add_argument("--any-gateway", action="store_true")
    parser.add_argument("--timeout", type=float, default=5)
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--loads", type=float, nargs="+", default=[0.3, 3, 10], help="0: all ask once")
    parser.add_argument("--pause", type=float, help="the last node stops so many seconds into each flood")
    options = parser.parse_args()
    settings = {"cores": 1, "segment_rows": 25_000, "cache_bytes": 64 << 20}
    with LocalCluster.up(options.folder, options.nodes, settings) as cluster:
        db = cluster.connect()
        for run in range(1, 5):
            db.load(events(run, 1_000_000))
        for user in range(options.users):
            db.add_user(f"user-{user}", "read").write(options.folder / f"user-{user}.toml")
        live = cluster.connect("live").open_run(1)
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[options.cores :])
        clients = [ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) for _ in range(CLIENTS)]
        connected = [pool.submit(connect, options, client) for client, pool in enumerate(clients)]
        (expected,) = {ask(options, number)[2] for number in range(options.nodes)}
        [each.result() for each in connected]
        confine(cluster, cores[: options.cores])
        began, used = now(), cpu(cluster)
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda number: ask(options, number), range(20)))
        best = 20 / (now() - began)
        print(f"best {best:.1f} a second, {(cpu(cluster) - used) / 20:.3f} CPU s each")

        for load in options.loads:
            rate, seconds = (load * best, options.seconds) if load else (options.users, 1)
            before = {name: counters.total(db, name) for name in COUNTERS.split()}
            start, used = now(), cpu(cluster)
            floods = [pool.submit(offer, options, n, start, rate, seconds) for n, pool in enumerate(clients)]
            fault = Timer(options.pause or 1e6, cluster.nodes[-1].pause)
            fault.start()
            appends = append_until(live, lambda floods=floods: all(each.done() for each in floods))
            fault.cancel()
            cluster.nodes[-1].resume()
            asked = [one for each in floods for one in each.result()]
            lasted, used = now() - start, cpu(cluster) - used
            after = [ask(options, number) for number in range(3)]
            right = [(began, ended) for began, ended, answer in asked if answer == expected]
            during = sum(ended < start + seconds for _, ended in right) / seconds
            print(
                f"load {load}: {len(right)} of {len(asked)} answered, the last call ended at {lasted:.1f} s"
            )
            print(
                f"  of the best rate: {during / best:.0%} meanwhile, {len(right) / lasted / best:.0%} in all"
            )
            print("  answers in each second:", *np.bincount([int(ended - start) for _, ended in right]))
            print(f"  {used / lasted:.2f} cores, {used / max(len(right), 1):.3f} CPU s for each answer")
            print(
                "  searches:", spread([ended - began for began, ended in right]), "appends:", spread(appends)
            )
            print(
                "  then:", [answer == expected and round(ended - began, 2) for began, ended, answer in after]
            )
            print(" ", {name: counters.total(db, name) - count for name, count in before.items()})
            print(
                " ",
                Counter(answer for _, _, answer in asked if answer != expected).most_common(4),
                flush=True,
            )
        for pool in clients:
            pool.shutdown()


if __name__ == "__main__":
    main()
