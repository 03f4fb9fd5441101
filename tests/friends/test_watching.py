"""A watch whose friend is named without a snapshot."""

import warnings

import pytest

from tests.friends.events import PAIRS, events, scores


def look(watch):
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        table = next(watch).table
    return list(zip(table["prompt_run"].to_pylist(), table["prompt_event"].to_pylist(), strict=True))


@pytest.fixture
def mine(cluster, db):
    with cluster.connect(f"{db.dataset}.psd") as friend:
        yield friend


@pytest.fixture
def watch(db, mine):
    """It began after run 1, and has given the pairs of runs 2 and 3."""
    mine.add_columns(scores(0, [0], psd=1.0), of=db.load([events(0, 30), events(1, 30)]))
    watch = db.watch(**PAIRS | {"prompt": "energy > 3 and psd > 0.5", "friends": [mine.dataset]})
    snapshot = db.load([events(2, 30), events(3, 30)])
    mine.add_columns([scores(run, [0, 10], psd=1.0) for run in (2, 3)], of=snapshot)
    assert look(watch) == [(2, 0), (2, 10), (3, 0), (3, 10)]
    return watch


def test_a_pair_whose_own_values_change_comes_again_with_a_warning(db, mine, watch):
    mine.add_columns(scores(2, [5], psd=1.0), of=db.load(events(4, 30)))
    assert look(watch) == []
    mine.add_columns(scores(3, [11], psd=1.0), of=db.load(events(5, 30)))
    with pytest.warns(UserWarning, match="are void"):
        assert next(watch).table["delayed_psd"].to_pylist() == [1.0]


@pytest.mark.parametrize("backfills", [False, True], ids=["control", "backfill"])
@pytest.mark.parametrize("deed", ["calibrate", "trust_numbers", "delete"])
def test_changes_behind_the_watch_do_not_show(db, mine, watch, deed, backfills):
    if deed == "delete":
        db.delete(2, yes=True)
    else:
        db.reprocess(events(2, 30), set=["energy = energy * 1.01"], trust_numbers=deed == "trust_numbers")
    snapshot = db.load(events(4, 30))
    if backfills:
        mine.add_columns(scores(0, [5], psd=1.0), of=snapshot)
    assert look(watch) == []


@pytest.mark.parametrize(
    "deletes",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(reason="its version is 1 again", raises=AssertionError, strict=True)
        ),
    ],
)
def test_a_new_pair_comes_late(db, mine, watch, deletes):
    if deletes:
        mine.delete(3, yes=True)
    mine.add_columns(scores(3, [0, 10, 20], psd=1.0), of=db.load(events(4, 30)))
    assert look(watch) == [(3, 20)]
