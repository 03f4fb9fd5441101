"""A large fetch asks the nodes that hold its records."""

import gc
import weakref
from collections import Counter
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest
from corrow import fetch, holders, sockets
from corrow.config import Config
from corrow.database import Database
from corrow.transfer import Share, Transfer
from corrow.wire import Node

from tests.client.samples import events, record
from tests.waiting import eventually

RECORD_BYTES = 2000


def test_requests_to_500_holders_are_few_and_the_client_holds_little():
    lengths = np.full(65_536, 63_000)
    nodes = np.random.default_rng(1).integers(500, size=len(lengths))
    requests = list(holders.requests(nodes, lengths, lambda _asked: 4 << 20, 16384))
    assert sorted(np.concatenate(requests)) == list(range(len(lengths)))
    assert all(len(set(nodes[rows])) == 1 for rows in requests)
    firsts = [rows[0] for rows in requests]
    assert firsts == sorted(firsts)
    assert max(rows[-1] - rows[0] for rows in requests) * 63_000 <= holders.REACH_BYTES
    assert len(requests) < len(lengths) / 12
    assert sum(map(len, requests[:8])) == 8


@pytest.mark.parametrize(("connections", "most_counts"), [(8, 128), (500, 6)])
def test_waiting_requests_share_counts_of_many_sockets_and_each_sees_its_bytes(
    monkeypatch, connections, most_counts
):
    counted, node = [], Node("node:1", Config(["node:1"], "", ""))

    def traffic():
        counted.append(now)
        return {((b"", 0), port): round(now * 1e6) for port in range(connections)}

    monkeypatch.setattr(sockets, "traffic", traffic)
    monkeypatch.setattr(sockets, "carried", lambda _, old, new: max(new.values()) - max(old.values()))
    transfer = Transfer(64)
    monkeypatch.setattr(transfer, "tries", lambda: Counter([node]))
    shares, moved = [Share(transfer, place, 1 << 20) for place in range(64)], []
    for look, share in enumerate(shares * 2):
        now = 1 + look / 128
        moved += share.moved([node], now).values()
    assert moved == pytest.approx([500_000] * 64, abs=200_000 if connections > 8 else 1)
    assert len(counted) <= most_counts


def test_fetched_records_are_freed_without_the_cycle_collector(db):
    addresses = db.load(events(1, 40, RECORD_BYTES)).search().table["prompt_address"]
    patient = Database(db._config, db.dataset, 60)
    patient.gateways.patience("fetch", least=60)
    gc.disable()
    try:
        batches = [weakref.ref(batch) for batch in fetch.stored_batches(patient, addresses.combine_chunks())]
        assert batches
        eventually(lambda: all(batch() is None for batch in batches))
    finally:
        gc.enable()


@pytest.mark.parametrize("data_fragments", [1, 7])
def test_each_record_comes_in_order_from_its_holder_or_else_from_any_node(
    make_cluster, monkeypatch, data_fragments
):
    cluster = make_cluster(12, raw_data_fragments=data_fragments)
    db = cluster.connect()
    for run in range(1, 9):
        db.load(events(run, 40, RECORD_BYTES))
    stored = db.snapshot().search().table
    rows = np.random.default_rng(1).integers(len(stored), size=1500)
    asked = stored.take(pa.array(rows, mask=rows % 50 == 0))
    expected = [
        None if run is None else record(run, event, RECORD_BYTES)
        for run, event in zip(asked["prompt_run"].to_pylist(), asked["prompt_event"].to_pylist(), strict=True)
    ]
    monkeypatch.setattr(fetch, "_CHUNK_BYTES", 10 * RECORD_BYTES)
    monkeypatch.setattr(fetch, "_SECTION_RECORDS", 1000)
    served, download = Counter(), fetch._download

    def counted(request, wanted, call):
        served[call.node.address] += len(wanted)
        return download(request, wanted, call)

    def expect_all(through):
        table = pa.Table.from_batches(through.fetch(asked["prompt_address"]))
        assert table["raw"].to_pylist() == expected
        assert table["address"] == asked["prompt_address"]

    def read():
        names = [node.address for node in cluster.nodes]
        counts = (node["counters"].get("raw_records_read", 0) for node in db.status()["nodes"])
        return Counter(dict(zip(names, counts, strict=True)))

    monkeypatch.setattr(fetch, "_download", counted)
    patient = cluster.connect()
    patient.gateways.patience("fetch", least=60)
    before = read()
    expect_all(patient)
    # A node may go round its own disk, if that is slow for a moment.
    assert (served & (read() - before)).total() > 0.95 * served.total()

    config = Config.read(cluster.config)
    expect_all(Database(replace(config, nodes=config.nodes[:9]), "main", 60))
    paused, killed = (
        next(node for node in cluster.nodes if node.address == address)
        for address, _ in served.most_common(2)
    )
    paused.pause()
    killed.kill()
    expect_all(db)
