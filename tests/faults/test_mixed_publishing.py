"""What a node of either release publishes, withdraws or restricts holds on the nodes of the other."""

import shutil

import corrow
import pytest

from tests.friends.events import PAIRS, events

from .test_mixed_releases import mixed, old_program  # noqa: F401
from .test_upgrade import NEW, restart

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.


def test_names_and_rights_hold_on_both_releases_and_after_the_upgrade(mixed):  # noqa: F811
    with mixed.cluster.connect() as db:
        result = db.load(events(1)).search(**PAIRS)
        ana, bob = (corrow.Database(db.add_user(name, "read"), db.dataset, 60) for name in ["ana", "bob"])

        def assert_shown_to_ana_alone(name, node):
            with ana.through(node) as allowed, bob.through(node) as barred:
                assert corrow.read_result(f"corrow://{name}", allowed).table == result.table
                with pytest.raises(corrow.DeniedError):
                    corrow.read_result(f"corrow://{name}", barred)

        for name, writer, reader in ("new", 0, 4), ("old", 4, 0):
            with db.through(writer) as one, db.through(reader) as other:
                assert one.publish(name, result) == f"{name}@1"
                assert other.publish(f"{name}-withdrawn", result) == f"{name}-withdrawn@1"
                one.unpublish(f"{name}-withdrawn@1")
                with pytest.raises(corrow.Error, match=f"{name}-withdrawn"):
                    corrow.read_result(f"corrow://{name}-withdrawn", other)
                one.restrict(["bob"])
                with bob.through(reader) as allowed:
                    assert corrow.read_result(f"corrow://{name}", allowed).table == result.table
                one.restrict(["ana"])
                assert_shown_to_ana_alone(name, reader)
                assert [each["version"] for each in other.published(name)] == [1]

                eve = corrow.Database(one.add_user(f"eve-{name}", "read", expires="2200-01-01"), "own", 60)
                with eve, eve.through(reader) as changed:
                    with pytest.raises(corrow.DeniedError):
                        changed.load(events(writer + 1))
                    one.set_user(f"eve-{name}", "write")
                    changed.load(events(writer + 1))
                assert f"eve-{name}" in other.read("users")["expires"]

        for machine in mixed[2:]:
            restart(machine, shutil.which("corrowd"))
            mixed.recover()
        db.action("finalise", release=NEW)
        with ana, bob:
            for name in "new", "old":
                assert_shown_to_ana_alone(name, 4)
