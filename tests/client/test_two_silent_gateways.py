"""The two nodes that fail may be the two that a client would ask first."""

import pyarrow as pa
from corrow.wire import Call


def test_an_append_waits_for_only_one_of_them(make_cluster, monkeypatch):
    cluster, asked, upload = make_cluster(5), [], Call.upload

    def append(event):
        live.append(pa.table({"event": [event], "time": [event]}), until=event + 1, set="time = time * 1 ns")

    def noted(call, *request, **options):
        asked.append(call.node)
        return upload(call, *request, **options)

    with cluster.connect() as db:
        db.gateways.patience("append", least=8)  # Time for a ping on a busy machine.
        live = db.open_run(1)
        append(0)
        first = db.gateways.pick([])
        second = db.gateways.pick([first])
        for node in cluster.nodes:
            if node.address in (first.address, second.address):
                node.pause()
        monkeypatch.setattr(
            db.gateways, "responsive", lambda *_: first
        )  # It fell silent just after its ping.
        monkeypatch.setattr(Call, "upload", noted)
        append(1)
    assert asked[0] is first and asked[1] is not second
