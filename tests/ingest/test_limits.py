"""Writes at the documented limits, where etcd's and gRPC's own limits come closest."""

import json

import corrow
import numpy as np
import pyarrow as pa
import pytest

from tests.ingest.events import EPOCH, assert_holds, make_run

MIB = 1 << 20


def one_event_runs(count):
    runs = np.arange(count)
    return pa.table({"time": EPOCH + runs * 1000, "run": runs, "event": runs})


def test_a_load_of_more_runs_than_a_commit_has_keys(db):
    with pytest.raises(corrow.InputError, match="50000"):
        db.load(one_event_runs(50_001))
    snapshot = db.load(one_event_runs(4100))
    assert (len(snapshot.runs), snapshot.count()) == (4100, 4100)


def test_the_most_recorded_intervals(db):
    live = [[EPOCH + step * 1000, EPOCH + step * 1000 + 500] for step in range(50_001)]
    with pytest.raises(corrow.InputError, match="50000"):
        db.load(make_run(0, 50_001, raw=False), live=live)
    assert db.load(make_run(0, 50_000, raw=False), live=live[:-1]).count() == 50_000


def test_the_most_columns_with_the_longest_names(db):
    def wide(run, columns):
        table = make_run(run, 20, raw=False)
        names = [f"c{run}_{number}_".ljust(128, "x") for number in range(columns - table.num_columns)]
        values = [pa.array(np.arange(20) + number) for number in range(len(names))]
        return pa.table([*table.columns, *values], [*table.column_names, *names])

    with pytest.raises(corrow.InputError, match="1000"):
        db.load(wide(1, 1001))
    assert_holds(db.load(wide(1, 1000)), wide(1, 1000))


def test_the_largest_records_in_more_bytes_than_a_message_between_nodes(db):
    def with_records(sizes):
        records = [np.random.default_rng(row).bytes(size) for row, size in enumerate(sizes)]
        return make_run(0, len(sizes), raw=False).append_column("raw", pa.array(records, pa.binary()))

    with db.open_run(0) as live:
        with pytest.raises(corrow.InputError, match="16"):
            live.append(with_records([16 * MIB + 1]), until=EPOCH + 10**6)
        batch = with_records([16 * MIB] * 17 + [0])
        assert_holds(live.append(batch, until=EPOCH + 10**6), batch)


def test_a_live_batch_beyond_the_limit_is_refused_and_the_run_goes_on(db):
    events = make_run(0, 33, raw=False)
    records = pa.chunked_array([pa.array([bytes(16 * MIB)])] * 33)
    with db.open_run(0) as live:
        with pytest.raises(corrow.InputError, match="over 512 MiB"):
            live.append(events.append_column("raw", records), until=EPOCH + 10**9)
        assert live.append(events, until=EPOCH + 10**9).count() == 33


@pytest.mark.parametrize(
    ("value", "cause"),
    [("x" * 32 * MIB, "at most 33554432 bytes"), (json.loads("[" * 40 + "]" * 40), "at most 32 deep")],
    ids=["long", "deep"],
)
def test_a_request_beyond_the_limits_is_refused(db, value, cause):
    with pytest.raises(corrow.InputError, match=cause):
        db.action("snapshot", snapshot=value)


def test_a_batch_that_grpc_refuses_is_an_input_error_and_not_retried(db):
    events = make_run(1, 1, raw=False).append_column("raw", pa.array([bytes(513 * MIB)]))
    with pytest.raises(corrow.InputError, match="512 MiB"):
        db.load(events)
