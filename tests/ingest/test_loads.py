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
    found = db.load(events, set="time = time * 1 ns").search(prompt="isnan(energy) and x == 1.5 m").table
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


def run_at(run, start, step, rows=10):
    return pa.table({"time": start + step * np.arange(rows), "run": [run] * rows, "event": range(rows)})


@pytest.mark.parametrize(("unit", "in_a_second"), [("s", 1), ("ms", 10**3), ("us", 10**6)])
def test_unix_times_in_a_coarser_unit_are_refused_with_the_step_that_mends_them(
    db, cli, tmp_path, unit, in_a_second
):
    start, step = EPOCH // SECOND * in_a_second, f"time = time * 1 {unit}"
    coarse = run_at(1, start, 60 * in_a_second)
    pq.write_table(coarse, tmp_path / "run.parquet")
    assert f"(2023-11-14 22:13 UTC); give --set '{step}'" in cli("load", "run.parquet", status=2).stderr
    for events, options in [
        (coarse, {"dry_run": True}),
        (coarse.rename_columns({"time": "stamp"}), {"set": "time = stamp"}),
        (coarse, {"set": "time = time + 1"}),
        ([coarse, run_at(2, EPOCH + 10**6 * SECOND, 1)], {}),
        (run_at(1, start, 500, rows=10**4 * min(in_a_second, 300)), {}),  # In seconds, two months long.
    ]:
        with pytest.raises(corrow.InputError, match="January 1970"):
            db.load(events, **options)
    with db.open_run(1) as live, pytest.raises(corrow.InputError, match="January 1970"):
        live.append(coarse, until=time_at(coarse, -1) + 1)

    cli("load", "run.parquet", "--set", step)
    with pytest.raises(corrow.InputError, match="January 1970"):
        db.reprocess(coarse)
    assert_holds(db.snapshot(), run_at(1, EPOCH, 60 * SECOND).select(["time"]))


@pytest.mark.parametrize("start", [0, 123_456, EPOCH // 16])
def test_what_may_be_clock_ticks_must_state_its_unit(db, tmp_path, start):
    path = tmp_path / "run.csv"
    path.write_text(f"time,event\n{start},0\n{start + 5},1\n")
    for steps in ([], ["time = time + 1"]):
        with pytest.raises(corrow.InputError, match="may count clock ticks"):
            db.load(path, set=["run = 1", *steps])
    assert db.load(path, set=["run = 1", "time = time * 1 ns"]).watermark == start + 6


def test_nanoseconds_that_count_from_zero_are_not_taken_for_unix_times(cluster, dataset):
    first, doubtful = run_at(1, 0, 1000), run_at(2, 1_500_000_000, 1000)
    meant = {"set": "time = time * 1 ns"}
    starts = [(10**9, 1000), (10**12, 1000), (1200 * SECOND, SECOND)]
    writes = [
        lambda db: db.load([first, doubtful], **meant),
        lambda db: db.load(doubtful, live=[[0, 2 * SECOND]], **meant),
        lambda db: db.open_run(2).append(doubtful, until=1_500_010_000, **meant),
        lambda db: db.open_run(2).append(doubtful, until=1_500_010_000, since=0, **meant),
    ]
    for number, write in enumerate(writes):
        with cluster.connect(f"{dataset}-{number}") as db:
            found = write(db).search(runs=[2]).table
            assert found["prompt_time"].equals(doubtful["time"])
    for start, step in starts:
        with cluster.connect(f"{dataset}-{start}") as db:
            assert db.load(run_at(1, start, step), **meant).watermark == start + 9 * step + 1


def test_events_that_are_numbered_by_row_do_not_take_the_records_of_others(db):
    runs = [make_run(run, 10).drop_columns("event") for run in (1, 2)]
    numbered = {"set": "event = row"}
    first = db.load(runs, **numbered)
    bare = [make_run(run, 10, calibration=2, raw=False).drop_columns("event") for run in (1, 2)]
    for renumbered in ([bare[0][1:]], bare[1:], bare[::-1]):
        with pytest.raises(corrow.InputError, match=r"raw records.*trust_numbers"):
            db.reprocess(renumbered, **numbered)
    assert db.snapshot() == first
    both = db.reprocess(bare, **numbered)
    assert_holds(both, *(new.append_column("raw", old["raw"]) for new, old in zip(bare, runs, strict=True)))
    assert db.reprocess(bare[0][:5], **numbered).runs[1] == 3
    assert_holds(db.reprocess([runs[0][1:], runs[1]], **numbered), runs[0][1:], runs[1])


def test_a_run_that_starts_in_seconds_and_ends_in_nanoseconds_is_refused(db):
    run = make_run(1, 10)
    with db.open_run(1) as live, pytest.raises(corrow.InputError, match="looks like Unix seconds"):
        live.append(run, since=EPOCH // SECOND, until=time_at(run, -1) + 1)
    with pytest.raises(corrow.InputError, match="looks like Unix milliseconds"):
        db.load(run, live=[[EPOCH // 10**6, EPOCH + 2 * SECOND]])
