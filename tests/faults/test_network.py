"""The relays themselves, between this process and a listener of its own."""

import os
import resource
import socket
from contextlib import ExitStack, suppress

import pytest

from .network import BEHIND, ETCD_PORTS, PORTS, PUBLIC, Network


@pytest.fixture
def relayed(tmp_path):
    """A network of one node, and a function that returns both ends of a new connection to a port."""
    with ExitStack() as stack:
        listeners = {}
        for name in PORTS:
            with socket.create_server((PUBLIC, 0)) as free:
                listeners[name] = stack.enter_context(socket.create_server((BEHIND, free.getsockname()[1])))
        ports = {name: listener.getsockname()[1] for name, listener in listeners.items()}
        network = Network(tmp_path / "links", [ports], [tmp_path])

        def connect(name, seconds=10):
            listeners[name].settimeout(seconds)
            near = stack.enter_context(socket.create_connection((PUBLIC, ports[name])))
            return near, stack.enter_context(listeners[name].accept()[0])

        yield network, connect
        with suppress(RuntimeError):
            network.close()


def passes(ends, seconds=10):
    ends[0].send(b"x")
    ends[1].settimeout(seconds)
    with suppress(TimeoutError):
        return ends[1].recv(1) == b"x"
    return False


def test_only_new_connections_to_the_named_ports_are_held(relayed):
    network, connect = relayed
    old = connect("etcd_peer_port")
    assert passes(old)
    with network.no_new_connections([(None, 0)], ETCD_PORTS):
        new = connect("etcd_peer_port")
        assert not passes(new, seconds=1)
        assert passes(old)
        assert passes(connect("peer_port"))
    assert passes(new)


def test_blocked_connections_are_silent_both_ways(relayed):
    network, connect = relayed
    old = connect("peer_port")
    assert passes(old)
    with network.no_connections([(None, 0)]):
        assert not passes(old, seconds=0.3)
        assert not passes(old[::-1], seconds=0.3)
    assert passes(old)
    assert passes(old[::-1])


@pytest.mark.parametrize("spare", [0, 1, 2], ids=["accept", "dial", "scan"])
def test_a_relay_that_runs_out_of_files_fails_the_run(relayed, spare):
    network, connect = relayed
    assert passes(connect("peer_port"))
    network.check()
    (relay,) = network.relays
    used = set(map(int, os.listdir(f"/proc/{relay.pid}/fd")))
    limit = sorted(set(range(100)) - used)[spare]
    resource.prlimit(relay.pid, resource.RLIMIT_NOFILE, (limit, limit))
    with suppress(OSError):
        connect("peer_port", seconds=0.1)
    assert relay.wait(10) == 1
    with pytest.raises(RuntimeError, match="proves nothing"):
        network.check()
