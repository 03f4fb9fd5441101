"""The checker notices a falsified record. `python -m tests.faults plant` tries it on real bugs."""

import json
from contextlib import suppress
from functools import partial

import corrow
import numpy as np
import pyarrow as pa
import pytest

from tests import reference

from . import arranged, traffic
from .checker import ACCESS, ATOMIC, DURABLE, EXACT, HONEST, RAW, Checker, without_nulls
from .record import Record, Recorder
from .workload import Workload


def alter_table(record, call, change):
    read, name = record.table, call["answer"]["table"]
    call["answer"]["table"] = "altered"
    record.table = lambda wanted: change(read(name)) if wanted == "altered" else read(wanted)


def reverse(table, column):
    return table.set_column(table.column_names.index(column), column, table[column][::-1])


def lose_a_batch(record):
    record.answered("append")[-1]["answer"]["watermark"] = record.answered("append")[0]["answer"]["watermark"]


def double_a_row(record):
    alter_table(record, record.answered("search")[-1], lambda table: pa.concat_tables([table, table[-1:]]))


def swap_records(record):
    largest = max(record.answered("fetch"), key=lambda call: len(record.table(call["answer"]["table"])))
    alter_table(record, largest, lambda table: reverse(table, "raw"))


def mix_versions(record):
    audit = record.sent("audit")[0]
    search = next(call for call in record.answered("search") if call["start"] > audit["start"])
    alter_table(record, search, lambda table: reverse(table, "prompt_edition"))


def refuse_for_good(record):
    call = record.answered("search")[0]
    del call["answer"]
    call["error"] = {"kind": "InputError", "message": "no such snapshot"}


def resume_too_late(record):
    call = next(call for call in record.answered("open_run") if call["answer"]["watermark"])
    call["answer"]["watermark"] += 1


def save_after_a_failure(record):
    call = record.sent("stranded_append")[0]
    call["answer"] = call.pop("error")


def claim_a_batch_too_soon(record):
    record.sent("progress")[0]["request"]["watermark"] = record.sent("append")[-1]["request"]["until"] + 1


def conflict_unfenced(record):
    call = record.answered("append")[0]
    del call["answer"]
    call["error"] = {"kind": "ConflictError", "message": "fenced"}


def add_a_column(record):
    call = next(call for call in record.answered("search") if "columns" in call["request"]["search"])
    alter_table(record, call, lambda table: table.append_column("unasked", table[0]))


def overfill_a_bin(record):
    record.answered("histogram")[0]["answer"]["counts"][-1] += 1


def around_call(record):
    return max(record.answered("fetch_around"), key=lambda call: len(record.table(call["answer"]["table"])))


def lose_a_neighbour(record):
    alter_table(record, around_call(record), lambda table: table[1:])


def swap_neighbours_records(record):
    alter_table(record, around_call(record), lambda table: reverse(table, "raw"))


def serve_a_removed_user(record):
    for call in record.sent("use_token"):
        if call.pop("error", None):
            call["answer"] = {}


def deny_a_user(record):
    call = record.answered("use_token")[0]
    del call["answer"]
    call["error"] = {"kind": "DeniedError", "message": "the credential is wrong"}


def write_off_unasked(record):
    call = record.answered("search")[0]
    del call["answer"]
    call["error"] = {"kind": "ConflictError", "message": "it was written off"}


FALSIFICATIONS = {
    ACCESS: [serve_a_removed_user, deny_a_user],
    DURABLE: [lose_a_batch, resume_too_late, save_after_a_failure, claim_a_batch_too_soon],
    EXACT: [double_a_row, add_a_column, overfill_a_bin, lose_a_neighbour],
    RAW: [swap_records, swap_neighbours_records],
    ATOMIC: [mix_versions],
    HONEST: [refuse_for_good, conflict_unfenced, write_off_unasked],
}


def assert_noticed(folder, by_promise):
    assert not list(Checker(Record(folder)).violations())
    for promise, falsifications in by_promise.items():
        for falsify in falsifications:
            record = Record(folder)
            falsify(record)
            assert {violation.promise for violation in Checker(record).violations()} == {promise}, falsify


def test_each_promise_is_checked(cluster, tmp_path):
    workload = Workload(cluster.config, tmp_path, seed=0)

    def has_all_to_falsify():
        with workload.record.lock:
            record = Record(tmp_path)
            fetched = [len(record.table(call["answer"]["table"])) for call in record.answered("fetch_around")]
        return record.answered("histogram") and max(fetched, default=0) > 1

    def wait():
        workload.await_batches(60)
        while not has_all_to_falsify():
            workload.await_batches(10)

    workload.run(wait)
    assert_noticed(tmp_path, FALSIFICATIONS)


def made_up(folder, *calls):
    """Each call is an op, a start, an end, a request, and an answer or an error's message."""
    recorder = Recorder(folder)
    table = recorder.table(pa.table({"time": [1], "event": [0], "raw": [b"r"]}))
    with (folder / "history.jsonl").open("w") as history:
        for op, start, end, request, outcome in calls:
            line = {"op": op, "start": start, "end": end, "request": request | {"table": table}}
            error = {"kind": "InputError", "message": outcome}
            print(
                json.dumps(line | ({"error": error} if type(outcome) is str else {"answer": outcome})),
                file=history,
            )
    return Checker(Record(folder))


