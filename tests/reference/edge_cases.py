"""Small searches with known answers, each aimed at one kind of fault."""

import json
from pathlib import Path

import pyarrow as pa

CASES = json.loads(Path(__file__).with_suffix(".json").read_text())
SCHEMA = pa.schema(
    {"time": pa.int64(), "run": pa.uint32(), "event": pa.uint64(), "flags": pa.uint32()}
    | dict.fromkeys(["energy", "x", "y", "z"], pa.float32())
)


def events(case):
    return pa.Table.from_pylist(case["events"], SCHEMA)


def assert_answer(case, table):
    names = {event["event"]: event["name"] for event in case["events"]}
    pairs = [[names[row["prompt_event"]], names[row["delayed_event"]]] for row in table.to_pylist()]
    assert pairs == case["pairs"], case["why"]
    for column, values in case.get("columns", {}).items():
        assert table[column].to_pylist() == values, case["why"]
