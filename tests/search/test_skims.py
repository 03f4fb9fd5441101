"""Searches that share skims. The data is sparse, and many events lie exactly on the limits."""

import itertools

import numpy as np
import pyarrow as pa
import pytest

from tests.counters import total

from . import random_events
from .harness import check_search, seeds
from .random_searches import Searches

MUON = "(flags & 1) != 0"


@pytest.fixture(scope="module")
def check(cluster):
    """Checks a search, and returns whether a skim serves its prompts."""
    sample = random_events.sparse(np.random.default_rng(0), 100_000)
    snapshot = cluster.connect("skims").load(sample.table)

    def check(spec):
        assert len(check_search(snapshot, sample.table, spec)) > 0, spec
        return "skim" in snapshot.explain(**spec)["roles"][0]["layers"]

    return check


def test_limits_on_either_side_of_events(check):
    windows = ["1999999 ns", "2 ms", "2000001 ns"]
    distances = ["distance < 3 m", "distance <= 3 m", "distance <= 1.5 m and dt > 0", "distance <= 3000.5 mm"]
    distances += ["not (distance > 1.5 m)", "distance <= 1 m or dt == 0", "distance != 0"]
    for end, where, prompt in itertools.product(windows, distances, ["energy >= 0", "energy > 0.7"]):
        check({"prompt": prompt, "window": ["0 ns", end], "where": where})


def test_a_search_with_long_looks_tests_only_skims(make_cluster):
    run_rows = 70_000
    sample = random_events.sparse(np.random.default_rng(1), 8 * run_rows)
    table = sample.table
    runs = pa.array(np.arange(len(table)) // run_rows + 1, table["run"].type)
    events = pa.array(np.arange(len(table)), table["event"].type)
    for name, values in [("run", runs), ("event", events)]:
        table = table.set_column(table.schema.get_field_index(name), name, values)
    distances = itertools.cycle(range(1500, 1450, -1))

    def spec():
        return {
            "prompt": "energy > 0.7",
            "delayed": "energy > 0.7",
            "window": ["0 ns", "1 ms"],
            "where": f"distance <= {next(distances)} mm",
            "vetoes": [{"events": MUON, "around": "either", "window": ["-50 ms", "0 ns"]}],
            "near": {"muon": {"events": MUON, "window": ["prompt - 4.5 s", "delayed"]}},
        }

    with make_cluster(nodes=7).connect() as db:
        snapshot = db.load(table)
        assert {role["skim"] for role in snapshot.explain(**spec())["roles"]} == {"skim"}

        assert len(snapshot.search(**spec())) > 0
        assert total(db, "skim_rows_searched") > 0
        assert total(db, "sketch_rows_searched") == total(db, "exact_rows_searched") == 0
        check_search(snapshot, table, spec())
        sample.table = table
        for seed in seeds(10):
            check_search(snapshot, table, Searches(seed, sample).draw(), f"seed {seed}")


def test_lone_events_still_veto_and_make_classes(check):
    """None of these third events need be in the members' skim."""
    pairs = {"window": ["0 ns", "1 ms"], "where": "distance <= 1.5 m"}
    cuts = [MUON, f"not ({MUON})", "flags >= 2", "(flags & 8) == 0", "energy > 2", "not (energy < 2)"]
    for cut, reach, where in itertools.product(
        cuts, ["2 ms", "2000001 ns", "10 ms"], ["3 m", "3000.5 mm", ""]
    ):
        look = {"events": cut, "window": [f"prompt - {reach}", f"delayed + {reach}"]}
        marked = {"events": "energy >= 0", "with": cut, "window": [f"-{reach}", reach]}
        if where:
            look["where"], marked["where"] = f"distance(prompt) <= {where}", f"distance <= {where}"
        check(pairs | {"vetoes": [look]})
        check(pairs | {"near": {"third": look | {"pick": "first", "columns": {"id": "event"}}}})
        check(
            pairs
            | {
                "classes": {"marked": marked},
                "prompt": "marked or module > 0",
                "delayed": "not marked or good",
            }
        )


def test_every_floor_of_the_skims(check):
    """The floors are taken from the data, so try each energy in it."""
    for energy in [*(np.arange(45, 60) / 128).tolist(), *random_events.ENERGIES[:-1]]:
        for cut in [f"energy > {energy}", f"energy >= {energy}", f"not (energy < {energy})"]:
            check({"prompt": cut, "delayed": cut, "window": ["1 ms", "4 ms"]})


def test_a_sweep_over_radii_and_energies_that_events_lie_on(check):
    served = 0
    for radius in range(5000, 19000, 500):
        for cut in [f"r < {radius} mm", f"r <= {radius} mm", f"not (r > {radius} mm)"]:
            served += check({"prompt": f"energy > 0.7 and {cut}"})
    assert served > 0
    for energy in random_events.ENERGIES[:-1]:
        inside = f"energy >= {energy} and r <= 9 m"
        check({"prompt": inside, "delayed": f"energy > {energy}", "window": ["2 s", "4 s"]})


def test_another_position_is_not_taken_for_the_stored_one(db):
    table = random_events.sparse(np.random.default_rng(2), 60_000).table
    rng = np.random.default_rng(3)
    for axis in "xyz":
        table = table.append_column(f"new_{axis}", pa.array(rng.uniform(0, 1000, len(table)).astype("f4")))
    snapshot = db.load(table)
    spec = {
        "prompt": "energy > 0.7",
        "delayed": "energy > 0.7",
        "window": [0, "1 ms"],
        "where": "distance < 1 m",
    }
    assert "a skim holds all pairs" in snapshot.explain(**spec)["roles"][0]["why"]
    moved = spec | {"position": ["new_x", "new_y", "new_z"]}
    assert snapshot.count(**moved) == snapshot.count(**moved, skims=False) > snapshot.count(**spec)