@pytest.mark.parametrize(
    ("acknowledged", "given", "runs", "lost", "excused"),
    [
        (9, "later", [[1, 1]], 5, True),
        (9, "shown", [[1, 1]], 5, False),
        (4, "later", [[1, 1]], 5, False),
        (9, "later", [], 5, False),
        (9, "later", [[1, 1]], 1.5, False),
    ],
)
def test_only_a_snapshot_of_an_unacknowledged_write_may_be_lost(
    tmp_path, acknowledged, given, runs, lost, excused
):
    judge = made_up(
        tmp_path,
        ("load", 1, acknowledged, {"run": 1}, {"id": given, "watermark": 2}),
        ("snapshot", 2, 3, {"name": None}, {"id": "shown", "watermark": 2, "runs": runs}),
        ("catalog_lost", lost, lost, {}, {}),
        ("snapshot", 10, 11, {"name": "shown"}, "dataset 'main' has no snapshot shown"),
        ("audit", 12, 13, {}, {}),
    )
    assert [each.promise for each in judge.errors()] == ([] if excused else [HONEST])


def test_a_trim_where_a_batch_ended_takes_the_watermark_back(tmp_path):
    def append(start, run, until):
        return (
            "append",
            start,
            start + 1,
            {"run": run, "until": until},
            {"id": str(until), "watermark": until},
        )

    trim = ("trim", 6, 7, {"run": 1, "at": 10}, {"id": "trimmed", "watermark": 30})
    described = (
        "snapshot",
        7.2,
        7.5,
        {"name": "trimmed"},
        {"id": "trimmed", "watermark": 30, "runs": [[1, 2]]},
    )
    judge = made_up(tmp_path, append(0, 1, 10), append(2, 1, 30), trim, described, append(8, 2, 15))
    assert not list(judge.watermarks())


@pytest.mark.parametrize(
    ("saved", "given", "excused"), [([1, 1], [1, 1], True), ([1, 2], [1, 1], False), ([1, 1], [1, 2], False)]
)
def test_a_dropped_number_may_be_refused_only_as_a_twin(cluster, tmp_path, saved, given, excused):
    def events(numbers, times):
        times = [traffic.ORIGIN + each for each in times]
        return pa.table({"run": [1] * len(times), "event": numbers, "time": times})

    workload = Workload(cluster.config, tmp_path, seed=0)
    with workload.connect(workload.patience) as db, suppress(corrow.InputError):
        for op, table in [
            ("load", events([0, 1], saved).append_column("raw", [[b"a", b"b"]])),
            ("reprocess", events([1, 2], [5, 6])),
            ("reprocess", events([0, 1], given)),
        ]:
            workload.describe(db, workload.upload(db, op, 1, table).id)
    judge = Checker(Record(tmp_path))
    last = judge.record.sent("reprocess")[-1]
    assert judge.model.revives_a_twin(last) == ("error" in last) == excused
    assert last not in [each.call for each in judge.errors() if "audit" not in each.problem]


def refusals(record):
    return [call for call in record.sent("count") if call.get("error", {}).get("kind") == "InputError"]


def searches_with_nulls(record):
    tables = [(call, record.table(call["answer"]["table"])) for call in record.answered("search")]
    return [
        call
        for call, table in tables
        if "prompt_flags" in table.column_names and table["prompt_flags"].null_count
    ]


def count_without_the_column(record):
    call = refusals(record)[0]
    del call["error"]
    events = Checker(record).model.events(call["request"]["snapshot"], 0, 2**62)
    call["answer"] = {"count": len(reference.Pairs(without_nulls(events), call["request"]["search"]))}


def refuse_with_every_column(record):
    call = next(call for call in record.answered("search") if call["request"].get("needs") == [])
    del call["answer"]
    call["error"] = {"kind": "InputError", "message": "run 1 has no column `flags`"}


def fill_the_nulls(record):
    alter_table(record, searches_with_nulls(record)[0], without_nulls)


def leave_out_a_column(record):
    audit = record.sent("audit")[0]
    call = next(call for call in record.answered("search") if call["start"] > audit["start"])
    alter_table(record, call, lambda table: table.drop_columns("prompt_flags"))


def add_a_column_of_nulls(record):
    call = searches_with_nulls(record)[0]
    alter_table(record, call, lambda table: table.append_column("prompt_other", pa.nulls(len(table))))


def test_lacking_columns_are_checked(cluster, tmp_path):
    workload = Workload(cluster.config, tmp_path, seed=0)
    workload.run(partial(arranged.lacking_columns, None, workload, np.random.default_rng(0)), only=[])
    assert_noticed(
        tmp_path,
        {
            HONEST: [count_without_the_column, refuse_with_every_column],
            EXACT: [fill_the_nulls, leave_out_a_column, add_a_column_of_nulls],
        },
    )
