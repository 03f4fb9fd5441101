"""A run whose values can't stay is added anew, but never by a call that may be meant to keep some."""

import warnings

import pytest
from corrow import ConflictError, InputError, cli

from tests.waiting import eventually

from .events import events, scores, values


def renumbered(db, mine, before, rows=100):
    mine.add_columns([scores(run, before, psd=1.0) for run in (1, 2)], of=db.load([events(1), events(2)]))
    tables = [events(run, rows) for run in (1, 2)]
    return db.reprocess(tables, set=["energy = energy * 1.01"], trust_numbers=True)


@pytest.mark.parametrize("advice", ["all", "nulls", "delete"])
@pytest.mark.parametrize("before", [[0, 10, 20], range(100)], ids=["sparse", "dense"])
def test_a_correction_drops_no_other_value(db, mine, before, advice):
    snapshot = renumbered(db, mine, before)
    saved, correction = mine.snapshot(), scores(1, [0], psd=0.5)
    with pytest.raises(InputError, match=f"the {len(before) - 1} events whose values this call would drop"):
        mine.add_columns([correction, scores(2, before, psd=0.5)], of=snapshot, replace=True)
    assert mine.snapshot() == saved

    rest = {"all": [1.0], "nulls": [None], "delete": []}[advice] * (len(before) - 1)
    if advice == "delete":
        mine.delete(1, yes=True)
    given = dict(zip(before, [0.5, *rest], strict=False))
    friend = mine.add_columns(scores(1, given, psd=[*given.values()]), of=snapshot, replace=True)
    assert values(snapshot, friend, runs=[1]) == {(1, event): psd for event, psd in given.items() if psd}


@pytest.mark.parametrize(
    ("before", "rows", "after"),
    [([0, 10], 100, [0, 10]), ([0, 10], 100, [0, 5, 10]), (range(100), 90, range(90)), ([0, 95], 90, [0])],
    ids=["the same", "more", "a shorter run", "a candidate is gone"],
)
def test_all_values_are_added_again_without_a_word(db, mine, before, rows, after):
    snapshot = renumbered(db, mine, before, rows)
    with warnings.catch_warnings(action="error"):
        friend = mine.add_columns(scores(1, after, psd=0.5), of=snapshot, replace=True)
    assert values(snapshot, friend, runs=[1]) == {(1, event): 0.5 for event in after}


def test_an_erased_value_need_not_be_given_again(db, mine):
    snapshot = db.load(events(1))
    mine.add_columns(scores(1, [0, 10], psd=1.0), of=snapshot)
    mine.add_columns(scores(1, [10], psd=None), of=snapshot, replace=True)
    snapshot = db.reprocess(events(1), set=["energy = energy * 1.01"], trust_numbers=True)
    friend = mine.add_columns(scores(1, [0], psd=0.5), of=snapshot, replace=True)
    assert values(snapshot, friend) == {(1, 0): 0.5}


def test_new_candidates_take_the_place_of_the_old_and_it_is_said(db, mine):
    snapshot = renumbered(db, mine, [0, 10, 20])
    candidates = [scores(1, [0, 30], psd=0.5), scores(2, [10], psd=0.5)]
    with pytest.warns(UserWarning, match="Run 1 and 1 more .* 4 other events were dropped"):
        friend = mine.add_columns(candidates, of=snapshot, replace=True)
    assert set(values(snapshot, friend)) == {(1, 0), (1, 30), (2, 10)}


def test_a_run_that_is_written_off_is_added_again(make_cluster):
    cluster = make_cluster()
    db, mine = cluster.connect(), cluster.connect("mine")
    snapshot = db.load([events(1), events(2)])
    for numbers in (range(20), range(20, 50)):
        mine.add_columns([scores(run, numbers, psd=1.0) for run in (1, 2)], of=snapshot)
    cluster.down()
    for node in cluster.nodes:
        (node.data / "objects").rename(node.folder / "away")
        (node.data / "objects").mkdir()
    cluster.start()
    db, mine = cluster.connect(), cluster.connect("mine")

    def is_written_off():
        cli.run(["--config", str(cluster.config), "write-off"])
        return all(len(list(each.snapshot().losses())) == 2 for each in (db, mine))

    eventually(is_written_off)
    snapshot = db.reprocess([events(1), events(2)])
    with pytest.raises(ConflictError, match="add all its values again"):
        mine.add_columns(scores(1, [0], psd=0.5), of=snapshot, replace=True)
    mine.add_columns(scores(1, [99], psd=0.5), of=snapshot)
    with pytest.raises(ConflictError, match="add all its values again"):
        mine.add_columns(scores(1, range(60), psd=0.5), of=snapshot, replace=True)
    mine.add_columns(scores(1, [*range(50), 99], psd=0.5), of=snapshot, replace=True)
    mine.delete(2, yes=True)
    friend = mine.add_columns(scores(2, [0], psd=0.5), of=snapshot)
    assert values(snapshot, friend) == {(1, event): 0.5 for event in [*range(50), 99]} | {(2, 0): 0.5}
