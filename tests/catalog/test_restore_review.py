"""After a restore nothing is written or deleted, and no account works, until an administrator has agreed."""

import re
import shutil
import subprocess
import sys
from contextlib import suppress

import corrow
import pytest
from corrow.cli.restore_review import agree_to, report
from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.catalog.test_backup import events
from tests.extents import fragments
from tests.waiting import eventually


def run(cluster, *arguments):
    words = [sys.executable, "-m", "corrow", "--config", cluster.config, *arguments]
    return subprocess.run(words, capture_output=True, text=True, check=True).stdout


def code(cluster):
    (shown,) = re.findall(r"corrow catalog agree (\w+)", run(cluster, "catalog", "review"))
    return shown


def files(*nodes):
    found = {}
    for node in nodes:
        for each in fragments(node.data):
            with suppress(FileNotFoundError):  # Deleted since it was listed.
                found[each] = each.read()
    return found


def restore(cluster, backup):
    cluster.down()
    probes.command(cluster, "restore", cluster.folder, backup)


def awaited(cluster):
    with cluster.connect() as db:
        return db.status()["restore"]


def test_later_files_stay_whole_until_their_deletion_is_agreed(make_cluster, tmp_path):
    cluster = make_cluster(5, sweep_grace_seconds=1)
    with cluster.connect() as db:
        db.load(events(1))
        probes.command(cluster, "backup", tmp_path / "backup")
        known = files(*cluster.nodes)
        db.load(events(2))
    assert awaited(cluster) is None
    cluster.down()  # On a slow machine a node may still be writing another note.
    # The recovery has no further use for the note of the second load.
    later = {
        each: content
        for each, content in files(*cluster.nodes).items()
        if each not in known and each.has_note
    }

    restore(cluster, tmp_path / "backup")
    assert "RESTORED FROM A BACKUP" in run(cluster, "status")
    assert re.search(rf"^ *all +{len(later)} ", run(cluster, "catalog", "review"), re.MULTILINE)
    assert "No file is deleted yet" in probes.command(cluster, "agree", code(cluster), "--keep-files")
    with cluster.connect() as db:
        db.load(events(3))
    disks = code(cluster)
    assert "review` again" in probes.command(cluster, "agree", "0" * len(disks), status=2)
    probes.kill(cluster)
    cluster.start()
    assert awaited(cluster)["nodes"] == [0, 1, 2, 3, 4]

    # Node 0 shows how long the deletion takes. The others have had as long.
    cluster.down()
    (stray := next(cluster.nodes[0].data.glob("objects/*/extents")) / f"{2:016x}.0.extent").touch()
    cluster.start()
    with cluster.connect() as db:
        db.action("agree_to_restore", id=awaited(cluster)["id"], nodes=[0])
    eventually(lambda: not stray.exists())
    others = {
        each: content for each, content in later.items() if cluster.nodes[0].data not in each.path.parents
    }
    assert others and others.items() <= files(*cluster.nodes[1:]).items()

    assert "review` again" in probes.command(cluster, "agree", disks, status=2)
    probes.command(cluster, "agree", code(cluster))
    eventually(lambda: later.keys().isdisjoint(fragments(cluster.folder)))
    assert awaited(cluster) is None
    with cluster.connect() as db:
        records = [raw for batch in db.snapshot().search().fetch() for raw in batch["raw"].to_pylist()]
    assert records == [b"record of 1", b"record of 2", b"record of 3"]


def test_one_agreement_covers_writes_users_and_files(make_cluster, tmp_path):
    cluster = make_cluster(5, sweep_grace_seconds=1)
    with cluster.connect() as db:
        db.add_user("ana", "write").write(tmp_path / "ana")
        probes.command(cluster, "backup", tmp_path / "backup")
        saved = db.load(events(1)).id
    notes = {each for each in fragments(cluster.folder) if each.has_note}
    restore(cluster, tmp_path / "backup")
    assert saved in run(cluster, "catalog", "review")
    assert "The restore is complete" in probes.command(cluster, "agree", code(cluster))
    eventually(lambda: notes - fragments(cluster.folder))
    with corrow.connect(tmp_path / "ana") as db:
        assert db.snapshot().id == saved
        assert [raw for batch in db.load(events(2)).search().fetch() for raw in batch["raw"].to_pylist()] == [
            b"record of 1",
            b"record of 2",
        ]


