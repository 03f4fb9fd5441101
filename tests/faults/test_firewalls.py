"""Machines that keep their connections but get no new ones. The others must serve while that lasts."""

import time
from contextlib import ExitStack, suppress
from random import Random

import corrow
import pytest

from . import checker
from .faults import FAULTS, FIREWALL_FAULTS
from .machines import faulty_cluster
from .record import Record
from .test_destroyed import assert_none
from .workload import Workload

SETTLE_SECONDS, STEADY_SECONDS = 45, 6


def await_steady(machines, healthy):
    """Waits until every status for a while has shown all of `healthy` as up."""
    deadline, since, up = time.monotonic() + SETTLE_SECONDS, time.monotonic(), set()
    with machines.cluster.connect(timeout=5) as db:
        while time.monotonic() < since + STEADY_SECONDS:
            assert since < deadline, f"the nodes {healthy - up} have no fault, but do not stay up"
            time.sleep(0.2)
            up = set()
            with suppress(corrow.RetryableError):
                up = {node["id"] for node in db.status(counters=False)["nodes"] if node["state"] == "up"}
            if not healthy <= up:
                since = time.monotonic()


def serve_through(folder, leader_fault, other_faults, nodes=7, **settings):
    """`other_faults` hit the voters that are next in turn to lead the catalog, and then its leader fails."""
    with faulty_cluster(folder / "cluster", nodes, **settings) as machines:
        workload = Workload(machines.cluster.config, folder / "record", seed=0, patience=120)

        def strike():
            workload.await_batches(20)
            with machines.cluster.connect() as db:
                catalog = db.status(counters=False)["catalog"]
            heirs = sorted(catalog["voters"], key=lambda node: (node <= catalog["leader"], node))
            plan = dict(zip(heirs, other_faults, strict=False))
            if leader_fault:
                plan[catalog["leader"]] = leader_fault
            with ExitStack() as mend:
                for victim, kind in plan.items():
                    workload.note("fault", kind=kind, node=victim)
                    mend.enter_context(
                        (FAULTS | FIREWALL_FAULTS)[kind](machines, machines[victim], Random(0))
                    )
                await_steady(machines, set(range(nodes)) - plan.keys())
                workload.note("steady")
                workload.await_batches(20)
                time.sleep(3)
                workload.note("mend")
            machines.recover()

        workload.run(strike)
    assert_none(checker.check(folder / "record"))
    record = Record(folder / "record")
    (steady,), (mend,) = record.sent("steady"), record.sent("mend")
    served = {
        call["op"]
        for call in record.calls
        if "answer" in call and steady["end"] < call["start"] and call["end"] < mend["start"]
    }
    assert {"append", "snapshot", "search"} <= served


@pytest.mark.parametrize(
    ("leader_fault", "other_faults"),
    [
        ("accept_none_for_etcd", []),
        ("accept_none", ["dial_none"]),
    ],
    ids=str,
)
def test_the_others_serve(tmp_path, leader_fault, other_faults):
    serve_through(tmp_path, leader_fault, other_faults)
