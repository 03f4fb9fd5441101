"""Windows of hours, which reach into segments on other nodes."""

import numpy as np
import pyarrow as pa

RUNS, RUN_ROWS, HOUR = 8, 80_000, 3600 * 10**9


def test_a_veto_of_hours_is_exact_with_and_without_the_segments_homes(make_cluster):
    cluster = make_cluster()
    rng = np.random.default_rng(1)
    size = RUNS * RUN_ROWS
    time = np.arange(size) * (HOUR // RUN_ROWS)
    energy, places = rng.random(size), rng.uniform(-9000, 9000, (3, size))
    columns = {
        "time": time,
        "run": 1 + np.arange(size) // RUN_ROWS,
        "event": np.arange(size),
        "energy": energy,
    }
    table = pa.table(columns | dict(zip("xyz", places, strict=True)))

    def expected(least):
        prompts, others = energy < 0.003, energy > least
        before = time[prompts, None] - time[others]
        apart = np.sqrt(((places[:, prompts, None] - places[:, None, others]) ** 2).sum(axis=0))
        return np.sum(~((before >= 0) & (before <= 3 * HOUR) & (apart <= 1000)).any(axis=1))

    def count(least):
        veto = {"events": f"energy > {least}", "window": ["-3 h", "0 s"], "where": "distance(prompt) <= 1 m"}
        return snapshot.count(prompt="energy < 0.003", vetoes=[veto])

    with cluster.connect() as db:
        for run in range(RUNS):
            snapshot = db.load(table.slice(run * RUN_ROWS, RUN_ROWS), set="time = time * 1 ns")
        assert 300 < count(0.995) == expected(0.995) < 1500
        cluster.nodes[3].kill()
        cluster.nodes[4].pause()
        assert count(0.996) == expected(0.996)
        cluster.nodes[4].resume()
