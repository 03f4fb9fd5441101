"""Searches near the documented limits are answered, and their work ends when nobody wants it any more."""

import base64
import json
from contextlib import closing

import numpy as np
import pytest
from corrow import ConflictError, InputError, RetryableError
from corrow.config import Config
from corrow.wire import Call, Node, encode

from tests.conftest import running_cluster
from tests.waiting import eventually

T0 = 1_700_000_000 * 10**9
ROWS, CHANNELS, MODULES = 12_000, 600, 2000
CHARGES = np.random.default_rng(0).integers(0, 4, (CHANNELS, ROWS)) * 1.0
NEXT = {"window": ["0 ns", "1 ms"]}


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    """Nodes on which one request may have 192 MiB."""
    settings = {"cores": 1, "request_bytes": 256 << 20}
    with running_cluster(tmp_path_factory.mktemp("small"), 5, settings) as cluster:
        events = {
            "run": np.ones(ROWS, np.uint32),
            "event": np.arange(ROWS),
            "time": T0 + 10**6 * np.arange(ROWS),
        }
        events |= dict.fromkeys(["energy", "x", "y", "z"], np.ones(ROWS)) | {
            "module": np.arange(ROWS) // 2 % MODULES
        }
        cluster.connect().load(events)
        cluster.connect("wide").load(events | {f"q{channel}": each for channel, each in enumerate(CHARGES)})
        yield cluster


def total(first=0, end=CHANNELS):
    middle = (first + end) // 2
    return f"q{first}" if end - first == 1 else f"({total(first, middle)} + {total(middle, end)})"


def intervals(count, first=0):
    """One in each 10 us, of 1 ns."""
    starts = T0 + 1 + 10_000 * np.arange(first, first + count)
    return base64.b64encode(np.c_[starts, starts + 1].tobytes()).decode()


def ask(user, **request):
    """One try at node 0. Returns the call and its batches."""
    call = Call(Node(user.nodes[0], user))
    return call, call.download(encode({"op": "search"} | request))


def test_a_length_about_22_others_is_planned(small):
    length = "1 m"
    for _ in range(22):
        length = f"sqrt((prompt.x - {length})**2 + prompt.y**2 + prompt.z**2)"
    where = f"{length} < 2 km and distance * 2 < 8 m"
    assert small.connect().snapshot().count(**NEXT, where=where) == ROWS - 1


def test_a_where_on_the_sums_of_many_columns_is_planned(small):
    totals = CHARGES.sum(axis=0)
    found = (
        small.connect("wide").snapshot().count(**NEXT, define={"q": total()}, where="prompt.q > delayed.q")
    )
    assert found == (totals[:-1] > totals[1:]).sum()


def test_a_where_of_many_clauses_is_planned(small):
    clauses = (f"prompt.q{each} * delayed.q{each - 1} > {8 + abs(each - 7)}" for each in range(1, CHANNELS))
    found = small.connect("wide").snapshot().count(**NEXT, where=" or ".join(clauses))
    assert found == (CHARGES[7, :-1] * CHARGES[6, 1:] > 8).sum()


def test_pairs_with_many_columns_are_read_a_few_at_a_time(small):
    """All of them at once would take 570 MB."""
    axes = [{"of": f"{member}.q", "bins": 10, "range": [0, 2000]} for member in ("prompt", "delayed")]
    filled = small.connect("wide").snapshot().histogram(axes, define={"q": total()}, window=["0 ns", "5 ms"])
    assert filled.sum() == 5 * ROWS - 15


def test_parts_that_all_need_each_other_have_one_live_time(small):
    starts = [T0 + 10**9 + module * 10**6 + 100_000 for module in range(MODULES)]
    outages = [{"module": module, "times": [start, start + 1000]} for module, start in enumerate(starts)]

    def rates(off):
        return (
            small.connect()
            .snapshot()
            .rates(
                **NEXT,
                where="prompt.module == delayed.module",
                vetoes=[{"name": "muon", "events": "energy > 14", "window": ["prompt - 1 us", "prompt"]}],
                efficiency=["muon.events"],
                quality={"longest_gap": "100 s", "parts": {"module": list(range(MODULES))}, "off": off},
            )
        )

    (by_part,), (of_all,) = (
        rates(outages).to_pylist(),
        rates([{"times": each["times"]} for each in outages]).to_pylist(),
    )
    assert by_part["count"] > 0
    assert [by_part[key] for key in ("count", "live", "rate")] == [
        of_all[key] for key in ("count", "live", "rate")
    ]


def test_a_request_that_can_never_fit_is_an_input_error(small):
    options = {"axes": [{"of": "prompt.energy", "bins": 970, "range": [0, 10]}] * 2}
    sweep = [{"prompt": f"energy > {limit}"} for limit in range(4)]
    _, batches = ask(Config.read(small.config), search=NEXT, output="histogram", options=options, sweep=sweep)
    with pytest.raises(InputError, match="limit of 192 MiB"):
        list(batches)


def test_stalled_readers_with_long_lists_shut_out_neither_small_searches_nor_other_users(small):
    db = small.connect()
    busy, other = db.add_user("busy"), db.add_user("other")
    search = {"window": ["0 ns", "1 s"], "quality": {"off": [{"times": intervals(100_000)}]}}
    calls = []

    def stall(user):
        call, batches = ask(user, search=search)
        calls.append((call, batches))
        next(batch for batch, _ in batches if batch.num_rows)

    try:
        with pytest.raises(RetryableError, match="memory for requests"):
            for _ in range(16):
                stall(busy)
        assert list(ask(busy, search=NEXT, output="count")[1])[-1][1]["report"]["count"] == ROWS - 1
        stall(other)
    finally:
        for call, _ in calls:
            call.cancel()
    eventually(lambda: not db.status()["searches"])


SILENT = pytest.mark.xfail(strict=True, reason="a stream of rows begins with the plan's columns")


@pytest.mark.parametrize("output", ["histogram", pytest.param("rows", marks=SILENT)])
def test_the_client_hears_from_a_node_that_is_still_planning(small, output):
    where = " and ".join(f"q{channel} > prompt.q{channel} - 5" for channel in range(99))
    vetoes = [
        {"events": f"q{each} > 1", "window": ["prompt - 1 ms", "prompt"], "where": where}
        for each in range(128)
    ]
    request = {  # The last step of planning refuses each.
        "histogram": {"options": {"axes": [{"of": "prompt.unknown", "bins": 1, "range": [0, 1]}]}},
        "rows": {"search": NEXT | {"vetoes": vetoes, "columns": ["unknown"]}},
    }[output]
    request = {"dataset": "wide", "output": output, "search": NEXT | {"vetoes": vetoes}} | request
    _, batches = ask(Config.read(small.config), **request)
    assert "id" in next(batches)[1]
    with pytest.raises(InputError, match="unknown"):
        list(batches)


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_rates_that_would_take_minutes_end_at_a_cancel_or_their_clients_exit(small, is_cancelled):
    off = [{"module": module, "times": intervals(100, 100 * module)} for module in range(MODULES)]
    quality = {"longest_gap": "100 s", "parts": {"module": list(range(MODULES))}, "off": off}
    search = NEXT | {"where": "prompt.module == delayed.module", "quality": quality}
    db = small.connect()
    call, batches = ask(Config.read(small.config), search=search, output="rates")
    with closing(batches):
        name = next(batches)[1]["id"]
        if is_cancelled:
            db.cancel(name)
            with pytest.raises(ConflictError, match="cancelled"):
                list(batches)
        call.cancel()
    eventually(lambda: name not in json.dumps(db.status()["searches"]))
