"""Whatever the first site may do with friends and results can be exported and imported, again and again."""

import io
import itertools
import json

import corrow
import numpy as np
import pyarrow.parquet as pq
import pytest
from corrow import publishing
from corrow.connection import Connection

from tests.second_site.test_other_features import copy, db, move  # noqa: F401
from tests.second_site.test_second_site import SPAN, T0, second  # noqa: F401

# ruff: noqa: F811


def events(run=1, count=100, **columns):
    numbers = np.arange(count)
    return {"run": [run] * count, "event": numbers, "time": T0 + run * SPAN + 1000 * numbers} | columns


def values(*runs, psd=1.0):
    return {
        "run": np.repeat(runs, 100),
        "event": [*range(100)] * len(runs),
        "psd": np.full(100 * len(runs), psd),
    }


@pytest.fixture
def friend(db):
    return db._for_dataset(f"{db.dataset}.f")


def scored(site, tag=None, own="latest"):
    return site.snapshot(tag).count(prompt="psd > 0", friends=[f"{site.dataset}.f@{own}"])


@pytest.mark.parametrize("deed", ["trim", "renumber", "delete"])
def test_a_friends_tag_has_the_values_of_a_snapshot_that_is_exported_later(db, copy, friend, move, deed):
    first = db.load(events())
    friend.add_columns(values(1), of=first).tag("paper")
    deeds = {
        "trim": lambda: db.trim(1, T0 + SPAN + 60_000),
        "renumber": lambda: db.reprocess(events(event=np.arange(100)[::-1], raw=[b"other"] * 100)),
        "delete": lambda: db.delete(1, yes=True),
    }
    deeds[deed]()
    move("", ".f")
    if deed == "renumber":
        with pytest.raises(corrow.InputError, match="renumbered"):
            scored(copy, None, "paper")
    else:
        assert scored(copy, None, "paper") == scored(db, None, "paper")
    first.tag("paper")
    move("")
    assert scored(copy, "paper", "paper") == 100


def test_a_friend_gives_no_value_to_a_new_event_of_a_trimmed_number(db, copy, friend, move):
    friend.add_columns(values(1), of=db.load(events()))
    db.trim(1, T0 + SPAN + 60_000)
    move("", ".f")
    later = T0 + SPAN + 1000 * np.arange(100) + 500 * (np.arange(100) >= 60)
    db.reprocess(events(time=later, raw=[None] * 60 + [b"new"] * 40), live=[[T0 + SPAN, T0 + 2 * SPAN]])
    move("")
    for site in db, copy:
        with pytest.raises(corrow.InputError, match="renumbered"):
            scored(site)


def test_an_earlier_snapshot_of_the_live_run_is_cited(db, copy, friend, move):
    live = db.open_run(1)

    def append(batch):
        rows = events(event=100 * batch + np.arange(100), time=T0 + batch * SPAN + np.arange(100))
        return live.append(rows, T0 + (batch + 1) * SPAN)

    friend.add_columns(values(1), of=(searched := append(0)))
    append(1)
    move("", ".f")
    name = db.publish(f"{db.dataset}.p", searched.search())
    move("", ".f")
    append(2).tag("later")
    copy.expire("0 s", yes=True)
    move("", ".f", ".p")
    assert scored(copy, "later") == 100
    assert corrow.read_result(f"corrow://{name}", copy).snapshot.count() == 100


@pytest.mark.parametrize("run", [1, 2])
def test_a_run_gains_the_friends_column(db, copy, friend, move, run):
    (paper := db.load(events())).tag("paper")
    friend.add_columns(values(1), of=paper)
    (db.reprocess if run == 1 else db.load)(events(run, psd=np.zeros(100)))
    move("", ".f")
    assert scored(copy, "paper") == 100


def test_a_friend_is_tagged_after_an_expiry_at_the_second_site(db, copy, friend, move):
    scores = friend.add_columns(values(1), of=db.load(events()))
    move("", ".f")
    db.load(events(2))
    move("", ".f")
    copy.expire("0 s", yes=True)
    scores.tag("paper")
    move("", ".f")
    assert scored(copy, None, "paper") == 100


def test_a_friends_column_gets_another_type(db, copy, friend, move):
    both = db.load([events(1), events(2)])
    friend.add_columns(values(1, 2, psd=T0 + 1), of=both)
    move("", ".f")
    friend.add_columns(values(1, 2, psd=0.5), of=both, replace=True)
    move("", ".f")
    assert scored(copy) == 200


def test_a_friend_follows_an_import_under_another_name(db, copy, friend, move, tmp_path):
    db.load(events())
    move("")
    copy.reprocess(events(energy=np.ones(100)))
    friend.add_columns(values(2), of=db.load(events(2)))
    with pytest.raises(corrow.ConflictError, match="another name"):
        move("")
    with pytest.raises(corrow.InputError, match="a later version of run 2"):
        move(".f")
    (renamed := copy._for_dataset(f"{db.dataset}2")).import_from(tmp_path / "out", name=db.dataset)
    move(".f")
    assert renamed.snapshot().count(prompt="psd > 0", friends=[friend.dataset]) == 100


