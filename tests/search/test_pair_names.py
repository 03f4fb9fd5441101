"""Quantities and tables that are about a pair."""

import corrow
import numpy as np
import pytest

from . import random_events
from .harness import check_search

NAMES = {
    "define": {
        "e": "2 * energy",
        "cos": "(delayed.z - prompt.z) / distance",
        "late": "delayed.time - prompt.time > 2 us",
        "score": "odds * prompt.e",
    },
    "tables": {
        "odds": {
            "by": ["dt", "distance"],
            "edges": [["0 us", "2 us", "9 us"], ["0 m", "1.6 m", "3 m"]],
            "values": [[4, 2], [1, 0.5]],
        }
    },
    "window": [0, "8 us"],
}


@pytest.fixture(scope="module")
def loaded(cluster):
    table = random_events.dense(np.random.default_rng(0), 1500, random_events.US).table
    return cluster.connect("pair_names").load(table), table


@pytest.mark.parametrize("shifts", [{}, {"shifts": ["20 us", "50 us"]}])
@pytest.mark.parametrize("where", ["cos > 0.5", "late and score > 3", "odds >= 2 or not late"])
def test_they_give_the_reference_s_rows(loaded, where, shifts):
    assert len(check_search(*loaded, NAMES | shifts | {"where": where})) > 100


def test_they_fill_histograms(loaded):
    snapshot, _ = loaded
    cos = snapshot.search(**NAMES).table["cos"].to_numpy()
    found = snapshot.histogram({"of": "cos", "edges": [-0.9, 0.1, 0.9]}, **NAMES)
    assert found.values().tolist() == np.histogram(cos, [-0.9, 0.1, 0.9])[0].tolist()


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"prompt": "cos > 0"}, "about a pair"),
        ({"where": "prompt.cos > 0"}, "about a pair"),
        ({"classes": {"up": "cos > 0"}}, "about a pair"),
        ({"tables": {"odds": {"by": "prompt.module", "values": {0: 1}}}}, "no keys"),
        ({"define": {"prompt_energy": "dt"}}, "already has a column"),
    ],
)
def test_they_are_refused_elsewhere(loaded, change, message):
    with pytest.raises(corrow.InputError, match=message):
        loaded[0].search(**NAMES | change)
