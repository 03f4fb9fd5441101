"""Searches while only some nodes have been upgraded, and the refusal of the release before the last."""

import json
import shutil
from contextlib import closing

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow.cli.status_report import report
from corrow.wire import Call, encode

from tests.friends.events import MS, PAIRS, START, events, scores
from tests.waiting import eventually

from . import previous_release
from .machines import faulty_cluster
from .test_upgrade import NEW, finalise, load_one_event, restart, rows_left
from .transitions import PATIENCE

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.
COUNT = 2000


@pytest.fixture(scope="module")
def old_program():
    return previous_release.server(previous_release.checkout())


@pytest.fixture
def mixed(old_program, tmp_path):
    """Nodes 0 and 1 run this release."""
    with faulty_cluster(tmp_path / "cluster", 5, program=old_program, segment_rows=50) as machines:
        for machine in machines[:2]:
            restart(machine, shutil.which("corrowd"))
            machines.recover()
        yield machines


def label_every_other(cluster):
    with cluster.connect() as db, cluster.connect("mine") as mine:
        mine.add_columns(scores(1, range(0, COUNT, 2), label=True), of=db.load(events(1, COUNT)))


def test_both_releases_work_on_a_search_with_nulls_and_friends(mixed):
    label_every_other(mixed.cluster)
    with mixed.cluster.connect() as db:

        def slices():
            return np.array([node["counters"]["slice_calls"] for node in db.status()["nodes"]])

        for gateway, others in (0, slice(2, 5)), (4, slice(0, 2)):
            before = slices()
            with db.through(gateway) as one:
                cut = "not (label & (energy > -1))"
                assert one.snapshot().count(prompt=cut, friends=["mine"]) == COUNT // 2
            assert (slices() - before)[others].sum() > 0


def test_neither_release_shows_anybody_the_text_of_anothers_search(mixed):
    with mixed.cluster.connect() as db:
        db.load(events(1, 20_000))
        ana, bob = (corrow.Database(db.add_user(name, "read"), db.dataset, 60) for name in ["ana", "bob"])
        search = {"prompt": "event != 987654321", "window": ["1 ns", "1 h"]}
        ticket = encode({"op": "search", "dataset": db.dataset, "search": search})
        with ana, bob, ana.through(0) as own, closing(Call(own.gateways.pick([])).download(ticket)) as stream:
            next(batch for batch, _ in stream if batch.num_rows)  # It has far more than a gateway holds.
            for viewer, node in (ana, 1), (bob, 1), (bob, 4):
                with viewer.through(node) as one:
                    status = one.status()
                assert [each["user"] for each in status["searches"]] == ["ana"]
                assert (search["prompt"] in json.dumps(status)) == (viewer is ana)


@pytest.mark.parametrize(("first", "then"), [(0, 4), (4, 0)], ids=["from this release", "to it"])
def test_rows_resume_on_the_other_release(mixed, first, then):
    label_every_other(mixed.cluster)
    with mixed.cluster.connect() as db:
        snapshot = db.snapshot()
        order = [db.through(node).gateways.pick([]).address for node in (first, then)]
        db.gateways._nodes.sort(key=lambda node: [node.address != address for address in order])
        batches = snapshot.stream(prompt="label", window=["0 ns", "1 h"], friends=["mine"])
        begun = next(batches)["prompt_event"].to_numpy()
        mixed[first].node.kill()
        numbers = np.concatenate([begun, *(batch["prompt_event"].to_numpy().copy() for batch in batches)])
    assert np.array_equal(numbers, np.repeat(np.arange(0, COUNT, 2), np.arange(COUNT)[::-2]))


def test_either_release_reads_what_this_one_wrote(old_program, tmp_path):
    count, program = 100_000, shutil.which("corrowd")
    sample, scored = range(0, count, 9973), range(0, count, 2)

    def move_all_to(release):
        for machine in machines:
            restart(machine, release)
            machines.recover(PATIENCE)

    def check():
        assert snapshot.count(**PAIRS) == count // 10
        assert snapshot.count(prompt="psd > 0 and late > 0", friends=["mine"]) == count // 10
        rows = snapshot.search(events=[[1, event] for event in sample]).table
        records = pa.Table.from_batches(db.fetch(rows["prompt_address"]))["raw"]
        assert records.to_pylist() == [b"record %d" % event for event in sample]

    with (
        faulty_cluster(tmp_path / "cluster", 5, program=old_program, segment_rows=count) as machines,
        machines.cluster.connect(timeout=PATIENCE) as db,
        machines.cluster.connect("mine", timeout=PATIENCE) as mine,
    ):
        move_all_to(program)
        snapshot = db.load(events(1, count, raw=True))
        mine.add_columns(scores(1, scored, psd=0.5), of=snapshot)
        mine.add_columns(scores(1, range(0, count, 5), late=1), of=snapshot)
        check()
        move_all_to(old_program)
        check()
        move_all_to(program)
        check()
        finalise(machines.cluster)
        check()  # So far it has written the old release's format, which is now converted.
        eventually(lambda: rows_left(db) == 0, PATIENCE)
        check()


