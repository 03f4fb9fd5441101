"""Dear searches wait in a line, where they keep no cheaper search out."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import corrow
import numpy as np
from corrow.wire import Call, Node, encode

from tests import counters
from tests.waiting import eventually

ROWS, SCANS = 400_000, 20
ENDLESS = {"window": ["1 us", "400 s"], "where": "dt * (prompt.energy + delayed.energy) < 1 ns"}


def test_a_users_endless_searches_shut_out_no_cheap_one_of_any_user(make_cluster):
    cluster, rows = make_cluster(5, cores=1, segment_rows=20_000), np.arange(ROWS)
    energies = np.random.default_rng(1).exponential(1, ROWS).astype("f4")
    with cluster.connect() as db, ThreadPoolExecutor(SCANS) as pool:
        times = 1_700_000_000 * 10**9 + rows * 10**6
        db.load({"run": np.ones_like(rows), "event": rows, "time": times, "energy": energies})
        scanner, analyst = db.add_user("scanner"), db.add_user("analyst")
        calls, work = [], {}

        def single_try(user, search):
            calls.append(call := Call(Node(user.nodes[0], user)))
            request = {"op": "search", "dataset": db.dataset, "search": search, "output": "count"}
            return (note for _, note in call.download(encode(request)))

        def scan(number):
            with suppress(corrow.Error):  # It is cancelled in the end.
                for note in single_try(scanner, ENDLESS):
                    work[number] = note.get("cost", {}).get("cpu_seconds", 0)
            work[number] = None

        try:
            for number in range(SCANS):
                pool.submit(scan, number)
                eventually(lambda number=number: work.get(number, 0) != 0)
            for user in [scanner, analyst] * 10:
                *_, last = single_try(user, {"prompt": "energy > 5"})
                assert last["report"]["count"] == (energies > 5).sum()
            assert all(work.values())
        finally:
            for call in calls:
                call.cancel()
        assert counters.total(db, "searches_refused") == 0
