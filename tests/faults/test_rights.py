"""A change of rights holds for every later commit, and can be made beside any two faulty machines."""

from concurrent.futures import ThreadPoolExecutor
from itertools import count, takewhile
from threading import Event

import corrow
import pytest
from corrow.wire import Call, encode

from tests.friends.events import START, events
from tests.waiting import eventually

from .machines import faulty_cluster
from .transitions import PATIENCE

BARS = {
    "restrict": (lambda db: db.restrict([]), lambda db: db.readers() == []),
    "remove": (lambda db: db.remove_user(db.dataset), lambda db: db.dataset not in db.users()),
    "set": (
        lambda db: db.set_user(db.dataset, write=None),
        lambda db: db.dataset not in db.read("users")["rights"],
    ),
}


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    with faulty_cluster(tmp_path_factory.mktemp("cluster"), 5) as running:
        yield running


@pytest.mark.parametrize("how", BARS)
def test_a_call_that_a_cut_off_node_has_admitted_commits_nothing_after_the_change(machines, how):
    (bar, is_barred), db = BARS[how], machines.cluster.connect(how, timeout=PATIENCE)
    machines.recover(PATIENCE)
    config = db.add_user(how, write=how)
    db.load(events(1)).tag("paper")
    leader = db.status()["catalog"]["leader"]
    far, near = [machine.id for machine in machines if machine.id != leader][:2]
    db, ana = db.through(near), corrow.Database(config, how, PATIENCE).through(far)
    before = ana.tags(), db.log()
    changes = [
        lambda: ana.action("untag", name="paper"),
        lambda: ana.action("tag", snapshot="paper", name="other"),
        lambda: ana.action("open_run", run=2, writer="daq"),
        lambda: ana.action("delete", runs=[1], yes=True, request="once"),
    ]
    links = [link for other in machines if other.id != far for link in [(far, other.id), (other.id, far)]]
    with ThreadPoolExecutor(len(changes) + 1) as pool:
        machines.network.links.add(links, 1)
        try:
            tries = [pool.submit(change) for change in changes]
            barring = pool.submit(bar, db)
            eventually(lambda: is_barred(db), PATIENCE)
        finally:
            machines.network.links.add(links, -1)
        barring.result()
        assert [type(each.exception()) for each in tries] == [corrow.DeniedError] * len(changes)
    assert (db.tags(), db.log()) == before


def test_no_removal_is_acknowledged_that_a_restore_would_undo(machines):
    machines.recover(PATIENCE)
    with machines.cluster.connect(timeout=PATIENCE) as db:
        db.add_user("leaver")
        account = db.read("users")["accounts"]["leaver"]
        for machine in machines:
            machine.control("disk_full", 1)
        try:
            with pytest.raises(corrow.RetryableError, match="too few machines have noted"):
                Call(db.gateways.responsive()).action("remove_user", encode({"name": "leaver"}))
        finally:
            for machine in machines:
                machine.control("disk_full", 0)
        db.action("remove_user", name="leaver", account=account)


def test_rights_change_beside_a_dead_machine_and_a_slow_disk(machines):
    machines.recover(PATIENCE)
    with machines.cluster.connect("blind", timeout=PATIENCE) as db:
        db.add_user("ana")
        machines[0].node.kill()
        machines[1].control("sync_delay_ms", 700)
        eventually(lambda: db.status()["nodes"][0]["state"] != "up", PATIENCE)

        writer, done = db._for_dataset("recorded").open_run(1), Event()

        def record():
            """Each batch makes a revision, so no memo of an earlier moment will do."""
            for number in takewhile(lambda _: not done.is_set(), count()):
                writer.append({"event": [number], "time": [START + number]}, until=START + number + 1)

        with ThreadPoolExecutor(1) as pool:
            recording = pool.submit(record)
            try:
                db.restrict(["ana"])
            finally:
                done.set()
            recording.result()
        assert db.readers() == ["ana"]
