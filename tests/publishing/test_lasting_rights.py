"""Rights that were taken away stay away, whatever fails."""

import pytest
from corrow import Database, DeniedError, RetryableError

from tests.catalog.test_recovery import back_up, lose_the_catalog, restore
from tests.friends.events import events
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
