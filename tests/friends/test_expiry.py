"""What a friend keeps when it, or the dataset that it was added to, is expired."""

import pytest
from corrow import ConflictError, InputError
from corrow.database import Database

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
