"""`in`, `where`, `floor`, `int` and the angles, beyond a search's cuts."""

import math

import corrow
import pytest

from tests.declarations import Declared

from .random_events import EPOCH, SECOND

SIZE = 400
EVENTS = {
    "time": [EPOCH + k * SECOND for k in range(SIZE)],
    "v": [-1.5, -0.25, 0.75, math.nan] * (SIZE // 4),
    "in": [0, 1, 2, 3] * (SIZE // 4),
}
IDS = ["run = 1", "event = row"]


def test_values_and_types(db):
    names = ["floor", "int", "asin", "acos", "atan", "tanh"]
    define = {f"of_{name}": f"{name}(v)" for name in names}
    define |= {"late": "where(in in (1, 2), time + 1 ns, time)", "safe": "where(isnan(v), 7, int(v))"}
    rows = db.load(EVENTS, set=IDS).search(define=define, prompt="event < 4").table.to_pydict()
    assert rows["prompt_of_floor"][:3] == [-2.0, -1.0, 0.0]
    assert rows["prompt_of_int"] == [-1, 0, 0, None]
    assert rows["prompt_safe"] == [-1, 0, 0, 7]
    assert [late - time for late, time in zip(rows["prompt_late"], EVENTS["time"], strict=False)] == [
        0,
        1,
        1,
        0,
    ]
    for name in names[2:]:
        assert rows[f"prompt_of_{name}"][1:3] == pytest.approx(
            [*map(getattr(math, name), [-0.25, 0.75])], 1e-15
        )


def test_a_choice_rounds_no_time(db):
    snapshot = db.load(EVENTS, set=IDS)
    for cut in "where(v > 0, time, v) > 0", "where(v > 0, time, time - 1 s) + v > 0":
        with pytest.raises(corrow.InputError, match="would round"):
            snapshot.count(prompt=cut)


def test_at_load_time(db):
    steps = [
        "time = time * 1 ns + where(`in` in (1, 2), 5 ns, 0)",
        "k = floor(`in` / 2)",
        "j = int(`in` * 0.9)",
    ]
    rows = db.load(EVENTS, set=[*IDS, *steps]).search(prompt="event < 4").table.to_pydict()
    assert [new - old for new, old in zip(rows["prompt_time"], EVENTS["time"], strict=False)] == [0, 5, 5, 0]
    assert rows["prompt_k"] == [0, 0, 1, 1]
    assert rows["prompt_j"] == [0, 0, 1, 2]


def test_live_time_follows_a_choice_by_time(db):
    snapshot = db.load(EVENTS, set=IDS)
    middle = EPOCH + 100 * SECOND
    assert (
        Declared(snapshot).live_time(prompt=f"where(time < {middle} ns, 0, 1) > 0")["live"]
        == (Declared(snapshot).live_time(prompt=f"time >= {middle} ns")["live"])
    )