def test_a_review_offers_no_files_while_a_node_is_silent(make_cluster, tmp_path, monkeypatch):
    """The recovery may not have noticed, and its agreement to files is for all nodes."""
    cluster = make_cluster(5)
    with cluster.connect() as db:
        probes.command(cluster, "backup", tmp_path / "backup")
        db.load(events(1))
    restore(cluster, tmp_path / "backup")
    with cluster.connect() as db:
        assert "will delete" in report(db, 60)
        status = db.status

        def without_node_4(**options):
            answer = status(**options)
            answer["nodes"][4]["counters"] = None
            return answer

        monkeypatch.setattr(db, "status", without_node_4)
        shown = re.search(r"agree (\w+)$", report(db, 60))[1]
        agree_to(db, shown, keep_files=False, timeout=60)
    assert awaited(cluster)["nodes"] == [0, 1, 2, 3, 4]


def test_an_agreement_to_files_does_not_cover_a_disk_that_turns_up_later(make_cluster, tmp_path):
    cluster = make_cluster(5)
    late = cluster.nodes[4]
    with cluster.connect() as db:
        db.load(events(1))
    probes.command(cluster, "backup", tmp_path / "backup")
    cluster.down()
    shutil.copytree(late.data, tmp_path / "disk", ignore=shutil.ignore_patterns("etcd"))
    probes.command(cluster, "restore", cluster.folder, tmp_path / "backup")
    probes.agree(cluster)
    shown = code(cluster)
    with cluster.connect() as db:
        status = db.status()

    cluster.down()
    (late.data / "etcd").rename(tmp_path / "disk/etcd")
    shutil.rmtree(late.data)
    (tmp_path / "disk").rename(late.data)
    cluster.start()
    assert "review` again" in probes.command(cluster, "agree", shown, status=2)
    with cluster.connect() as db, pytest.raises(corrow.ConflictError, match="a disk has turned up"):
        db.action("agree_to_restore", **status["restore"], files=status["restore_files"])
    assert awaited(cluster)["nodes"] == [0, 1, 2, 3, 4]


def test_a_disk_that_is_mounted_late_is_counted_and_its_removals_hold(make_cluster, tmp_path):
    cluster = make_cluster(5)
    probes.commit(cluster, "eve")
    with cluster.connect() as db:
        db.load(events(1))
        probes.command(cluster, "backup", tmp_path / "backup")
        db.remove_user("eve")
    cluster.down()
    for node in cluster.nodes:
        shutil.copytree(node.data, node.folder / "shelf", ignore=shutil.ignore_patterns("etcd"))
    for memo in probes.memos(cluster):
        memo.unlink()
    probes.command(cluster, "restore", cluster.folder, tmp_path / "backup")
    probes.agree(cluster)
    code(cluster)  # It waits for the nodes to count their files.
    assert "eve" in probes.committed(cluster)

    for node in cluster.nodes:
        config = read_toml(node.folder / "node.toml")
        write_toml(node.folder / "node.toml", config | {"disks": ["data", "shelf"]})
    eventually(lambda: "eve" not in probes.committed(cluster))
    with cluster.connect() as db:
        eventually(lambda: any(node["counters"]["restore_spare_bytes"] for node in db.status()["nodes"]))


def test_no_account_of_the_backup_works_until_the_list_is_agreed(make_cluster, tmp_path):
    def enter(name):
        with corrow.connect(tmp_path / name) as db:
            db.status()

    cluster = make_cluster(5)
    with cluster.connect() as db:
        for name in ("stays", "leaves", "has_left"):
            db.add_user(name, "admin").write(tmp_path / name)
        probes.command(cluster, "backup", tmp_path / "first")
        db.remove_user("has_left")

    restore(cluster, tmp_path / "first")
    for name in ("stays", "leaves"):
        with pytest.raises(corrow.DeniedError, match="restored from a backup"):
            enter(name)
    review = run(cluster, "catalog", "review")
    assert "leaves" in review and "has_left" not in review
    with cluster.connect() as db:
        db.add_user("new").write(tmp_path / "new")
        db.remove_user("leaves")
    enter("new")
    first_code = code(cluster)
    probes.command(cluster, "agree", first_code)
    enter("stays")
    for name in ("leaves", "has_left"):
        with pytest.raises(corrow.DeniedError, match="removed"):
            enter(name)

    # An agreement is to one restore, even if the next one's backup has it.
    probes.command(cluster, "backup", tmp_path / "second")
    restore(cluster, tmp_path / "second")
    probes.command(cluster, "agree", first_code, status=2)
    with pytest.raises(corrow.DeniedError, match="restored from a backup"):
        enter("stays")


