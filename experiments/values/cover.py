"""What share of the members of results would lie among the 3% of rows that a writer can choose blindly."""

import functools
import operator
import sys
from random import Random

import numpy as np

from bench.harness.detector import Detector
from bench.harness.drawn import KINDS, Analyst
from bench.harness.event_loop import EventLoop, generated

for name in sys.argv[1:]:
    det = Detector(name, 220816015)
    runs = det.runs_for(3e6)
    d = det.describe(runs)
    ev = generated(det, [range(r, r + 1) for r in runs])
    t = ev["time"]
    n = len(t)
    rar = np.zeros(n)
    for c in ("energy", "hits"):
        if c in ev:
            v = np.nan_to_num(ev[c].astype(float))
            rar = np.maximum(rar, np.searchsorted(np.quantile(v, 1 - 0.5 ** np.arange(1, 8)), v))
    gap = np.quantile(np.diff(t[::256]), 7 / 8) / 256
    score = np.zeros(n)
    for lag in range(1, 6):
        if "x" in ev:
            dist = np.nan_to_num(np.sqrt(sum((ev[a][lag:] - ev[a][:-lag]) ** 2 for a in "xyz")), nan=1e9)
            if lag == 1:
                edges = np.quantile(dist, 0.5 ** np.arange(7, 0, -1))
            close = 7 - np.searchsorted(edges, dist)
        else:
            close = 2 * (ev["module"][lag:] == ev["module"][:-lag])
        s = (rar[lag:] + rar[:-lag] + close - np.log2(np.maximum((t[lag:] - t[:-lag]) / gap, 0.5))) * (
            t[lag:] - t[:-lag] < 4 * gap
        )
        score[lag:] = np.maximum(score[lag:], s)
        score[:-lag] = np.maximum(score[:-lag], s)
    score += np.random.default_rng(0).random(n) / 100
    chosen = [score >= np.quantile(score, 1 - f) for f in (0.03, 0.005)]
    loop = EventLoop(ev)
    out = []
    plan = {
        k: [KINDS[k](Analyst(d, r)) for r in [Random(f"{name} {k}")] for _ in range(6)]
        for k in ("standard", "bi-po", "muon-followers", "singles")
    }
    loop.compile(functools.reduce(operator.iadd, plan.values(), []))
    for k, sels in plan.items():
        rows = [np.unique(loop.rows(s)) for s in sels]
        a = np.concatenate(rows)
        out.append(
            f"{k} {len(a) / 6 / n:.4%} stored {chosen[0][a].mean():.0%} {chosen[1][a].mean():.0%}"
            f" repeat {1 - len(np.unique(a)) / max(1, len(a)):.0%}"
        )
    print(name, n, " | ".join(out), flush=True)
