"""What a friend keeps when it, or the dataset that it was added to, is expired."""

import numpy as np
import pyarrow as pa
import pytest
from corrow import ConflictError, InputError, loading
from corrow.database import Database
from corrow.sources import Source

from tests.catalog.test_recovery import back_up, lose_the_catalog, restore
from tests.waiting import eventually

from .events import events, scores, values


def expire(db):
    report = db.expire(0, yes=True)
    eventually(lambda: db.usage()["to_free"] == 0)
    return report


def recalibrate(db):
    table = events(1)
    return db.reprocess(table.append_column("weight", table["energy"]))


def test_earlier_additions_stay_while_their_values_count(snapshot, mine):
    first = mine.add_columns(scores(1, [1], psd=0.1), of=snapshot)
    mine.add_columns(scores(1, [2], psd=0.2), of=snapshot)
    assert values(snapshot, first) == {(1, 1): 0.1}
    assert expire(mine)["runs"] == []
    assert values(snapshot, mine.dataset) == {(1, 1): 0.1, (1, 2): 0.2}
    with pytest.raises(InputError, match="expired"):
        values(snapshot, first)
    with pytest.raises(InputError, match="expired"):
        mine.revert(1, 1)

    mine.add_columns(scores(1, [3], psd=0.3), of=snapshot)
    assert values(snapshot, mine.dataset) == {(1, 1): 0.1, (1, 2): 0.2, (1, 3): 0.3}
    mine.delete(1, yes=True)
    assert len(expire(mine)["runs"]) == 3 and mine.usage()["index_bytes"] == 0


def test_a_friends_tag_holds_what_it_was_added_to(db, snapshot, mine):
    mine.add_columns(scores(1, [1], psd=0.1), of=snapshot)
    later = recalibrate(db)
    mine.add_columns(scores(1, [2], psd=0.2), of=later).tag("paper")
    db.delete(2, yes=True)
    assert expire(db)["snapshots"] == 0
    assert values(snapshot, f"{mine.dataset}@paper") == {(1, 1): 0.1, (1, 2): 0.2}
    with pytest.raises(ConflictError, match="'paper' of its friend"):
        db.delete(all=True, yes=True)

    mine.untag("paper")
    assert expire(db)["snapshots"] == 2
    assert values(db.snapshot(), mine.dataset) == {(1, 1): 0.1, (1, 2): 0.2}


def test_a_report_names_a_friends_tag_and_holds_if_that_is_then_removed(db, snapshot, mine, monkeypatch):
    mine.add_columns(scores(1, [1], psd=0.1), of=snapshot).tag("paper")
    recalibrate(db)
    new_request = db.new_request
    monkeypatch.setattr(db, "new_request", lambda: mine.untag("paper") or new_request())
    report = expire(db)
    assert db.snapshot(snapshot.id).id == snapshot.id
    assert report["snapshots"] == 0 and report["held_by"] == [
        f"the tag 'paper' of its friend '{mine.dataset}'"
    ]
    assert expire(db)["snapshots"] == 1


def test_a_run_that_is_loaded_again_does_not_get_the_old_values(db, snapshot, mine):
    mine.add_columns(scores(1, [1], psd=0.1), of=snapshot)
    db.delete(1, yes=True)
    with pytest.raises(InputError, match="renumbered"):
        values(db.load(events(1)), mine.dataset)


def test_an_owner_adds_columns_within_her_quota(db, dataset):
    snapshot = db.load(events(1, 20_000))
    config = db.add_user(dataset, write=f"{dataset}.*", quota="20 kB")
    with Database(config, f"{dataset}.psd", 60) as mine:
        mine.add_columns(scores(1, [1], psd=0.1), of=snapshot)
        with pytest.raises(ConflictError, match="quota"):
            mine.add_columns(
                scores(1, range(20_000), other=[hash(str(n)) for n in range(20_000)]), of=snapshot
            )
        assert values(snapshot, mine.dataset) == {(1, 1): 0.1}


@pytest.mark.parametrize("before", ["nothing", "expiry", "tag", "the only tag"])
def test_a_tag_holds_the_snapshot_of_a_call_that_changed_no_value(db, snapshot, mine, before):
    first = mine.add_columns(scores(1, [1], psd=0.1), of=snapshot)
    later = db.load(events(3))
    if before == "expiry":
        expire(db)
    if before.endswith("tag"):
        first.tag("paper")
    again = mine.add_columns(scores(1, [1], psd=0.1), of=later)
    assert again == first
    if before != "the only tag":
        again.tag("paper")
    recalibrate(db)
    db.delete(2, yes=True)
    assert expire(db)["snapshots"] == 1
    assert values(later, f"{mine.dataset}@paper") == {(1, 1): 0.1}
    with pytest.raises(ConflictError, match="'paper' of its friend"):
        db.delete(all=True, yes=True)


def test_a_tag_that_can_not_hold_its_events_is_refused(db, snapshot, mine):
    friend = mine.add_columns([scores(run, [1], psd=0.1) for run in (1, 2)], of=snapshot)
    db.delete(2, yes=True)
    later = db.load(events(3))
    expire(db)
    with pytest.raises(InputError, match="last added to has expired"):
        friend.tag("paper")
    with pytest.raises(InputError, match="columns of run 2 were added to have expired"):
        mine.add_columns(scores(3, [1], psd=0.3), of=later).tag("paper")
    mine.delete(2, yes=True)
    mine.snapshot().tag("paper")
    recalibrate(db)
    expire(db)
    assert values(later, f"{mine.dataset}@paper") == {(1, 1): 0.1, (3, 1): 0.3}


def test_an_addition_whose_snapshot_expires_meanwhile_is_refused(db, snapshot, mine):
    def batches():
        # Far more than the connection holds, so the node has begun.
        for first in range(0, 4_000_000, 100_000):
            numbers = np.arange(first, first + 100_000)
            yield pa.record_batch({"run": 0 * numbers + 3, "event": numbers, "psd": 0.0 * numbers})
        recalibrate(db)
        db.expire(0, yes=True)

    of = db.load(events(3, 4_000_000).select(["time", "run", "event"]))
    request = {"op": "add_columns", "dataset": mine.dataset, "of": f"{db.dataset}@{of.id}", "set": []}
    schema = next(batches()).schema
    with pytest.raises(InputError, match="has expired"):
        loading.send(mine, request, schema, [Source("scores", schema, None, batches)])


@pytest.mark.parametrize(("has_backup", "is_tagged"), [(True, False), (True, True), (False, False)])
def test_a_tag_still_holds_after_a_restore(make_cluster, has_backup, is_tagged):
    cluster = make_cluster()
    db, mine = cluster.connect(), cluster.connect("mine")
    first = mine.add_columns(scores(1, [1], psd=0.1), of=db.load(events(1)))
    if is_tagged:
        first.tag("paper")
    back_up(cluster)()
    later = db.load(events(2))
    mine.add_columns(scores(1, [1], psd=0.1), of=later).tag("paper")
    lose_the_catalog(cluster)
    restore(cluster, has_backup)
    assert mine.tags().keys() == {"paper"}
    db.action("agree_to_restore", **db.status()["restore"])
    recalibrate(db)
    assert db.expire(0)["snapshots"] == 0
