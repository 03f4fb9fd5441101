"""A column that only some runs have."""

import corrow
import numpy as np
import pytest

from .random_events import EPOCH

SECOND = 10**9
SEARCH = {
    "prompt": "2.5 < energy < 12 and psd < 0.5",
    "delayed": "energy < 2.5",
    "window": ["0 ns", "1 ms"],
    "runs": [2],
    "vetoes": [{"events": "energy > 100", "around": "prompt", "window": ["-3 s", "0 ns"]}],
}


def run_of(number, **more):
    """Pairs at 1 s and 5 s, and a muon at 9 s in the first run. Runs start every 10 s."""
    times = EPOCH + np.array([0, 0, 4, 4, 8]) * SECOND + number * 10 * SECOND + [0, 200_000, 0, 200_000, 0]
    energies = [4, 2.2, 4, 2.2, 500 if number == 1 else 20]
    return {"run": [number] * 5, "event": np.arange(5), "time": times, "energy": energies} | more


def test_a_cut_on_the_prompt_needs_no_column_outside_the_scope(db):
    snapshot = db.load([run_of(1), run_of(2, psd=[0.1] * 5)])
    found = snapshot.search(**SEARCH)
    assert snapshot.count(**SEARCH) == 1
    assert found.table["prompt_event"].to_pylist() == [2]


@pytest.mark.parametrize(
    "change",
    [
        {"runs": [1, 2]},
        {"delayed": "energy < 2.5 and psd < 0.5"},
        {"vetoes": [{"events": "psd > 0.5", "around": "prompt", "window": ["-3 s", "0 ns"]}]},
    ],
)
def test_a_run_that_a_cut_may_be_put_to_needs_its_column(db, change):
    snapshot = db.load([run_of(1), run_of(2, psd=[0.1] * 5)])
    with pytest.raises(corrow.InputError, match="run 1 has no column `psd`"):
        snapshot.count(**SEARCH | change)
