"""Random searches on random events give the reference's answer, however the rows are cut into segments."""

import numpy as np
import pyarrow.compute as pc
import pytest

from tests import reference
from tests.reference import edge_cases

from . import random_events
from .harness import check_search, ingest, seeds
from .random_searches import Searches


def check_sample(db, rng, seed, sample, count):
    """Returns how many searches found something."""
    snapshots = ingest(db, rng, sample.table)
    found = 0
    for number in range(count):
        # An early snapshot's watermark lies inside a segment once the batches are merged.
        snapshot = snapshots[-1] if number % 2 else snapshots[rng.integers(len(snapshots))]
        spec = Searches(f"{seed} {number}", sample).draw()
        found += bool(check_search(snapshot, sample.table, spec, f"seed {seed}, search {number}"))
    return found


@pytest.mark.parametrize("segment_rows", [1, 2, 3, 7, 50, 4_194_304])
def test_dense_events_and_edge_cases(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    for number, case in enumerate(edge_cases.CASES):
        snapshot = cluster.connect(f"case-{number}").load(edge_cases.events(case))
        edge_cases.assert_answer(case, snapshot.search(**case["search"]).table)
        check_search(snapshot, edge_cases.events(case), case["search"], case["why"])
    for seed in seeds(5):
        rng = np.random.default_rng([segment_rows, seed])
        sample = random_events.dense(rng, min(400, 100 * segment_rows))
        assert check_sample(cluster.connect(f"seed-{seed}"), rng, (segment_rows, seed), sample, 40) >= 10


@pytest.mark.parametrize("first_seed", [0, 1000])
@pytest.mark.parametrize("segment_rows", [9_000, 4_194_304])
def test_sparse_events(make_cluster, segment_rows, first_seed):
    cluster = make_cluster(segment_rows=segment_rows)
    for seed in (first_seed + each for each in seeds(2)):
        rng = np.random.default_rng([segment_rows, seed])
        sample = random_events.sparse(rng, 60_000)
        assert check_sample(cluster.connect(f"seed-{seed}"), rng, (segment_rows, seed), sample, 50) >= 10


def test_picked_events(db):
    rng = np.random.default_rng(0)
    sample = random_events.dense(rng, 2000)
    snapshot = db.load(sample.table)
    found = 0
    for number in range(30):
        picked = sample.table.take(rng.integers(2000, size=rng.choice([1, 20, 1500])))
        events = [[row["run"], row["event"]] for row in picked.select(["run", "event"]).to_pylist()]
        found += bool(
            check_search(snapshot, sample.table, Searches(number, sample).draw() | {"events": events})
        )
    assert found >= 5


def test_later_appends_leave_final_pairs_alone(db):
    rng = np.random.default_rng(1)
    sample = random_events.dense(rng, 500)
    runs = np.ones(500, dtype=np.uint32)
    sample.table = sample.table.set_column(sample.table.column_names.index("run"), "run", [runs])
    *early, last = ingest(db, rng, sample.table)
    found = changed = 0
    for number in range(100):
        spec = Searches(number, sample).draw()
        result = early[number % len(early)].search(**spec)
        final = pc.field("prompt_time") < result.report["final_until"]
        later = last.search(**spec).table
        reference.assert_same(result.table.filter(final), later.filter(final), spec)
        found += bool(len(later.filter(final)))
        changed += len(later) != len(result)
    assert found >= 20 and changed >= 20


@pytest.mark.parametrize("types_differ", [False, True])
def test_long_scopes_reach_each_node_in_part(make_cluster, types_differ):
    rng = np.random.default_rng(2)
    sample = random_events.dense(rng, 3000)
    db = make_cluster(segment_rows=70).connect()
    snapshot = ingest(db, rng, sample.table)[-1] if types_differ else db.load(sample.table)
    times = np.unique(sample.table["time"].to_numpy())
    runs = sorted(set(sample.table["run"].to_pylist()))
    found = 0
    for number in range(40):
        picked = sample.table.take(rng.integers(3000, size=2000)).select(["run", "event"]).to_pylist()
        scopes = {
            "runs": [int(run) for run in rng.choice(runs[1:], 100)],
            "times": np.sort(rng.choice(times, 200, replace=False)).reshape(-1, 2).tolist(),
            "events": [[row["run"], row["event"]] for row in picked],
        }
        scope = {key: value for bit, (key, value) in enumerate(scopes.items()) if (1 + number % 7) >> bit & 1}
        found += bool(check_search(snapshot, sample.table, Searches(number, sample).draw() | scope))
    assert found >= 10
