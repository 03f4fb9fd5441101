"""The checks of `python -m tests.faults together` pass on a calm cluster, and each notices a false record."""

import pyarrow as pa

from . import copies, holds, publishers, qualities, rights, together, wide_fetches
from .checker import ACCESS, ATOMIC, DURABLE, EXACT, HONEST, RAW
from .model import Model
from .record import Record
from .test_checker import alter_table, reverse


def last(record, op, key):
    return [call for call in record.answered(op) if call["answer"].get(key)][-1]


def set_in(op, key, change):
    def falsify(record):
        answer = last(record, op, key)["answer"]
        answer[key] = change(answer[key])

    return falsify


def add_call(record, op, start, request, **outcome):
    record.calls.append({"op": op, "line": 0, "start": start, "end": start + 1, "request": request} | outcome)


def forget_a_cited_snapshot(record):
    last(record, "read_published", "content")["answer"]["refusal"] = "the snapshot has expired"


def read_the_first_version_last(asked):
    def falsify(record):
        first, call = record.answered("publish")[0], last(record, "read_published", "content")
        call["answer"] = {"version": first["answer"]["version"], "content": first["request"]["content"]}
        call["request"] = {"name": first["request"]["name"], "version": asked and first["answer"]["version"]}
        record.calls = [each for each in record.calls if asked or each["op"] != "unpublish"]

    return falsify


def use_a_number_again(record):
    name = record.answered("publish")[0]["request"]["name"]
    first, *_, call = (each for each in record.answered("publish") if each["request"]["name"] == name)
    add_call(record, "publish", call["end"] + 10**6, first["request"], answer=first["answer"])
    record.calls.remove(first)
    record.calls = [each for each in record.calls if each["op"] not in ["read_published", "list_published"]]


def ignore_the_list(record):
    for call in record.answered("publish"):
        call["request"] |= {"off_times": [[0, 1]]}


def turn_round(was_allowed):
    def falsify(record):
        for call in record.answered("try_right"):
            call["answer"]["allowed"] = not was_allowed

    return falsify


def alter_the_copy(change):
    return lambda record: alter_table(record, whole_copy(record), change)


def whole_copy(record):
    return next(call for call in record.answered("read_copy") if "times" not in call["request"])


def look_at_a_held_node(**wrong):
    seen = {"hold": {"node": 0}, "state": "down", "volumes": 5, "tolerates": 1} | wrong
    return lambda record: add_call(record, "while_held", 0, {"most": 2}, answer=seen)


def refuse_beside_a_slow_machine(record):
    add_call(record, "fault", 10**9, {"kind": "stutter"})
    add_call(record, "count", 10**9 + 1, {}, error={"kind": "RetryableError", "message": "overloaded"})


def fetch_in_another_order(record):
    record.table = lambda _: pa.table({"raw": ["first", "second"]})
    add_call(record, "load_wide", 0, {"table": ""})
    add_call(record, "wide_fetch", 1, {"rows": [1, 0]}, answer={"digests": ["first", "second"]})


FALSIFICATIONS = [
    (wide_fetches.violations, RAW, fetch_in_another_order),
    (publishers.violations, DURABLE, forget_a_cited_snapshot),
    (publishers.violations, DURABLE, read_the_first_version_last(asked=True)),
    (publishers.violations, DURABLE, read_the_first_version_last(asked=None)),
    (publishers.violations, DURABLE, use_a_number_again),
    (publishers.violations, DURABLE, set_in("list_published", "versions", lambda listed: listed[:-1])),
    (
        publishers.violations,
        EXACT,
        set_in("list_published", "versions", lambda listed: [*listed, [999, "1"]]),
    ),
    (publishers.violations, EXACT, set_in("read_published", "content", str.upper)),
    (qualities.violations, EXACT, ignore_the_list),
    (qualities.violations, EXACT, set_in("search_with_quality", "used", lambda _: [])),
    *(
        (qualities.violations, EXACT, set_in("rates", key, lambda value: value + 1))
        for key in ["count", "live", "on"]
    ),
    (qualities.violations, EXACT, set_in("rates", "gaps", lambda gaps: gaps[1:])),
    (rights.violations, ACCESS, turn_round(was_allowed=True)),
    (rights.violations, ACCESS, turn_round(was_allowed=False)),
    (copies.violations, EXACT, set_in("import", "complete", lambda _: False)),
    (copies.violations, EXACT, alter_the_copy(lambda table: pa.concat_tables([table, table[-1:]]))),
    (copies.violations, RAW, alter_the_copy(lambda table: reverse(table, "raw"))),
    (copies.violations, ATOMIC, set_in("read_copy", "runs", lambda runs: [[runs[0][0], 999], *runs[1:]])),
    (holds.violations, DURABLE, look_at_a_held_node(volumes=0)),
    (holds.violations, DURABLE, look_at_a_held_node(tolerates=2)),
    (together.log_violations, DURABLE, set_in("log", "entries", lambda entries: entries * 2)),
    (together.slow_violations, HONEST, refuse_beside_a_slow_machine),
]


def test_each_promise_is_checked(cluster, tmp_path):
    workload = together.TogetherWorkload(cluster.config, tmp_path, seed=0, readers=1)

    def has_all_to_falsify():
        with workload.record.lock:
            record = Record(tmp_path)
        counts = together.coverage(record)
        needed = ["versions refused", "tries let through", "tries denied", "search_with_quality", "rates"]
        return all(counts.get(name, 0) >= 5 for name in needed) and record.answered("import")

    def wait():
        workload.await_batches(10)
        while not has_all_to_falsify():
            workload.await_batches(10)

    workload.run(wait)
    assert not together.check(tmp_path)
    for violations, promise, falsify in FALSIFICATIONS:
        model = Model(record := Record(tmp_path))
        falsify(record)
        assert {each.promise for each in violations(record, model)} == {promise}, falsify
