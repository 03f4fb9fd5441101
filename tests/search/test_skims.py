"""Cuts just inside and just outside each skim's guarantee, on data sparse enough that skims serve."""

import itertools

import numpy as np
import pytest

from . import random_events
from .harness import check_search

MUON = "(flags & 1) != 0"


@pytest.fixture(scope="module")
def check(cluster):
    """Checks a search, and returns the skim that served each role."""
    sample = random_events.sparse(np.random.default_rng(0), 100_000)
    snapshot = cluster.connect("skims").load(sample.table)

    def check(spec):
        assert len(check_search(snapshot, sample.table, spec)) > 0, spec
        return {role["role"]: role["skim"] for role in snapshot.explain(**spec)["roles"]}

    return check


def test_limits_of_the_neighbour_skim(check):
    windows = {"1999999 ns": True, "2 ms": True, "2000001 ns": False}
    distances = dict.fromkeys(["distance < 3 m", "distance <= 3 m", "distance <= 1.5 m and dt > 0"], True)
    distances |= dict.fromkeys(
        ["distance <= 3000.5 mm", "not (distance > 1.5 m)", "distance <= 1 m or dt == 0", "distance != 0"],
        False,
    )
    for end, where, prompt in itertools.product(windows, distances, ["energy >= 0", "energy > 0.7"]):
        skims = check({"prompt": prompt, "window": ["0 ns", end], "where": where})
        assert ("neighbours" in (skims["prompt"] or "")) == (windows[end] and distances[where]), (end, where)


def test_the_smallest_skim_that_holds_every_pair_serves(check):
    pairs = {"prompt": "energy > 0.7", "delayed": "energy > 0.7", "window": ["0 ns", "2 ms"]}
    pairs["vetoes"] = [{"name": "muon", "events": MUON, "window": ["prompt - 50 ms", "prompt"]}]
    for change, skim in [
        ({"where": "distance <= 1.6 m"}, "close neighbours"),
        ({"where": "distance <= 1600.5 mm"}, "high-band neighbours"),
        ({"where": "distance <= 1.6 m", "delayed": "energy >= 0"}, "neighbours"),
    ]:
        skims = check(pairs | change)
        assert skims["prompt"] == skim
        assert "flagged" in skims.values()


def test_lone_events_still_veto_and_make_classes(check):
    """None of these third events need be in the neighbour skim that serves the pair."""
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


def test_every_floor_of_the_energy_band(check):
    """The floor is taken from the data, so try each energy in it."""
    for energy in [*(np.arange(45, 60) / 128).tolist(), *random_events.ENERGIES[:-1]]:
        for cut in [f"energy > {energy}", f"energy >= {energy}", f"not (energy < {energy})"]:
            check({"prompt": cut, "delayed": cut, "window": ["1 ms", "4 ms"]})


def test_limits_of_the_core_skim(check):
    """They are taken from the data, so try many. Events lie exactly on these radii and energies."""
    served = set()
    for radius in range(5000, 19000, 500):
        for cut in [f"r < {radius} mm", f"r <= {radius} mm", f"not (r > {radius} mm)"]:
            served.add((cut.startswith("not"), check({"prompt": f"energy > 0.7 and {cut}"})["prompt"]))
    assert served == {(False, "core"), (False, None), (True, None)}
    for energy in random_events.ENERGIES[:-1]:
        inside = f"energy >= {energy} and r <= 9 m"
        check({"prompt": inside, "delayed": f"energy > {energy}", "window": ["2 s", "4 s"]})
