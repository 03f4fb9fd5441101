"""A table of drawn bits, in each form that loads, comes back from the cluster bit for bit."""

import awkward as ak
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pytest

from tests.client.samples import T0
from tests.client.test_sources import WRITERS, columns_of
from tests.search.harness import SEEDS

ROWS = 40
KINDS = ["i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f4", "f8"]


def drawn(rng, kind):
    """Any bits, or everyday values with one odd among them, which no guess from a sample would see."""
    kind = np.dtype(kind)
    limits = np.finfo(kind) if kind.kind == "f" else np.iinfo(kind)
    ends = [limits.min, limits.max, 0]
    if kind.kind == "f":
        ends += [-0.0, limits.smallest_subnormal, np.inf, -np.inf, np.nan]
    odd = np.concatenate([np.frombuffer(rng.bytes(ROWS * kind.itemsize), kind), np.array(ends, kind)])
    if rng.random() < 0.3:
        return rng.choice(odd, ROWS)
    values = (rng.integers(0, 400, ROWS) / rng.choice([4, 10])).astype(kind)
    values[rng.integers(ROWS)] = rng.choice(odd)
    return values


def drawn_table(rng):
    columns = {
        "time": T0 + np.cumsum(rng.integers(1, 10**9, ROWS)),
        "run": np.ones(ROWS, np.uint32),
        "event": np.uint64(2**64 - 1) - np.arange(ROWS, dtype=np.uint64),
        "good": rng.random(ROWS) < 0.5,
    }
    return pa.table(columns | {f"{kind}_{copy}": drawn(rng, kind) for kind in KINDS for copy in "ab"})


def write_reprs(table, path, separator=",", mark="."):
    rows = [table.column_names, *(map(repr, row.values()) for row in table.to_pylist())]
    path.write_text("".join(separator.join(row).replace(".", mark) + "\n" for row in rows))


def write_arrows_csv(table, path):
    wide = [pa.float64() if pa.types.is_floating(kind) else kind for kind in table.schema.types]
    pyarrow.csv.write_csv(table.cast(pa.schema(zip(table.column_names, wide, strict=True))), path)


FILES = dict(WRITERS) | {
    "reprs.csv": write_reprs,
    "spaces.txt": lambda table, path: write_reprs(table, path, "  "),
    "commas.csv": lambda table, path: write_reprs(table, path, ";", ","),
    "arrow.csv": write_arrows_csv,
}
TABLES = {
    "arrow": lambda table: table,
    "pandas": pa.Table.to_pandas,
    "records": lambda table: table.to_pandas().to_records(index=False),
    "awkward": lambda table: ak.Array(columns_of(table)),
    "polars": pl.from_arrow,
    "arrays": columns_of,
    "lists": pa.Table.to_pydict,
}


@pytest.mark.parametrize("form", [*FILES, *TABLES])
def test_every_value_is_stored_as_given(cluster, dataset, tmp_path, form):
    for seed in SEEDS or range(3):
        table = drawn_table(np.random.default_rng([seed, *form.encode()]))
        if form in FILES:
            FILES[form](table, given := tmp_path / f"{seed}{form}")
        else:
            given = TABLES[form](table)
        # A column that a step reads takes another way.
        steps = [f"has_{kind} = {kind}_b > 1" for kind in KINDS]
        with cluster.connect(f"{dataset}-{seed}") as db:
            found = db.load(given, set=steps).search().table
        for name in table.column_names:
            for was, now in zip(table[name].to_pylist(), found[f"prompt_{name}"].to_pylist(), strict=True):
                is_same = repr(float(was)) == repr(float(now)) and (was == now or was != was)
                assert is_same, f"seed {seed}, {name}: {was!r} became {now!r}"
