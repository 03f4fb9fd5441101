"""A friend's value and a raw record stay with their event, whatever becomes of its run."""

import random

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
    snapshot = db.reprocess(in_order([*TIMES, 55]))
    assert (followed(snapshot, early), followed(snapshot, late)) == (set(TIMES), None)
    with pytest.raises(InputError, match="renumbered"):
        mine.add_columns({"run": [1], "event": [0], "other": [1]}, of=snapshot)
    assert followed(snapshot, copy_energy(mine, snapshot, replace=True)) == {*TIMES, 55}


@pytest.mark.parametrize("record", [None, each_its_own])
def test_trimmed_events_get_their_values_back(db, mine, record):
    friend = copy_energy(mine, db.load(in_order(TIMES, record)))
    db.trim(1, START + 300 * MS)
    assert followed(db.reprocess(in_order(TIMES, weight=TIMES)), friend) == set(TIMES)


@pytest.mark.parametrize("rest", [None, b"", b"the same"])
@pytest.mark.parametrize("gained", [[], [400]])
def test_events_that_their_records_do_not_tell_apart_are_known_by_their_times(db, mine, rest, gained):
    record = only_the_first(rest)
    friend = copy_energy(mine, db.load(in_order(TIMES, record)))
    assert followed(db.reprocess(in_order(TIMES, record, shift=10 * MS)), friend) == set(TIMES)
    renumbered = in_order(TIMES[:20] + TIMES[21:] + gained, record, shift=10 * MS)
    assert followed(db.reprocess(renumbered), friend) is None


def test_their_own_records_show_which_event_is_which_at_any_time(db, mine):
    marks = dict(enumerate(range(0, 500_000, 10)))
    friend = copy_energy(mine, db.load(table_of(marks, each_its_own)))
    del marks[7]
    jitter = np.random.default_rng(0).integers(-20 * MS, 20 * MS, len(marks))
    assert followed(db.reprocess(table_of(marks, each_its_own, jitter)), friend) == set(marks.values())


class Model:
    """A run's versions, each with its events' marks by their numbers, and how far its times are shifted."""

    def __init__(self, db, rng):
        self.db, self.rng = db, rng
        self.record = rng.choice([None, each_its_own, only_the_first(None), only_the_first(b"")])
        self.marks, self.shift = dict(enumerate(TIMES)), 0
        self.versions = {1: (self.marks, 0)}
        self.meanings = set(self.marks.items())
        self.unused = rng.sample([mark for mark in range(50, 400) if mark % 10], 100)
        self.is_plain = True  # No step so far may leave a doubt.
        db.load(table_of(self.marks, self.record))

    def step(self):
        marks, shift, rng = dict(self.marks), self.shift, self.rng
        deed = rng.choice(
            ["lose", "gain", "gain", "shift", "trim", "revert", "revert", "expire"] * 2
            + ["reuse", "reuse", "renumber", "again", "delete"]
        )
        self.is_plain &= deed not in ("reuse", "renumber", "again", "delete")
        if deed == "expire":
            self.db.expire(0, yes=True)
            self.versions = {self.db.snapshot().runs[1]: (marks, shift)}
            return
        if deed in ("revert", "again"):
            version = rng.choice(list(self.versions))
            marks, shift = self.versions[version]
        elif deed in ("gain", "reuse"):
            marks[(max(marks) if deed == "reuse" else max(self.meanings)[0]) + 1] = self.unused.pop()
        elif deed == "shift":
            shift += 10 * MS
        else:
            gone = marks.pop(max(marks, key=marks.get) if deed == "trim" else rng.choice(list(marks)[5:]))
            if deed in ("renumber", "delete"):
                marks = dict(enumerate(marks.values()))

        if deed == "revert":
            self.db.revert(1, version)
        elif deed == "trim":
            self.db.trim(1, START + gone * MS + shift)
        elif deed == "delete":
            self.db.delete(1, yes=True)
            self.db.load(table_of(marks, self.record, shift))
            self.versions = {}
        elif not self.reprocess(marks, shift):
            return
        self.marks, self.shift = self.versions[self.db.snapshot().runs[1]] = marks, shift
        self.meanings |= marks.items()

    def reprocess(self, marks, shift):
        saved = table_of(marks, shift=self.shift)["time"]
        try:
            self.db.reprocess(table_of(marks, self.rng.choice([None, self.record]), shift, saved_time=saved))
        except InputError as error:
            assert not self.is_plain and "other events' raw records" in str(error)
            return False
        return True


@pytest.mark.parametrize("seed", range(24))
def test_drawn_histories_agree_with_a_model(cluster, db, seed):
    model = Model(db, random.Random(seed))
    friends = []
    for step in range(12):
        snapshot, marks = db.snapshot(), set(model.marks.values())
        if step % 2 == 0:
            with cluster.connect(f"{db.dataset}.{step}") as mine:
                friends.append((f"{mine.dataset}@{copy_energy(mine, snapshot).id}", marks))
        for friend, given in friends:
            found = followed(snapshot, friend)
            assert found == given & marks or (not model.is_plain and (found is None or found < given & marks))
        for batch in snapshot.search().fetch() if model.record else []:
            for row in batch.to_pylist():
                assert row["raw"] in (None, model.record(model.marks[row["event"]]))
        model.step()
