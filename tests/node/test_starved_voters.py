"""The catalog's voters get next to no processor time.

Each is let run only for moments, which starves it as a shared core would, but loads no other test.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import corrow
import numpy as np
import pytest

from tests.catalog import probes
from tests.waiting import eventually


@contextmanager
def starved(nodes):
    def throttle():
        while not over.wait(0.002):
            signal("pause")
            over.wait(0.12)
            signal("resume")

    def signal(name):
        for node in nodes:
            with suppress(corrow.Error, ProcessLookupError):  # It has stopped.
                getattr(node, name)()

    over = threading.Event()
    with ThreadPoolExecutor() as pool:
        throttling = pool.submit(throttle)
        try:
            yield
        finally:
            over.set()
    throttling.result()


def expect_quick_appends(live, seconds):
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        now = time.time_ns()
        live.append({"event": [now], "time": [now]}, now + 1)
        assert time.monotonic() - began < 2


def test_a_starved_leader_loses_the_lead_and_no_append(make_cluster):
    """Its heartbeats still come often enough to prevent an election."""
    cluster = make_cluster(5, cores=1, election_timeout_seconds=1)
    leader = probes.catalog(cluster)["leader"]
    with cluster.connect() as db, db.through((leader + 1) % 5) as other:
        live, saved = other.open_run(1), []

        def appends_under_another_leader():
            saved.append(now := time.time_ns())
            live.append({"event": [now], "time": [now]}, now + 1)
            return other.status(counters=False)["catalog"]["leader"] not in (leader, None)

        with starved([cluster.nodes[leader]]):
            eventually(appends_under_another_leader)
        assert db.snapshot().search().table["prompt_event"].to_pylist() == saved


@pytest.mark.xfail(strict=False, reason="appends wait behind the searches that were let in as a flood began")
def test_a_sudden_flood_stalls_no_append(make_cluster):
    cluster, rows = make_cluster(5, cores=1, segment_rows=1000), np.arange(20_000)
    with cluster.connect() as db, cluster.connect("live") as writer, ThreadPoolExecutor(30) as analysts:
        snapshot = db.load({"run": np.ones_like(rows), "event": rows, "time": 1_700_000_000 * 10**9 + rows})
        live = writer.open_run(1)
        with starved(cluster.nodes):
            for _ in range(200):
                analysts.submit(snapshot.count, prompt="event % 7 == 0")
            expect_quick_appends(live, seconds=5)


@pytest.mark.xfail(strict=False, reason="on starved nodes an append can take seconds, with or without a stop")
def test_stopping_the_leader_stalls_no_append(make_cluster):
    cluster = make_cluster(5, cores=1)
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        live, leader = db.open_run(1), cluster.nodes[probes.catalog(cluster)["leader"]]
        with starved(cluster.nodes):
            pool.submit(leader.stop)
            expect_quick_appends(live, seconds=5)
