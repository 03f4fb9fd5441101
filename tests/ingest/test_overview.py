"""What there is, and how it came about."""

import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corrow import columns

from tests.catalog.test_recovery import lose_the_catalog, restore
from tests.friends.events import CALIBRATE, MS, events, scores
from tests.waiting import eventually


def time_of(run, row):
    return events(run)["time"][row].as_py()


def test_the_log_says_who_changed_what_and_why_also_after_a_restore(make_cluster):
    cluster, before = make_cluster(5), time.time_ns()
    with cluster.connect() as db, corrow.Database(db.add_user("ana", "write"), "main", 60) as ana:
        first = db.load([events(1), events(2)], message="from tape")
        ana.snapshot().tag("draft", message="for the meeting")
        expected = [("load", "admin", [1, 2], first.id, None, "from tape")]
        expected += [("tag", "ana", [], first.id, "draft", "for the meeting")]
        for action, write in [
            ("reprocess", lambda: ana.reprocess(events(2), **CALIBRATE, message="why")),
            ("trim", lambda: ana.trim(2, time_of(2, 90), message="why")),
            ("revert", lambda: ana.revert(2, 1, message="why")),
        ]:
            expected.append((action, "ana", [2], write().id, None, "why"))
        db.load(events(1), message="changes nothing")
        db.delete(2, yes=True, message="bad")
        last = db.snapshot()
        db.untag("draft")
        db.expire(0, yes=True, message="room")
        last.tag("paper")
        db.open_run(3).append(events(3), until=time_of(3, 99) + 1)
        expected += [
            ("delete", "admin", [2], last.id, None, "bad"),
            ("untag", "admin", [], last.id, "draft", ""),
            ("expire", "admin", [], last.id, None, "room"),
            ("tag", "admin", [], last.id, "paper", ""),
        ]
        *log, opened = ana.log()
        keys = ("action", "user", "runs", "snapshot", "tag", "message")
        assert [tuple(map(entry.get, keys)) for entry in log] == expected
        assert all(before < entry["time"] < time.time_ns() for entry in log)
        assert (opened["action"], opened["runs"]) == ("open_run", [3])
        assert db.snapshot(opened["snapshot"]).count() == 100
    lose_the_catalog(cluster)
    restore(cluster, has_backup=False)
    with cluster.connect() as db:
        assert db.log() == [*log, opened]


def test_loads_that_commit_together_keep_their_own_authors(db, dataset):
    users = [uuid.uuid4().hex for _ in range(6)]
    connections = [corrow.Database(db.add_user(name, "write"), dataset, 60) for name in users]
    with ThreadPoolExecutor(len(users)) as pool:
        list(pool.map(lambda run: connections[run].load(events(run), message=str(run)), range(len(users))))
    found = sorted((entry["runs"], entry["user"], entry["message"]) for entry in db.log())
    assert found == [([run], name, str(run)) for run, name in enumerate(users)]


def test_a_wrong_message_changes_nothing(db):
    db.load(events(1))
    first = db.open_run(3).append(events(3), until=time_of(3, 99) + 1)
    for message, cause in ("x" * 1001, "at most 1000 bytes"), (7, "must be text"):
        with pytest.raises(corrow.InputError, match=cause):
            db.load(events(2), message=message)
        with pytest.raises(corrow.InputError, match=cause):
            db.delete(1, yes=True, message=message)
        with pytest.raises(corrow.InputError, match=cause):
            db.trim(3, time_of(3, 50), message=message)
        with pytest.raises(corrow.InputError, match=cause):
            db.action("tag", name="paper", message=message)
    assert db.snapshot() == first and not db.tags()


def test_datasets_and_friends_are_listed(cluster, db, dataset, cli, tmp_path):
    pq.write_table(events(1, raw=True), tmp_path / "one.parquet")
    cli("load", "one.parquet", "-m", "first\x1b[2J")
    db.open_run(2).append(events(2, 50), until=(end := time_of(2, 49) + MS))
    with cluster.connect(f"{dataset}.psd") as friend, cluster.connect(f"{dataset}.gone") as gone:
        friend.add_columns(scores(1, range(7), psd=1.0), of=db.snapshot(), message="scores")
        assert [(entry["action"], entry["message"]) for entry in friend.log()] == [("add_columns", "scores")]
        gone.load(events(1))
        gone.delete(all=True, yes=True)
    db.publish(f"{dataset}.result", db.snapshot().search(runs=[1]))

    own, added = (each for each in db.datasets() if each["name"].startswith(dataset))
    assert own.pop("bytes") > db.usage()["raw_bytes"] > 0
    assert own == {"name": dataset, "runs": 2, "entries": 150, "start": time_of(1, 0), "end": end, "of": None}
    assert (added["entries"], added["of"]) == (7, dataset)
    assert f"{dataset}.psd" in cli("datasets").stdout
    assert "first?[2J" in cli("log").stdout
    assert json.loads(cli("log", "--json").stdout) == db.log()


def test_columns_are_described_as_their_snapshot_has_them(cluster, db, dataset, cli, monkeypatch):
    def with_columns(run, **more):
        return pa.table(events(run).to_pydict() | {"run": np.full(100, run)} | more)

    monkeypatch.setattr(columns, "_ROWS_IN_STRETCH", 70)
    count = np.arange(100)
    db.load(with_columns(1, hits=count.astype(np.int16) - 5, psd=np.full(100, np.nan), tagged=count > 9))
    db.load(with_columns(2, hits=count * 1.5, score=np.where(count == 3, -np.inf, count / 4)))
    live = with_columns(3, energy=count * 1.0)
    with db.open_run(3) as run:
        early = run.append(live[:50], until=time_of(3, 50))
        described = early.describe()
        run.append(live[50:], until=time_of(3, 99) + 1)
    assert {each["name"]: [*each.values()][1:] for each in described if each["name"] not in "xyz"} == {
        "time": ["int64", time_of(1, 0), time_of(3, 49), []],
        "run": ["uint32", 1, 3, []],
        "event": ["uint64", 0, 99, []],
        "energy": ["float64", 0, 49, []],
        "hits": ["int16, float64", -5, 148.5, [3]],
        "psd": ["float64", None, None, [2, 3]],
        "tagged": ["bool", 0, 1, [2, 3]],
        "score": ["float64", -np.inf, 24.75, [1, 3]],
    }
    eventually(
        lambda: [each["segments"] for each in db.status()["datasets"] if each["name"] == dataset] == [3]
    )
    assert early.describe() == described  # Though its last segment now goes on beyond it.
    assert "2-3" in cli("describe").stdout

    with cluster.connect(f"{dataset}.own") as friend:
        added = friend.add_columns(scores(1, range(7), own=1.0), of=early).describe()
    assert added[-1] == {"name": "own", "type": "float64", "min": None, "max": None, "missing_in": []}
