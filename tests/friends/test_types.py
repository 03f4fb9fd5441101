"""A friend gives back exactly what was added, in whatever types and with whatever nulls."""

import math
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError

from .events import START, scores, values

INTEGERS = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
KINDS = ["bool", *INTEGERS, "float32", "float64"]


def draw_value(rng, kind, boldness):
    if kind == "bool":
        return rng.random() < 0.5
    if rng.random() >= boldness:
        return rng.randrange(8)
    if kind in INTEGERS:
        return rng.choice([int(np.iinfo(kind).min), int(np.iinfo(kind).max)])
    return rng.choice([-0.5, np.dtype(kind).type(0.1).item(), math.inf, math.nan])


def shown(cells):
    return {key: "NaN" if math.isnan(value) else value for key, value in cells.items()}


def is_held(numbers, as_floats):
    if as_floats:
        return all(math.isnan(each) or float(each) == each for each in numbers)
    return min(numbers, default=0) >= 0 or max(numbers) < 2**63


@pytest.mark.parametrize("seed", range(24))
def test_drawn_additions_agree_with_a_model(snapshot, mine, seed):
    rng = random.Random(seed)
    kinds = rng.sample(KINDS, 3) + ["int64", "uint64"] * (seed % 3 == 0)
    model, floats, had_floats = {}, set(), False
    for call in range(12):
        kind, replace = rng.choice(kinds), rng.random() < 0.6
        nulls, boldness = rng.choice([0, 0.3, 0.3, 1]), rng.choice([0, 0.3])
        keys = rng.sample([(run, event) for run in (1, 2) for event in range(12)], rng.choice([1, 3, 9, 24]))
        if not replace and rng.random() < 0.8:
            keys = [key for key in keys if key not in model] or keys
        given = {key: None if rng.random() < nulls else draw_value(rng, kind, boldness) for key in keys}
        w = f"w{call}"
        name, steps = rng.choice([("v", []), (w, [f"v = {w}"]), (w, [f"v = where(run == 1, {w}, {w})"])])
        run, event = zip(*keys, strict=True)
        table = pa.table({"run": run, "event": event, name: pa.array(given.values(), kind)})

        new = {key: value for key, value in given.items() if value is not None}
        after = {key: value for key, value in model.items() if not (replace and key in given)} | new
        has_floats = bool(new) and kind.startswith("float")
        floats_after = (floats & after.keys()) - new.keys() | (new.keys() if has_floats else set())
        clashes = not replace and any(
            shown(model).get(key, value) != value for key, value in shown(new).items()
        )
        try:
            friend = mine.add_columns(table, of=snapshot, replace=replace, set=steps)
        except InputError as error:
            assert ("already has" if clashes else "no type holds") in str(error)
            assert clashes or not all(
                is_held(after.values(), each) for each in (bool(floats_after), had_floats or has_floats)
            )
            continue
        assert not clashes
        model, floats, had_floats = after, floats_after, had_floats or has_floats

        assert shown(values(snapshot, friend, "v")) == shown(model)
        counts = {"v > 3": sum(each > 3 for each in model.values())}
        counts["isnan(v)"] = 200 - sum(not math.isnan(each) for each in model.values())
        if model and not had_floats:
            assert not pa.types.is_floating(snapshot.search(friends=[friend]).table["prompt_v"].type)
        for skims in (True, False):
            assert {
                cut: snapshot.count(prompt=cut, friends=[friend], skims=skims) for cut in counts
            } == counts


@pytest.mark.parametrize("run", [1, 2])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("both", [(np.uint64(2**63), -1), (2**53 + 1, 0.5)], ids=["sign", "digits"])
def test_values_that_share_no_type_with_earlier_ones_are_refused(snapshot, mine, both, order, run):
    first, second = both[::order]
    before = mine.add_columns(scores(1, [1, 3], label=np.array([first, 1], type(first))), of=snapshot)
    with pytest.raises(InputError, match=r"column 'label' .* no type holds"):
        mine.add_columns(scores(run, [2], label=np.array([second])), of=snapshot)
    assert mine.snapshot().id == before.id
    numbers = [1, 3] if first == 0.5 else [1]
    replaced = mine.add_columns(
        scores(1, numbers, label=np.full(len(numbers), second)), of=snapshot, replace=True
    )
    assert values(snapshot, replaced, "label") == {(1, 3): 1} | {(1, each): second for each in numbers}


