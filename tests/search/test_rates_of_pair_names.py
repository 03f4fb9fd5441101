"""A name for something about a pair changes no rate."""

import numpy as np
import pytest

from tests.declarations import Declared

from .known_detectors import nanoseconds

COS = "(delayed.z - prompt.z) / distance"
OF_EVENTS = {
    "define": {"e": "energy * gain", "side": "module % 2"},
    "tables": {"gain": {"by": "module", "values": {0: 1.0, 1: 1.01, 2: 0.99}}},
    "classes": {"muon": "e > 50", "after": {"with": "muon", "window": ["-1 ms", "-1 ns"], "where": "dt < 0"}},
    "prompt": "5 < e < 10 and not after",
    "delayed": "1 < e < 3",
    "window": ["99 us", "101 us"],
}
CLOSE = {"by": ["prompt.e", "distance"], "edges": [[0, 20], ["0 m", "5 m", "50 m"]], "values": [[1, 0]]}
NAMED = OF_EVENTS | {
    "define": OF_EVENTS["define"] | {"cos": COS, "ahead": "cos * close > 0"},
    "tables": OF_EVENTS["tables"] | {"close": CLOSE},
    "where": "ahead",
}
WRITTEN_OUT = OF_EVENTS | {"where": f"{COS} > 0 and distance < 5 m"}
LONG = {"window": ["0 ns", "20 ms"]}
MUONS = {"events": "muon", "window": ["prompt - 5 ms", "prompt"]}


@pytest.fixture(scope="module")
def snapshot(cluster):
    rng = np.random.default_rng(0)
    prompts, singles, muons = (rng.uniform(0, 100, count) for count in (2000, 10_000, 300))
    t = np.r_[prompts, prompts + 1e-4, singles, muons]
    events = {
        "time": nanoseconds(t),
        "energy": np.repeat([6, 2, 0.5, 100], [2000, 2000, 10_000, 300]),
        "module": rng.integers(3, size=len(t)),
        **{axis: rng.uniform(-5e3, 5e3, len(t)) for axis in "xyz"},
    }
    loaded = cluster.connect("rates_of_pair_names").load(events, set=["run = 1", "event = row"])
    return Declared(loaded, parts={"module": [0, 1, 2]})


@pytest.mark.parametrize(
    "more",
    [
        {"by": "module"},
        {"by": "side", "per": "1 min"},
        {"shifts": ["1 s"], "scope_of": "both", "window": ["0 ns", "5 ms"], "prompt": "5 < e < 10"},
        LONG,
        LONG | {"vetoes": [MUONS], "by": "module"},
        LONG | {"near": {"mu": MUONS | {"columns": {"gap": "dt(delayed)"}}}},
    ],
)
def test_the_rates_are_those_of_the_names_written_out(snapshot, more):
    rates = snapshot.rates(**NAMED | more).to_pylist()
    assert rates == snapshot.rates(**WRITTEN_OUT | more).to_pylist()
    assert sum(row["count"] for row in rates) > 10


def test_each_search_of_a_sweep_may_have_names_of_its_own(snapshot):
    plain = {"define": None, "tables": None, "classes": None, "where": None}
    plain |= {"prompt": "energy > 5", "delayed": "energy < 3"}
    searches = [each | LONG for each in (NAMED, plain, WRITTEN_OUT)]
    assert snapshot.sweep(searches, output="rates") == [snapshot.rates(**each) for each in searches]
