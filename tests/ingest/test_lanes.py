"""Uploads over several connections: through the Python client, and as docs/protocol.md describes them."""

import json
import os
import time
from contextlib import closing

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow.lanes import Lane
from corrow.sources import open_events
from corrow.wire import Call, Node, encode
from pyarrow import flight

from tests.ingest.black_hole import BlackHole
from tests.ingest.events import assert_holds, make_run, shuffled

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="a smaller node offers no lanes")


@pytest.fixture
def before_write(monkeypatch):
    """Every load takes lanes. Holds what to do before a batch goes into one, by the batch's number."""
    monkeypatch.setattr("corrow.wire._LANES_AFTER_BYTES", 0)
    monkeypatch.setattr("corrow.wire._LANES_FROM_BYTES_A_SECOND", 0)
    steps, written, write = {}, [], Lane.write

    def watched(lane, batch):
        steps.pop(len(written), lambda _: None)(lane)
        written.append(lane)
        write(lane, batch)

    monkeypatch.setattr(Lane, "write", watched)
    yield steps
    assert len(set(written)) >= 4
    assert not steps


def in_batches(table, rows=1000):
    return pa.Table.from_batches(table.to_batches(rows))


def test_lanes_keep_the_rows_and_their_order(db, before_write):
    first, second = make_run(1, 30_000), make_run(2, 20_000)
    assert_holds(db.load([in_batches(first), in_batches(shuffled(second))]), first, second)
    third = make_run(3, 40_000)
    third = third.set_column(
        third.column_names.index("event"), "event", pa.array(np.arange(40_000, dtype="u8"))
    )
    assert_holds(db.load(in_batches(third.drop_columns("event")), set="event = row"), first, second, third)


@pytest.mark.parametrize("row", [5_500, 299_999])
@pytest.mark.parametrize("finder", ["client", "cluster"])
def test_a_bad_row_in_a_lane_is_reported_and_nothing_is_saved(db, before_write, monkeypatch, row, finder):
    message = f"'hits': row {row} is a null int32"
    if finder == "cluster":
        monkeypatch.setattr("corrow.loading.open_loadable", open_events)
        message = f"'hits' is null in row {row};"
    saved = db.load(make_run(1, 10))
    run = make_run(2, 300_000, raw=False)
    holed = run.append_column("hits", pa.array(np.ones(len(run), "i4"), mask=np.arange(len(run)) == row))
    with pytest.raises(corrow.InputError, match=message):
        db.load(in_batches(holed))
    assert db.snapshot().id == saved.id


def test_a_load_starts_again_when_one_lane_breaks(db, before_write):
    before_write[9] = lambda lane: lane.close()
    run = make_run(1, 50_000)
    assert_holds(db.load(in_batches(run)), run)


@pytest.fixture
def holes(monkeypatch):
    """Each lane goes through a relay. Holds them in the order of opening."""
    opened, twin = [], Node.twin

    def relayed(node):
        other = twin(node)
        opened.append(hole := BlackHole(node.address))
        other.address = hole.address
        return other

    monkeypatch.setattr(Node, "twin", relayed)
    yield opened
    for hole in opened:
        hole.close()


@pytest.mark.parametrize(
    ("batches", "rows"), [([9], 1000), ([45], 1000), ([9], 30_000), ([9, 55], 1000)], ids=str
)
def test_a_load_starts_again_when_a_lane_drops_its_packets(
    cluster, dataset, before_write, holes, batches, rows
):
    """In the middle or at the end, with batches that fit the socket's buffer or not, and in two tries."""

    def swallow(_lane):
        time.sleep(0.3)  # The node then has nothing under way, whose loss it would notice.
        holes[-2].swallow()

    before_write.update(dict.fromkeys(batches, swallow))
    run = make_run(1, 50 * rows, raw=rows == 1000)
    db = cluster.connect(dataset)
    assert_holds(db.load(in_batches(run, rows)), run)
    assert len(holes) >= 8
    assert [(saved["rows"], saved["versions"]) for saved in db.runs()] == [(len(run), 1)]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_load_moves_on_when_its_gateway_fails(make_cluster, before_write, monkeypatch, fault):
    cluster, upload, gateways = make_cluster(), Call.upload, []

    def noted(call, *arguments, **options):
        gateways.extend(node for node in cluster.nodes if node.address == call.node.address)
        return upload(call, *arguments, **options)

    monkeypatch.setattr(Call, "upload", noted)
    before_write[20] = lambda _: getattr(gateways[0], fault)()
    run = make_run(1, 50_000)
    assert_holds(cluster.connect().load(in_batches(run)), run)
    assert gateways[-1] is not gateways[0]


