"""A reader of the large runs whose cuts lie among the low energies, where skims begin."""

from contextlib import suppress

import corrow
import numpy as np

from . import large_runs, long_scopes, traffic

THRESHOLDS = [0.32, 0.375, 0.4, 0.5, 0.55]
AXIS = {"of": "prompt.energy", "edges": np.linspace(0.3, 0.6, 301).tolist()}


def searches(cut):
    return [
        {"prompt": cut},
        {"prompt": f"{cut} and r < 8 m", "delayed": cut, "window": ["0 ns", "2 ms"]},
        {"prompt": "energy > 2", "vetoes": [{"events": cut, "window": ["-3 ms", "0 ns"]}]},
    ]


def read(workload, rng):
    db = workload.connect(traffic.READER_TIMEOUT)
    while not workload.stopping.wait(0.5):
        with suppress(corrow.Error):
            snapshot = workload.some_snapshot(rng, db)
            start = large_runs.START + int(rng.integers(len(large_runs.RUNS) * large_runs.SPAN))
            spec = searches(f"energy >= {rng.choice(THRESHOLDS)}")[rng.integers(3)]
            spec |= {"times": [[start, start + large_runs.SPAN // 2]]}
            request = {"snapshot": snapshot.id, "search": spec, "reach": traffic.REACH}
            long_scopes.ask(workload, rng, snapshot, spec, request, ["search", "count", "histogram"], AXIS)
