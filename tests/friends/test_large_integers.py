"""A step refuses an integer beyond 2^53 beside a float, as a cut does, and what it accepts is right."""

import math
import random
from fractions import Fraction

import corrow
import pyarrow as pa
import pytest

BIG = 1_767_225_600_123_456_789
IDS = {"run": [1, 1], "event": [0, 1]}
TIMES = {"time": [BIG, BIG + 1]}
FILLED = "where(isnan(f), big, f)"


def inputs(missing):
    return {"f": [missing, 5.0], "big": [BIG + 49, 9], "offset": [BIG, 1], "half": [0.5, 0.5]}


def made(db, mine, way, columns, steps):
    """The values of the column `c`."""
    if way == "load":
        found = db.load(pa.table(IDS | TIMES | columns), set=steps).search()
    else:
        snapshot = db.load(IDS | TIMES)
        friend = mine.add_columns(pa.table(IDS | columns), of=snapshot, set=steps)
        found = snapshot.search(friends=[friend])
    return found.table["prompt_c"].to_pylist()


@pytest.mark.parametrize("way", ["load", "friend"])
@pytest.mark.parametrize("period", ["1000", "k", "f"])
def test_the_remainder_of_a_large_fraction_has_its_last_digits(db, mine, way, period):
    columns = {"big": [BIG, 9], "k": [1000, 1000], "f": [1000.0, 1000.0]}
    found = made(db, mine, way, columns, [f"c = big * 2.5 % {period}"])
    assert found == [BIG * Fraction(5, 2) % 1000, 22.5]


@pytest.mark.parametrize("way", ["load", "friend"])
@pytest.mark.parametrize("missing", [math.nan, None])
def test_a_large_integer_beside_a_float_is_refused(db, mine, way, missing):
    for steps in [
        ["a = big + half", "c = a - offset"],
        ["c = big + half - offset"],
        ["c = int(big + half)"],
        ["c = big + half > offset + 8"],
        ["c = big / (half * 2) - offset"],
        ["c = (big + 0.25) - half"],
        ["c = big % (half * 20)"],
        [f"c = {FILLED} - offset"],
    ]:
        with pytest.raises(corrow.InputError, match="which a float would round"):
            made(db, mine, way, inputs(missing), steps)


@pytest.mark.parametrize("way", ["load", "friend"])
@pytest.mark.parametrize(
    ("step", "values"),
    [
        ("big - offset + half", [49.5, 8.5]),
        ("where(isnan(f), big - offset, f)", [49, 5]),
        ("big + 0.1 - offset", [49.1, 8.1]),
        ("(big) * 1.0 * half", [(BIG + 49) / 2, 4.5]),
    ],
)
def test_doing_as_the_refusal_says_gives_the_truth(db, mine, way, step, values):
    assert made(db, mine, way, inputs(None), [f"c = {step}"]) == values


@pytest.mark.parametrize("step", ["big + half", "half - big", "big * 2 + half"])
def test_the_rounding_that_the_refusal_offers_is_accepted(db, mine, step):
    with pytest.raises(corrow.InputError, match="If rounding will do") as refusal:
        made(db, mine, "load", inputs(1.0), [f"c = {step}"])
    integer = "big * 2" if "big * 2" in step else "big"
    assert f"`({integer}) * 1.0`" in str(refusal.value)
    found = made(db, mine, "load", inputs(1.0), ["c = " + step.replace(integer, f"({integer}) * 1.0")])
    assert found == [eval(step, {"big": big, "half": 0.5}) * 1.0 for big in inputs(1.0)["big"]]


def test_a_null_integer_is_no_large_one(db, mine):
    assert made(db, mine, "friend", inputs(1.0) | {"n": [None, 1]}, ["c = n + half"]) == [None, 1.5]


def test_the_sum_that_makes_time_keeps_every_digit(db):
    found = db.load(IDS | TIMES | inputs(2.0), set=["time = time + f * 1 ns"]).search()
    assert found.table["prompt_time"].to_pylist() == [BIG + 2, BIG + 6]


@pytest.mark.parametrize(
    "steps",
    [
        [f"time = time - where({FILLED} - offset > 9, 7 ns, 0 ns)"],
        ["a = big * 1 ns + half * 1 ns", "time = time - where(a > offset + 9, 7 ns, 0 ns)"],
    ],
)
def test_a_condition_in_a_time_follows_the_rule(db, steps):
    with pytest.raises(corrow.InputError, match="which a float would round"):
        db.load(IDS | TIMES | inputs(math.nan), set=steps)
    steps = ["time = time - where(big - offset + half > 9, 7 ns, 0 ns)"]
    found = db.load(IDS | TIMES | inputs(math.nan), set=steps).search()
    assert found.table["prompt_time"].to_pylist() == [BIG - 7, BIG + 1]


def drawn_value(dice, columns, depth):
    """Its text, and its exact value."""
    if depth == 0:
        name = dice.choice([*columns, "3", "0.25"])
        return name, Fraction(columns.get(name, name))
    (a, x), (b, y) = (drawn_value(dice, columns, dice.randrange(depth)) for _ in range(2))
    return dice.choice(
        [
            (f"({a} + {b})", x + y),
            (f"({a} - {b})", x - y),
            (f"({a} - {b})", x - y),
            (f"min({a}, {b})", min(x, y)),
            (f"abs({a} - {b})", abs(x - y)),
            (f"where({a} - {b} > 2, {a}, {b})", x if x - y > 2 else y),
        ]
    )


@pytest.mark.parametrize("seed", range(3))
def test_drawn_steps_are_exact_or_refused(db, seed):
    dice, accepted = random.Random(seed), 0
    for run in range(1, 121):
        given = {name: BIG + dice.randrange(100) for name in ("big", "offset")}
        given |= {"n": dice.randrange(100), "f": dice.randrange(800) / 8}
        exact, steps = dict(given), []
        for name in ("a", "c"):
            text, exact[name] = drawn_value(dice, exact, 2)
            steps.append(f"{name} = {text}")
        event = {
            name: [value] for name, value in (given | {"run": run, "event": 0, "time": BIG + run}).items()
        }
        try:
            [row] = db.load(event, set=steps).search(runs=[run]).table.to_pylist()
        except corrow.InputError:
            continue
        accepted += 1
        assert (row["prompt_a"], row["prompt_c"]) == (exact["a"], exact["c"]), (given, steps)
    assert 30 < accepted < 120
