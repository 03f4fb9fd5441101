"""A lookup table gives each key its own value, to the nanosecond, in whatever form it comes."""

import uuid
from datetime import timedelta
from decimal import Decimal

import awkward as ak
import corrow
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

START = 1_767_225_600_123_456_889
SECONDS = "1767225600.123456889"


@pytest.fixture(scope="module")
def snapshot(cluster):
    """1,000 events 10 ns apart, of which ten are before START; and one of run 2."""
    event = np.arange(1001)
    with cluster.connect(f"test-{uuid.uuid4().hex}") as db:
        yield db.load(
            {
                "time": START - 100 + event * 10,
                "run": 1 + event // 1000,
                "event": event,
                "energy": event % 2 + 0.5,
            }
        )


@pytest.fixture
def dataset(snapshot):
    return snapshot.db.dataset


def looked_up(snapshot, value="k", **table):
    found = snapshot.search(
        events={1: [0], 2: [1000]}, define={"w": value}, tables={"k": {"by": "run"} | table}
    )
    return found.table["prompt_w"].to_pylist()


BINS = {"by": ["run", "energy"], "edges": [0, 1, 2]}
UNORDERED = {
    "a dict": {"runs": [1, 2], "values": {2: 7, 1: 5}},
    "a set": {"runs": [1, 2], "values": {9, 3}},
    "a set of runs": {"runs": {2, 1}, "values": [7, 5]},
    "runs as text": {"runs": "12", "values": [7, 5]},
    "a dict of bins": BINS | {"runs": [1, 2], "values": [{0: 5, 1: 6}, [7, 8]]},
    "a set of bins": {"by": "energy", "edges": [0, 1, 2], "values": {9, 3}},
    "a Series of bins": BINS | {"values": {1: pd.Series([5, 6], [1, 0]), 2: [7, 8]}},
    "a set of axes": {"by": {"event", "energy"}, "edges": [[0, 2000]] * 2, "values": [[1]]},
    "a Series by run": {"runs": [2, 1], "values": pd.Series([5, 7], [1, 2])},
    "two Series": {"runs": pd.Series([2, 1], [1, 0]), "values": pd.Series([5, 7])},
}


@pytest.mark.parametrize("form", UNORDERED)
def test_what_goes_by_position_must_have_an_order(snapshot, form):
    with pytest.raises(corrow.InputError, match=r"order|position|is a list"):
        looked_up(snapshot, **UNORDERED[form])


def test_values_in_the_order_of_their_runs_pass(snapshot):
    by_run, frame = {2: 7, 1: 5}, pd.DataFrame({"run": [2, 1], "k": [7, 5]})
    for runs, values in [(by_run.keys(), by_run.values()), (frame.run, frame.k), ([2, 1], frame.k)]:
        assert looked_up(snapshot, runs=runs, values=values) == [5, 7]


def series(values, kind):
    return pd.Series(values, [1, 2], dtype=kind)


DATES = [np.datetime64(START, "ns"), np.datetime64("NaT")]
EXACT = {
    "datetime64": {"runs": [1, 2], "values": np.array(DATES)},
    "a dict of them": {"values": dict(enumerate(DATES, 1))},
    "a Series of them": {"values": series(DATES, "M8[ns]")},
    "Arrow": {"runs": [1, 2], "values": pa.array([START, None], pa.timestamp("ns", "Asia/Tokyo"))},
    "Arrow scalars": {"runs": [1, 2], "values": [*pa.array([START, None])]},
    "objects": {"values": series([START, None], object)},
    "categories": {"values": series(pd.Categorical.from_codes([0, -1], [START]), "category")},
    "nullable": {"values": series([START, None], "Int64")},
    "decimals": {"values": {1: Decimal(START), 2: None}},
    "decimal seconds": {"values": {1: Decimal(SECONDS), 2: None}, "unit": "s"},
}


@pytest.mark.parametrize("form", EXACT)
def test_a_date_keeps_its_nanoseconds(snapshot, form):
    assert looked_up(snapshot, "time - k", **{"unit": "ns"} | EXACT[form]) == [-100, None]


