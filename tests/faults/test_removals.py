"""A user's removal is safe to repeat, and a node's holds even if it never hears of it."""

import os
import signal
import threading
import time
from contextlib import ExitStack, suppress
from unittest import mock

import corrow
import pytest

from tests.catalog import probes
from tests.waiting import eventually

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


def removes(db, node):
    """It is refused while the node counts as up."""
    with suppress(corrow.Error):
        db.action("remove_node", node=node)
        return True
    return False


@pytest.mark.parametrize("leads", [False, True], ids=["follower", "leader"])
def test_a_removed_node_that_cannot_call_the_others_loses_its_vote(tmp_path, leads):
    with faulty_cluster(tmp_path / "cluster", 6) as machines:
        machines[5].node.kill()  # So that no other node can take its seat before the removal.
        probes.wait_for_voters(machines.cluster, range(5))
        gone = machines[(probes.catalog(machines.cluster)["leader"] + (not leads)) % 5]
        staying = others(machines, gone)
        calls = [(gone.id, other) for other in staying]
        with (
            machines.network.no_connections(calls, ["etcd_client_port", "peer_port"]),
            machines.cluster.connect() as any_node,
            any_node.through(staying[0]) as db,
        ):
            os.kill(gone.node.pid, signal.SIGSTOP)  # Its member runs on.
            eventually(lambda: removes(db, gone.id))
            os.kill(gone.node.pid, signal.SIGCONT)
            machines[5].start()
            eventually(lambda: db.status(counters=False)["catalog"]["voters"] == staying)
