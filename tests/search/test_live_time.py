"""Live time, against a count of nanoseconds and against geometry."""

import json
import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from corrow import InputError

from tests.declarations import STEADY, Declared, settled
from tests.reference.live_time import live_time, probes_by_run
from tests.reference.pairs import shifts_of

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


def load_with_gaps(db, rng):
    sample = random_events.dense(rng, 300, step=1)
    recorded = recorded_times(rng, sample.table)
    for run, stretches in recorded.items():
        snapshot = db.load(sample.table.filter(pc.field("run") == run), live=stretches)
    return sample, recorded, Declared(snapshot)


def draw_exact(searches):
    """A search whose vetoes all blind the whole detector, and its probes' `dt`."""
    spec = searches.draw() | {"gap_margin": searches.pick(0, 0, 1, 4, 200)}
    for key in ["prompt", "delayed", "where"]:  # test_cuts_in_live_time.py has those that cost time.
        if re.search("run|time|dt|event|class|one_|two_", spec.get(key, "")):
            del spec[key]
    for veto in spec.get("vetoes", []):
        veto["where"] = searches.event_test()
    dt = searches.pick(*searches.sample.spans) if "window" in spec else 0
    return spec | ({"window": [dt, 100]} if "window" in spec else {}), dt


def measured(snapshot, **search):
    """A drawn veto may have no event, and a drawn clause may read a column that could stand for the time."""
    return settled(snapshot.live_time, search)[0].to_pylist()


def test_whole_detector_vetoes_cost_exactly_their_nanoseconds(make_cluster):
    cluster = make_cluster(segment_rows=7)
    for seed in seeds(4):
        sample, recorded, snapshot = load_with_gaps(
            cluster.connect(f"seed-{seed}"), np.random.default_rng(seed)
        )
        for number in range(60):
            spec, dt = draw_exact(Searches(f"{seed} {number}", sample))
            rows = measured(snapshot, **spec, dt=dt)
            got = {row["run"]: (row["recorded"], row["live"]) for row in rows if row["recorded"]}
            expected = {run: v for run, v in live_time(sample.table, spec, recorded, dt).items() if v[0]}
            assert got == expected, f"seed {seed}: {json.dumps(spec)}"
            assert not any(row["error"] for row in rows)


@pytest.mark.parametrize("segment_rows", [3, 4_194_304])
def test_shifts_and_intervals_count_exactly_their_nanoseconds(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    for seed in seeds(3):
        rng = np.random.default_rng([seed, segment_rows])
        sample, recorded, snapshot = load_with_gaps(cluster.connect(f"seed-{seed}"), rng)
        for number in range(40):
            searches = Searches(f"shifts {seed} {number}", sample)
            spec, dt = draw_exact(searches)
            spec |= {"shifts": searches.shifts()} if "window" in spec and number % 4 else {}
            spec |= {"scope_of": "both" if number % 3 == 0 else "prompt"}
            context = f"seed {seed}: {json.dumps(spec)}"
            got = {row["run"]: (row["recorded"], row["live"]) for row in measured(snapshot, **spec, dt=dt)}
            assert got == {
                run: v for run, v in live_time(sample.table, spec, recorded, dt).items() if v[0]
            }, context

            _, probes, counts = zip(*probes_by_run(sample.table, spec, recorded, dt), strict=True)
            probes, counts = np.concatenate(probes), np.concatenate(counts)
            step = searches.pick(7, 100, 10**6)
            starts = range(probes.min() // step * step, probes.max() + 1, step) if len(probes) else []
            alerts = np.sort(EPOCH + rng.integers(-20, 900, (12, 2))).tolist()
            for per, intervals in [(step, [[start, start + step] for start in starts]), (alerts, alerts)]:
                rows = measured(snapshot, **spec, dt=dt, per=per)
                assert [[row["start"], row["end"]] for row in rows] == intervals, context
                inside = [(start <= probes) & (probes < end) for start, end in intervals]
                assert [row["live"] for row in rows] == [counts[each].sum() for each in inside], context
                shifts = len(shifts_of(spec))
                assert [row["recorded"] for row in rows] == [each.sum() * shifts for each in inside], context


@pytest.mark.parametrize(
    ("per", "cause"),
    [
        ("0 s", "must be above 0"),
        ("1 m", "options.per"),
        ("1 ns", "the limit is 100000"),
        ([[EPOCH + 5, EPOCH]], r"per\[0\].*ends before it starts"),
        ([EPOCH, EPOCH + 5], r"per\[0\]"),
    ],
)
def test_bad_intervals_are_refused(db, per, cause):
    snapshot = db.load(pa.table({"time": [EPOCH, EPOCH + SECOND], "run": [1, 1], "event": [1, 2]}))
    with pytest.raises(InputError, match=cause):
        snapshot.live_time(per=per, quality=STEADY)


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
    spec = {"prompt": "r < 2 m", "window": ["0 ns", "1 ms"], "dt": 0, "quality": STEADY}
    spec |= {"vetoes": [{"window": ["prompt - 1 s", "prompt"], "where": where}], "efficiency": ["volume"]}
    (row,) = snapshot.live_time(**spec).to_pylist()
    assert row["recorded"] == 100 * SECOND
    assert 0 < row["error"] < 0.2 * SECOND
    assert abs(row["live"] - (100 - 50 * share) * SECOND) < 4 * row["error"]

    quarters = snapshot.live_time(
        **spec, per=[[EPOCH + n * SECOND, EPOCH + (n + 20) * SECOND] for n in (0, 70)]
    )
    for row in quarters.to_pylist():
        assert abs(row["live"] - (20 - 10 * share) * SECOND) < 4 * row["error"] < 0.4 * SECOND
    # A shift of a second takes each probe to the other half of the cycle, so one of its places has the muon.
    (row,) = snapshot.live_time(**spec, shifts=["1 s", "2 s"]).to_pylist()
    assert abs(row["live"] - (99 * (1 - share) + 98 - 49 * share) * SECOND) < 4 * row["error"] < 2 * SECOND