def test_a_friends_own_readers_do_not_open_it(db, copy, friend, move):
    snapshot = db.load(events())
    move("")
    db.restrict([])
    friend.add_columns(values(1), of=snapshot)
    friend.restrict([])
    with pytest.raises(corrow.DeniedError, match=f"'{db.dataset}' is open here"):
        move(".f")
    move("", ".f")
    assert scored(copy) == 100


def test_what_uses_a_restricted_name_is_hidden_with_it(db, copy, move, tmp_path):
    (tmp_path / "dq.toml").write_text('longest_gap = "1 s"')
    first = db.publish(f"{db.dataset}.a", tmp_path / "dq.toml")
    db.publish(f"{db.dataset}.b", f"corrow://{first}")
    db._for_dataset(f"{db.dataset}.a").restrict([])
    with pytest.raises(corrow.DeniedError, match="is open here"):
        move(".b")
    move(".a", ".b")
    assert not copy.read("readers", dataset=f"{db.dataset}.b")["open"]


def test_a_result_is_published_again(db, copy, move):
    snapshot, name = db.load(events()), f"{db.dataset}.p"
    db.publish(name, snapshot.search())
    move("", ".p")
    db.unpublish(f"{name}@1")
    move("", ".p")
    assert not copy.published(name)
    db.publish(name, snapshot.search(prompt="event < 7"))
    move("", ".p")
    cited = corrow.read_result(f"corrow://{name}@2", copy)
    assert cited.snapshot.count(**cited.search) == 7


@pytest.mark.parametrize("search", [{"friends": 5}, [], {"sweep": [3]}])
def test_a_malformed_result_stops_no_export_of_what_it_cites(db, move, search):
    result = db.load(events()).search()
    origin = json.loads(result.origin.to_json()) | {"search": search}
    pq.write_table(result.table.replace_schema_metadata({"corrow": json.dumps(origin)}), file := io.BytesIO())
    content = publishing.Content("result", ".parquet", file.getvalue(), result.origin.snapshots)
    publishing.upload(db, f"{db.dataset}.p", content, {})
    with pytest.warns(UserWarning, match="cites is left out"):
        move("")
    with pytest.raises(corrow.InputError):
        move(".p")


def test_a_friend_has_more_columns_than_one_call_or_any_events_may(db, copy, friend, move):
    db.load(events())
    for call in "abc":
        own = {f"{call}{each}": [float(each)] for each in range(400)}
        friend.add_columns({"run": [1], "event": [1]} | own, of=db.dataset)
    move("", ".f")
    assert copy.snapshot().count(prompt="a1 == 1 and c399 == 399", friends=[friend.dataset]) == 1
    with pytest.raises(corrow.InputError, match="499 columns to add; the limit is 498"):
        friend.add_columns(
            {"run": [1], "event": [1]} | {f"d{each}": [1] for each in range(499)}, of=db.dataset
        )


@pytest.mark.parametrize(("was", "becomes"), [*itertools.permutations(["events", "friend", "published"], 2)])
def test_a_name_is_used_again_for_another_kind(db, copy, friend, move, tmp_path, was, becomes):
    def make(kind):
        if kind == "published":
            (table := tmp_path / "scale.csv").write_text("run,scale\n1,1\n")
            db.publish(friend.dataset, table)
        elif kind == "friend":
            friend.add_columns(values(1), of=db.dataset)
        else:
            friend.load(events(count=7))

    db.load(events())
    make(was)
    move("", ".f")
    db.unpublish(f"{friend.dataset}@1") if was == "published" else friend.delete(all=True, yes=True)
    make(becomes)
    there = copy._for_dataset(friend.dataset)
    if becomes == "published":  # The second site may have tagged the dataset.
        with pytest.raises(corrow.ConflictError, match="delete --all"):
            move(".f")
        there.delete(all=True, yes=True)
    else:
        friend.snapshot().tag("paper")
    move(".f", ".f")
    assert len(copy.published(friend.dataset)) == (becomes == "published")
    if becomes == "friend":
        assert scored(copy, own="paper") == 100
    elif becomes == "events":
        assert there.snapshot("paper").count() == 7


@pytest.mark.parametrize("is_tagged", [False, True])
def test_a_watermark_moves_though_no_run_does(db, copy, move, is_tagged):
    db.load(events())
    move("")
    db.load(events(2))
    db.delete(2, yes=True)
    if is_tagged:
        db.snapshot().tag("paper")
    move("")
    for tag in None, *db.tags():
        assert copy.snapshot(tag).watermark == db.snapshot(tag).watermark


def test_an_import_asks_about_no_other_dataset_and_about_its_own_once(db, copy, move, tmp_path, monkeypatch):
    result = db.load(events()).search()
    for _ in range(3):
        db.publish(name := f"{db.dataset}.p", result)
    copy._for_dataset(f"{db.dataset}.other").load(events())
    move("")
    db._for_dataset(name).export(tmp_path / "out")
    asked, read = [], Connection.read
    monkeypatch.setattr(
        Connection, "read", lambda *words, **keys: asked.append(keys.get("dataset")) or read(*words, **keys)
    )
    copy._for_dataset(name).import_from(tmp_path / "out")
    assert [each for each in asked if each not in (None, name)] == [db.dataset]
