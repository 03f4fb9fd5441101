"""The failure rule, against scripted gateways that misbehave at exactly the wrong moment."""

import json
import struct
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from queue import Empty, SimpleQueue

import corrow
import pyarrow as pa
import pytest
from corrow import fetch
from corrow.config import Config
from corrow.database import Database
from corrow.deploy.authority import issue, new_authority
from corrow.gateways import LANES, Gateways, Pace, Patience, Thrifty
from corrow.snapshot import Snapshot
from pyarrow import flight

from tests.waiting import eventually

ROWS = 12
RECORDS = [bytes([index]) * (100 + index) for index in range(ROWS)]
ADDRESSES = [struct.pack("<20BIII", *[n] * 20, len(raw), zlib.crc32(raw), 0) for n, raw in enumerate(RECORDS)]


def refusal(kind, message, **more):
    return flight.FlightServerError(message, json.dumps({"kind": kind, "message": message} | more).encode())


class Script:
    """The nth call to any gateway meets the nth fault, as (what, before which row)."""

    def __init__(self, faults):
        self.faults = iter(faults)
        self.callers = []
        self.over = threading.Event()


class Gateway(flight.FlightServerBase):
    def __init__(self, identity, script):
        certificates = [(identity.certificate.encode(), identity.key.encode())]
        super().__init__("grpc+tls://127.0.0.1:0", tls_certificates=certificates)
        self.script = script

    def do_get(self, _context, ticket):
        request = json.loads(ticket.ticket)
        self.script.callers.append(self.port)
        fault, at = next(self.script.faults, (None, None))
        if request["op"] == "fetch":
            schema = pa.schema({"address": pa.binary(32), "raw": pa.binary()})
            rows = list(bytes.fromhex(request["addresses"])[::32])
        else:
            schema, rows = pa.schema({"row": pa.int64()}), range(int(request.get("cursor", 0)), ROWS)
        return flight.GeneratorStream(schema, self._messages(schema, rows, fault, at))

    def _messages(self, schema, rows, fault, at):
        for row in rows:
            if row == at and fault == "silence":
                self.script.over.wait()
            if row == at and fault == "slow link":
                yield (
                    pa.record_batch([[]], schema=schema),
                    json.dumps({"snapshot": "s", "cursor": str(row)}).encode(),
                )
                self.script.over.wait(2.2)
            if row == at and fault == "on probation":
                note = {"snapshot": "s", "cursor": str(row), "slow": True}
                yield pa.record_batch([[]], schema=schema), json.dumps(note).encode()
            if row == at and fault in ("retry", "input"):
                raise refusal(fault, f"scripted {fault}")
            if row == at and fault == "overloaded":
                raise refusal("retry", "scripted overload", overloaded=True)
            if row == at and fault == "truncate":
                return
            if "raw" in schema.names:
                raw = RECORDS[row][:-1] + b"?" if (row, fault) == (at, "corrupt") else RECORDS[row]
                yield pa.record_batch([[ADDRESSES[row]], [raw]], schema=schema)
            else:
                end = {"done": True, "report": {"count": 1}} if row == ROWS - 1 else {}
                metadata = json.dumps({"snapshot": "s", "cursor": str(row + 1), **end})
                yield pa.record_batch([[row]], schema=schema), metadata.encode()


@pytest.fixture
def scripted():
    gateways, scripts = [], []

    def start(faults, timeout=30):
        authority = new_authority("test")
        scripts.append(script := Script(faults))
        gateways.extend(Gateway(issue(authority, node, "127.0.0.1"), script) for node in range(4))
        config = Config([f"127.0.0.1:{gateway.port}" for gateway in gateways], "token", authority.certificate)
        db = Database(config, "main", timeout)
        if not any(fault in ("silence", "slow link") for fault, _ in faults):
            # Otherwise a hedge on a busy machine would use up the script's faults.
            for kind in ("search", "fetch"):
                db.gateways.patience(kind, least=60)
        return Snapshot(db, {"id": "s", "watermark": 0}), script

    yield start
    for script in scripts:
        script.over.set()
    for gateway in gateways:
        gateway.shutdown()


