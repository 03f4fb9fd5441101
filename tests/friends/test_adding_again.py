"""A run that may have been renumbered is added again, and keeps its older values until all have been."""

import warnings
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from corrow import ConflictError, InputError, cli

from tests.waiting import eventually

from .events import RENUMBER, events, scores, values
from .test_expiry import expire

pytestmark = pytest.mark.filterwarnings("ignore:Run .* may have been renumbered")
PENDING = "only some of the values"


def renumbered(db, mine, before, rows=100):
    mine.add_columns([scores(run, before, psd=1.0) for run in (1, 2)], of=db.load([events(1), events(2)]))
    tables = [events(run, rows) for run in (1, 2)]
    return db.reprocess(tables, **RENUMBER)


def numbered(numbers):
    return events(1).set_column(2, "event", pa.array(numbers, pa.uint64()))


@pytest.mark.parametrize("advice", ["all", "nulls", "delete"])
@pytest.mark.parametrize(
    ("before", "named"),
    [([0, 10, 20], [0]), (range(100), [0]), ([0, 10, 20], [0, 30]), ([0, 10, 20], [30])],
    ids=["sparse", "dense", "and a new event", "only a new event"],
)
def test_a_correction_drops_no_other_value(db, mine, before, named, advice):
    first = db.load([events(1), events(2)])
    snapshot, correction = renumbered(db, mine, before), scores(1, named, psd=0.5)
    with pytest.warns(UserWarning, match="Run 1 may have been renumbered"):
        friend = mine.add_columns([correction, scores(2, before, psd=0.5)], of=snapshot, replace=True)
    expire(mine)
    assert values(first, friend, runs=[1]) == {(1, event): 1.0 for event in before}
    assert values(snapshot, friend, runs=[2]) == {(2, event): 0.5 for event in before}
    with pytest.raises(InputError, match=PENDING):
        values(snapshot, friend)
    assert mine.add_columns(correction, of=snapshot, replace=True) == friend

    rest = sorted({*before} - {*named})
    if advice == "delete":
        mine.delete(1, yes=True)
    given = correction if advice == "delete" else scores(1, rest, psd=1.0 if advice == "all" else None)
    friend = mine.add_columns(given, of=snapshot, replace=True)
    kept = {(1, event): 1.0 for event in rest if advice == "all"}
    assert values(snapshot, friend, runs=[1]) == kept | {(1, event): 0.5 for event in named}


@pytest.mark.parametrize("at_once", [False, True], ids=["only the first replaces", "all at once"])
def test_jobs_share_a_renumbered_run(db, mine, at_once):
    mine.add_columns(scores(1, range(100), psd=0.5), of=db.load(events(1)))
    snapshot = db.reprocess(numbered(np.arange(100)[::-1]), trust_numbers=True)

    def job(first):
        own = range(first, 100, 6)
        mine.add_columns(scores(1, own, psd=[*own]), of=snapshot, replace=at_once or first == 0)

    with ThreadPoolExecutor(6 if at_once else 1) as pool:
        list(pool.map(job, range(6)))
    expire(mine)
    assert values(snapshot, mine.dataset) == {(1, event): event for event in range(100)}
    assert [(run["rows"], run["columns"]["psd"]) for run in mine.runs()] == [(100, "int64")]


def test_each_column_of_an_event_must_come_again(db, mine):
    mine.add_columns(scores(1, [0, 10], label=1), of=db.load([events(1), events(2)]))
    snapshot = renumbered(db, mine, [0, 10])
    mine.add_columns(scores(1, [0, 20], psd=0.5, label=2), of=snapshot, replace=True)
    with pytest.raises(InputError, match=PENDING):
        values(snapshot, mine.add_columns(scores(1, [10], psd=0.5), of=snapshot), runs=[1])
    friend = mine.add_columns(scores(1, [10], label=None), of=snapshot)
    assert values(snapshot, friend, "label", runs=[1]) == {(1, 0): 2, (1, 20): 2}


def test_a_run_is_renumbered_again_before_all_its_values_have_come(db, mine):
    second = renumbered(db, mine, [0, 10])
    mine.add_columns(scores(1, [0, 20], psd=0.5), of=second, replace=True)
    third = db.reprocess(
        events(1), set=["energy = energy * 1.02", "saved_time = time + 1 ns"], trust_numbers=True
    )
    friend = mine.add_columns(scores(1, [0, 10], psd=0.25), of=third, replace=True)
    for snapshot in second, third:
        with pytest.raises(InputError, match=PENDING):
            values(snapshot, friend, runs=[1])
    friend = mine.add_columns(scores(1, [20], psd=0.25), of=third)
    assert values(third, friend, runs=[1]) == {(1, event): 0.25 for event in (0, 10, 20)}


def test_a_correction_to_the_older_version_is_not_passed_over(db, mine):
    first = db.load([events(1), events(2)])
    mine.add_columns(scores(1, [0], psd=0.5), of=renumbered(db, mine, [0, 10]), replace=True)
    with pytest.raises(InputError, match=PENDING):
        values(first, mine.add_columns(scores(1, [10], psd=0.25), of=first, replace=True))
    assert values(first, mine.revert(1, 1), runs=[1]) == {(1, 0): 1.0, (1, 10): 1.0}


@pytest.mark.parametrize(
    ("before", "rows", "after"),
    [([0, 10], 100, [0, 10]), ([0, 10], 100, [0, 5, 10]), (range(100), 90, range(90))],
    ids=["the same", "more", "a shorter run"],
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
    snapshot = db.reprocess(events(1), **RENUMBER)
    friend = mine.add_columns(scores(1, [0], psd=0.5), of=snapshot, replace=True)
    assert values(snapshot, friend) == {(1, 0): 0.5}


@pytest.mark.parametrize("shift", [30, 1000])
def test_values_whose_numbers_are_gone_stay_until_every_event_is_named(db, mine, shift):
    first = db.load(events(1))
    mine.add_columns(scores(1, [10, 60], psd=1.0), of=first)
    snapshot = db.reprocess(numbered(np.arange(100) + shift), trust_numbers=True)
    with pytest.warns(UserWarning, match="until every event of the run is given"):
        friend = mine.add_columns(scores(1, [shift + 30], psd=0.5), of=snapshot, replace=True)
    assert values(first, friend) == {(1, 10): 1.0, (1, 60): 1.0}
    with pytest.raises(InputError, match=PENDING):
        values(snapshot, friend)
    friend = mine.add_columns(scores(1, range(shift, shift + 100), psd=None), of=snapshot)
    assert values(snapshot, friend) == {(1, shift + 30): 0.5}


def test_a_correction_under_a_new_number_drops_no_other_value(db, mine):
    first = db.load(events(1))
    mine.add_columns(scores(1, [10, 60], psd=1.0), of=first)
    snapshot = db.reprocess(numbered(np.arange(100) + 1), trust_numbers=True)
    friend = mine.add_columns(scores(1, [11], psd=0.5), of=snapshot, replace=True)
    assert values(first, friend) == {(1, 10): 1.0, (1, 60): 1.0}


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
