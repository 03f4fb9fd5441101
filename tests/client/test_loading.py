"""Loading, reprocessing and the live run, through Python and the command."""

import os
from decimal import Decimal
from pathlib import Path

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.client.samples import MS, SEARCH, T0, events, expected_pairs, pairs_of, with_column
from tests.client.test_sources import WRITERS

# The HiSPARC collaboration's files may not be copied into the project.
HISPARC = Path(os.environ.get("CORROW_HISPARC", Path(__file__).resolve().parents[3] / "shared" / "data"))


@pytest.mark.parametrize(("name", "write"), WRITERS)
def test_each_format_loads_as_the_same_run(db, tmp_path, name, write):
    table = events(raw_bytes=0)
    write(table, tmp_path / name)
    snapshot = db.load(tmp_path / name)
    assert pairs_of(snapshot.search(**SEARCH).table) == expected_pairs()
    assert db.load(table).runs == {1: 1}


@pytest.mark.parametrize(
    ("file", "steps", "identity"),
    [
        ("hisparc.csv", ["time = sec * 1 s + nsec * 1 ns", "event = station * 1000 + row"], "row"),
        (
            "hisparc.h5:/station_*/events",
            ["time = timestamp * 1 s + nanoseconds * 1 ns", "event = row", "station = 501 + source"],
            "event_id",
        ),
    ],
)
def test_hisparc_gives_its_own_two_pairs(db, cli, file, steps, identity):
    if not (HISPARC / file.partition(":")[0]).exists():
        pytest.skip("set CORROW_HISPARC to a folder with HiSPARC's files")
    cli("load", HISPARC / file, *(f"--set={step}" for step in ["run = 1", *steps]))
    found = db.snapshot().search(window=["0 ns", "10 us"], where="prompt.station != delayed.station").table
    names = ["prompt_station", f"prompt_{identity}", "delayed_station", f"delayed_{identity}", "dt"]
    rows = [list(row.values()) for row in found.select(names).to_pylist()]
    assert rows == [[501, 41, 502, 56, 110], [502, 88, 501, 59, 13]]


@pytest.mark.parametrize(
    ("text", "step"),
    [
        ("sec,nsec\n1767225600,123\n", "time = sec * 1 s + nsec * 1 ns"),
        ("ticks,e\n10,0\n", f"time = ticks * 2.5 ns + {T0 - 25} ns"),
        ("ps,e\n123000,0\n", "time = ps * 1 ps + 1767225600 s"),
        ("t,e\n1767225600.000000123,0\n", "time = t * 1 s"),
        ("t;e\n1767225600,000000123;0\n", "time = t * 1 s"),
        ("t e\n1.767225600000000123e+09 0\n", "time = t * 1 s"),
        ("t,e\n1767225600000.0001230000,0\n", "time = t * 1 ms"),
        ("t,e\n1767225600000000123.0,0\n", "time = t"),
        ("stamp,e\n2026-01-01T00:00:00.000000123,0\n", "time = stamp"),
        ("time,e\n2026-01-01 01:00:00.000000123+01:00,0\n", "e = 1"),
    ],
)
def test_times_are_exact(db, tmp_path, text, step):
    (tmp_path / "a.csv").write_text(text)
    snapshot = db.load(tmp_path / "a.csv", set=[step, "run = 7", "event = row"])
    assert snapshot.search().table["prompt_time"].to_pylist() == [T0]


@pytest.mark.parametrize(
    ("value", "unit"), [("1767225600000.0001229999", "1 ms"), ("20454.00000000000142361111", "86400 s")]
)
def test_a_decimal_goes_to_the_nearest_nanosecond_with_consent(db, tmp_path, value, unit):
    (tmp_path / "a.csv").write_text(f"t,run,event\n{value},7,0\n")
    with pytest.raises(corrow.InputError, match="time_step=1"):
        db.load(tmp_path / "a.csv", set=f"time = t * {unit}")
    snapshot = db.load(tmp_path / "a.csv", set=f"time = t * {unit}", time_step=1)
    assert snapshot.search().table["prompt_time"].to_pylist() == [T0]


def test_float_seconds_load_only_through_set_and_state_their_precision(cli, tmp_path):
    pq.write_table(pa.table({"time": [1767225600.25], "run": [1], "event": [1]}), tmp_path / "a.parquet")
    assert "time" in cli("load", "a.parquet", status=2).stderr
    assert "--time-step '239 ns'" in cli("load", "a.parquet", "--set", "time = time * 1 s", status=2).stderr


