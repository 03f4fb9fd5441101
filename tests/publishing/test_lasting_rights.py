"""Rights that were taken away stay away, whatever fails."""

import shutil

import pytest
from corrow import Database, DeniedError, RetryableError
from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.catalog.test_recovery import agree_to_doubts, back_up, lose_the_catalog, restore, salvage
from tests.friends.events import events
from tests.node.test_daemon import serve_metrics  # noqa: F401
from tests.waiting import eventually


def refuses(call):
    try:
        call()
    except DeniedError:
        return True
    except RetryableError:
        return False
    raise AssertionError("it was answered")


def test_no_gateway_and_no_restore_opens_what_was_restricted(make_cluster):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        configs = {"ana": db.add_user("ana"), "bob": db.add_user("bob", "admin")}
        snapshot = db.load(events(1, raw=True))
        addresses = snapshot.search().table["prompt_address"]
        (lifted := db._for_dataset("lifted")).load(events(1))
        lifted.restrict([])
        back_up(cluster)()
        lifted.restrict(None)
        db.set_user("bob", "read")
        db._for_dataset("blind").restrict(["ana"])

        with Database(configs["bob"], "main", 60) as bob, bob.through(4) as stale:
            stale.read("runs", snapshot=snapshot.id)
            cluster.nodes[4].pause()
            db.through(0).restrict(["ana"])
            cluster.nodes[4].resume()
            eventually(lambda: refuses(lambda: stale.read("runs", snapshot=snapshot.id)))

    for has_backup in True, False:
        lose_the_catalog(cluster)
        restore(cluster, has_backup)
        with cluster.connect() as db:
            if not has_backup:  # Then the accounts are gone, and new ones are no readers.
                configs = {"bob": db.add_user("bob")}
            assert db.readers() == db._for_dataset("blind").readers() == ["ana"] * has_backup
            with Database(configs["bob"], "main", 60) as bob:
                if has_backup:
                    with pytest.raises(DeniedError, match="suspended"):
                        bob.datasets()
                    db.action("agree_to_restore", **db.status()["restore"])
                assert [each["name"] for each in bob.datasets()] == ["lifted"]
                with pytest.raises(DeniedError, match="restricted"):
                    list(bob.fetch(addresses))


def test_late_writes_stay_hidden_in_doubts_metrics_and_their_copy(make_cluster, serve_metrics):  # noqa: F811
    cluster = make_cluster(5, disks=1, sweep_grace_seconds=1)
    scrape = serve_metrics(cluster)
    with cluster.connect("blind") as db:
        db.load(events(1, 5, raw=True))
        eventually(lambda: "blind" in scrape())
        db.restrict([])
        for node in cluster.nodes:
            probes.keep_disk(node)
            shutil.copytree(node.folder / "disk-0", node.folder / "image")
        addresses = db.load(events(2, 5, raw=True)).search(runs=[2]).table["prompt_address"]
    lose_the_catalog(cluster)
    for node in cluster.nodes:
        node.data.rename(node.folder / "shelf")
        (node.folder / "old").rename(node.data)
        (node.folder / "disk-0").rename(node.folder / "raw-shelf")
        (node.folder / "image").rename(node.folder / "disk-0")
        probes.erase_catalog(node)
    restore(cluster, has_backup=False, agrees=False)

    with cluster.connect("blind") as db:
        eventually(lambda: agree_to_doubts(db))
        db.action("agree_to_restore", **db.status()["restore"])
        config = db.add_user("bob")
        for file in (node.folder / "node.toml" for node in cluster.nodes):
            said = read_toml(file)
            write_toml(file, said | {"disks": [*said["disks"], "shelf", "raw-shelf"]})
        with Database(config, "main", 60) as bob:
            eventually(lambda: "blind.late" in str(db.status()["restore"]))
            assert "blind" not in str(bob.status()) + scrape()
            name = salvage(db, "blind")
            assert "blind" not in str([bob.status(), bob.datasets()]) + scrape()
            for call in bob._for_dataset(name).snapshot, lambda: list(bob.fetch(addresses)):
                with pytest.raises(DeniedError, match="restricted"):
                    call()