def test_an_abandoned_upload_saves_nothing_and_frees_its_place(make_cluster, before_write):
    db, run = make_cluster(load_bytes=768 << 20).connect(), make_run(1, 20_000)
    call = Call(db.gateways.responsive())
    request = encode({"op": "load", "dataset": db.dataset, "request": "r"})
    with closing(call.upload(request, run.schema, run.to_batches(1000), lanes=True)) as upload:
        assert [next(upload) for _ in range(20)] == [None] * 20
    *_, answer = call.upload(request, run.schema, run.slice(5).to_batches(1000), lanes=True)
    assert answer["runs"] == [{"run": 1, "version": 1, "rows": 19_995, "changed": True}]


class Upload:
    """A load that has asked for lanes."""

    def __init__(self, db, schema):
        self._node, self._schema = db.gateways.responsive(), schema
        self.own, self.answers = self._put({"op": "load", "dataset": db.dataset, "request": "r"})
        self.say(lanes=True)
        self.offer = json.loads(self.answers.read().to_pybytes())

    def say(self, **message):
        self.own.write_metadata(pa.py_buffer(encode(message)))

    def lane(self, number):
        lane, answers = self._put({"op": "lane", "key": self.offer["key"], "lane": number})
        if (greeting := answers.read()) is None:
            lane.close()
        assert json.loads(greeting.to_pybytes()) == {"open": True}
        return lane

    def _put(self, request):
        descriptor = flight.FlightDescriptor.for_command(encode(request))
        return self._node.client.do_put(descriptor, self._schema, self._node.options)


def test_the_own_stream_may_carry_batches_between_those_of_a_lane(db):
    run = make_run(1, 300)
    first, second, third = run.to_batches(100)
    upload = Upload(db, run.schema)
    with upload.own:
        with upload.lane(2) as lane:
            upload.say(lane=2)
            lane.write_batch(first)
            upload.own.write_batch(second)
            upload.say(lane=2)
            lane.write_batch(third)
        upload.say(end=True)
        upload.own.done_writing()
        assert json.loads(upload.answers.read().to_pybytes())["runs"][0]["rows"] == 300
    assert_holds(db.snapshot(), run)


def test_an_announced_batch_that_never_comes_fails_the_upload(db):
    saved, run = db.load(make_run(1, 10)), make_run(2, 100)
    upload = Upload(db, run.schema)
    upload.own.write_table(run)
    with upload.lane(0):
        upload.say(lane=0)
        upload.say(end=True)
    with pytest.raises(flight.FlightUnavailableError, match="lane 0 of the upload was cut off"):
        upload.own.close()
    assert db.snapshot().id == saved.id


def test_mistakes_with_lanes_are_named(db):
    upload = Upload(db, make_run(1, 1).schema)
    with pytest.raises(flight.FlightError, match="has 4 lanes, so none has the number 4"):
        upload.lane(4)
    upload.lane(0).close()
    with pytest.raises(flight.FlightError, match="lane 0 was opened twice"):
        upload.lane(0)
    upload.say(lane=1)
    with pytest.raises(flight.FlightError, match="lane 1 is not open"):
        upload.own.close()
    with pytest.raises(flight.FlightUnavailableError, match="upload has ended"):
        upload.lane(1)
