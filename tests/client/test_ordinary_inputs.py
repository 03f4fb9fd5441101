"""What analysts hand over from NumPy, pandas and the shell."""

import numpy as np
import pandas as pd
import pytest

from tests.ingest.events import EPOCH

SECOND = 10**9


@pytest.fixture
def snapshot(db):
    event = np.arange(10)
    return db.load({"time": EPOCH + event * SECOND, "run": event * 0 + 1, "event": event, "x": event * 1.0})


def test_a_csv_whose_late_rows_widen_a_column_is_appended(db, tmp_path):
    event = np.arange(300_000)
    rows = pd.DataFrame({"time": EPOCH + event * 1000, "event": event, "psd": ["1"] * 299_999 + ["1.5"]})
    rows.to_csv(tmp_path / "batch.csv", index=False)
    saved = db.open_run(1).append(tmp_path / "batch.csv", EPOCH + SECOND)
    assert (saved.count(), saved.count(prompt="psd == 1.5")) == (300_000, 1)


@pytest.mark.parametrize("form", [np.asarray, list])
@pytest.mark.parametrize("kind", [np.float32, np.float64])
def test_a_sweep_takes_numpys_numbers_as_numbers(snapshot, form, kind):
    table = snapshot.sweep_table({"prompt": "x < {d} mm", "sweep": {"d": form(np.array([2.1, 4], kind))}})
    assert table.to_pydict() == {"d": [2.1, 4.0], "count": [3, 4]}


def test_edges_may_be_dates_with_a_zone(snapshot):
    edges = pd.date_range(pd.Timestamp(EPOCH, tz="Asia/Tokyo"), periods=3, freq="5s")
    assert snapshot.histogram({"of": "prompt.time", "edges": edges}).values().tolist() == [5, 5]


@pytest.mark.parametrize("low", ["-2e4", "-20m"])
def test_a_negative_limit_is_no_option(snapshot, cli, tmp_path, low):
    (tmp_path / "all.toml").write_text('prompt = "true"\n')
    plain, other = (
        cli("search", "all.toml", "--histogram", "prompt.x", "4", each, "20000").stdout
        for each in ("-20000", low)
    )
    assert other == plain != ""


def test_numpys_integers_may_be_keys(snapshot, tmp_path):
    run = np.uint32(1)
    assert snapshot.save(tmp_path / "a.parquet", events={run: [2, 3]}) == 2
    assert snapshot.save(tmp_path / "a.parquet", good_runs={run: [[EPOCH, EPOCH + SECOND]]}) == 1
    assert snapshot.sweep([{"events": {run: [2]}}, {"events": {run: [2, 3]}}]) == [1, 2]
