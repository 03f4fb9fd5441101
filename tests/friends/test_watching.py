"""A watch whose friend is named without a snapshot."""

import warnings

import corrow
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


@pytest.mark.parametrize("deletes", [False, True])
def test_a_new_pair_comes_late(db, mine, watch, deletes):
    if deletes:
        mine.delete(3, yes=True)
    mine.add_columns(scores(3, [0, 10, 20], psd=1.0), of=db.load(events(4, 30)))
    assert look(watch) == [(3, 20)]


def test_a_veto_sees_new_values_in_a_run_that_ended_before_the_watch(db, mine):
    mine.add_columns(scores(0, [29], tagged=True), of=db.load([events(0, 30), events(1, 30)]))
    veto = {"events": "tagged", "window": ["prompt - 1 h", "prompt"]}
    watch = db.watch(**PAIRS, vetoes=[veto], friends=[mine.dataset])
    snapshot = db.load(events(2, 30))
    assert look(watch) == []
    mine.add_columns(scores(0, [29], tagged=False), of=snapshot, replace=True)
    db.load(events(9, 5))
    assert look(watch) == [(2, 0), (2, 10), (2, 20), (9, 0)]


@pytest.mark.parametrize("source", ["result", "file", "snapshot", "text"])
def test_values_that_came_after_a_search_are_seen_from_its_final_until(db, mine, source, tmp_path):
    snapshot = db.load(events(0, 30))
    mine.add_columns(scores(0, [0], psd=1.0), of=snapshot)
    search = PAIRS | {"prompt": "energy > 3 and psd > 0.5", "friends": [mine.dataset]}
    snapshot.save(tmp_path / "pairs.parquet", **search)
    since = {
        "result": snapshot.search(**search).final_until,
        "file": corrow.read_result(tmp_path / "pairs.parquet").final_until,
        "snapshot": snapshot.final_until(**search),
        "text": snapshot.final_until(**search).to_text(),
    }[source]
    mine.add_columns(scores(0, [10], psd=1.0), of=db.load(events(1, 30)))
    assert look(db.watch(since, **search)) == [(0, 10)]