def test_a_review_lists_each_of_many_datasets_and_calls_no_freed_data_lost(make_cluster, tmp_path):
    cluster = make_cluster(5, sweep_grace_seconds=1)
    names = [f"{'long' * 12}{number}" for number in range(440)]  # Their lines fill more than one record.
    with cluster.connect() as db:
        db.load(events(1))
        freed = files(*cluster.nodes)
        probes.command(cluster, "backup", tmp_path / "backup")
        db.load(events(2))
        db.delete([1], yes=True)
        db.expire("0 s", yes=True)
        for name in names:
            db.action("open_run", dataset=name, run=1, writer="daq")
        eventually(lambda: freed.keys() - files(*cluster.nodes).keys())
    restore(cluster, tmp_path / "backup")
    with cluster.connect() as db:
        review = report(db, 60)
        assert db.status()["restore"]["folded"]
        assert re.findall(r"dataset '(.*)' is as of", review) == sorted([*names, "main"])
        assert "unreadable" not in review
        assert "complete" in agree_to(db, re.search(r"agree (\w+)$", review)[1], False, 60)
        assert set(db.load(events(3)).runs) == {2, 3}


def test_no_machine_is_retired_while_a_recovery_waits(make_cluster):
    cluster = make_cluster(5)
    cluster.configure(7)
    cluster.start()
    cluster.down()
    for node in cluster.nodes[:5]:
        (node.data / "etcd/restore.db").write_text("no backup\n")
    probes.start(cluster, range(6))
    cluster.wait_ready(cluster.nodes[:6])
    assert "node 6 does not answer" in run(cluster, "catalog", "review")
    with cluster.connect(timeout=2) as db:
        assert eventually(lambda: db.status()["redundancy"])["tolerates"] == 0
        for action in ("drain", "remove_node", "write_off"):
            with pytest.raises(corrow.RetryableError, match="recovering"):
                db.action(action, **({} if action == "write_off" else {"node": 5}))
        with pytest.raises(corrow.RetryableError, match="recovering"):
            db.hold(5, "10 min")


def test_a_node_that_missed_the_backup_and_the_review_gets_its_own(make_cluster, tmp_path):
    cluster = make_cluster(5, sweep_grace_seconds=1)
    probes.command(cluster, "backup", tmp_path / "backup")
    cluster.configure(6)
    cluster.start()
    late = cluster.nodes[5]
    with cluster.connect() as db:
        runs = iter(range(1, 1000))
        eventually(lambda: db.load(events(next(runs))) and files(late))
    cluster.down()
    kept = files(late)
    others_notes = {each for each in fragments(cluster.folder) - kept.keys() if each.has_note}

    for node in cluster.nodes[:5]:
        (node.data / "etcd/restore.db").write_bytes((tmp_path / "backup").read_bytes())
    probes.start(cluster, range(5))
    cluster.wait_ready()
    assert "node 5 does not answer" in run(cluster, "catalog", "review")
    assert "No file is deleted yet" in probes.command(cluster, "agree", code(cluster))
    probes.command(cluster, "agree", code(cluster))
    assert awaited(cluster) is None

    cluster.configure(7)  # This one is empty, and needs no review.
    cluster.start()
    eventually(lambda: (awaited(cluster) or {}).get("nodes") == [5])
    eventually(lambda: others_notes.isdisjoint(fragments(cluster.folder)))
    assert kept.items() <= files(late).items()
    probes.command(cluster, "agree", code(cluster))
    eventually(lambda: kept.keys().isdisjoint(fragments(late.data)))
    with cluster.connect() as db:
        assert set(db.snapshot().runs) == set(range(1, next(runs)))