@pytest.mark.parametrize("fault", ["retry", "overloaded", "truncate", "silence"])
@pytest.mark.parametrize("at", [0, 5, ROWS - 1])
def test_a_search_goes_on_from_its_cursor(scripted, fault, at):
    snapshot, script = scripted([(fault, at)])
    result = snapshot.search()
    assert result.table["row"].to_pylist() == list(range(ROWS))
    assert result.report["count"] == ROWS
    assert len(set(script.callers)) > 1


@pytest.mark.parametrize("fault", ["retry", "truncate", "silence", "corrupt"])
def test_a_fetch_asks_another_node_for_the_rest(scripted, fault):
    snapshot, script = scripted([(fault, 3), (fault, 7)])
    table = pa.Table.from_batches(snapshot.db.fetch(ADDRESSES))
    assert table.to_pydict() == {"address": ADDRESSES, "raw": RECORDS}
    # Only a silence leaves hedging on, which may ask the fourth node too.
    assert len(set(script.callers)) in ((3, 4) if fault == "silence" else (3,))


def let_each_call_take_a_while(script, monkeypatch):
    """The timeout then runs out after a few calls, however late the first is answered."""
    clock = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: clock() + 5 * len(script.callers))


def test_a_record_that_never_matches_its_checksum_is_never_returned(scripted, monkeypatch):
    snapshot, script = scripted([("corrupt", 0)] * 10_000)
    let_each_call_take_a_while(script, monkeypatch)
    with pytest.raises(corrow.RetryableError, match="checksum"):
        next(snapshot.db.fetch(ADDRESSES))


def test_any_changed_byte_or_boundary_fails_the_check():
    intact = fetch.Wanted.of(fetch.as_addresses(ADDRESSES[:3])).met_by
    assert intact(pa.array([b"", *RECORDS[:3]])[1:])
    whole = b"".join(RECORDS[:3])
    damaged = [whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :] for at in range(len(whole))]
    assert not any(intact(pa.array([raw[:100], raw[100:201], raw[201:]])) for raw in damaged)
    assert not intact(pa.array([whole[:99], whole[99:201], whole[201:]]))
    assert not intact(pa.array(RECORDS[:4]))


def test_a_large_fetch_starts_with_small_requests_and_a_small_one_is_one():
    def sizes(records):
        addresses = fetch.as_addresses([bytes(20) + (1 << 16).to_bytes(4, "little") + bytes(8)] * records)
        return [len(chunk) << 16 for chunk in fetch.chunks(addresses)]

    assert sizes(128) == [8 << 20]
    large = sizes(20_000)
    assert (sum(large), sum(large[:LANES]), max(large)) == (20_000 << 16, 4 << 20, 8 << 20)


def test_a_transfer_grows_impatient_only_while_its_own_requests_are_quick():
    learnt = Patience(0.15)
    pace = Pace(learnt, at_first=0.5)
    for _ in range(100):
        pace.observe(0.01)
    assert pace.first() == pace.later() == 0.15
    assert Pace(learnt, at_first=0.5).first() == 0.5
    pace.observe(0.1)
    assert pace.first() == 0.4
    for _ in range(100):
        pace.observe(2)
    assert pace.first() == learnt.first() >= 2


def test_a_client_that_was_itself_held_up_asks_no_second_node():
    class Oversleeper(SimpleQueue):
        """Its first wait ends a second late, just ahead of the answer."""

        def get(self, timeout):
            if not late:
                late.append(1)
                raise Empty
            answer.set()
            waits.append(timeout)
            return super().get(timeout=30)

    late, waits, asked, answer, clock = [], [], [], threading.Event(), time.monotonic
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: clock() + sum(late))
        patch.setattr("corrow.gateways.SimpleQueue", Oversleeper)
        gateways = Gateways(Config(["a.invalid:1", "b.invalid:1"], "token", ""), timeout=30)
        patch.setattr(gateways, "pick", lambda busy: asked.append(busy) or Gateways.pick(gateways, busy))
        assert gateways.once(lambda _: answer.wait(), Patience(0.5))
    assert (asked, waits) == ([[]], [0.05])


