"""One search whose `where` reads many columns is never answered, and keeps every node busy after its client
has gone.

Cause: `add_limits` (src/search/pipeline/plain_forms.cc) estimates the whole test anew for each of its
inputs, and `estimate` (src/expr/estimate.cc) walks all inputs' assumptions at each `+`. That is cubic in
the columns, and only sweeps have a `ProofLimit`. `Searches::start` (src/gateway/searches.cc) plans before
the first batch, on gRPC's thread, with no look at a cancellation.
"""

import time
from contextlib import suppress
from pathlib import Path

import corrow
import numpy as np
import pytest
from corrow.local import LocalCluster

from tests.limits.too_dear import KNOWN

pytestmark = KNOWN
T0 = 1_700_000_000 * 10**9
ROWS = 3000
CHANNELS = 990
CHARGES = np.random.default_rng(0).integers(0, 4, (CHANNELS, ROWS)).astype(np.float32)


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster.up(tmp_path, nodes=5, settings={"cores": 1, "cache_bytes": 100_000_000}) as running:
        events = {
            "run": np.ones(ROWS, np.uint32),
            "event": np.arange(ROWS),
            "time": T0 + 10**6 * np.arange(ROWS),
        }
        events |= dict.fromkeys(["energy", "x", "y", "z"], np.ones(ROWS))
        running.connect().load(events | {f"q{channel}": charges for channel, charges in enumerate(CHARGES)})
        running.connect().add_user("analyst").write(tmp_path / "analyst.toml")
        yield running
        for node in running.nodes:
            node.kill()


def total(first, end):
    middle = (first + end) // 2
    return f"q{first}" if end - first == 1 else f"({total(first, middle)} + {total(middle, end)})"


def search_of(channels):
    return {"define": {"q": total(0, channels)}, "where": "prompt.q > delayed.q", "window": ["0 ns", "1 ms"]}


def count(cluster, channels):
    return corrow.connect(cluster.folder / "analyst.toml", timeout=20).snapshot().count(**search_of(channels))


def busy_nodes(cluster):
    def ticks(node):
        return sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))

    before = [ticks(node) for node in cluster.nodes]
    time.sleep(2)
    return [node.id for node, then in zip(cluster.nodes, before, strict=True) if ticks(node) - then > 60]


def check_answer(cluster, channels):
    """The right count, or a refusal that names a limit."""
    totals = CHARGES[:channels].sum(axis=0)
    try:
        assert count(cluster, channels) == (totals[:-1] > totals[1:]).sum()
    except corrow.InputError as error:
        assert "limit" in str(error)


def check_rest(cluster, channels):
    with suppress(corrow.Error):
        count(cluster, channels)
    db = cluster.connect()
    for search in db.status()["searches"]:
        with suppress(corrow.InputError):
            db.cancel(search["id"])
    time.sleep(10)
    assert busy_nodes(cluster) == []


def test_search_is_answered(cluster):
    check_answer(cluster, CHANNELS)


def test_nodes_rest_once_the_client_has_given_up(cluster):
    check_rest(cluster, CHANNELS)