def test_decimal_seconds_load_only_through_set_and_stay_exact(db, cli, tmp_path):
    (tmp_path / "a.csv").write_text("time,run,event\n1767225600.000000123,1,1\n")
    assert "--set" in cli("load", "a.csv", status=2).stderr
    assert "precision" not in cli("load", "a.csv", "--set", "time = time * 1 s").stderr
    assert db.snapshot().search().table["prompt_time"].to_pylist() == [T0]


@pytest.mark.parametrize("kind", [pa.decimal128(19, 9), pa.decimal256(60, 40)])
def test_decimals_are_stored_as_the_nearest_floats_and_give_exact_times(db, kind):
    seconds = [Decimal(T0 + row * 999_999_937).scaleb(-9) for row in range(3000)]
    charges = [Decimal(row * 7919 - 10**7).scaleb(-7) for row in range(2999)]
    table = pa.table({"t": pa.array(seconds, kind), "q": pa.array([*charges, None], kind)})
    steps = ["gps = t + 18", "time = (gps - 18) * 1 s", "event = row"]
    db.load(table, set=[*steps, "run = 1"])
    later = db.open_run(2).append(
        table[:1], until=T0 + 10**13 + 1, set=["time = (t + 1e4) * 1 s", "event = 0"]
    )
    found = later.search(runs=[1]).table
    assert found["prompt_time"].to_pylist() == [T0 + row * 999_999_937 for row in range(3000)]
    assert found["prompt_t"].to_pylist() == list(map(float, seconds))
    assert np.array_equal(found["prompt_q"], [*map(float, charges), np.nan], equal_nan=True)
    assert later.search(runs=[2]).table["prompt_time"].to_pylist() == [T0 + 10**13]


def test_a_waveform_of_any_name_is_fetched_as_the_record(db):
    waves = np.arange(200, dtype=">i2").reshape(2, 100)
    snapshot = db.load({"time": [T0, T0 + 1], "trace": waves}, set={"run": 1, "event": "row", "raw": "trace"})
    fetched = pa.Table.from_batches(snapshot.search().fetch())
    assert fetched["raw"].to_pylist() == [wave.astype("<i2").tobytes() for wave in waves]


def test_a_dry_run_shows_ranges_and_units_and_saves_nothing(db, cli, tmp_path):
    db.load(events(1))
    pq.write_table(events(2), tmp_path / "a.parquet")
    lines = [
        line.split()
        for line in cli("load", "a.parquet", "--dry-run", "--set", "x = x * 1 cm").stdout.splitlines()
    ]
    assert next(line for line in lines if line[:1] == ["x"])[2:5] == ["mm", "0.000", "90000.000"]
    assert db.snapshot().runs == {1: 1}
    assert "flags (uint32)" in cli("load", "a.parquet", "--dry-run", "--skip", "time", status=2).stderr


def test_a_dry_run_shows_an_infinite_limit(cli, tmp_path):
    table = events(1)
    pq.write_table(with_column(table, "energy", [np.inf] + [1.0] * (len(table) - 1)), tmp_path / "a.parquet")
    lines = map(str.split, cli("load", "a.parquet", "--dry-run").stdout.splitlines())
    assert next(line for line in lines if line[:1] == ["energy"])[3:5] == ["1.000", "inf"]


def test_a_csv_column_may_turn_out_to_be_floats_far_into_the_file(db, tmp_path):
    rows = "".join(f"{T0 + row},1,{row},7\n" for row in range(150_000))
    (tmp_path / "a.csv").write_text(f"time,run,event,charge\n{rows}{T0 - 1},1,150000,0.5\n")
    snapshot = db.load(tmp_path / "a.csv")
    assert (snapshot.count(), snapshot.count(prompt="charge == 0.5")) == (150_001, 1)


def test_a_run_may_span_files_and_runs_may_differ_in_columns(db):
    first = events(1)
    wider = with_column(first.slice(15), "flags", first["flags"][15:].cast(pa.int64()))
    assert db.load([first.slice(0, 15), wider]).count(**SEARCH) == 10
    assert db.load([events(2).drop_columns("flags"), events(3)]).runs == {1: 1, 2: 1, 3: 1}
    with pytest.raises(corrow.InputError, match="flags"):
        db.load([events(4).slice(0, 15).drop_columns("flags"), events(4).slice(15)])


def test_a_file_that_fails_half_way_saves_nothing_and_can_be_loaded_again(db, tmp_path):
    before = db.load(events(1))
    rows = "time,run,event\n" + "".join(f"{T0 + 10**12 + row},2,{row}\n" for row in range(300_000))
    (tmp_path / "a.csv").write_text(rows + "oops,2,0\n")
    with pytest.raises(corrow.InputError, match="oops"):
        db.load(tmp_path / "a.csv")
    assert db.snapshot().runs == before.runs
    (tmp_path / "a.csv").write_text(rows)
    assert db.load(tmp_path / "a.csv").count(runs=[2]) == 300_000


