"""A friend's value and a raw record stay with their event, whatever becomes of its run."""

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError

from .events import MS, START

TIMES = list(range(0, 400, 10))


def table_of(marks, record=None, shift=0, **more):
    """`marks` has each event's mark by its number. That is its energy, and its first time in ms."""
    own = np.array(list(marks.values()))
    columns = {
        "run": 0 * own + 1,
        "event": list(marks),
        "time": START + own * MS + shift,
        "energy": 1.0 * own,
    }
    if record:
        columns["raw"] = pa.array(map(record, marks.values()), pa.binary())
    return pa.table(columns | more)


def in_order(marks, record=None, shift=0, **more):
    return table_of(dict(enumerate(marks)), record, shift, **more)


def each_its_own(mark):
    return b"record %d" % mark


def only_the_first(rest):
    return lambda mark: each_its_own(mark) if mark < 50 else rest


def copy_energy(mine, snapshot, **options):
    table = snapshot.search().table
    copy = {"run": table["prompt_run"], "event": table["prompt_event"], "copy": table["prompt_energy"]}
    return mine.add_columns(copy, of=snapshot, **options)


def followed(snapshot, friend):
    """The marks of the events that have a value, which must be their own; or None if that is refused."""
    try:
        rows = snapshot.search(prompt="not isnan(copy)", friends=[friend]).table.to_pydict()
    except InputError as error:
        assert "renumbered" in str(error)
        return None
    assert rows["prompt_copy"] == rows["prompt_energy"]
    return set(rows["prompt_copy"])


@pytest.mark.parametrize("expires", [False, True])
@pytest.mark.parametrize("loss", ["revert", "trim"])
def test_a_number_that_is_used_again_gets_no_old_value(db, mine, loss, expires):
    early = copy_energy(mine, db.load(in_order(TIMES)))
    late = copy_energy(mine, db.reprocess(in_order([*TIMES, 505])))
    db.revert(1, 1) if loss == "revert" else db.trim(1, START + 500 * MS)
    if expires:
        db.expire(0, yes=True)
    snapshot = db.reprocess(in_order([*TIMES, 55]), trust_numbers=True)
    assert followed(snapshot, late) is None
    # After the trim, no version that has just the first one's events is known to lie within this one.
    assert followed(snapshot, early) == (set(TIMES) if loss == "revert" else None)
    with pytest.raises(InputError, match="renumbered"):
        mine.add_columns({"run": [1], "event": [0], "other": [1]}, of=snapshot)
    assert followed(snapshot, copy_energy(mine, snapshot, replace=True)) == {*TIMES, 55}


@pytest.mark.parametrize("record", [None, each_its_own])
def test_trimmed_events_get_their_values_back_once_the_owner_vouches(db, mine, record):
    friend = copy_energy(mine, db.load(in_order(TIMES, record)))
    db.trim(1, START + 300 * MS)
    assert followed(snapshot := db.reprocess(in_order(TIMES, weight=TIMES)), friend) is None
    for wrong, cause in [({}, "either"), ({"since": 4}, "no version 4"), ({"key": "modul"}, "no column")]:
        with pytest.raises(InputError, match=cause):
            db.vouch(1, **wrong)
    assert db.vouch(1, since=1) == []
    assert followed(snapshot, friend) == set(TIMES)


@pytest.mark.parametrize("record", [each_its_own, only_the_first(None), only_the_first(b"")])
def test_records_do_not_stand_in_for_saved_times(db, mine, record):
    first = db.load(in_order(TIMES, record))
    friend, later = copy_energy(mine, first), in_order(TIMES, record, shift=10 * MS)
    assert db.reprocess(later, dry_run=True)["runs"][0]["changes"]["renumbered"]
    assert followed(db.reprocess(later), friend) is None
    db.revert(1, 1)
    assert followed(db.reprocess(later, set="saved_time = time - 10 ms"), friend) == set(TIMES)


@pytest.mark.parametrize(("record", "follows"), [(each_its_own, True), (only_the_first(b""), False)])
def test_records_tell_tied_events_apart_only_if_they_differ(db, mine, record, follows):
    def tied(marks, **more):
        return in_order(marks, record, **more).set_column(2, "time", [START + np.arange(len(marks)) // 2])

    friend = copy_energy(mine, db.load(tied(TIMES)))
    assert followed(db.reprocess(tied(TIMES, fit=TIMES)), friend) == (set(TIMES) if follows else None)
    assert followed(db.reprocess(tied([10, 0, *TIMES[2:]], fit=TIMES)), friend) is None


def test_a_forgotten_key_can_be_given_afterwards(db, mine):
    times = {"time": START + np.arange(40) // 2, "run": [1] * 40, "event": np.arange(40), "energy": TIMES}
    friend = copy_energy(mine, db.load(times | {"module": [1, 2] * 20}))
    snapshot = db.reprocess(times | {"module": [1, 2] * 20, "fit": TIMES}, trust_numbers=True)
    with pytest.raises(InputError, match="corrow vouch 1 --key"):
        snapshot.count(friends=[friend])
    assert db.vouch(1, key=[]) == [1]
    assert db.vouch(1, key="module") == []
    assert followed(snapshot, friend) == set(TIMES)


@pytest.mark.parametrize(
    ("mistake", "advice", "mended"),
    [
        ({"time": [0, 7, 7, 9]}, "'saved_time'", {"set": "saved_time = old * 1 ns", "key": "module"}),
        ({"time": [0, 3, 3, 5]}, "--key module", {"key": "module"}),
    ],
)
def test_a_run_without_records_is_not_renumbered_unasked(db, mine, mistake, advice, mended):
    times = START + np.array([0, 3, 3, 5])
    run = {"run": [1] * 4, "event": range(4), "time": times, "old": times, "module": [1, 1, 2, 1]}
    first = db.load(run := pa.table(run | {"energy": [0.0, 1, 2, 3]}))
    friend = copy_energy(mine, first)
    later = run.set_column(2, "time", [START + np.array(mistake["time"])]).append_column("fit", [[1] * 4])
    for dry_run in True, False:
        with pytest.raises(InputError, match=f"{advice}.*'trust_numbers'.*new numbering"):
            db.reprocess(later, dry_run=dry_run)
    assert db.snapshot() == first
    assert followed(db.reprocess(later, trust_numbers=True), friend) is None
    db.revert(1, 1)
    assert followed(db.reprocess(later, **mended), friend) == {0, 1, 2, 3}
