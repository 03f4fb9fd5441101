"""Random searches with tables, quantities, multiplicities and sums give the reference's answer."""

import numpy as np
import pytest

from tests import reference
from tests.reference.expression import evaluate, exact_sum, real
from tests.reference.tables import edges_passed

from . import random_events
from .harness import check_search, ingest, seeds
from .random_quantities import QuantitySearches


def check_weights(found, expected, axes, weight):
    scope, shape = expected.scope(), [len(axis["edges"]) + 1 for axis in axes]
    cells = np.ravel_multi_index(
        [edges_passed(axis["edges"], evaluate(axis["of"], scope)) for axis in axes], shape
    )
    weights = real(evaluate(weight, scope))
    for got, terms in [(found.values(flow=True), weights), (found.variances(flow=True), weights * weights)]:
        sums = [exact_sum(terms[cells == cell]) for cell in range(got.size)]
        np.testing.assert_array_equal(got.ravel(), sums, f"{axes} {weight} {expected.spec}")


def check_drawn(snapshot, sample, seed, change=lambda _searches, spec: spec):
    """Returns whether the search found something."""
    searches = QuantitySearches(seed, sample)
    spec = change(searches, searches.draw())
    expected = check_search(snapshot, sample.table, spec, f"seed {seed}")
    axes, weight = searches.histogram()
    check_weights(snapshot.histogram(axes, weight=weight, **spec), expected, axes, weight)
    return bool(expected)


@pytest.mark.parametrize("segment_rows", [1, 3, 50, 4_194_304])
def test_dense_events(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    for seed in seeds(3):
        rng = np.random.default_rng([segment_rows, seed])
        sample = random_events.dense(rng, min(400, 100 * segment_rows))
        snapshot = ingest(cluster.connect(f"seed-{seed}"), rng, sample.table)[-1]
        assert sum(check_drawn(snapshot, sample, f"{segment_rows} {seed} {n}") for n in range(40)) >= 10


@pytest.mark.parametrize("segment_rows", [5, 4_194_304])
def test_with_shifts(make_cluster, segment_rows):
    sample = random_events.dense(np.random.default_rng(segment_rows), 300)
    snapshot = make_cluster(segment_rows=segment_rows).connect().load(sample.table)

    def shifted(searches, spec):
        return spec | {"shifts": searches.shifts()} if "window" in spec else spec

    assert sum(check_drawn(snapshot, sample, f"shifts {segment_rows} {n}", shifted) for n in seeds(80)) >= 20


@pytest.mark.parametrize("segment_rows", [6_000, 4_194_304])
def test_each_calibration_meets_the_skims_of_the_last(make_cluster, segment_rows):
    """The same cuts and the same names, with other content."""
    sample = random_events.sparse(np.random.default_rng(segment_rows), 20_000)
    snapshot = make_cluster(segment_rows=segment_rows).connect().load(sample.table)
    found = 0
    for seed in seeds(25):
        for turn in range(3):

            def recalibrated(searches, spec, turn=turn):
                searches.random.seed(turn)
                return spec | {"tables": searches.tables()}

            found += check_drawn(snapshot, sample, seed, recalibrated)
    assert found >= 20


def test_a_sweep_over_calibrations_gives_the_single_answers(make_cluster):
    sample = random_events.dense(np.random.default_rng(0), 400)
    snapshot = make_cluster(segment_rows=50).connect().load(sample.table)
    found = 0
    for seed in seeds(30):
        searches = QuantitySearches(f"sweep {seed}", sample)
        spec = searches.draw()
        changes = [
            {"tables": searches.tables()},
            {"define": spec["define"] | {"twice": "3 * e", "low": "e < 4"}},
        ]
        changes += [
            {"prompt": cut} for cut in ["e > 1", "e > 2", "energy * 1.5 > 2", "energy * 2 > 2", "not e < 2"]
        ]
        classes = spec.get("classes", {}).items()
        changes.append(
            {"classes": {name: each | {"at_least": 4} if "with" in each else each for name, each in classes}}
        )
        variants = [spec | change for change in changes]
        counts = snapshot.sweep(variants)
        assert counts == [len(reference.Pairs(sample.table, variant)) for variant in variants], spec
        found += len(set(counts)) > 1
        axes, weight = searches.histogram()
        for variant, swept in zip(
            variants, snapshot.sweep(variants, output="histogram", axes=axes, weight=weight), strict=True
        ):
            check_weights(swept, reference.Pairs(sample.table, variant), axes, weight)
    assert found >= 10


@pytest.mark.parametrize("segment_rows", [700, 4_194_304])
def test_sums_picks_and_multiplicities_in_a_burst(make_cluster, segment_rows):
    """Windows this full are worked out from running sums and a tree."""
    sample = random_events.burst(np.random.default_rng(segment_rows), 2500)
    snapshot = make_cluster(segment_rows=segment_rows).connect().load(sample.table)

    def crowded(searches, spec):
        near = searches.near() | {
            "events": "energy < 100 or flags",
            "window": ["-300 us", searches.pick(0, "90 us")],
        }
        near |= {"around": searches.pick("either", "both", *searches.members), "where": ""}
        many = {
            "with": "energy > 1",
            "window": ["-100 us", "100 us"],
            "at_least": searches.pick(90, 120, 130),
        }
        many["where"] = searches.pick("", "", "distance < 25 m")
        kept = {key: spec[key] for key in ("tables", "define")}
        pairs = {"window": [0, "1 us"]} if "delayed" in searches.members else {}
        return kept | pairs | {"classes": {"many": many}, "prompt": "many or flags", "near": {"one": near}}

    assert all(check_drawn(snapshot, sample, seed, crowded) for seed in seeds(12))
