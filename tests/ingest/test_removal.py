"""Owners, quotas, deleting and expiring, as users meet them."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow.database import Database

from tests import reference
from tests.catalog import probes
from tests.catalog.test_restore_review import run as output_of
from tests.waiting import eventually

from .events import assert_holds, make_run, time_at


def heavy_run(run, rows=1000):
    """1 kB for each event."""
    return make_run(run, rows, raw=False).append_column("raw", pa.array([bytes([run]) * 1000] * rows))


def addresses(snapshot):
    return snapshot.search().table["prompt_address"]


@pytest.fixture
def add_owner(db, dataset):
    """Gives a function that connects the new user to a dataset."""

    def add(**rights):
        config = db.add_user(uuid.uuid4().hex, write=f"{dataset}.*", **rights)
        return lambda name: Database(config, name, 60)

    return add


def test_an_owner_changes_only_her_own_datasets(db, dataset, add_owner):
    production = db.load(make_run(1, 10))
    production.tag("paper")
    connect = add_owner()
    with connect(dataset) as theirs, connect(f"{dataset}.sim") as own:
        assert_holds(theirs.snapshot(), make_run(1, 10))
        for trespass in [
            lambda: theirs.load(make_run(2, 10)),
            lambda: theirs.reprocess(make_run(1, 10, calibration=2)),
            lambda: theirs.revert(1, 1),
            lambda: theirs.trim(1, time_at(make_run(1, 10), 5)),
            lambda: theirs.open_run(2),
            lambda: theirs.snapshot().tag("mine"),
            lambda: theirs.untag("paper"),
            lambda: theirs.delete(1, yes=True),
            lambda: theirs.expire(0, yes=True),
        ]:
            with pytest.raises(corrow.DeniedError, match="none of their own"):
                trespass()
        assert db.snapshot().id == production.id and db.tags() == {"paper": production.id}

        own.load(make_run(1, 10)).tag("first")
        own.reprocess(make_run(1, 10, calibration=2, raw=False))
        with own.open_run(2) as live:
            live.append(make_run(2, 10), until=time_at(make_run(2, 10), 9) + 1)
        own.untag("first")
        own.delete(2, yes=True)
        own.expire("0 s", yes=True)
        assert_holds(own.snapshot(), make_run(1, 10, calibration=2))


def test_a_writer_may_not_delete(db, dataset):
    db.load(make_run(1, 10)).tag("paper")
    with Database(db.add_user(uuid.uuid4().hex, "write"), dataset, 60) as daq:
        for call in [lambda: daq.delete(1), lambda: daq.expire(0), lambda: daq.untag("paper")]:
            with pytest.raises(corrow.DeniedError, match="needs the role admin"):
                call()


@pytest.mark.parametrize(
    ("rights", "cause"),
    [
        ({"write": "ana/*"}, "no dataset's name"),
        ({"write": [""]}, "no dataset's name"),
        ({"write": "ana.*", "quota": "1 parsec"}, "a number and a unit"),
        ({"write": "ana.*", "quota": 0}, "above 0"),
        ({"quota": "1 TB"}, "needs 'write'"),
        ({"role": "write", "write": "ana.*", "quota": "1 TB"}, "the role read"),
    ],
)
def test_wrong_rights_add_no_user(db, rights, cause):
    with pytest.raises(corrow.InputError, match=cause):
        db.add_user("nobody", **rights)
    assert "nobody" not in db.users()


def test_a_quota_covers_all_her_datasets_until_something_expires(dataset, add_owner):
    connect = add_owner(quota="2.5 MB")
    with connect(f"{dataset}.a") as first, connect(f"{dataset}.b") as second:
        with pytest.raises(corrow.ConflictError, match="quota"):
            first.load(heavy_run(1, 3000))
        first.load(heavy_run(1))
        second.load(heavy_run(1))
        with pytest.raises(corrow.ConflictError, match="quota"):
            second.load(heavy_run(2))
        assert list(second.snapshot().runs) == [1]
        second.load(heavy_run(1))  # The same again takes no room.
        second.reprocess(make_run(1, 1000, calibration=2, raw=False))  # Nor do inherited records.
        usage = second.usage()
        assert usage["raw_bytes"] == 1_000_000 and 2_000_000 < usage["owned_bytes"] < usage["quota"]

        first.delete(1, yes=True)
        with pytest.raises(corrow.ConflictError, match="quota"):
            second.load(heavy_run(2))
        first.expire(0, yes=True)
        second.load(heavy_run(2))


def test_loads_at_once_share_a_quota(dataset, add_owner):
    connect = add_owner(quota="3.5 MB")

    def load(run):
        with connect(f"{dataset}.{run % 4}") as db:
            try:
                return bool(db.load(heavy_run(run)).id)
            except corrow.ConflictError:
                return False

    with ThreadPoolExecutor(8) as pool:
        assert sum(pool.map(load, range(1, 9))) == 3


def test_a_live_run_stops_at_the_quota(dataset, add_owner):
    events = heavy_run(1, 3000)
    with add_owner(quota="1.5 MB")(f"{dataset}.live") as db:
        live = db.open_run(1)
        for first in (0, 1000):
            live.append(events[first : first + 1000], until=time_at(events, first + 1000))
        with pytest.raises(corrow.ConflictError, match="quota"):
            live.append(events[2000:], until=time_at(events, 2999) + 1)
        db.open_run(1).append(events[1000:2000], until=time_at(events, 2000))  # It is saved already.


def test_nothing_goes_without_yes_and_what_has_gone_says_so(db):
    first = db.load(heavy_run(1))
    both = db.load(heavy_run(2))
    freed, pairs = addresses(first), both.search()
    report = db.delete(1)
    assert report["runs"] == [{"run": 1, "version": 1, "rows": 1000}]
    assert report["raw_bytes"] == 1_000_000 and not report["done"]
    assert db.snapshot().id == both.id

    db.delete([1], yes=True)
    assert db.expire("1 d", yes=True)["snapshots"] == 0
    assert db.expire(0)["raw_bytes"] == 1_000_000
    assert_holds(both, heavy_run(1), heavy_run(2))

    latest = db.snapshot()
    assert db.expire(0, yes=True)["snapshots"] == 2
    assert db.snapshot().id == latest.id
    assert_holds(latest, heavy_run(2))
    eventually(lambda: db.usage()["to_free"] == 0)
    for call in [
        lambda: db.snapshot(both.id),
        both.search,
        both.count,
        lambda: both.tag("late"),
        lambda: pairs.snapshot.count(),
        lambda: list(db.fetch(freed)),
    ]:
        with pytest.raises(corrow.InputError, match="expired"):
            call()


def test_a_tag_keeps_its_snapshot_and_its_name(db):
    paper = db.load(make_run(1, 100))
    paper.tag("paper")
    db.reprocess(heavy_run(1, 100))
    assert db.expire(0, yes=True)["snapshots"] == 0
    with pytest.raises(corrow.ConflictError, match="the tag 'paper'"):
        db.delete(all=True, yes=True)
    assert_holds(db.snapshot("paper"), make_run(1, 100))

    db.untag("paper")
    assert db.tags() == {}
    assert_holds(paper, make_run(1, 100))
    with pytest.raises(corrow.ConflictError, match="never used again"):
        paper.tag("paper")
    with pytest.raises(corrow.InputError, match="was removed"):
        db.snapshot("paper")


def test_a_dataset_that_is_removed_can_be_made_again(db, dataset):
    old = db.load(make_run(5, 100))
    assert db.delete(all=True, yes=True)["snapshots"] == 1
    assert dataset not in [each["name"] for each in db.status()["datasets"]]
    with pytest.raises(corrow.InputError, match="no dataset"):
        db.snapshot()

    with db.open_run(1) as live:  # Before the old watermark.
        live.append(make_run(1, 10), until=time_at(make_run(1, 10), 9) + 1)
    assert_holds(db.snapshot(), make_run(1, 10))
    with pytest.raises(corrow.InputError, match="expired"):
        old.count()


def test_bad_input_changes_nothing(db):
    db.load(make_run(1, 10))
    db.open_run(2)
    latest = db.snapshot().id
    for error, cause, call in [
        (corrow.InputError, "no run 7", lambda: db.delete([1, 7], yes=True)),
        (corrow.InputError, "either", lambda: db.delete(yes=True)),
        (corrow.InputError, "either", lambda: db.delete(1, all=True, yes=True)),
        (corrow.InputError, "a list of 1 to", lambda: db.delete([], yes=True)),
        (corrow.InputError, "whole number", lambda: db.delete("12", yes=True)),
        (corrow.InputError, "True or False", lambda: db.delete(1, yes="no")),
        (corrow.ConflictError, "is live", lambda: db.delete([1, 2], yes=True)),
        (corrow.ConflictError, "is live", lambda: db.delete(all=True, yes=True)),
        (corrow.InputError, "needs a unit", lambda: db.expire(90, yes=True)),
        (corrow.InputError, "needs a unit", lambda: db.expire(np.timedelta64(90), yes=True)),
        (corrow.InputError, "a number and a unit", lambda: db.expire("90", yes=True)),
        (corrow.InputError, "not negative", lambda: db.expire("-1 d", yes=True)),
        (corrow.InputError, "older_than", lambda: db.action("expire", yes=True)),
        (corrow.InputError, "no tag", lambda: db.untag("none")),
    ]:
        with pytest.raises(error, match=cause):
            call()
    assert db.snapshot().id == latest


def test_the_commands(db, cli, dataset, tmp_path):
    db.load(pa.concat_tables([heavy_run(1), heavy_run(2)])).tag("old")
    assert "add --yes" in cli("delete", 1).stdout and len(db.runs()) == 2
    assert "1 MB of raw records" in cli("delete", 1, "--yes").stdout and len(db.runs()) == 1
    assert "the tag 'old'" in cli("delete", "--all", "--yes", status=1).stderr
    cli("untag", "old")
    assert "1 snapshots" in cli("expire", "--older-than", "0 s", "--yes").stdout
    assert "1 MB of raw records" in cli("usage").stdout
    cli("user", "add", dataset, "--write", "a.*", "--write", "b", "--quota", "1 TB")
    assert [dataset, "read", "a.*", "b", "1", "TB"] in map(str.split, cli("user", "list").stdout.splitlines())


def bytes_on_disk(cluster):
    return sum(path.stat().st_blocks * 512 for node in cluster.nodes for path in node.data.rglob("*.extent"))


def test_space_comes_back_and_a_restore_keeps_rights_and_deletions(make_cluster, tmp_path):
    cluster = make_cluster(5, segment_rows=100, sweep_grace_seconds=1)
    search = {"prompt": "energy > 8", "delayed": "energy < 2", "window": ["1 ns", "5 us"]}
    with cluster.connect("ana.sim") as admin:
        config = admin.add_user("ana", write="ana.*", quota="50 MB")
    with Database(config, "ana.sim", 60) as db:
        old = db.load(heavy_run(1, 10_000))
        db.load(make_run(2, 500))
        freed = addresses(old)
        probes.command(cluster, "backup", tmp_path / "backup.db")
        full = bytes_on_disk(cluster)
        db.delete(1, yes=True)
        latest = db.reprocess(make_run(2, 500, calibration=1.1, raw=False))
        db.expire(0, yes=True)
        eventually(lambda: bytes_on_disk(cluster) < full / 20, 60)

    cluster.down()
    probes.command(cluster, "restore", cluster.folder, tmp_path / "backup.db")
    probes.agree(cluster)
    with cluster.connect("ana.sim") as admin, Database(config, "ana.sim", 60) as db:
        assert admin.snapshot().id == latest.id
        review = output_of(cluster, "catalog", "review")
        assert ["ana", "read", "ana.*", "50", "MB"] in map(str.split, review.splitlines())
        admin.action("agree_to_restore", **admin.status()["restore"])
        eventually(lambda: admin.status()["redundancy"]["degraded_volumes"] == 0, 60)
        kept = make_run(2, 500, calibration=1.1)
        assert_holds(db.snapshot(), kept)
        assert db.snapshot().count(**search) == len(reference.search(kept, search)) > 0
        for call in [lambda: db.snapshot(old.id), lambda: list(db.fetch(freed))]:
            with pytest.raises(corrow.InputError, match="expired"):
                call()
        assert db.usage()["quota"] == 50_000_000
        with Database(config, "main", 60) as other, pytest.raises(corrow.DeniedError):
            other.load(make_run(3, 10))
        db.delete(all=True, yes=True)


def test_an_expiry_spares_a_tag_that_was_removed_since_its_report(db):
    paper = db.load(make_run(1, 10))
    paper.tag("paper")
    db.reprocess(heavy_run(1, 10))
    report = db.read("expire", older_than=0)
    assert report["snapshots"] == 0
    db.untag("paper")
    db.action("expire", older_than=0, yes=True, dataset_revision=report["dataset_revision"])
    assert db.snapshot(paper.id).count() == 10
    assert db.expire(0, yes=True)["snapshots"] == 1
