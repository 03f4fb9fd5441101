"""With a pair at every nanosecond, a rate's count is its live time."""

import json
import random

import numpy as np
import pytest

from tests.declarations import STEADY

from .harness import seeds
from .known_detectors import EPOCH

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

RECORDED = [(1, 0, 400), (2, 400, 600), (2, 630, 900), (3, 950, 1300)]  # The last run is live.
MODULES = [1, 2]
PROMPT, DELAYED, MUON = range(3)


def events_in(rng, run, start, end):
    rows = [
        (EPOCH + time, module, kind)
        for time in range(start, end)
        for module in MODULES
        for kind in [PROMPT, DELAYED] + [MUON] * (rng.random() < 0.01)
    ]
    time, module, kind = np.array(rows).T
    return {
        "time": time,
        "run": 0 * time + run,
        "event": start * 9 + np.arange(len(time)),
        "module": module,
        "kind": kind,
    }


def load(db, rng):
    for run in 1, 2:
        own = [events_in(rng, *each) for each in RECORDED if each[0] == run]
        live = [[EPOCH + start, EPOCH + end] for number, start, end in RECORDED if number == run]
        db.load({name: np.concatenate([each[name] for each in own]) for name in own[0]}, live=live)
    run, start, end = RECORDED[-1]
    db.open_run(run).append(events_in(rng, run, start, end), since=EPOCH + start, until=EPOCH + end)
    return db.snapshot()


def draw(rng):
    """A search, and how many pairs each live nanosecond of a row may have."""

    def times():
        start = EPOCH + rng.randrange(-20, 1300)
        return [start, start + rng.choice([1, 15, 200])]

    def maybe(**keys):
        return keys if rng.random() < 0.4 else {}

    def cut(kind):
        return f"kind == {kind} and {rng.choice(['true', 'true', 'run != 2', 'time % 50 ns < 40 ns'])}"

    off = [
        rng.choice([{"times": times()}] * 4 + [{"runs": [rng.randint(1, 3)]}])
        | maybe(module=rng.choice(MODULES))
        for _ in range(rng.randrange(4))
    ]
    search = {"prompt": cut(PROMPT), "quality": STEADY | {"parts": {"module": MODULES}, "off": off}}
    search |= maybe(gap_margin=rng.choice([1, 25])) | maybe(by="module")
    search |= maybe(per=rng.choice([100, [times(), times()]]))
    search |= rng.choice(
        [{}, {}, {"runs": [1, 3]}, {"times": [times()]}, {"good_runs": {"2": None, "3": None}}]
    )
    veto = {"events": f"kind == {MUON}", "window": [-rng.choice([3, 20]), rng.choice([0, 2])]}
    is_shared, partners = True, 1
    if rng.random() < 0.8:
        dt, is_shared = rng.choice([1, 7, 40]), rng.random() < 0.5
        search |= {"delayed": cut(DELAYED), "window": [dt, dt], "scope_of": rng.choice(["prompt", "both"])}
        search |= maybe(shifts=[60, 500])
        search["where"] = "prompt.module == delayed.module" if is_shared else "true"
        veto["around"], partners = rng.choice(["prompt", "delayed", "either"]), 1 if is_shared else 2
    if is_shared:
        veto |= maybe(where="module == prompt.module")
    pairs = [partners] if "by" in search else [1, 2] if is_shared else [4]
    return search | maybe(vetoes=[veto]), pairs


@pytest.mark.parametrize("seed", seeds(1))
def test_count_and_live_time_cover_the_same_nanoseconds(db, seed):
    rng = random.Random(seed)
    snapshot = load(db, rng)
    for _ in range(150):
        search, pairs = draw(rng)
        for row in snapshot.rates(**search).to_pylist():
            # The live time of a sum over parts is rounded.
            assert any(
                abs(row["count"] - each * row["live"]) <= (each == 2 and "by" not in search) for each in pairs
            ), json.dumps(search)
