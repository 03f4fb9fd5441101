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


PLACES = {"x": [0.0, 100, 0, 5000, 0], "y": [0.0] * 5, "z": [0.0] * 5}
CLOSE = {"delayed": "energy < 3 and r < 9 m", "window": ["0 ns", "3 s"], "where": "distance < 1 m"}


@pytest.fixture
def with_pulser(db):
    """Run 2 has no positions."""
    return db.load([run_of(1, **PLACES), run_of(2), run_of(3, **PLACES)])


@pytest.mark.parametrize(
    "scope",
    [
        {"runs": [1, 3], "scope_of": "both"},
        {"times": [[EPOCH, EPOCH + 19 * SECOND], [EPOCH + 29 * SECOND, 2 * EPOCH]], "scope_of": "both"},
        {"good_runs": {"1": None, "3": None}},
        {"quality": {"off": [{"runs": [2]}]}},
    ],
)
def test_a_run_without_members_needs_no_column_of_theirs(with_pulser, scope):
    search = (
        CLOSE | scope | {"vetoes": [{"events": "energy > 900", "around": "either", "window": [0, "3 s"]}]}
    )
    for skims in True, False:
        assert with_pulser.search(**search, skims=skims).table["delayed_event"].to_pylist() == [1, 1]
    assert with_pulser.why([[1, 0], [1, 4]], **search)["selected"].to_pylist() == [True, False]
    search["vetoes"][0]["where"] = "distance(member) < 1 m"
    with pytest.raises(corrow.InputError, match="run 2 has no column `x`"):
        with_pulser.count(**search)


def test_a_run_that_may_have_delayed_events_needs_their_columns(with_pulser):
    for scope in {"runs": [1]}, {"prompt_times": [[EPOCH, EPOCH + 19 * SECOND]], "scope_of": "both"}:
        with pytest.raises(corrow.InputError, match="run 2 has no column `x`"):
            with_pulser.count(**CLOSE | scope)
