"""The numbers in a lookup table's file mean what the file says."""

from decimal import Decimal

import corrow
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.client.samples import events, with_column


@pytest.mark.parametrize("heading", ["limit (keV)", "limit [KEV]", "limit_keV", "E/keV"])
def test_a_unit_in_the_heading_of_the_values_is_not_ignored(db, tmp_path, heading):
    (path := tmp_path / "a.csv").write_text(f"run,{heading}\n1,700\n")
    snapshot = db.load(events())
    for unit in ({}, {"unit": "MeV"}):
        with pytest.raises(corrow.InputError, match="its values are headed"):
            snapshot.count(prompt="energy > limit", tables={"limit": {"file": path, **unit}})
    assert snapshot.count(prompt="energy > limit", tables={"limit": {"file": path, "unit": "keV"}}) == 20


@pytest.mark.parametrize("heading", ["limit (MeV)", "e_min", "limit_s", "counts/s", "n_ev", "limit (fitted)"])
def test_other_headings_need_no_unit(db, tmp_path, heading):
    (path := tmp_path / "a.csv").write_text(f"run,{heading}\n1,0.7\n")
    assert db.load(events()).count(prompt="energy > limit", tables={"limit": path}) == 20


def test_a_decimal_edge_is_the_float_that_a_load_makes_of_it(db, tmp_path):
    edges = [*map(Decimal, ["0.0", "0.3", "0.7", "2.0"])]
    table = pa.table({"energy_low": edges[:-1], "energy_high": edges[1:], "value": [1, 2, 3]})
    pq.write_table(table, tmp_path / "a.parquet")
    snapshot = db.load(with_column(events(pairs=1), "energy", edges[:-1]))
    result = snapshot.search(define={"w": "weight"}, tables={"weight": tmp_path / "a.parquet"})
    assert result.table["prompt_w"].to_pylist() == [1, 2, 3]
