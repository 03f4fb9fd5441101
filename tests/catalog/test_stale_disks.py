"""Restores beside disks that missed a deletion, or that are the only ones to show it."""

import shutil

import numpy as np
import pytest
from corrow import InputError

from tests.catalog import probes
from tests.catalog.test_recovery import agree_to_doubts, answers, salvage
from tests.client.test_changing_nodes import operate
from tests.waiting import eventually

SETTINGS = {"sweep_grace_seconds": 1, "repair_delay_seconds": 1, "down_after_seconds": 4}
CODED = SETTINGS | {"raw_data_fragments": 2, "raw_parity_fragments": 2}
ROWS = 300
PACK_BYTES = ROWS * 4000


def events(run):
    event = np.arange(ROWS)
    return {
        "run": np.full(ROWS, run),
        "event": event,
        "time": (1_700_000_000 + 1000 * run) * 10**9 + event * 10**6,
        "raw": [(b"<%d:%d>" % (run, each)).ljust(PACK_BYTES // ROWS, b".") for each in event],
    }


def counts(db, counter):
    return [(node["counters"] or {}).get(counter, 0) for node in db.status()["nodes"]]


def free(db, run):
    db.delete([run], yes=True)
    db.expire("0 s", yes=True)
    eventually(lambda: db.usage()["to_free"] == 0)


def grow(cluster, db, packs):
    cluster.configure(7)
    probes.start(cluster, [5, 6])
    eventually(lambda: sum(counts(db, "recoded_bytes")) > packs * PACK_BYTES, 120)


def restore(cluster, ids, backup=b"no backup\n", agrees=True):
    for node in cluster.nodes[:5]:
        (node.data / "etcd").mkdir(parents=True, exist_ok=True)
        (node.data / "etcd/restore.db").write_bytes(backup)
    probes.start(cluster, ids)
    cluster.wait_ready()
    with cluster.connect() as db:
        eventually(lambda: agree_to_doubts(db) if agrees else db.status()["restore"]["recovery"]["doubts"])


def test_one_stale_and_rotten_copy_does_not_displace_whole_stripes(make_cluster):
    cluster = make_cluster(**CODED)
    with cluster.connect() as db:
        for run in (1, 2):
            db.through(0).load(events(run))
        stale = cluster.nodes[np.argmax(counts(db, "raw_bytes_stored"))]
        stale.stop()
        free(db, 1)
        grow(cluster, db, packs=1)
        eventually(lambda: sum(counts(db, "raw_bytes_stored")) < 2.2 * PACK_BYTES)
        expected = answers(db, "latest")
    files = [path for path in (stale.data / "objects").rglob("*") if path.is_file()]
    (copy,) = (path for path in files if b"<2:150>" in path.read_bytes())
    copy.write_bytes(copy.read_bytes().replace(b"<2:150>", b"<2:rot>"))

    cluster.down()
    restore(cluster, range(7))
    with cluster.connect(timeout=20) as db:
        assert answers(db, "latest") == expected


def test_late_disks_with_freed_stripes_leave_nothing_unreadable(make_cluster):
    cluster = make_cluster(**CODED)
    with cluster.connect() as db:
        for node in range(5):  # Five volumes, so that the late nodes have a part in some.
            db.through(node).load(events(node + 1))
        grow(cluster, db, packs=5)
        for node in cluster.nodes[5:]:
            assert operate(cluster, "wait", node.id) == 0
        for node in cluster.nodes[5:]:
            node.stop()
        db.delete(all=True, yes=True)
        eventually(lambda: sum(counts(db, "raw_bytes_stored")) == 0)

    cluster.down()
    restore(cluster, range(5))
    cluster.start()
    await_reading(cluster, 0)
    with cluster.connect() as db:
        eventually(lambda: db.status()["redundancy"]["tolerates"] == 2, 30)


def readings(cluster):
    return sum(node.log.read_text().count("after the recovery have been read") for node in cluster.nodes)


def await_reading(cluster, before):
    eventually(lambda: readings(cluster) > before)
    probes.command(cluster, "review")


def untag(db):
    db.untag("draft")


def free_a_run_of_the_backup(db):
    db.untag("draft")
    free(db, 1)
    eventually(lambda: sum(counts(db, "raw_bytes_stored")) == 0)


def free_a_later_load(db):
    db.load(events(4))
    db.untag("draft")
    free(db, 4)
    eventually(lambda: sum(counts(db, "raw_bytes_stored")) < 3.5 * PACK_BYTES)


def restore_without_the_disks(cluster, agrees=True):
    cluster.down()
    for node in cluster.nodes:
        node.data.rename(node.folder / "late")
        if (node.folder / "old").exists():
            (node.folder / "old").rename(node.data)
    restore(cluster, range(5), (cluster.folder / "backup").read_bytes(), agrees)


def return_the_disks(cluster, repairs=False):
    for node in cluster.nodes:
        before = readings(cluster)
        node.stop()
        shutil.rmtree(node.data)
        (node.folder / "late").rename(node.data)
        cluster.start()
        await_reading(cluster, before)
        assert not repairs or operate(cluster, "wait", node.id) == 0


def restore_and_return_the_disks_before_agreeing(cluster):
    restore_without_the_disks(cluster, agrees=False)
    cluster.down()
    for node in cluster.nodes:
        shutil.rmtree(node.folder / "late/etcd")
        (node.data / "etcd").rename(node.folder / "late/etcd")
        shutil.rmtree(node.data)
        (node.folder / "late").rename(node.data)
    cluster.start()
    probes.agree(cluster)


@pytest.mark.parametrize("remove", [untag, free_a_run_of_the_backup, free_a_later_load])
def test_disks_that_come_before_the_agreement_bring_their_removals_and_writes(make_cluster, remove):
    cluster = make_cluster(**SETTINGS)
    backup = cluster.folder / "backup"
    with cluster.connect() as db:
        db.load(events(1))
        db.load({name: values for name, values in events(2).items() if name != "raw"}).tag("draft")
        probes.command(cluster, "backup", backup)
        remove(db)
        db.load(events(3)).tag("paper")
        expected = answers(db, "paper")

    restore_and_return_the_disks_before_agreeing(cluster)
    with cluster.connect(timeout=20) as db:
        assert list(db.tags()) == ["paper"]
        assert answers(db, "latest") == expected
        eventually(lambda: db.status()["redundancy"]["tolerates"] == 2)


def test_a_run_that_was_stored_after_its_deletion_stays(make_cluster):
    cluster = make_cluster(**SETTINGS | {"sweep_grace_seconds": 600})
    with cluster.connect() as db:
        for run in (1, 2):
            db.load(events(run))
        probes.command(cluster, "backup", cluster.folder / "backup")
        for node in cluster.nodes:  # These images will stand in.
            probes.keep_disk(node)
        db.delete([1], yes=True)
        db.expire("0 s", yes=True)
    restore_without_the_disks(cluster)
    with cluster.connect(timeout=20) as db:
        assert set(db.load(events(1)).runs) == {1, 2}
    return_the_disks(cluster)
    with cluster.connect(timeout=20) as db:
        assert set(db.snapshot().runs) == {1, 2}, str(db.status()["restore"])


def test_a_tag_that_was_made_since_stays(make_cluster):
    cluster = make_cluster(**SETTINGS | {"sweep_grace_seconds": 600})
    with cluster.connect() as db:
        first = db.load(events(1))
        expected = answers(db, "latest")
        probes.command(cluster, "backup", cluster.folder / "backup")
        first.tag("paper")
        db.load(events(2))
        db.untag("paper")
        db.expire("0 s", yes=True)
    restore_without_the_disks(cluster)
    with cluster.connect(timeout=20) as db:
        db.snapshot().tag("paper")
    return_the_disks(cluster)
    with cluster.connect(timeout=20) as db:
        assert "paper" in db.tags(), str(db.status()["restore"])
        assert answers(db, "paper") == expected


def test_a_late_removal_is_only_listed(make_cluster):
    cluster = make_cluster(**SETTINGS)
    with cluster.connect() as db:
        db.load(events(1)).tag("draft")
        probes.command(cluster, "backup", cluster.folder / "backup")
        db.untag("draft")
        restore_without_the_disks(cluster)
        return_the_disks(cluster)
        assert 'they removed the tags ["draft"]' in "".join(db.status()["restore"]["doubts"])
        assert "draft" in db.tags()


def test_a_friends_late_tag_is_listed_and_its_snapshot_gives_no_wrong_answer(make_cluster):
    cluster = make_cluster(**SETTINGS | {"sweep_grace_seconds": 600})
    db, mine = cluster.connect(), cluster.connect("mine")
    first = db.load(events(1))
    added = mine.add_columns({"run": [1], "event": [0], "psd": [1.0]}, of=first)
    probes.command(cluster, "backup", cluster.folder / "backup")
    for node in cluster.nodes:
        probes.keep_disk(node)
    added.tag("paper")
    restore_without_the_disks(cluster)
    db.delete([1], yes=True)
    db.expire("0 s", yes=True)
    return_the_disks(cluster)

    assert f"the tag 'paper' for the snapshot {added.id}" in "".join(db.status()["restore"]["doubts"])
    assert not mine.tags()
    with pytest.raises(InputError, match="expired"):
        first.count(prompt="psd > 0", friends=[added])
    others = db.load(events(1) | {"time": events(2)["time"]})
    with pytest.raises(InputError, match="renumbered"):
        others.count(prompt="psd > 0", friends=[added])


def test_a_drain_waits_for_late_writes_that_are_in_doubt(make_cluster, capsys):
    cluster = make_cluster(**SETTINGS)
    with cluster.connect() as db:
        probes.command(cluster, "backup", cluster.folder / "backup")
        db.load(events(1))
        holder = np.argmax(counts(db, "raw_bytes_stored"))
    restore_without_the_disks(cluster)
    with cluster.connect() as db:
        db.action("open_run", dataset="main", run=2, writer="detector")
    return_the_disks(cluster)
    cluster.configure(6)
    cluster.start()
    assert operate(cluster, "drain", holder) == 0

    def awaits_the_review():
        assert operate(cluster, "--timeout", 3, "drain", holder, "--wait") != 0
        return "catalog review" in capsys.readouterr().err

    eventually(awaits_the_review)
    with cluster.connect() as db:
        review = db.status()["restore"]
        db.action("agree_to_restore", id=review["id"], doubts=review["doubts"])
        assert operate(cluster, "drain", holder, "--wait") == 0
        assert sorted(each["rows"] for each in db.status()["datasets"]) == [0, ROWS]


def miss_scores(make_cluster, of_run, agrees_first=True):
    """Run 1 is closed. The restore lacks a batch of run 2, and 100 scores that were added after it."""
    cluster = make_cluster(**SETTINGS | {"sweep_grace_seconds": 600})
    db, mine = cluster.connect(), cluster.connect("ana.psd")

    def record(run, first, delay=0):
        batch = {name: values[first : first + 100] for name, values in events(run).items()}
        batch["time"] += delay
        db.open_run(run).append(batch, until=int(batch["time"][-1]) + 1)
        return {"run": batch["run"], "event": batch["event"], "psd": np.ones(100)}

    scores = {1: record(1, 0)}
    db.open_run(1).close()
    mine.add_columns(record(2, 0), of="main")
    probes.command(cluster, "backup", cluster.folder / "backup")
    for node in cluster.nodes:
        probes.keep_disk(node)
    scores[2] = record(2, 100)
    mine.add_columns(scores[of_run], of="main")
    if agrees_first:
        restore_without_the_disks(cluster)
        record(2, 100, delay=10**9)
        return_the_disks(cluster, repairs=True)
    else:
        restore_and_return_the_disks_before_agreeing(cluster)
    return db


def test_before_the_agreement_a_friends_values_come_back_to_their_events(make_cluster):
    db = miss_scores(make_cluster, of_run=2, agrees_first=False)
    assert db.snapshot().count(prompt="psd > 0", friends=["ana.psd"]) == 200
    assert "ana.psd" not in str(db.status()["restore"]["doubts"])


def test_a_friends_late_values_are_salvaged(make_cluster):
    db = miss_scores(make_cluster, of_run=1)
    assert "no search can use them" not in str(db.status()["restore"]["doubts"])
    values = salvage(db, "ana.psd")
    assert [db.snapshot().count(prompt="psd > 0", friends=[each]) for each in ("ana.psd", values)] == [
        100,
        100,
    ]


def test_those_of_a_batch_that_is_kept_apart_are_named(make_cluster):
    db = miss_scores(make_cluster, of_run=2)
    (line,) = (doubt for doubt in db.status()["restore"]["doubts"] if "no search can use them" in doubt)
    assert all(part in line for part in ("dataset 'ana.psd'", '"psd"', "for runs [2]"))
    values = salvage(db, "ana.psd")
    assert db.snapshot().count(prompt="psd > 0", friends=["ana.psd"]) == 100
    with pytest.raises(InputError, match="renumbered"):
        db.snapshot().count(prompt="psd > 0", friends=[values])
