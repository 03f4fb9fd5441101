"""A `drain` or `write-off`, or its undo, is held up on its way. It must not overrule the opposite order."""

import os
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from random import Random
from unittest import mock

import corrow
import numpy as np

from . import large_runs, write_off
from .faults import FAULTS, cut, others
from .machines import faulty_cluster

ROUNDS = int(os.environ.get("CORROW_ROUNDS", 1))  # Those after the first strike at a random moment.
SECONDS_TO_LAND = 3


@contextmanager
def stuck_and_paused(machines, gateway, rng):
    with FAULTS["isolate"](machines, gateway, rng):
        time.sleep(0.3)
        gateway.node.pause()
        yield
    gateway.node.resume()


def commit_held(machines, gateway, rng):
    """What the gateway sends to the others arrives late, though it may have given up by then."""
    return cut(machines, [(gateway.id, other) for other in others(machines, gateway)])


HOLDS = [stuck_and_paused, commit_held, FAULTS["pause"], FAULTS["isolate"], FAULTS["unplug"]]


class Operator:
    def __init__(self, machines, alive, action, is_in_force, **request):
        self.machines, self.alive, self.action, self.request = machines, alive, action, request
        self.gateway, self.db = alive[0], machines.cluster.connect().through(alive[1].id)
        self.in_force = lambda: is_in_force(self.db.status(counters=False))

    def order(self, undo):
        """A conflict says to order it again."""
        for _ in range(3):
            with suppress(corrow.ConflictError):
                return self.db.action(self.action, undo=undo, **self.request)
        raise AssertionError("the order is refused again and again")

    @contextmanager
    def held_up(self, undo, hold, delay):
        """The fault begins `delay` after the request is sent, and lasts for the block."""
        with ExitStack() as mend, self.machines.cluster.connect(timeout=1).through(self.gateway.id) as stuck:
            strike = threading.Timer(
                delay, lambda: mend.enter_context(hold(self.machines, self.gateway, None))
            )
            write = stuck.gateways.write

            def write_and_strike(*arguments):
                strike.start()
                time.sleep(0 if delay else 0.01)
                return write(*arguments)

            with (
                mock.patch.object(stuck.gateways, "write", write_and_strike),
                suppress(corrow.RetryableError),
            ):
                stuck.action(self.action, undo=undo, **self.request)
            strike.join()
            yield
        time.sleep(SECONDS_TO_LAND)
        self.machines.cluster.wait_ready([machine.node for machine in self.alive])
        with self.machines.cluster.connect().through(self.gateway.id) as db:
            db.action("revision")

    def try_to_overrule(self):
        self.order(undo=True)
        with self.held_up(False, stuck_and_paused, 0):
            assert not self.in_force()
        assert self.in_force(), "no order lands late, so the rest would prove nothing"
        rng = Random(0)
        for delay in [0, *(rng.uniform(0, 0.01) for _ in range(ROUNDS - 1))]:
            for undo in [False, True]:
                for hold in HOLDS if ROUNDS > 1 or not undo else HOLDS[:1]:
                    self.order(not undo)
                    with self.held_up(undo, hold, delay):
                        self.order(not undo)
                    assert self.in_force() == undo, f"a late try with {undo=} won, under {hold.__name__}"


def test_drain(tmp_path):
    with faulty_cluster(tmp_path / "cluster") as machines:
        Operator(
            machines, machines, "drain", lambda status: status["nodes"][6]["state"] == "draining", node=6
        ).try_to_overrule()


def test_write_off(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 9) as machines, machines.cluster.connect() as db:
        db.load(large_runs.events(np.random.default_rng(0), large_runs.RUNS[0], 1, with_records=False))
        site = write_off.LocalSite(machines, "index")
        write_off.write_off(site, db, site.lose_three())
        alive = [machine for machine in machines if machine not in site.lost]
        Operator(
            machines, alive, "write_off", lambda status: status["redundancy"]["written_off_objects"] > 0
        ).try_to_overrule()
