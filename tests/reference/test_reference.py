"""The reference itself, against answers worked out from the language's definition."""

import pyarrow as pa
import pytest

from tests import reference
from tests.reference import edge_cases


@pytest.mark.parametrize("case", edge_cases.CASES, ids=lambda case: case["why"])
def test_edge_case(case):
    edge_cases.assert_answer(case, reference.search(edge_cases.events(case), case["search"]))


@pytest.mark.parametrize(
    ("cut", "events"),
    [
        ("energy >= 0.7", [1]),  # float32(0.7) is below 0.7.
        ("energy < 700 keV", [0]),
        ("energy != 2", [0, 2]),
        ("!(energy > 1) && !isnan(energy)", [0]),
        ("(mask & 0x8000000000000001) == 9223372036854775809", [1]),
        ("time - 1700000000000000000 == 1 ns", [1]),
        ("event / 2 == 0.5", [1]),
    ],
)
def test_arithmetic(cut, events):
    table = pa.table(
        {
            "time": [1700000000000000000 + i for i in range(3)],
            "run": [1, 1, 1],
            "event": [0, 1, 2],
            "energy": pa.array([0.7, 2, None], pa.float32()),
            "mask": pa.array([2**63, 2**63 + 1, 1], pa.uint64()),
        }
    )
    assert reference.search(table, {"prompt": cut})["prompt_event"].to_pylist() == events


def test_difference_notices_lost_doubled_and_altered_rows():
    table = pa.table({"prompt_run": [1, 1], "prompt_event": [0, 1], "prompt_x": [float("nan"), 1.0]})
    assert reference.difference(table, table) is None
    for rows in [[0], [0, 1, 1], [1, 0]]:
        assert reference.difference(table.take(rows), table)
    assert reference.difference(table.set_column(2, "prompt_x", pa.array([0.0, 1.0])), table)
