"""A user's removal is safe to repeat, whatever became of the first try."""

import threading
import time
from contextlib import ExitStack
from unittest import mock

import corrow
import pytest

from .faults import both_ways, cut, others
from .machines import faulty_cluster


def test_a_removal_outlives_its_gateway(make_cluster):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        db.add_user("ana")
        gateway = next(node for node in cluster.nodes if node.address == db.gateways.responsive().address)
        cluster.nodes[(gateway.id + 1) % 5].pause()  # The gateway waits a second for it, after its commit.
        witness = db.through((gateway.id + 2) % 5)

        def kill_after_the_commit():
            while "ana" in witness.users():
                time.sleep(0.01)
            gateway.kill()

        killer = threading.Thread(target=kill_after_the_commit, daemon=True)
        killer.start()
        db.remove_user("ana")
        killer.join()
        assert db.users() == {"admin": "admin"}


def test_a_late_removal_spares_the_user_who_was_added_again(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 5) as machines, machines.cluster.connect() as db:
        db, stuck = db.through(1), machines.cluster.connect(timeout=1).through(0)
        db.add_user("ana")
        send = stuck.action

        def send_and_get_stuck(*arguments, **request):
            mend.enter_context(
                cut(machines, both_ways([(0, other) for other in others(machines, machines[0])]))
            )
            threading.Timer(0.3, machines[0].node.pause).start()
            return send(*arguments, **request)

        with (
            ExitStack() as mend,
            mock.patch.object(stuck, "action", side_effect=send_and_get_stuck) as action,
        ):
            with pytest.raises(corrow.RetryableError):
                stuck.remove_user("ana")
            action.assert_called_once()
            db.remove_user("ana")
            db.add_user("ana")
        machines[0].node.resume()
        time.sleep(4)
        assert "ana" in db.users()