def test_time_for_which_the_client_was_suspended_counts_toward_no_timeout(monkeypatch):
    def ask(_call):
        if not suspended:
            suspended.append(3600)
            raise corrow.RetryableError("ping timeout")  # As a connection does on waking.
        return "the answer"

    suspended, clock = [], time.monotonic
    for name in ("time.monotonic", "corrow.gateways.perf_counter"):
        monkeypatch.setattr(name, lambda: clock() + sum(suspended))
    gateways = Gateways(Config(["a.invalid:1", "b.invalid:1"], "token", ""), timeout=30)
    assert gateways.once(ask, Patience(0.5)) == "the answer"


def test_gateways_that_are_all_slow_get_few_more_searches(monkeypatch):
    """Each answers after five times the client's patience, which it is not let to learn."""
    gateways = Gateways(Config([f"node{number}.invalid:1" for number in range(8)], "token", ""), timeout=30)
    patience, asked, searches = Thrifty(0.002), [], 100
    monkeypatch.setattr(Patience, "first", lambda _: 0.002)
    start = time.monotonic()
    for _ in range(searches):
        gateways.once(lambda call: asked.append(call) or time.sleep(0.01), patience)
    assert searches < len(asked) <= 1.05 * searches + 2 + (time.monotonic() - start)


def test_searches_whose_work_always_fails_share_one_budget_of_retries():
    gateways = Gateways(Config([f"node{number}.invalid:1" for number in range(8)], "token", ""), timeout=1)
    patience, begun, searches = Thrifty(0.01, between_messages=60), [], 8

    def work(call):
        begun.append(call)
        yield "a sign of life"
        raise corrow.RetryableError("out of reach")

    def search(_):
        with pytest.raises(corrow.RetryableError, match="no progress"):
            list(gateways.stream(lambda: work, patience, is_progress=lambda _: False))

    start = time.monotonic()
    with ThreadPoolExecutor(searches) as pool:
        list(pool.map(search, range(searches)))
    assert 0.95 * len(begun) <= 3 * searches + 2 + (time.monotonic() - start)


def test_a_silent_gateway_is_left_even_when_no_race_is_to_spare():
    gateways = Gateways(Config(["a.invalid:1", "b.invalid:1"], "token", ""), timeout=30)
    patience, silent, over = Thrifty(0.05), gateways.pick([]), threading.Event()
    while patience.may_race([]):
        pass
    assert (
        gateways.once(lambda call: over.wait() if call.node is silent else call.node, patience) is not silent
    )
    over.set()


def test_a_silent_gateway_is_not_asked_next_time(scripted):
    snapshot, script = scripted([("silence", 0)])
    assert len(snapshot.search()) == ROWS
    snapshot.db.gateways.patience("search").observe(60)  # Hedges would come round to every gateway.
    assert len(snapshot.search()) == ROWS
    assert script.callers.count(script.callers[0]) == 1


def test_refusals_without_end_give_a_retryable_error(scripted, monkeypatch):
    snapshot, script = scripted([("retry", 0)] * 10_000)
    let_each_call_take_a_while(script, monkeypatch)
    with pytest.raises(corrow.RetryableError, match="scripted retry"):
        snapshot.search()
    assert len(script.callers) <= 7


def test_gateways_that_say_they_are_slow_are_left_unless_too_many_do(scripted):
    snapshot, script = scripted([("on probation", 0)] * 4)
    assert len(snapshot.search().table) == ROWS
    assert len(script.callers) == len(set(script.callers)) == 3