def test_small_uint64s_go_with_negative_numbers(snapshot, mine):
    mine.add_columns(scores(1, [1], label=np.uint64([START + 1])), of=snapshot)
    friend = mine.add_columns(scores(1, [2], label=-1), of=snapshot)
    assert values(snapshot, friend, "label") == {(1, 1): START + 1, (1, 2): -1}
    assert mine.runs()[0]["columns"]["label"] == "int64"


def test_a_revert_that_leaves_no_type_is_refused(snapshot, mine):
    mine.add_columns(scores(1, [1], label=START + 1), of=snapshot)
    mine.add_columns([scores(run, [1], label=0.5) for run in (1, 2)], of=snapshot, replace=True)
    with pytest.raises(InputError, match="no type holds"):
        mine.revert(1, 1)


def test_of_two_jobs_whose_values_share_no_type_one_is_refused(cluster, snapshot, mine):
    def is_taken(name, run, label):
        with cluster.connect(name) as own, suppress(InputError):
            return bool(own.add_columns(scores(run, [1], label=np.array([label])), of=snapshot))
        return False

    with ThreadPoolExecutor(2) as pool:
        for name in (f"{mine.dataset}{number}" for number in range(5)):
            assert sum(pool.map(is_taken, [name] * 2, [1, 2], [np.uint64(2**63), -1])) == 1
            assert len(values(snapshot, name, "label")) == 1


@pytest.mark.parametrize("erased", [[0], [0, 1, 2]])
def test_erasing_keeps_the_type(snapshot, mine, erased):
    mine.add_columns(scores(1, [0, 1, 2], bits=[1, 2, 3]), of=snapshot)
    friend = mine.add_columns(scores(1, erased, bits=None), of=snapshot, replace=True)
    assert snapshot.count(prompt="(bits & 1) == 1", friends=[friend]) == (2 not in erased)


@pytest.mark.parametrize("together", [False, True])
def test_an_empty_column_of_a_file_has_no_say(snapshot, mine, tmp_path, together):
    files = [tmp_path / "empty.csv", tmp_path / "full.csv"]
    files[0].write_text("run,event,muon_time\n1,3,\n")
    files[1].write_text(f"run,event,muon_time\n1,4,{START + 1}\n1,5,\n")
    for some in [files] if together else files:
        friend = mine.add_columns(some, of=snapshot)
    assert values(snapshot, friend, "muon_time") == {(1, 4): START + 1}


@pytest.mark.parametrize(
    ("step", "expected"),
    [
        ("psd * 2", {0: 1, 2: 0.5}),
        ("int(psd * 100)", {0: 50, 2: 25}),
        ("12 // hits + row", {0: 4, 1: 4}),
        ("psd + hits", {0: 3.5}),
        ("where(isnan(psd), -1, psd)", {0: 0.5, 1: -1, 2: 0.25}),
        ("where(isnan(hits), 0, hits)", {0: 3, 1: 4, 2: 0}),
        ("none + hits", {}),
    ],
)
def test_a_null_stays_null_through_a_step(snapshot, mine, tmp_path, step, expected):
    (tmp_path / "job.csv").write_text("run,event,psd,hits,none\n1,0,0.5,3,\n1,1,,4,\n1,2,0.25,,\n")
    table = scores(2, range(3), psd=[0.5, None, 0.25], hits=[3, 4, None], none=None)
    for run, source in (1, tmp_path / "job.csv"), (2, table):
        friend = mine.add_columns(source, of=snapshot, set=[f"made = {step}", "v = made * 1"])
        assert values(snapshot, friend, "v", runs=[run]) == {
            (run, at): value for at, value in expected.items()
        }
