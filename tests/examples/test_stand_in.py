"""The benchmark of the raw tier works, at the smallest size."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.__main__ import main
from bench.harness.answers import WrongAnswerError


def test_parts_share_out_the_stand_in_and_check_it(make_cluster, capsys, monkeypatch):
    monkeypatch.setattr("signal.signal", lambda *_: None)
    monkeypatch.setattr("bench.stand_in.FULL_RECORD_BYTES", 100)
    cluster = make_cluster()

    def bench(steps, *options):
        main(["stand-in", *steps.split(), "--config", str(cluster.config), "--events=1e4", *options])

    for part in "01":
        bench("load", "--part", part, "2", "--gateway", cluster.nodes[int(part)].address)
    bench("pairs")
    with ThreadPoolExecutor() as pool:
        watching = pool.submit(bench, "watch")
        bench("reprocess")
        watching.result()
    bench("verify fetch", "--records=500")
    verified, fetched = (
        int(n.replace(",", "")) for n in re.findall(r"([\d,]+) records", capsys.readouterr().out)
    )
    assert verified == cluster.connect().snapshot().count()
    assert 300 < fetched < 700
    with pytest.raises(WrongAnswerError):
        bench("verify", "--seed=2")
