import json
import os
import random
import sys
from pathlib import Path

import pyarrow.parquet as pq

sys.path.insert(0, ".")
from bench.harness.detector import Detector
from bench.harness.drawn import KINDS, Analyst

T = os.environ["TMPDIR"] + "/d/"


def dump(name, t, searches):
    os.makedirs(T + name, exist_ok=True)
    cols = []
    for c in ["time", "run", "event"] + [c for c in t.column_names if c not in ("time", "run", "event")]:
        v = t[c].to_numpy(zero_copy_only=False)
        if c == "time":
            v = v.astype("int64")
        v.tofile(T + name + "/" + c)
        cols.append([c, str(v.dtype)])
    for s in searches:
        for k in ("runs", "times"):
            s[1].pop(k, None)
    Path(T, name, "meta.json").write_text(json.dumps({"columns": cols, "searches": searches}))


for n in sys.argv[1:]:
    if n[:7] in ("balloon", "modules"):
        d = os.environ["DATA"] + f"/{n[:7]}/"
        f = sorted(x for x in os.listdir(d) if x.endswith("parquet"))[int(n[7:] or 0)]
        dump(
            n,
            pq.read_table(d + f),
            [[s["kind"], s["arguments"]] for s in json.loads(Path(d, "searches.json").read_text())],
        )
    else:
        det = Detector(detector=n)
        r = range(1, 2)
        D = det.describe(r)
        rng = random.Random(1)
        ss = []
        for k in [
            "standard",
            "low-threshold",
            "bi-po",
            "singles",
            "muon-followers",
            "li-9",
            "off-time",
            "fast",
        ]:
            for _ in range(16 if k == "standard" else 4):
                s = KINDS[k](Analyst(D, rng))
                if s:
                    ss.append([k, s.search()])
        dump(n, det.events(r), ss)
        print(
            n,
            {
                k: D[k]
                for k in (
                    "modules",
                    "radius",
                    "capture_energy",
                    "capture_nanos",
                    "radioactivity_hz",
                    "outer_hz",
                    "radon_hz",
                    "neutrons_per_muon",
                    "flags_muons",
                )
            },
            len(D["bursts"]),
            D["columns"],
        )