def test_an_overloaded_cluster_is_asked_seldom_and_no_gateway_is_avoided(scripted):
    snapshot, script = scripted([("overloaded", 0)] * 10_000, timeout=2)
    with pytest.raises(corrow.RetryableError, match="scripted overload"):
        snapshot.search()
    assert len(script.callers) <= 8  # If every pause is the shortest that can be drawn.
    assert len(lanes(snapshot.db.gateways)) == 4


def test_nor_is_each_of_its_gateways_connected_to(scripted):
    snapshot, script = scripted([("overloaded", 0)] * 4)
    assert len(snapshot.search()) == ROWS
    assert len(set(script.callers)) == 3


def test_a_search_that_ends_gives_its_place_to_the_one_that_has_waited(scripted, monkeypatch):
    snapshot, _ = scripted([("overloaded", 0)])
    monkeypatch.setattr(snapshot.db.gateways.overload, "pause", lambda *_: refused.set() or 3600)
    refused = threading.Event()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(snapshot.search)
        assert refused.wait(30)
        while not waiting.done():
            snapshot.search()
    assert len(waiting.result()) == ROWS


def test_silence_without_end_gives_a_retryable_error(scripted):
    snapshot, _ = scripted([("silence", 0)] * 10_000, timeout=0.5)
    with pytest.raises(corrow.RetryableError, match="no node answers"):
        snapshot.search()


def test_a_slow_reader_does_not_time_out(scripted):
    snapshot, script = scripted([("retry", 9)], timeout=2)
    stream = snapshot.stream()
    first = next(stream)
    script.over.wait(2.2)
    assert pa.Table.from_batches([first, *stream])["row"].to_pylist() == list(range(ROWS))


def test_a_batch_that_takes_longer_than_any_sign_of_life_still_arrives(scripted):
    snapshot, _ = scripted([("slow link", 4)] * 1000, timeout=15)
    assert snapshot.search().table["row"].to_pylist() == list(range(ROWS))


def test_bad_input_is_not_retried(scripted):
    snapshot, _ = scripted([("input", 4)] * 10)
    with pytest.raises(corrow.InputError, match=r"^scripted input$"):
        snapshot.search()


def test_a_failed_save_leaves_the_old_file_and_no_other(scripted, tmp_path):
    snapshot, _ = scripted([("input", 4)] * 10)
    (tmp_path / "pairs.parquet").write_text("old")
    with pytest.raises(corrow.InputError):
        snapshot.save(tmp_path / "pairs.parquet")
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"pairs.parquet": "old"}


def many_nodes(token="token"):
    return Gateways(Config([f"node{number}.invalid:1" for number in range(300)], token, ""), timeout=1)


def lanes(gateways):
    return {gateways.pick([], lane).address for lane in range(100)}


def test_a_user_keeps_to_a_few_gateways_and_users_spread_over_all():
    usual = lanes(many_nodes())
    assert len(usual) == LANES
    assert {many_nodes().pick([]).address for _ in range(200)} == usual
    assert len({many_nodes(f"user {number}").pick([]).address for number in range(400)}) > 180


def test_other_gateways_serve_only_while_the_usual_ones_are_avoided(monkeypatch):
    gateways = many_nodes()
    usual, tried = lanes(gateways), []
    for _ in range(301):
        tried.append(gateways.pick([]))
        gateways.demote(tried[-1])
    assert {node.address for node in tried[:LANES]} == usual
    assert len(set(tried)) == 300
    assert tried[-1] is tried[0]
    later = time.monotonic() + 60
    monkeypatch.setattr(time, "monotonic", lambda: later)
    assert lanes(gateways) == usual


def test_a_gateway_that_answers_late_is_used_again_but_not_first(scripted):
    gateways = scripted([])[0].db.gateways
    slow, answer = gateways.pick([]), threading.Event()
    gateways.once(lambda call: call.node is slow and answer.wait(), Patience(0.01))
    assert slow.address not in lanes(gateways)
    answer.set()
    eventually(lambda: slow.address in lanes(gateways))
    assert gateways.pick([]) is not slow