def draw_search(rng):
    keys = {
        "delayed": "1 < energy < 9",
        "where": "delayed.energy < prompt.energy + 5",
        "vetoes": [{"events": "energy > 9.8", "around": "either", "window": ["-3 ms", 0]}],
        "near": {"mu": {"events": "energy > 9", "around": "prompt", "window": ["-20 ms", 0]}},
        "runs": ["1-3", 5, "7-9"],
        "times": [[START + start * MS, START + (start + 9) * MS] for start in range(0, COUNT, 11)],
        "gap_margin": "5 ms",
        "scope_of": "both",
        "shifts": ["100 ms", "200 ms"],
    }
    chosen = {key: value for key, value in keys.items() if rng.random() < 0.5}
    return {"prompt": "energy > 3", "window": ["0 ns", "4 ms"]} | chosen


def answers(snapshot, search):
    axis = {"of": "dt", "bins": 8, "range": ["0 ns", "4 ms"]}
    return {
        "rows": snapshot.search(**search).table.to_pydict(),
        "cut_flow": snapshot.cut_flow(**search),
        "histogram": snapshot.histogram(axis, **search).values(flow=True).tolist(),
        "sweep": snapshot.sweep([{"prompt": f"energy > {least}"} for least in (2, 4)], **search),
        "why": snapshot.why([[row // 200, row] for row in range(0, COUNT, 7)], **search).to_pydict(),
    }


def test_drawn_searches_give_what_they_gave_before_the_upgrade_began(old_program, tmp_path):
    rng, rows = np.random.default_rng(0), np.arange(COUNT)
    searches = [draw_search(rng) for _ in range(20)]
    columns = {"time": START + rows * MS, "run": rows // 200, "event": rows}
    with (
        faulty_cluster(tmp_path / "cluster", 5, program=old_program, segment_rows=50) as machines,
        machines.cluster.connect(timeout=PATIENCE) as db,
    ):
        snapshot = db.load(columns | {"energy": rng.uniform(0, 10, COUNT)})
        before = [repr(answers(snapshot, search)) for search in searches]  # For NaN.
        for machine in machines[:2]:
            restart(machine, shutil.which("corrowd"))
            machines.recover()
        for gateway in 0, 4:
            with db.through(gateway) as one:
                for search, expected in zip(searches, before, strict=True):
                    assert repr(answers(one.snapshot(), search)) == expected, search


def test_both_releases_start_together_after_a_power_cut(mixed, old_program):
    with mixed.cluster.connect(timeout=PATIENCE) as db:
        for run, newer in enumerate([(0, 1), (3, 4), (1, 2, 3, 4), ()], 1):
            db.load(events(run))
            mixed.cut_power(mixed)
            for machine in mixed:
                machine.program = shutil.which("corrowd") if machine.id in newer else old_program
                machine.start()
            mixed.recover(PATIENCE)
            assert db.snapshot().count() == 100 * run


@pytest.fixture
def release_080(old_program, tmp_path):
    """A stand-in, which has only its name."""
    program = tmp_path / "corrowd"
    program.write_bytes(old_program.read_bytes().replace(b"0.9.0\0", b"0.8.0\0"))
    program.chmod(0o755)
    return program


def test_release_080_is_left_only_by_a_stop(release_080, tmp_path):
    with (
        faulty_cluster(tmp_path / "cluster", 5, program=release_080) as machines,
        machines.cluster.connect(timeout=PATIENCE) as db,
    ):
        load_one_event(machines.cluster)
        restart(machines[0], shutil.which("corrowd"))
        eventually(lambda: "of release 0.8.0; go by way of 0.9.0" in machines[0].node.log.read_text())
        with db.through(4) as old:
            assert [node["release"] for node in old.status()["nodes"]] == ["0.8.0"] * 5

        machines.cluster.down()
        for machine in machines:
            machine.program = shutil.which("corrowd")
            machine.start()
        machines.recover(PATIENCE)
        finalise(machines.cluster)
        assert f"Release: finalised at {NEW}\n" in report(db.status())
        restart(machines[4], release_080)
        eventually(lambda: db.status()["kept_out"] == [{"node": 4, "release": "0.8.0"}])
        assert db.snapshot().count() == 1
