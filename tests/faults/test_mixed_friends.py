"""Friends keep to their events across an upgrade from 0.7.0, and on the way back."""

import os
import shutil
import sys
from subprocess import PIPE, Popen

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError

from tests.friends.events import events, scores, values
from tests.friends.test_following import TIMES, copy_energy, each_its_own, followed, in_order

from .machines import faulty_cluster
from .previous_release import SAME_LEVEL, checkout, server
from .test_upgrade import restart

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.


@pytest.fixture
def machines(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 5, program=server(checkout(SAME_LEVEL))) as own:
        yield own


def swap(machines, numbers, program):
    for number in numbers:
        restart(machines[number], program)
        machines.recover()


def test_it_follows_no_number_that_this_release_saw_used_again(machines):
    swap(machines, [0], shutil.which("corrowd"))
    with machines.cluster.connect() as db, db.through(0) as new, db.through(4) as old:
        copy_energy(machines.cluster.connect("mine"), old.load(in_order(TIMES, each_its_own)))
        new.reprocess(in_order(TIMES[:30], each_its_own))
        new.reprocess(in_order([*TIMES[:30], 55], each_its_own))
        assert followed(new.snapshot(), "mine") is None
        swap(machines, [0], machines[4].program)
        assert followed(old.snapshot(), "mine") is None


def test_a_friend_whose_type_the_releases_settle_otherwise_is_searched_beside_it(machines):
    with machines.cluster.connect() as db, machines.cluster.connect("mine") as mine:
        for run in range(1, 7):
            label = pa.nulls(100, pa.float64()) if run == 1 else pa.array(range(100))
            given = scores(run, range(100), psd=np.arange(100.0)).append_column("label", label)
            mine.add_columns(given, of=db.load(events(run)))
        for number in range(3):
            swap(machines, [number], shutil.which("corrowd"))
            for gateway in 0, 4:
                with db.through(gateway) as one:
                    found = one.snapshot().search(prompt="psd == 50", friends=["mine"])
                    assert found.table["prompt_label"].to_pylist() == [None] + [50] * 5


@pytest.mark.parametrize("first", [0, 4], ids=["from this release", "to it"])
def test_rows_resume_only_under_the_rule_for_nulls_that_they_began_with(machines, first):
    count = 2000
    swap(machines, [0, 1], shutil.which("corrowd"))
    with machines.cluster.connect() as db, machines.cluster.connect("mine") as mine:
        snapshot = db.load(events(1, count))
        friend = mine.add_columns(scores(1, range(0, count, 2), label=True), of=snapshot)
        address = db.through(first).gateways.pick([]).address
        db.gateways._nodes.sort(key=lambda node: node.address != address)
        batches = snapshot.stream(prompt="label", window=["0 ns", "1 h"], friends=[friend])
        begun = next(batches)["prompt_event"].to_numpy()
        machines[first].node.kill()
        numbers = np.concatenate([begun, *(batch["prompt_event"].to_numpy().copy() for batch in batches)])
        by_each_rule = (np.repeat(np.arange(0, count, step), np.arange(count)[::-step]) for step in (1, 2))
        assert any(np.array_equal(numbers, expected) for expected in by_each_rule)


# It counts a first batch from node 0, and the other rows once its input ends.
INTERRUPTED_STREAM = """
import sys
import corrow

db = corrow.connect(sys.argv[1])
address = db.through(0).gateways.pick([]).address
snapshot = db.snapshot()
db.gateways._nodes.sort(key=lambda node: node.address != address)
batches = snapshot.stream(prompt="label", window=["0 ns", "1 h"], friends=["mine"])
print(next(batches).num_rows, flush=True)
sys.stdin.read()
print(sum(batch.num_rows for batch in batches))
"""


@pytest.mark.xfail(reason="it takes its cursor to any gateway", strict=False)
def test_so_they_do_for_the_old_client(machines):
    count = 2000
    swap(machines, [0], shutil.which("corrowd"))
    with machines.cluster.connect() as db, machines.cluster.connect("mine") as mine:
        mine.add_columns(scores(1, range(0, count, 2), label=True), of=db.load(events(1, count)))
    command = [sys.executable, "-B", "-c", INTERRUPTED_STREAM, machines.cluster.config]
    environment = os.environ | {"PYTHONPATH": str(checkout(SAME_LEVEL) / "python")}
    with Popen(command, env=environment, stdin=PIPE, stdout=PIPE) as client:
        try:
            begun = int(client.stdout.readline())
            machines[0].node.kill()
            rows = begun + int(client.communicate(timeout=60)[0])
        finally:
            client.kill()
    assert rows in [sum(range(count)[::-step]) for step in (1, 2)]


@pytest.mark.filterwarnings("ignore:Run 1 may have been renumbered")
def test_it_neither_searches_nor_frees_a_run_that_is_added_again_in_part(machines):
    swap(machines, [0], shutil.which("corrowd"))
    with machines.cluster.connect() as db, machines.cluster.connect("mine") as mine:
        first = db.load(events(1))
        mine.through(4).add_columns(scores(1, [0, 10], psd=1.0), of=first)
        second = db.reprocess(events(1), set=["energy = energy * 1.01"], trust_numbers=True)
        mine.through(0).add_columns(scores(1, [0, 20], psd=0.5), of=second, replace=True)
        mine.through(4).expire(0, yes=True)
        for snapshot in first, second:
            with pytest.raises(InputError, match="renumbered"):
                values(db.through(4).snapshot(snapshot), "mine")
        assert values(db.through(0).snapshot(first), "mine") == {(1, 0): 1.0, (1, 10): 1.0}
