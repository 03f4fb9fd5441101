"""Shifted searches give the reference's answer, and count over exposure gives the rate of accidentals."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from corrow import InputError, read_search

from tests.declarations import STEADY, settled

from . import random_events
from .harness import check_search, ingest, seeds
from .random_events import EPOCH, MS, SECOND, US
from .random_quantities import QuantitySearches
from .random_searches import Searches


def draw_shifted(searches):
    while "window" not in (spec := searches.draw()):
        pass
    spec |= {"shifts": searches.shifts()}
    return spec | ({"scope_of": "both"} if "events" not in spec and len(spec) % 2 else {})


@pytest.mark.parametrize("segment_rows", [1, 7, 4_194_304])
def test_dense_events(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    for seed in seeds(4):
        rng = np.random.default_rng([segment_rows, seed])
        # Steps of seconds put the shifts far apart.
        sample = random_events.dense(rng, min(300, 100 * segment_rows), 4 * SECOND if seed % 2 else None)
        snapshots = ingest(cluster.connect(f"seed-{seed}"), rng, sample.table)
        specs = [draw_shifted(Searches(f"shifts {segment_rows} {seed} {n}", sample)) for n in range(30)]
        found = [
            check_search(snapshots[0 if n % 4 == 0 else -1], sample.table, spec)
            for n, spec in enumerate(specs)
        ]
        assert sum(map(bool, found)) >= 5


def test_sparse_events_with_skims(make_cluster):
    rng = np.random.default_rng(0)
    sample = random_events.sparse(rng, 40_000)
    snapshot = make_cluster(segment_rows=9_000).connect().load(sample.table)
    skimmed = 0
    for seed in seeds(40):
        spec = draw_shifted(Searches(f"sparse shifts {seed}", sample))
        spec |= {member: f"energy > 0.6 and ({spec.get(member, 'true')})" for member in ["prompt", "delayed"]}
        found = check_search(snapshot, sample.table, spec)
        skimmed += bool(found) and snapshot.explain(**spec)["roles"][0]["skim"] == "skim"
    assert skimmed >= 5


def test_searches_with_tables_and_sums(make_cluster):
    sample = random_events.dense(np.random.default_rng(0), 300)
    snapshot = make_cluster(segment_rows=20).connect().load(sample.table)
    specs = [draw_shifted(QuantitySearches(f"shifts {seed}", sample)) for seed in seeds(60)]
    assert sum(bool(check_search(snapshot, sample.table, spec)) for spec in specs) >= 10


def test_pages_end_anywhere_among_overlapping_windows(db):
    sample = random_events.dense(np.random.default_rng(0), 1500, step=1)
    spec = {"window": [0, 60], "shifts": {"from": 0, "step": 2, "count": 40}, "where": "dt != 7 ns"}
    assert len(check_search(db.load(sample.table), sample.table, spec)) > 1_000_000


def muons_and_singles(rng, seconds):
    """Singles pair only by chance. Each muon is followed by three neutrons, which pass both energy cuts."""
    muons = rng.integers(seconds * SECOND, size=100 * seconds)
    neutrons = np.repeat(muons, 3) + rng.integers(1, 300 * US, 3 * len(muons))
    singles = rng.integers(seconds * SECOND, size=300 * seconds)
    time = np.concatenate([muons, neutrons, singles])
    kind = np.repeat([0, 1, 2], [len(muons), len(neutrons), len(singles)])
    columns = {"time": EPOCH + time, "run": np.ones(len(time), np.uint32), "event": np.arange(len(time))}
    columns["energy"] = np.choose(kind, [100, 2.2, rng.uniform(1, 3, len(time))])
    columns["flags"] = np.where(kind == 0, np.where(rng.random(len(time)) < 0.003, 9, 1), 0)
    columns |= {axis: rng.uniform(-300, 300, len(time)) for axis in "xyz"}
    return pa.table(columns).filter(time < seconds * SECOND)


def test_count_over_exposure_is_the_rate_of_the_true_accidentals(db):
    seconds = 2000
    snapshot = db.load(
        muons_and_singles(np.random.default_rng(0), seconds), live=[[EPOCH, EPOCH + seconds * SECOND]]
    )
    search = read_search(Path(__file__).parents[2] / "examples/daya-bay-h.toml")
    # Its vetoes are measured from the delayed event, but on time they remove the prompt neutrons too.
    # Those are over half of all prompts, so a shifted search that kept them would give twice the rate.
    shifts = {"from": "2 s", "step": 2 * MS, "count": 1000}

    def rate(**more):
        count = snapshot.count(**search, **more)
        live, _ = settled(snapshot.live_time, search | more | {"dt": "80 us", "quality": STEADY})
        return count / pc.sum(live["live"]).as_py(), count

    (true, count), (estimate, _) = rate(), rate(shifts=shifts)
    assert count > 3000
    assert estimate == pytest.approx(true, rel=4 / count**0.5)


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"shifts": []}, "one or more times"),
        ({"shifts": "2 s"}, "a list"),
        ({"shifts": ["1 s", "-1 s"]}, r"shifts\[1\].*negative"),
        ({"shifts": ["1 s", "1000 ms"]}, "twice"),
        ({"shifts": ["1 m"]}, r"shifts\[0\]"),
        ({"shifts": {"from": "1 s", "step": 0, "count": 5}}, "step.*above 0"),
        ({"shifts": {"from": "1 s", "step": "1 s"}}, "count"),
        ({"shifts": {"from": 0, "step": "1000 d", "count": 100}}, "36 years"),
        ({"shifts": ["1 s"], "window": None}, "single events"),
    ],
)
def test_bad_shifts_are_refused(db, change, cause):
    snapshot = db.load(pa.table({"time": [EPOCH], "run": [1], "event": [1]}))
    with pytest.raises(InputError, match=cause):
        snapshot.count(**{"window": [0, MS]} | change)
