"""A reader that asks for the live time of long scopes, under a veto of the whole detector."""

from contextlib import suppress

import corrow

from tests.declarations import STEADY

from . import long_scopes, traffic
from .long_scopes import RUNS, WHOLE

DEAD_TIME = 4 * traffic.MS
VETO = {"events": traffic.MUON, "window": [f"prompt - {DEAD_TIME} ns", "prompt"]}


def read(workload, rng):
    db = workload.connect(traffic.READER_TIMEOUT)
    while not workload.stopping.wait(0.5):
        with suppress(corrow.Error):
            snapshot = workload.some_snapshot(rng, db)
            if not set(RUNS) <= snapshot.runs.keys():
                continue
            runs = rng.choice(RUNS, rng.integers(65, len(RUNS)), replace=False).tolist()
            times = long_scopes.intervals(rng, *WHOLE, 100) if rng.random() < 0.5 else [WHOLE]
            request = {"snapshot": snapshot.id, "runs": runs, "times": times, "dead_time": DEAD_TIME}
            with workload.record.call("live_time", **request) as answer:
                live = snapshot.live_time(vetoes=[VETO], runs=runs, times=times, quality=STEADY)
                answer["runs"] = live.to_pylist()
