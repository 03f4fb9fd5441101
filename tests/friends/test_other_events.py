"""Histories in which a number comes to mean another event, and what must not pass to that one."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corrow import InputError

from tests.ingest.test_own_checksums import sealed

from .events import MS, START
from .test_following import TIMES, copy_energy, each_its_own, followed, in_order


def records(snapshot):
    return [raw for batch in snapshot.search().fetch() for raw in batch["raw"].to_pylist()]


def test_a_trimmed_version_agrees_with_both_its_continuations_and_they_do_not(db, mine):
    first = db.load(in_order(TIMES, each_its_own))
    early = copy_energy(mine, first)
    trimmed = copy_energy(db._for_dataset(f"{db.dataset}.trimmed"), db.trim(1, START + 300 * MS))
    latest = db.reprocess(in_order([*TIMES[:30], 501, 502], each_its_own))
    for _ in "unvouched", "vouched":
        assert followed(first, trimmed) == followed(latest, trimmed) == {*TIMES[:30]}
        assert followed(latest, early) is None
        with pytest.raises(InputError, match="renumbered"):
            latest.fetch(first.search(prompt="event == 31"))
        assert db.vouch(1, since=2) == [1]
    assert [(entry["action"], entry["runs"]) for entry in db.log()].count(("vouch", [1])) == 1


def test_vouch_owns_up_to_the_runs_before_a_wrong_one(db, cli):
    db.load(in_order(TIMES))
    assert "had been vouched for: 1" in cli("vouch", 1, 999, "--since", 1, status=1).stderr
    cli("vouch", 999, 1, "--since", 1, status=2)


@pytest.mark.parametrize("trust_numbers", [False, True])
def test_a_new_number_gets_no_record_of_an_earlier_numbering(db, trust_numbers):
    db.load(in_order(TIMES, each_its_own))
    db.reprocess(in_order(TIMES[1:], each_its_own))
    latest = db.reprocess(in_order([*TIMES[1:], 500]), trust_numbers=trust_numbers)
    assert records(latest) == [*map(each_its_own, TIMES[1:]), None]


def test_trust_does_not_give_a_new_event_the_record_of_a_dropped_one(db):
    db.load(in_order(TIMES, each_its_own))
    db.trim(1, START + 300 * MS)
    with pytest.raises(InputError, match=r"'saved_time'.*number that was never used"):
        db.reprocess(in_order([*TIMES[:30], 295]), trust_numbers=True, live=[[START, START + 400 * MS]])
    latest = db.reprocess(in_order(TIMES, shift=7), set="saved_time = time - 7 ns", trust_numbers=True)
    assert records(latest) == [*map(each_its_own, TIMES)]


@pytest.mark.parametrize("cure", ["saved_time", "drop_columns"])
def test_an_event_that_comes_back_with_a_corrected_time_does_not_lose_its_record_unasked(db, cure):
    db.load(in_order(TIMES, each_its_own))
    db.reprocess(in_order(TIMES[:-1], shift=7), trust_numbers=True)
    whole, kept = in_order(TIMES, shift=7), [*map(each_its_own, TIMES)]
    with pytest.raises(
        InputError, match=r"1 of its events would get no raw record.*'saved_time'.*drop_columns"
    ):
        db.reprocess(whole, trust_numbers=True)
    if cure == "saved_time":
        assert records(db.reprocess(whole, set="saved_time = time - 7 ns", trust_numbers=True)) == kept
    else:
        assert records(db.reprocess(whole, drop_columns="raw")) == [*kept[:-1], None]


def frames(first, rows, header, **more):
    """Numbers and times come from the row, so only the records show which frame is which."""
    row = np.arange(rows)
    raw = [header(each) + sealed(b"%07d" % (first + each)) for each in row]
    return pa.table({"run": 0 * row + 1, "event": row, "time": START + row * MS, "raw": raw} | more)


@pytest.mark.parametrize("header", [lambda row: b"", lambda row: b"%07d" % row], ids=["bare", "numbered"])
@pytest.mark.parametrize("more", [{}, {"fit": range(50)}], ids=["same columns", "another column"])
def test_records_that_end_in_their_own_crc_tell_events_apart(db, mine, header, more):
    friend = mine.add_columns({"run": [1], "event": [5], "psd": [1]}, of=db.load(frames(1, 50, header)))
    assert (
        db.reprocess(frames(1, 50, header, other=range(50))).count(prompt="psd == 1", friends=[friend]) == 1
    )
    db.revert(1, 1)
    assert db.reprocess(frames(0, 50, header, **more), dry_run=True)["runs"][0]["changes"]["renumbered"]
    with pytest.raises(InputError, match="renumbered"):
        db.reprocess(frames(0, 50, header, **more)).count(friends=[friend])


def tied(modules, **more):
    row = np.arange(len(modules))
    return {
        "run": 0 * row + 1,
        "event": row,
        "time": START + row // 2,
        "place": row % 2,
        "module": modules,
    } | more


@pytest.mark.parametrize("key", ["place", "event"])
@pytest.mark.parametrize(
    "modules", [[2, 1, 1, 2], [1, 2, 2], [2, 1, 7, 2]], ids=["traded", "lost", "beside a correction"]
)
def test_a_key_from_the_order_of_the_rows_is_refused_when_another_column_shows_it(db, mine, key, modules):
    first = db.load(tied([1, 2, 1, 2], energy=[0.0, 1, 2, 3], raw=[b"0", b"1", b"2", b"3"]))
    friend, later = copy_energy(mine, first), tied(modules, energy=np.arange(len(modules)) + 0.5)
    with pytest.raises(InputError, match="traded their values of 'module'"):
        db.reprocess(later, key=key)
    assert followed(db.reprocess(later, key=key, trust_numbers=True), friend) is None
    assert db.vouch(1, key=key) == [1]


def test_a_column_that_is_fitted_anew_says_nothing_of_the_key(db):
    modules, rng = [1, 2] * 200, np.random.default_rng(0)
    db.load(tied(modules, is_good=rng.random(400) < 0.5), key="module")
    changes = db.reprocess(tied(modules, is_good=rng.random(400) < 0.5), dry_run=True)["runs"][0]["changes"]
    assert not changes["renumbered"]


def ranked(gain, **more):
    energy = np.array([1.0, 1.01, 3, 2]) * [gain, 1, gain, 1]
    return tied([1, 2, 1, 2], energy=energy, is_seed=energy == energy.reshape(2, 2).max(1).repeat(2), **more)


@pytest.mark.parametrize("key", ["module", "event"])
def test_a_rank_may_change_among_events_that_keep_a_measurement(db, mine, key):
    x = [0.0, 500, 0, 500]
    friend = mine.add_columns({"run": [1], "event": [1], "psd": [1]}, of=db.load(ranked(1, x=x), key=key))
    assert db.reprocess(ranked(1.02, x=x)).count(prompt="psd == 1 and module == 2", friends=[friend]) == 1


def test_a_rank_that_nothing_outweighs_is_changed_in_two_steps(db, mine):
    first = db.load(ranked(1, x=[5.0] * 4), key="module")
    friend, later = (
        mine.add_columns({"run": [1], "event": [1], "psd": [1]}, of=first),
        ranked(1.02, x=[5.0] * 4),
    )
    with pytest.raises(InputError, match=r"traded their values of 'is_seed'.*once without it"):
        db.reprocess(later)
    db.reprocess(later, skip=["is_seed"], drop_columns=["is_seed"])
    assert db.reprocess(later).count(prompt="psd == 1 and module == 2", friends=[friend]) == 1


def test_a_kept_measurement_does_not_outweigh_one_that_is_traded(db):
    db.load(tied([1, 1], gap=[9.5, 0], energy=[1.5, 2.5]), key="place")
    with pytest.raises(InputError, match="traded their values of 'energy'"):
        db.reprocess(tied([1, 1], gap=[9.5, 0], energy=[2.5, 1.5]))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a rank that changes is the same upload")
def test_a_key_from_the_order_of_the_rows_is_refused_when_only_integers_show_it(db):
    """Read `module` as a rank and `gap` as a position, and nothing was swapped."""
    db.load(tied([1, 2], place=[0, 1], gap=[9.5, 0], energy=[1.5, 2.5], raw=[b"1", b"2"]), key="place")
    with pytest.raises(InputError, match="traded"):
        db.reprocess(tied([2, 1], place=[0, 1], gap=[9.5, 0], energy=[2.6, 1.6]))


@pytest.fixture
def scores(db, tmp_path):
    """Of the first version. The second has lost its first event, and is numbered afresh."""
    first = db.load(in_order(TIMES, each_its_own))
    first.search(prompt="50 <= energy < 80").save_records(tmp_path / "records.parquet")
    db.reprocess(in_order(TIMES[1:], each_its_own))
    table = pq.read_table(tmp_path / "records.parquet").drop_columns("raw")
    return first, table.append_column("copy", [[50.0, 60, 70]])


def test_scores_that_name_their_snapshot_are_added_only_to_its_numbering(db, mine, scores, tmp_path):
    first, table = scores
    pq.write_table(table.drop_columns("time"), path := tmp_path / "scores.parquet")
    for source in table.drop_columns("time"), path, [path], table.drop_columns("time").to_batches():
        for of in db.dataset, db.snapshot():
            with pytest.raises(InputError, match=f"Add to '{db.dataset}@{first.id}'"):
                mine.add_columns(source, of=of)
    assert followed(first, mine.add_columns(path, of=f"{db.dataset}@{first.id}")) == {50, 60, 70}


def test_scores_with_the_times_of_other_events_are_refused(db, mine, scores):
    for of in db.dataset, db.snapshot():
        with pytest.raises(InputError, match="other events"):
            mine.add_columns(scores[1].to_pandas(), of=of, skip=["time"])


def test_skipped_times_say_nothing_of_a_run_with_one_numbering(db, mine):
    events = in_order(TIMES)
    snapshot = db.load(events, set="time = time + 10 ms")
    table = {name: events[name] for name in ("run", "event", "time")} | {"copy": events["energy"]}
    assert followed(snapshot, mine.add_columns(table, of=db.dataset, skip=["time"])) == {*TIMES}


@pytest.mark.parametrize(
    "time", [pa.array([123_456]), pa.array([10**11], pa.timestamp("s"))], ids=["ticks", "after 2262"]
)
def test_skipped_times_may_be_on_any_scale(db, mine, scores, time):
    table = pa.table({"run": [1], "event": [4], "time": time, "copy": [50.0]})
    assert followed(db.snapshot(), mine.add_columns(table, of=db.snapshot(), skip=["time"])) == {50}


@pytest.mark.parametrize("steps", [[], ["event = event"]])
def test_bare_scores_need_their_snapshot_once_their_run_has_been_renumbered(db, mine, scores, steps):
    bare = {"run": [1], "event": [4], "copy": [50.0]}
    with pytest.raises(InputError, match="renumbered") as refusal:
        mine.add_columns(bare, of=db.dataset, set=steps)
    friend = mine.add_columns(bare, of=re.search("of='(.*)'", str(refusal.value))[1], set=steps)
    assert followed(db.snapshot(), friend) == {50}


def twins(numbers, modules):
    return {"run": [1] * len(numbers), "event": numbers, "time": [START] * len(numbers), "module": modules}


@pytest.mark.parametrize(
    "versions",
    [
        [in_order(TIMES), in_order(TIMES[1:]), in_order(TIMES[1:], shift=-10 * MS)],
        [
            in_order(TIMES),
            in_order(TIMES[1:]),
            in_order(TIMES[1:], shift=-10 * MS, saved_time=START + MS * np.array(TIMES[1:])),
        ],
        [twins([0, 1], [1, 2]), twins([10, 11], [1, 2]), twins([0, 1], [2, 1])],
        [twins([0, 1], [1, 2]), twins([1], [2]), twins([0], [2])],
    ],
    ids=[
        "slipped and shifted",
        "slipped and corrected",
        "traded by way of other numbers",
        "a twin lost first",
    ],
)
def test_times_do_not_speak_for_a_table_if_two_steps_have_led_back_to_its_numbers(db, versions):
    frame = db.load(versions[0]).search(prompt="event == 0").to_pandas()
    for version in versions[1:]:
        db.reprocess(version, key="module" if isinstance(version, dict) else [], trust_numbers=True)
    with pytest.raises(InputError, match="other events"):
        db.snapshot().search(events=frame)


def test_times_speak_for_a_table_after_any_steps_that_only_drop_and_renumber_lone_events(db):
    db.load(in_order(TIMES))
    db.reprocess(in_order(TIMES[1:]), trust_numbers=True)
    latest = db.reprocess(in_order(TIMES[2:]), trust_numbers=True)
    assert latest.count(events=latest.search(prompt="energy == 50").to_pandas()) == 1
