"""Writes a folder kept by `./dev bench detectors --keep` as plain columns, for engine_bench.cc."""

import json
import sys
from pathlib import Path

import pyarrow.parquet as pq

TYPES = ["bool", "int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64", "float", "double"]

kept, out = map(Path, sys.argv[1:])
out.mkdir(parents=True, exist_ok=True)
table = pq.read_table(kept / "events.parquet")
names = [
    "time",
    "run",
    "event",
    *(name for name in table.column_names if name not in ("time", "run", "event")),
]
for name in names:
    table[name].to_numpy().tofile(out / name)
(out / "schema.json").write_text(json.dumps([[name, TYPES.index(str(table[name].type))] for name in names]))
