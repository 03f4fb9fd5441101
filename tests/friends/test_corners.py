"""Corners of a friend's types, events and tags."""

import pyarrow as pa
import pytest
from corrow import InputError

from tests.friends.events import MS, START, events, scores, values
from tests.friends.test_following import TIMES, copy_energy, followed, in_order


@pytest.mark.parametrize("kind", [pa.int64(), pa.null()], ids=["control", "untyped"])
def test_nulls_have_no_say_in_a_steps_type(db, mine, kind):
    snapshot = db.load(events(1))
    given = scores(1, [0], rough=START + 1).append_column("fine", pa.nulls(1, kind))
    friend = mine.add_columns(given, of=snapshot, set=["ticks = where(isnan(fine), rough, fine)"])
    assert values(snapshot, friend, "ticks") == {(1, 0): START + 1}


@pytest.mark.parametrize("missing", [float("nan"), None])
def test_a_float_does_not_round_the_integer_that_fills_its_gap(db, mine, missing):
    given = scores(1, [0, 1], rough=START + 1, fine=[missing, 1.0])
    given, snapshot = given.append_column("whole", [[None, 1]]), db.load(events(1))
    for value in ("where(isnan(fine), rough, fine)", "where(isnan(whole), rough, 0.5)"):
        with pytest.raises(InputError, match="a float would round"):
            mine.add_columns(given, of=snapshot, set=[f"ticks = {value}"])
    friend = mine.add_columns(given, of=snapshot, set=[f"ticks = where(isnan(fine), rough - {START}, fine)"])
    assert values(snapshot, friend, "ticks")[1, 0] == 1


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("where(isnan(fine), rough, fine)", START + 1),
        ("where(isnan(fine), rough, fine * 16) + 2", START + 3),
        ("where(isnan(fine), -0.5, fine)", -0.5),
        ("where(isnan(fine), -1, fine) / 2", -0.5),
        ("fine > 0.5", False),
        ("fine != fine", True),
        ("fine * 1.5 keV", None),
        ("sqrt(fine)", None),
    ],
)
def test_an_empty_column_of_a_file_goes_through_any_step(db, mine, tmp_path, value, expected):
    snapshot = db.load(events(1))
    (tmp_path / "a.csv").write_text(f"run,number,other,fine,rough\n1,7,,,{START + 1}\n")
    steps = ["event = where(isnan(other), number, other)", f"made = {value}"]
    friend = mine.add_columns(tmp_path / "a.csv", of=snapshot, set=steps)
    assert values(snapshot, friend, "made").get((1, 7)) == expected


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
    db.reprocess(in_order([*TIMES, 55]), trust_numbers=True)
    later = db.load(events(2))
    db.expire(0, yes=True)
    friend = mine.add_columns(scores(2, [1], copy=2.2), of=later)
    assert followed(later, friend) is None
    with pytest.raises(InputError, match="have expired"):
        friend.tag("paper")


def test_a_friend_is_not_trimmed_but_its_events_are(db, snapshot, mine):
    mine.add_columns(scores(1, [0, 50], psd=1.0), of=snapshot)
    until = events(1)["time"][20].as_py()
    with pytest.raises(InputError, match=f"trim '{db.dataset}'"):
        mine.trim(1, until)
    assert values(db.trim(1, until), mine.dataset) == {(1, 0): 1.0}
