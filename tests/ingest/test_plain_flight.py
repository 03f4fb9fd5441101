"""What a node takes from clients other than Corrow's own, and how much memory that costs it."""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from decimal import Decimal
from itertools import accumulate
from pathlib import Path
from random import Random

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow.config import Config
from corrow.wire import Call, Node
from pyarrow import flight

from tests.conftest import running_cluster
from tests.ingest.events import EPOCH, make_run

MIB = 1 << 20


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    """Nodes with one slot for loads."""
    settings = {"load_bytes": 768 * MIB, "cache_bytes": 64 * MIB}
    with running_cluster(tmp_path_factory.mktemp("small"), 5, settings) as cluster:
        yield cluster


@pytest.fixture
def growth(small):
    """`growth()` is how far node 0's memory has risen at its peak during this test."""
    process = Path(f"/proc/{small.nodes[0].pid}")

    def peak():
        lines = (process / "status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) << 10

    (process / "clear_refs").write_text("5")
    before = peak()
    return lambda: peak() - before


def begin_upload(config, request, schema, node=0, compression=None):
    options = flight.FlightCallOptions(
        headers=[(b"authorization", f"Bearer {config.token}".encode())],
        write_options=pa.ipc.IpcWriteOptions(compression=compression),
    )
    descriptor = flight.FlightDescriptor.for_command(json.dumps(request))
    return Node(config.nodes[node], config).client.do_put(descriptor, schema, options)


def load(cluster, dataset, table, compression=None, **keys):
    request = {"op": "load", "dataset": dataset} | keys
    writer, answers = begin_upload(Config.read(cluster.config), request, table.schema, 0, compression)
    with writer:
        writer.write_table(table)
        writer.write_metadata(pa.py_buffer(b'{"end": true}'))
        writer.done_writing()
        answers.read()


def test_a_call_without_a_token_is_refused_before_its_message_is_taken(small, growth):
    config = Config.read(small.config)
    action = flight.Action("status", pa.py_buffer(bytes(200 * MIB)))
    with pytest.raises(flight.FlightUnauthorizedError) as refusal:
        list(Node(config.nodes[0], config).client.do_action(action))
    assert json.loads(refusal.value.extra_info)["kind"] == "denied"
    assert growth() < 100 * MIB


def test_a_tiny_batch_of_many_rows_is_taken_in_parts(small, dataset, growth):
    with pytest.raises(flight.FlightServerError, match="time"):
        load(small, dataset, pa.table({"raw": pa.Array.from_buffers(pa.null(), 50_000_000, [None])}))
    assert growth() < 400 * MIB


def test_a_batch_in_many_parts_loses_no_row(cluster, db):
    rows = np.arange(3_000_000)
    load(cluster, db.dataset, pa.table({"time": EPOCH + rows, "run": rows * 0, "event": rows}), "zstd")
    assert np.array_equal(db.snapshot().search().table["prompt_event"], rows)


def test_the_limit_on_a_batch_holds_once_it_is_decompressed(small, dataset):
    rows = np.arange(MIB)
    columns = {"time": EPOCH + rows, "event": rows} | dict.fromkeys(
        ["run", *(f"c{n}" for n in range(64))], rows * 0
    )
    with pytest.raises(flight.FlightServerError, match="512 MiB once decompressed"):
        load(small, dataset, pa.table(columns), "zstd")


def test_a_request_of_too_many_values_is_refused_for_good(small, growth):
    config = Config.read(small.config)
    request = b'{"snapshot": [' + b"{}," * 11_000_000 + b"{}]}"
    with pytest.raises(corrow.InputError, match="too many values"):
        Call(Node(config.nodes[0], config)).action("snapshot", request)
    assert growth() < 1000 * MIB


def test_a_long_list_of_objects_is_refused_at_once(cluster, dataset):
    with cluster.connect(dataset, timeout=20) as db:
        snapshot = db.load(make_run(1, 10, raw=False))
        with pytest.raises(corrow.InputError, match="events"):
            snapshot.count(events=[{"run": 1, "event": event} for event in range(1_000_000)])


def test_an_object_with_too_many_keys_is_refused(db):
    with pytest.raises(corrow.InputError, match="at most 100000 keys"):
        db.action("snapshot", snapshot=dict.fromkeys(map(str, range(100_001)), 0))


def test_decimals_without_decimal_places_are_stored_exactly_or_refused(cluster, db):
    def with_ticks(values):
        ticks = pa.array(
            [None if value is None else Decimal(value) for value in values], pa.decimal128(20, 0)
        )
        return make_run(1, len(values), raw=False).append_column("ticks", ticks)

    for value in 2**63, None:
        with pytest.raises(flight.FlightServerError, match=r"'ticks' .* row 1"):
            load(cluster, db.dataset, with_ticks([0, value]))
    ticks = [2**60 + 1, 2**63 - 1, -(2**63)]
    load(cluster, db.dataset, with_ticks(ticks))
    assert db.snapshot().search().table["prompt_ticks"].to_pylist() == ticks


def test_a_column_with_a_dictionary_is_named(cluster, dataset):
    table = make_run(1, 2, raw=False).append_column("kind", pa.array(["a", "b"]).dictionary_encode())
    with pytest.raises(flight.FlightServerError, match="column 'kind' has the type dictionary"):
        load(cluster, dataset, table)


def test_many_calls_for_the_runs_take_no_more_memory_than_a_few(small, dataset, request):
    runs = np.arange(300)
    columns = {f"{number}".rjust(128, "c"): runs for number in range(400)}
    with small.connect(dataset) as db, ThreadPoolExecutor(40) as pool:
        db.through(1).load({"time": EPOCH + runs, "run": runs, "event": runs} | columns)
        growth = request.getfixturevalue("growth")
        assert set(pool.map(lambda _: len(db.through(0).runs()), range(40))) == {300}
    assert growth() < 300 * MIB


def test_a_reader_that_stalls_keeps_nobody_from_the_longest_list_of_runs(small, dataset):
    runs = np.arange(1600)
    columns = {f"column_{number}": runs for number in range(400)}
    config = Config.read(small.config)
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {config.token}".encode())])
    action = flight.Action("runs", json.dumps({"dataset": dataset}).encode())
    with small.connect(dataset) as db:
        db.through(1).load({"time": EPOCH + runs, "run": runs, "event": runs} | columns)
    address = f"grpc+tls://{config.nodes[0]}"
    with (
        flight.FlightClient(address, tls_root_certs=config.authority.encode()) as stalled,
        corrow.connect(small.config, dataset=dataset, timeout=30) as db,
    ):
        unread = stalled.do_action(action, options)
        for _ in range(2):  # The first may be ahead of it.
            assert len(db.through(0).runs()) == len(runs)
        del unread


def test_a_removed_users_idle_upload_gives_up_its_slot(small, dataset):
    with small.connect(dataset) as db:
        events = make_run(1, 10, raw=False)
        writer, answers = begin_upload(db.add_user("idler", "write"), {"op": "load"}, events.schema)
        writer.write_metadata(pa.py_buffer(b'{"lanes": true}'))
        answers.read()  # So it has the slot.
        db.remove_user("idler")
        assert db.through(0).load(events).count() == 10
        with suppress(flight.FlightError, pa.ArrowException):
            writer.close()


def test_a_removed_users_upload_is_not_saved(cluster, db):
    events, name = make_run(1, 10), f"writer-{db.dataset}"
    request = {"op": "load", "dataset": db.dataset}
    writer, answers = begin_upload(db.add_user(name, "write"), request, events.schema)
    writer.write_table(events)
    writer.write_metadata(pa.py_buffer(b'{"lanes": true}'))
    answers.read()  # So it was let in.
    db.remove_user(name)
    with pytest.raises((flight.FlightError, pa.ArrowException)), writer:
        writer.write_metadata(pa.py_buffer(b'{"end": true}'))
        writer.done_writing()
        answers.read()
    assert db.load(events).written[0]["changed"]


END = pa.py_buffer(b'{"end": true}')


def one_row(event):
    return pa.table({"time": [EPOCH + event], "run": [1], "event": [event]})


def test_rows_after_the_end_marker_fail_the_call(cluster, db):
    request = {"op": "load", "dataset": db.dataset}
    writer, _ = begin_upload(Config.read(cluster.config), request, one_row(0).schema)
    with pytest.raises(flight.FlightServerError, match="nothing was saved: more came after"), writer:
        for event in range(2):
            writer.write_table(one_row(event))
            writer.write_metadata(END)
    assert db.load(one_row(0)).written[0]["changed"]


@pytest.mark.timeout(60, func_only=True, method="thread")
def test_an_upload_that_stays_open_is_told_to_close_and_is_not_saved(cluster, db):
    request = {"op": "load", "dataset": db.dataset}
    writer, answers = begin_upload(Config.read(cluster.config), request, one_row(0).schema)
    with pytest.raises(flight.FlightTimedOutError, match=r"nothing was saved: .* DoneWriting"), writer:
        writer.write_table(one_row(0))
        writer.write_metadata(END)
        assert answers.read() is None
    assert db.load(one_row(0)).written[0]["changed"]


@pytest.mark.parametrize("operation", ["load", "append"])
def test_drawn_uploads_are_saved_whole_if_they_are_answered_and_else_not_at_all(cluster, dataset, operation):
    """In the model, an upload counts if its one marker comes last. `R` is a batch, and `E` a marker."""
    rng, config, outcomes = Random(operation), Config.read(cluster.config), Counter()
    for trial in range(40):
        script = "R" * rng.randint(1, 3) + rng.choice(["", "E", "E", "E", "ER", "EE", "ERE", "ERRE"])
        sizes = [rng.choice([1, 100, 300_000]) * (step == "R") for step in script]
        ends = list(accumulate(sizes))
        # Long enough for a commit to get ahead. They are drawn here, since a refusal may come at any step.
        pauses = [rng.choice([0, 0, 0.03]) for _ in script]
        with cluster.connect(f"{dataset}.{trial}") as db:
            db.load(one_row(-1).set_column(1, "run", [[0]]).set_column(2, "event", [[0]]))
            request = {"op": operation, "dataset": db.dataset}
            if operation == "append":
                db.action("open_run", run=1, writer="plain")
                request |= {"run": 1, "writer": "plain", "until": EPOCH + ends[-1]}
            writer, answers = begin_upload(config, request, one_row(0).schema, rng.randrange(5))
            try:
                with writer:
                    for step, size, end, pause in zip(script, sizes, ends, pauses, strict=True):
                        rows = np.arange(end - size, end)
                        table = pa.table({"time": EPOCH + rows, "run": rows * 0 + 1, "event": rows})
                        writer.write_table(table) if step == "R" else writer.write_metadata(END)
                        time.sleep(pause)
                    writer.done_writing()
                    answer = answers.read()
            except (flight.FlightError, pa.ArrowException):
                answer = None
            counts = script.find("E") == len(script) - 1
            outcomes[counts] += 1
            assert (answer is not None) == counts, script
            assert sum(run["rows"] for run in db.runs()[1:]) == ends[-1] * counts, script
            if counts:
                saved = db.snapshot(json.loads(answer.to_pybytes())["snapshot"]["id"])
                assert saved.count(prompt=f"event < {ends[-1]}", runs=[1]) == ends[-1]
    assert min(outcomes[True], outcomes[False]) >= 10