def test_reprocess_revert_and_compare(db, cli, tmp_path):
    old = db.load(events())
    energy = events()["energy"].to_numpy().copy()
    energy[[0, 3, 7]] = [1, 5, 9]  # Loses the first pair, changes the second, loses the third.
    table = with_column(events(raw_bytes=0), "energy", energy)
    late = with_column(table.slice(10, 1), "event", np.uint64([99]))  # A second partner for event 9.
    new = db.reprocess([table, late], trust_numbers=True)
    difference = old.compare(new, trust_numbers=True, **SEARCH)
    assert pairs_of(difference.lost) == [(0, 1), (6, 7)]
    assert pairs_of(difference.gained) == [(9, 99)]
    assert (pairs_of(difference.changed), difference.changed_from["prompt_energy"].to_pylist()) == (
        [(3, 4)],
        [4.5],
    )
    old.search(**SEARCH).save(tmp_path / "old.parquet")
    printed = cli("compare", "old.parquet", old.id, "--trust-numbers", "-o", "changes.parquet").stdout
    assert printed == "1 gained, 2 lost, 1 changed, 7 unchanged\n"
    assert pq.read_table(tmp_path / "changes.parquet")["change"].to_pylist() == [1, -1, -1, 0]
    cli("revert", 1, 1)
    assert db.snapshot().search(**SEARCH).table.equals(old.search(**SEARCH).table)


def test_an_exception_leaves_the_run_live_and_a_clean_exit_ends_it(db):
    table = events()
    with pytest.raises(KeyError), db.open_run(1) as first:
        assert first.watermark is None
        first.append(table.slice(0, 0), until=T0)
        assert first.append(table.slice(0, 15), until=T0 + 50 * MS).count(**SEARCH) == 5
        raise KeyError
    with db.open_run(1) as second:
        assert second.watermark == T0 + 50 * MS
        with pytest.raises(corrow.ConflictError):
            first.append(table.slice(15), until=T0 + 100 * MS)
        second.append(table.slice(15).to_pandas(), until=np.int64(T0 + 100 * MS))
        second.append(table.slice(0, 0), until=T0 + 110 * MS)
        last = second.append(None, until="2026-01-01T00:00:01")
        assert db.runs()[0]["live"]
    assert (last.watermark, last.count(**SEARCH)) == (T0 - 123 + 10**9, 10)
    assert not db.runs()[0]["live"]


def test_live_intervals_are_recorded(db, cli, tmp_path):
    pq.write_table(events(), tmp_path / "a.parquet")
    cli("load", "a.parquet", "--live", "2026-01-01", T0 - 123 + 2 * 10**9)
    assert db.runs()[0]["recorded"] == [[T0 - 123, T0 - 123 + 2 * 10**9]]
    assert cli("runs").stdout.splitlines()[1].split()[:3] == ["1", "1", "30"]


def test_a_stream_is_loaded_whole_when_a_file_beside_it_is_read_again(db, tmp_path):
    count = 400_000
    path = tmp_path / "late-float.csv"
    path.write_text(
        "run,event,time,q\n" + "".join(f"1,{n},{n},1\n" for n in range(count)) + f"1,{count},0,0.5\n"
    )
    stream = pa.table({"run": [2], "event": [0], "time": [count], "q": [1.0]}).to_reader()
    assert db.load([stream, path], set="time = time * 1 ns").count() == count + 2


def test_files_that_share_a_run_leave_those_with_other_columns_apart(db, tmp_path):
    def write(name, run, event, column, value):
        (tmp_path / name).write_text(
            f"time,run,event,{column}\n{T0 + 10 * run + event},{run},{event},{value}\n"
        )
        return tmp_path / name

    first, apart = write("a.csv", 1, 0, "k", 1), write("c.csv", 2, 0, "q", 1)
    with pytest.raises(corrow.InputError, match=r"a\.csv and \S*b\.csv hold one run"):
        db.load([apart, first, write("b.csv", 1, 1, "j", 1)])
    assert db.load([apart, first, write("b.csv", 1, 1, "k", 0.5)]).count() == 3


def test_columns_may_be_those_of_a_frame(db):
    frame = pa.table({"time": [T0], "run": [1], "event": [0], "note": ["text"]}).to_pandas()
    with pytest.raises(corrow.InputError, match="`set` takes text"):
        db.load(frame, set=5)
    assert db.load(frame, columns=frame.columns[:3]).count() == 1
