"""A float beside a large integer in a step rounds none of its digits."""

import math

import corrow
import pyarrow as pa
import pytest

BIG = 1_767_225_600_123_456_789
IDS = {"run": [1, 1], "event": [0, 1]}
TIMES = {"time": [BIG, BIG + 1]}
FILLED = "where(isnan(f), big, f)"
CASES = {
    f"{FILLED} - offset": [49, 4],
    f"({FILLED} - offset) / 2 + 0.25": [24.75, 2.25],
    f"abs(offset - {FILLED})": [49, 4],
    f"1 + sqrt({FILLED} - offset)": [8, 3],
    f"{FILLED} - offset == 49": [True, False],
    f"where({FILLED} - offset == 49, 7, 8)": [7, 8],
    f"{FILLED} * 2 - offset * 2": [98, 8],
    "big + half - offset": [49.5, 8.5],
    "max(big + half, 0) - offset": [49.5, 8.5],
    "big + half > offset + 8": [True, True],
    "big + half <= offset + 49": [False, True],
    "where(half > 0, half * 1.4, big) >= 0.7": [True, True],
    "big % 12.5": [0.5, 9],
    "big % (half * 20)": [8, 9],
    "big + 0.1 - offset": [49.1, 8.1],
}


def inputs(missing):
    return {"f": [missing, 5.0], "big": [BIG + 49, 9], "offset": [BIG, 1], "half": [0.5, 0.5]}


def made(db, mine, way, columns, values):
    steps = {f"c{at}": value for at, value in enumerate(values)}
    names = [f"prompt_{name}" for name in steps]
    if way == "load":
        found = db.load(pa.table(IDS | TIMES | columns), set=steps).search()
    else:
        snapshot = db.load(IDS | TIMES)
        friend = mine.add_columns(pa.table(IDS | columns), of=snapshot, set=steps)
        found = snapshot.search(friends=[friend])
    return dict(zip(values, found.table.select(names).to_pydict().values(), strict=True))


@pytest.mark.parametrize("way", ["load", "friend"])
@pytest.mark.parametrize("missing", [math.nan, None])
def test_an_offset_is_taken_from_every_digit(db, mine, way, missing):
    assert made(db, mine, way, inputs(missing), CASES) == CASES


def test_a_null_integer_may_choose_the_large_one(db, mine):
    columns = inputs(1.0) | {"n": [None, 1]}
    cases = {"where(isnan(n), big, f) - offset": [49, 4], "big + f + n - offset": [None, 14]}
    assert made(db, mine, "friend", columns, cases) == cases


@pytest.mark.parametrize("way", ["load", "friend"])
def test_a_result_that_is_still_too_large_is_refused(db, mine, way):
    with pytest.raises(corrow.InputError, match="a float would round"):
        made(db, mine, way, inputs(None), [f"{FILLED} - 5000"])


@pytest.mark.parametrize(
    "condition",
    [
        "is_late",
        pytest.param(
            f"{FILLED} - offset > 9",
            marks=pytest.mark.xfail(strict=True, reason="a time's own step compares as a cut does"),
        ),
    ],
)
def test_a_condition_in_a_time_sees_every_digit(db, condition):
    steps = [f"is_late = {FILLED} - offset > 9", f"time = time - where({condition}, 7 ns, 0 ns)"]
    found = db.load(IDS | TIMES | inputs(math.nan), set=steps).search()
    assert found.table["prompt_time"].to_pylist() == [BIG - 7, BIG + 1]


def test_a_root_of_what_is_truly_negative_is_no_number(db, mine):
    [values] = made(db, mine, "load", inputs(1.0), ["sqrt(offset + half - big)"]).values()
    assert all(map(math.isnan, values))


@pytest.mark.xfail(strict=True, reason="a step reads the float64 that the earlier one stored")
def test_the_sum_and_the_difference_may_be_two_steps(db):
    found = db.load(IDS | TIMES | inputs(1.0), set=["a = big + half", "c = a - offset"]).search()
    assert found.table["prompt_c"].to_pylist() == [49.5, 8.5]
