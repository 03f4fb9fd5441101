"""Corners of a friend's types, events and tags."""

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError

from tests.friends.events import MS, START, events, scores, values
from tests.friends.test_following import TIMES, copy_energy, followed, in_order, only_the_first


@pytest.mark.parametrize(
    "kind",
    [
        pa.int64(),
        pytest.param(
            pa.null(),
            marks=pytest.mark.xfail(
                reason="untyped nulls arrive as float64", strict=True, raises=AssertionError
            ),
        ),
    ],
    ids=["control", "untyped"],
)
def test_nulls_have_no_say_in_a_steps_type(db, mine, kind):
    snapshot = db.load(events(1))
    given = scores(1, [0], rough=START + 1).append_column("fine", pa.nulls(1, kind))
    friend = mine.add_columns(given, of=snapshot, set=["ticks = where(isnan(fine), rough, fine)"])
    assert values(snapshot, friend, "ticks") == {(1, 0): START + 1}


@pytest.mark.parametrize(
    "drift",
    [
        0,
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                reason="events without a record need saved_time", strict=True, raises=AssertionError
            ),
        ),
    ],
    ids=["control", "drift"],
)
def test_a_friend_follows_the_same_records_at_corrected_times(db, mine, drift):
    record = only_the_first(None)
    friend = copy_energy(mine, db.load(in_order(TIMES, record)))
    snapshot = db.reprocess(in_order(TIMES, record, 7 + drift * np.arange(len(TIMES))))
    assert followed(snapshot, friend) == set(TIMES)


@pytest.mark.parametrize("adds_again", [False, True], ids=["control", "added again"])
def test_a_tag_can_be_repeated(db, mine, adds_again):
    friend = mine.add_columns(scores(1, [1], psd=0.5), of=db.load(events(1)))
    friend.tag("paper")
    later = db.load(events(2))
    if adds_again:
        mine.add_columns(scores(1, [1], psd=0.5), of=later)
    db.load(events(3))
    db.expire(0, yes=True)
    friend.tag("paper")


@pytest.mark.parametrize("trims", [False, True], ids=["control", "in two steps"])
def test_a_tag_that_holds_no_searchable_version_of_a_run_is_refused(db, mine, trims):
    copy_energy(mine, db.load(in_order([*TIMES, 505])))
    if trims:
        db.trim(1, START + 500 * MS)
    db.reprocess(in_order([*TIMES, 55]))
    later = db.load(events(2))
    db.expire(0, yes=True)
    friend = mine.add_columns(scores(2, [1], copy=2.2), of=later)
    assert followed(later, friend) is None
    with pytest.raises(InputError, match="have expired"):
        friend.tag("paper")
