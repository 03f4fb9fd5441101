"""Writes detectors' events as plain columns, with standard searches and their loops' times, for rig.cc.

python experiments/standard/dump.py FOLDER RUNS SEARCHES harsh 767003 path/to/balloon ...
"""

import json
import os
import sys
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq

from bench.harness.detector import Detector
from bench.harness.drawn import KINDS, Analyst
from bench.harness.event_loop import columns_of
from bench.harness.yardsticks import Yardsticks

USUAL = "standard low-threshold bi-po singles muon-followers li-9 off-time"


def write(folder, table, searches):
    folder.mkdir(parents=True, exist_ok=True)
    columns = []
    for name in dict.fromkeys(["time", "run", "event", *table.column_names]):
        if name != "raw":
            values = table[name].to_numpy()
            values = values.astype("int64") if name == "time" else values
            values.tofile(folder / name)
            columns.append([name, str(values.dtype)])
    (folder / "meta.json").write_text(json.dumps({"columns": columns, "searches": searches}))


out, runs, number = Path(sys.argv[1]), range(1, 1 + int(sys.argv[2])), int(sys.argv[3])
for name in sys.argv[4:]:
    if (data := Path(name)).is_dir():
        files = sorted(data.glob("run*.parquet"))
        expected = json.loads((data / "expected.json").read_text())
        table = pa.concat_tables(map(pq.read_table, files[: len(runs)]))
        share = len(table) / sum(pq.read_metadata(file).num_rows for file in files)
        searches = [
            [each["kind"], each["arguments"], -1, share * expected[each["id"]]["cpu_seconds"]]
            for each in json.loads((data / "searches.json").read_text())
        ]
        write(out / data.name, table, searches)
        continue
    name, _, shower = name.partition("+")
    detector = Detector(name, 7, shower=2000 if shower else None)
    described, table = detector.describe(runs), detector.events(runs)
    sticks, random = Yardsticks(columns_of(table.to_batches()), described), Random(name)
    kinds = [kind for kind in KINDS if kind in os.environ.get("KINDS", USUAL).split() for _ in range(number)]
    drawn = [KINDS[kind](Analyst(described, random)) for kind in kinds]
    sticks.all_events.compile(drawn)
    answers = [sticks.expect(each, 1e10) for each in drawn]
    searches = [
        [kind, each.search(), a.count, a.loop] for kind, each, a in zip(kinds, drawn, answers, strict=True)
    ]
    write(out / (name + "+" * bool(shower)), table, searches)
    keys = "modules radius capture_energy capture_nanos radioactivity_hz outer_hz radon_hz neutrons_per_muon"
    print(name, len(table), {key: described[key] for key in keys.split()}, described["columns"], flush=True)
