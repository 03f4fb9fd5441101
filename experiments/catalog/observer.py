"""observer.py CLIENT_TOML STEP [NUMBER...]: a client's view of a large cluster.

See journal/measurements/large-runs.md.

Runs 1 to 4 must be loaded. Whoever starts this causes the load or the fault; large.py does so on one machine.
"""

import collections
import itertools
import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import corrow
import numpy as np
import pyarrow as pa

PAIRS = {"prompt": "energy > 0.7", "delayed": "energy > 0.7", "window": ["1 us", "1 ms"]}
SMALL = PAIRS | {"runs": [1, 2, 3, 4]}
ROWS_IN_BATCH = 100
now = time.time


def say(what, **figures):
    print(what, json.dumps(figures, default=float), flush=True)


def spread(seconds):
    figures = np.percentile(seconds or [np.nan], [50, 99, 100]).round(3)
    return {"n": len(seconds), **dict(zip(["p50", "p99", "most"], figures, strict=True))}


def status(config, **options):
    with suppress(corrow.RetryableError), corrow.connect(config, timeout=5) as db:
        return db.status(**{"counters": False} | options)
    return {}


def states(answer):
    return collections.Counter(node["state"] for node in answer.get("nodes", []))


def totals(config, *names):
    nodes = status(config, counters=True).get("nodes", [])
    return {name: sum((node["counters"] or {}).get(name, 0) for node in nodes) for name in names}


def repeat(step, period, stop, at_once):
    """(start, seconds) of each step. With `at_once` over 1, a slow one holds up no other."""

    def timed(number):
        start = now()
        step(number)
        return start, now() - start

    with ThreadPoolExecutor(at_once) as pool:
        steps, began = [], now()
        for number in itertools.count():
            if stop.wait(max(0, began + number * period - now())):
                pool.shutdown(cancel_futures=True)
                return [each.result() for each in steps if not each.cancelled()]
            steps.append(pool.submit(timed, number))


@contextmanager
def traffic(config):
    """Ten appends and five small searches a second. It checks each answer, and at last each record."""
    stop, took, run = threading.Event(), {}, int(now()) % 10**6 + 10**6
    with corrow.connect(config, timeout=120) as db, corrow.connect(config, timeout=120) as writer:
        expected = db.snapshot().count(**SMALL)

        def search(_):
            assert db.snapshot().count(**SMALL) == expected, "wrong answer"

        def append(number):
            rows, time_ns = np.arange(ROWS_IN_BATCH) + number * ROWS_IN_BATCH, time.time_ns()
            batch = {"time": rows % ROWS_IN_BATCH + time_ns, "run": rows * 0 + run, "event": rows}
            raw = pa.array([b"%d" % row for row in rows])
            live.append(batch | {"energy": rows * 0.0, "raw": raw}, until=time_ns + ROWS_IN_BATCH)

        with writer.open_run(run) as live, ThreadPoolExecutor(2) as pool:
            append(0)
            searches = pool.submit(repeat, search, 0.2, stop, 64)
            appends = pool.submit(repeat, lambda number: append(number + 1), 0.1, stop, 1)
            try:
                yield took
            finally:
                stop.set()
            took |= {"searches": searches.result(), "appends": appends.result()}
        fetched = db.snapshot().search(prompt="energy >= 0", runs=[run]).fetch()
        records = [record for batch in fetched for record in batch["raw"].to_pylist()]
        assert records == [b"%d" % row for row in range(ROWS_IN_BATCH * (len(took["appends"]) + 1))], "lost"


def report(took, **phases):
    for phase, (start, end) in phases.items():
        say(
            phase, **{kind: spread([s for at, s in each if start <= at < end]) for kind, each in took.items()}
        )


