"""Friends keep to their events across an upgrade from 0.7.0, and on the way back."""

import shutil

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError

from tests.friends.events import events, scores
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


@pytest.mark.xfail(reason="it needs every node to be upgraded", raises=InputError, strict=False)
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
