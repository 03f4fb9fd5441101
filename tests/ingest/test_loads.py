"""Whole runs, through the Python client."""

from concurrent.futures import ThreadPoolExecutor

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corrow.wire import Call, encode

from tests.ingest.events import EPOCH, SECOND, assert_holds, make_run, shuffled, time_at


def replace(table, name, values):
    return table.set_column(table.column_names.index(name), name, pa.array(values))


def test_loading_the_same_content_again_changes_nothing(db):
    runs = [make_run(1, 500), make_run(2, 300)]
    first = db.load(shuffled(pa.concat_tables(runs)))
    assert (first.runs, first.watermark) == ({1: 1, 2: 1}, time_at(runs[1], -1) + 1)
    again = db.load([run.select(run.column_names[::-1]) for run in runs])
    assert again.id == db.reprocess(runs).id == first.id
    assert_holds(db.snapshot(), *runs)


def test_a_shuffled_run_larger_than_the_sort_buffer_is_merged(db):
    run = make_run(1, 6_000_000, raw=False)
    run = replace(run, "time", EPOCH + np.arange(len(run)) // 3)
    assert_holds(db.load(shuffled(run)), run)


@pytest.mark.parametrize("load_bytes", [1536 << 20, 6144 << 20], ids=["one buffer", "several"])
def test_large_runs_that_take_turns_in_a_buffer_keep_their_own_rows(make_cluster, load_bytes):
    """Each segment has over 32 MiB of rows, and leaves its memory to the next."""
    db = make_cluster(segment_rows=650_000, sort_rows=650_000, load_bytes=load_bytes).connect()

    def tight(run, rows, **options):
        events = make_run(run, rows, **options)
        return events.set_column(0, "time", pa.array(EPOCH + run * SECOND + np.arange(rows) * 100))

    first, second = tight(1, 1_400_000), tight(2, 700_000)
    assert_holds(db.load([first, shuffled(second)]), first, second)
    bare = tight(1, 1_400_000, calibration=2, raw=False)
    assert_holds(db.reprocess(bare), bare.append_column("raw", first["raw"]), second)


def test_a_swap_keeps_raw_records_and_old_snapshots_and_can_be_reverted(db):
    old = db.load([make_run(1, 400), make_run(2, 10)])
    old.tag("before")
    recalibrated = make_run(1, 400, calibration=1.02).slice(50)
    new = db.reprocess(recalibrated.drop_columns("raw"))
    assert new.runs == {1: 2, 2: 1}
    assert_holds(new, recalibrated, make_run(2, 10))
    assert_holds(db.snapshot("before"), make_run(1, 400), make_run(2, 10))
    assert db.revert(1, 1).runs == {1: 1, 2: 1}
    assert_holds(db.snapshot(), make_run(1, 400), make_run(2, 10))
    assert_holds(new, recalibrated, make_run(2, 10))


def test_other_types_are_taken_where_the_values_fit(db):
    events = pa.table(
        {
            "time": pa.array([7, 5], pa.uint8()),
            "run": pa.array([3, 3], pa.int64()),
            "event": pa.array([1, 0], pa.int16()),
            "energy": pa.array([None, 2.5], pa.float64()),
            "x": pa.array([1500, 0], pa.int32()),
            "mask": pa.array([2**64 - 1, 0], pa.uint64()),
        }
    )
    found = db.load(events).search(prompt="isnan(energy) and x == 1.5 m").table
    assert found.select(["prompt_time", "prompt_mask"]).to_pylist() == [
        {"prompt_time": 7, "prompt_mask": 2**64 - 1}
    ]


@pytest.mark.parametrize(
    ("bad", "error", "cause"),
    [
        (replace(make_run(3, 3), "event", [0, 1, 0]), corrow.InputError, "event 0 twice"),
        (replace(make_run(3, 3), "event", [0, None, 2]), corrow.InputError, "null"),
        (replace(make_run(3, 3), "event", [0, -1, 2]), corrow.InputError, "event"),
        (replace(make_run(2, 3), "run", np.full(3, 3, np.uint32)), corrow.InputError, "overlap"),
        (replace(make_run(1, 3), "run", np.full(3, 3, np.uint32)), corrow.ConflictError, "overlaps"),
        (make_run(1, 10, calibration=2), corrow.ConflictError, "reprocess"),
    ],
)
def test_one_bad_run_keeps_the_good_one_out_too(db, bad, error, cause):
    before = db.load(make_run(1, 10))
    with pytest.raises(error, match=cause):
        db.load([make_run(2, 10).cast(bad.schema), bad])
    assert db.snapshot() == before


def test_declared_live_time_is_recorded_and_survives_a_swap(db):
    start = EPOCH + SECOND
    live = [[start - 500, start + 4000], [start + 5000, start + 20_000]]
    assert db.load(make_run(1, 10), live=live).watermark == start + 20_000
    db.reprocess(make_run(1, 10, calibration=2))
    assert db.runs()[0]["recorded"] == live


def test_many_clients_load_at_once(cluster, dataset, db):
    def load(run):
        with cluster.connect(dataset) as own:
            return run in own.load(make_run(run, 50)).runs

    with ThreadPoolExecutor(12) as clients:
        assert all(clients.map(load, range(36, 0, -1)))
    assert_holds(db.snapshot(), *(make_run(run, 50) for run in range(1, 37)))


@pytest.mark.parametrize("progress", [False, True])
def test_a_load_gives_signs_of_life_only_if_asked(db, progress):
    events = make_run(1, 100)
    request = encode({"op": "load", "dataset": db.dataset, "progress": progress})
    call = Call(db.gateways.responsive())
    _sent, *signs, answer = call.upload(request, events.schema, events.to_batches())
    assert bool(signs) == progress
    assert answer["runs"][0]["rows"] == 100


def test_times_in_the_future_are_saved_only_if_they_are_meant(db, cli, tmp_path):
    run = make_run(1, 10)
    run = replace(run, "time", run["time"].to_numpy() * 4)
    pq.write_table(run, tmp_path / "run.parquet")
    assert "reaches 2185-06-" in cli("load", "run.parquet", status=2).stderr
    cli("load", "run.parquet", "--future")
    assert_holds(db.snapshot(), run)
    with db.open_run(2) as live, pytest.raises(corrow.InputError, match="in the future"):
        live.append(None, until=5 * EPOCH)
    with db.open_run(2, future=True) as live:
        assert live.append(None, until=5 * EPOCH).watermark == 5 * EPOCH