def load(config, start, runs, patience=150):
    """From the Unix time `start` on, others load `runs` runs."""
    with traffic(config) as took:
        before = status(config)["datasets"][0]["runs"]
        time.sleep(max(0, start - now()))
        saved, seen, trace = 0, collections.Counter(), {}
        while saved < runs and now() < start + patience:
            if (answer := status(config)).get("datasets"):
                saved = answer["datasets"][0]["runs"] - before
                seen |= states(answer)
                trace[round(now() - start)] = saved
            time.sleep(0.5)
        end = now()
        say(
            "load",
            seconds=end - start,
            saved=saved,
            most_in_each_state=seen,
            volumes=answer.get("redundancy"),
        )
        say("saved by", **{f"{second}s": count for second, count in list(trace.items())[::4]})
        time.sleep(15)
    report(took, before=(0, start), beside=(start, end), next_10s=(end, end + 10), then=(end + 10, np.inf))


def count(config):
    with corrow.connect(config, timeout=150) as db:
        say("history", pairs=(pairs := db.snapshot().count(**PAIRS)), **status(config)["datasets"][0])
        return pairs


def restart(config, start, pairs, patience=150):
    """All nodes start at the Unix time `start`. It looks until they have been well for 12 s on end."""

    def first_answer():
        with corrow.connect(config, timeout=patience) as db:
            assert db.snapshot().count(**PAIRS) == pairs, "wrong answer"
        return now() - start

    time.sleep(max(0, start - now()))
    with ThreadPoolExecutor(1) as pool:
        answer, unwell, trace = pool.submit(first_answer), now(), {}
        while now() < min(unwell + 12, start + patience):
            seen = status(config)
            up, voters = states(seen)["up"], len(seen.get("catalog", {}).get("following", []))
            trace.setdefault(f"{up}/{voters}", round(now() - start, 1))
            # Until a node has noticed the power cut, the catalog shows what was before it.
            if up == 0 or up < len(seen["nodes"]) or voters < 7 or not answer.done():
                unwell = now()
            time.sleep(0.3)
        say("restart", first_answer=answer.result(), all_well=unwell - start, up_and_voters=trace)


def failure(config, start, patience=200):
    """Some nodes fail at about the Unix time `start`."""
    marks, trace = {}, {}
    with traffic(config) as took:
        time.sleep(max(0, start - now()))
        while "repaired" not in marks and now() < start + patience:
            if (seen := status(config)).get("nodes"):
                down, data = states(seen)["down"], seen["redundancy"]
                trace[round(now() - start)] = (
                    f"{down} down, {data['degraded_volumes']} degraded, {data['tolerates']}"
                )
                if down:
                    marks.setdefault("first_down", now() - start)
                    if data["degraded_volumes"] == 0:
                        marks["repaired"] = now() - start
            time.sleep(1)
    say("failure", **marks, trace={at: text for at, text in trace.items() if trace.get(at - 1) != text})
    report(took, before=(0, start), beside=(start, np.inf))


def empty(config, seconds, *rates):
    """Counts of the whole history that find nothing: alone, then at each rate, from eight clients."""
    snapshots = [corrow.connect(config, timeout=30).snapshot() for _ in range(8)]

    def ask(number):
        try:
            assert snapshots[number % 8].count(prompt=f"energy < {-1 - number}") == 0, "wrong answer"
        except corrow.RetryableError:
            failed.append(number)

    failed, alone = [], []
    for number in range(64):
        start = now()
        ask(number)
        alone.append(now() - start)
    say("empty", first=spread(alone[:8]), alone=spread(alone[16:]))
    for rate in rates:
        before, stop = totals(config, "slice_calls", "slice_calls_hedged"), threading.Event()
        threading.Timer(seconds, stop.set).start()
        took = [each for _, each in repeat(ask, 1 / rate, stop, 2000)]
        calls = {name: (n - before[name]) // len(took) for name, n in totals(config, *before).items()}
        say("empty", rate=rate, **spread(took), failed=len(failed), **calls)
        failed.clear()


if __name__ == "__main__":
    globals()[sys.argv[2]](sys.argv[1], *map(float, sys.argv[3:]))