@pytest.mark.parametrize("unit", [None, "ns", "us"])
def test_a_duration_has_its_own_unit(snapshot, unit):
    arrow = pa.array([5, 7], pa.duration("us"))
    forms = [np.array([5_000_000, 7_000_000], "m8[ps]"), np.array([500, 700], "m8[10ns]"), arrow]
    forms += [series(arrow, pd.ArrowDtype(arrow.type)), [timedelta(microseconds=each) for each in (5, 7)]]
    for values in forms:
        assert looked_up(snapshot, runs=[1, 2], values=values, unit=unit) == [5000, 7000]
        assert looked_up(snapshot, by="energy", edges=[0, 1, 2], values=values, unit=unit) == [5000, 5000]


def test_times_are_not_given_another_unit(snapshot, tmp_path):
    with pytest.raises(corrow.InputError, match="must be a unit of time"):
        looked_up(snapshot, runs=[1, 2], values=np.array([5, 7], "m8[ns]"), unit="mm")
    pq.write_table(
        pa.table({"run": [1, 2], "k": pa.array([5, 7], pa.duration("us"))}), tmp_path / "k.parquet"
    )
    with pytest.raises(corrow.InputError, match="as 'ns', but the table's `unit` is 'us'"):
        looked_up(snapshot, file=tmp_path / "k.parquet", unit="us")
    with pytest.raises(corrow.InputError, match="between two nanoseconds"):
        snapshot.count(times=[[0, np.datetime64(5500, "ps")]])


def test_decimal_seconds_in_a_file_keep_their_nanoseconds(snapshot, tmp_path):
    (tmp_path / "k.csv").write_text(f"run,k\n1,{SECONDS}\n2,1767225600.1\n")
    pq.write_table(
        pa.table({"run": [1, 2], "k": [Decimal(SECONDS), Decimal("1767225600.1")]}), tmp_path / "k.parquet"
    )
    for name in ("k.csv", "k.parquet"):
        assert looked_up(snapshot, "time - k", file=tmp_path / name, unit="s") == [-100, 23_466_789]
    (tmp_path / "k.csv").write_text(
        f"time_low (s),time_high (s),k\n1767225600,{SECONDS},0\n{SECONDS},1767225601.1,1\n"
    )
    assert snapshot.count(prompt="k == 0", tables={"k": tmp_path / "k.csv"}) == 10


def test_a_search_file_keeps_them_too_and_its_result_takes_another_file_in_seconds(cli, tmp_path):
    table = f'[tables.k]\nby = "run"\nunit = "s"\nvalues = {{ "1-2" = {SECONDS} }}\n'
    (tmp_path / "a.toml").write_text(f'prompt = "time < k"\n{table}')
    (tmp_path / "k.csv").write_text("run,k\n1,1767225600.123457\n2,0\n")
    assert cli("search", "a.toml", "--count", "-o", "a.parquet").stdout == "10\n"
    assert cli("search", "a.parquet", "--count").stdout == "10\n"
    assert cli("search", "a.parquet", "--count", "--table", "k=k.csv").stdout == "22\n"


@pytest.mark.parametrize("vary", [[], ["--vary", f"t={SECONDS}:0.00000001:2"]])
def test_a_sweep_keeps_them_too(cli, tmp_path, vary):
    (tmp_path / "a.toml").write_text(
        f'prompt = "time < {{t}} s"\n[sweep]\nt = [{SECONDS}, 1767225600.123456899]\n'
    )
    cli("sweep", "a.toml", *vary, "-o", "a.parquet")
    cli("sweep", "a.parquet", "-o", "again.parquet")
    for name in ("a.parquet", "again.parquet"):
        assert pq.read_table(tmp_path / name).to_pydict() == {
            "t": [SECONDS, "1767225600.123456899"],
            "count": [10, 11],
        }


@pytest.mark.parametrize("form", [np.asarray, list, pd.Series])
def test_a_saved_sweep_names_the_values_that_it_ran(snapshot, cli, tmp_path, form):
    sweep = {"e": form(np.float32([0.7, 0.9]))}
    snapshot.save(tmp_path / "a.parquet", "count", prompt="event / 10 <= {e}", sweep=sweep)
    cli("sweep", "a.parquet", "-o", "again.parquet")
    for name in ("a.parquet", "again.parquet"):
        assert pq.read_table(tmp_path / name).to_pydict() == {"e": [0.7, 0.9], "count": [8, 10]}


