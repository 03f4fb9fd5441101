"""A node of the release before would let the snapshot of a published result expire, and anyone read."""

import shutil

import corrow
import pytest

from tests.friends.events import PAIRS, events

from .test_mixed_releases import mixed, old_program  # noqa: F401
from .test_upgrade import NEW, restart

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.


def test_publishing_waits_for_the_upgrade_to_be_finalised(mixed):  # noqa: F811
    with mixed.cluster.connect() as db:
        result = db.load(events(1)).search(**PAIRS)
        db.add_user("ana")
        for node in 0, 4:
            with db.through(node) as one:
                for call in [
                    lambda: one.publish("ibd", result),
                    lambda: one.published(),
                    lambda: one.unpublish("ibd@1"),
                    lambda: corrow.read_result("corrow://ibd", one),
                    lambda: one.restrict(["ana"]),
                    lambda: one.set_user("ana", "write"),
                    lambda: one.add_user("bob", expires="2200-01-01"),
                ]:
                    with pytest.raises(corrow.ConflictError, match=f"corrow finalise {NEW}"):
                        call()
        for machine in mixed[2:]:
            restart(machine, shutil.which("corrowd"))
            mixed.recover()
        db.action("finalise", release=NEW)
        assert db.publish("ibd", result) == "ibd@1"
        assert corrow.read_result("corrow://ibd", db).table == result.table
