"""Live time, against a count of nanoseconds and against geometry."""

import json
import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from tests.reference.live_time import live_time

from . import random_events
from .harness import seeds
from .random_events import EPOCH, SECOND
from .random_searches import Searches


def recorded_times(rng, table):
    """For each run, stretches that hold all its events. Some touch the next run's, and some leave a gap."""
    time, run = table["time"].to_numpy(), table["run"].to_numpy()
    recorded, start = {}, int(time[0]) - 3
    for row in range(len(time)):
        last = row + 1 == len(time)
        following = int(time[row]) + 5 if last else int(time[row + 1])
        if last or run[row + 1] != run[row] or (following - time[row] > 5 and rng.random() < 0.2):
            end = int(rng.choice([time[row] + 1, following]))
            recorded.setdefault(int(run[row]), []).append([start, end])
            start = int(rng.choice([end, following]))
    return recorded


def test_whole_detector_vetoes_cost_exactly_their_nanoseconds(make_cluster):
    cluster = make_cluster(segment_rows=7)
    for seed in seeds(4):
        rng = np.random.default_rng(seed)
        sample = random_events.dense(rng, 300, step=1)
        recorded = recorded_times(rng, sample.table)
        db = cluster.connect(f"seed-{seed}")
        for run, stretches in recorded.items():
            snapshot = db.load(sample.table.filter(pc.field("run") == run), live=stretches)
        for number in range(60):
            searches = Searches(f"{seed} {number}", sample)
            spec = searches.draw() | {"gap_margin": searches.pick(0, 0, 1, 4, 200)}
            for key in ["prompt", "delayed", "where"]:  # test_cuts_in_live_time.py has those that cost time.
                if re.search("run|time|event|class|one_|two_", spec.get(key, "")):
                    del spec[key]
            for veto in spec.get("vetoes", []):
                veto["where"] = searches.event_test()
            dt = searches.pick(*sample.spans) if "window" in spec else 0
            spec |= {"window": [dt, 100]} if "window" in spec else {}
            rows = snapshot.live_time(**spec).to_pylist()
            got = {row["run"]: (row["recorded"], row["live"]) for row in rows if row["recorded"]}
            expected = {run: v for run, v in live_time(sample.table, spec, recorded, dt).items() if v[0]}
            assert got == expected, f"seed {seed}: {json.dumps(spec)}"
            assert not any(row["error"] for row in rows)


@pytest.mark.parametrize(
    ("where", "share"),
    [("distance(prompt) <= 1 m", 1 / 8), ("line_distance(prompt, x, y, z, 0, 0, 2) <= 1 m", 1 - 0.75**1.5)],
)
def test_a_veto_by_distance_costs_its_share_of_the_volume(db, where, share):
    """A muon at the centre of a sphere of 2 m, every other second, vetoes for a second."""
    muons = {"time": EPOCH + 2 * SECOND * np.arange(50), "run": [1] * 50, "event": range(50)}
    snapshot = db.load(
        pa.table(muons | dict.fromkeys("xyz", [0.0] * 50)), live=[[EPOCH, EPOCH + 100 * SECOND]]
    )
    spec = {"prompt": "r < 2 m", "window": ["0 ns", "1 ms"]}
    spec["vetoes"] = [{"window": ["prompt - 1 s", "prompt"], "where": where}]
    (row,) = snapshot.live_time(**spec).to_pylist()
    assert row["recorded"] == 100 * SECOND
    assert 0 < row["error"] < 0.2 * SECOND
    assert abs(row["live"] - (100 - 50 * share) * SECOND) < 4 * row["error"]