def test_a_sweep_takes_a_top_bit_and_no_masked_value(snapshot):
    table = snapshot.sweep_table({"prompt": "(event & {m}) != 0", "sweep": {"m": [1, 2**63]}})
    assert table.to_pydict() == {"m": [1, 2**63], "count": [500, 0]}
    with pytest.raises(corrow.InputError, match="masked"):
        snapshot.sweep({"prompt": "energy < {e}", "sweep": {"e": np.ma.array([1, 2], mask=[0, 1])}})


def test_labels_that_name_neither_runs_nor_bins_do_not_count(snapshot):
    for rows in ([1, 2], [2, 1]):
        frame = pd.DataFrame({"run": [2, 1], "low": [7, 5], "high": [8, 6]}, rows)
        assert looked_up(snapshot, runs=frame.run, values=frame.low) == [5, 7]
    for values in [dict(frame.set_index("run").iterrows()), {1: pd.Series([5, 6], [2, 0]), 2: [7, 8]}]:
        assert looked_up(snapshot, **BINS, values=values) == [5, 7]


def test_floats_that_were_written_with_all_their_digits_stay_floats(snapshot, tmp_path):
    path = tmp_path / "k.csv"
    for age in (2e7 + 0.3, 2e9 + 0.3):
        path.write_text(f"run,k\n1,{age:.18e}\n2,{86400 / 7:.18e}\n")
        assert looked_up(snapshot, file=path, unit="s") == pytest.approx([age * 1e9, 86400e9 / 7], rel=1e-15)
    path.write_text(f"run,k\n1,{SECONDS}\n2,{86400 / 7}\n")
    with pytest.raises(corrow.InputError, match=f"would round {START}"):
        looked_up(snapshot, file=path, unit="s")


def test_a_sweeps_long_numbers_stay_numbers(snapshot):
    steps = {"from": 0, "step": 1e7 / 3, "count": 8}
    labels = snapshot.sweep_table({"prompt": "energy > {v}", "sweep": {"v": steps}})["v"]
    assert labels.to_pylist() == pytest.approx([index * 1e7 / 3 for index in range(8)], rel=1e-15)
    table = {"by": "energy", "edges": [0, "{v}"], "values": [2]}
    edges = [1, Decimal("123456789.123456789"), "123456789.123456789"]
    assert snapshot.sweep({"prompt": "k > 1", "tables": {"k": table}, "sweep": {"v": edges}}) == [
        501,
        1001,
        1001,
    ]
    assert snapshot.sweep({"prompt": "(event & {m}) != 0", "sweep": {"m": [Decimal(1)]}}) == [500]


@pytest.mark.parametrize("form", [pl.Series, ak.Array])
def test_times_of_polars_and_awkward_keep_their_nanoseconds(snapshot, form):
    delays = np.array([[150, 850], [250, 950]], "m8[ns]")
    assert looked_up(snapshot, "k / 1 ns", runs=[1, 2], values=form(delays[0])) == [150, 850]
    assert looked_up(snapshot, "k / 1 ns", **BINS, runs=[1, 2], values=form([*map(form, delays)])) == [
        150,
        250,
    ]
    assert looked_up(snapshot, "time - k", runs=[1, 2], values=form(np.array(DATES))) == [-100, None]
    assert looked_up(snapshot, runs=[1, 2], values=form([5, 7])) == [5, 7]


@pytest.mark.parametrize("form", [np.array, pd.DataFrame, pl.DataFrame])
def test_a_frames_rows_are_its_first_axis(snapshot, form):
    assert looked_up(snapshot, **BINS, runs=[1, 2], values=form(np.array([[5, 6], [7, 8]]))) == [5, 7]


def test_ordered_categories_name_bins(snapshot):
    bands = pd.CategoricalIndex(["mid", "low"], ["low", "mid"], ordered=True)
    shares = pd.Series([6, 5], bands)
    with pytest.raises(corrow.InputError, match="out of order"):
        looked_up(snapshot, **BINS, values={1: shares, 2: [7, 8]})
    for passes in (shares.sort_index(), pd.Series([5, 6], bands.as_unordered())):
        assert looked_up(snapshot, **BINS, values={1: passes, 2: [7, 8]}) == [5, 7]
