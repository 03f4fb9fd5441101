"""A load's `set` means what was written, and rounds no column by reading it."""

from datetime import date, timedelta
from decimal import Decimal

import corrow
import numpy as np
import pyarrow as pa
import pytest

from tests.client.samples import T0, events


def saved(db, events, column, **options):
    return db.load(events, **options).search().table[f"prompt_{column}"].to_pylist()


@pytest.mark.parametrize("text", ["2026-01-01", "2026/1/31", "31-01-2026", "2026-01", "time - (2026-10-12)"])
def test_a_date_is_not_worked_out(db, text):
    with pytest.raises(corrow.InputError, match="looks like a date"):
        db.load(events(), set=f"t0 = {text}")


def test_arithmetic_is_and_pythons_dates_are_times(db):
    steps = {"a": "2026 - 1 - 1", "b": "2048/16/2", "c": date(2026, 1, 1), "d": np.datetime64("2026-01")}
    row = db.load(events(), set=steps | {"e": timedelta(seconds=-3)}).search().table.to_pylist()[0]
    assert [row[f"prompt_{name}"] for name in "abcde"] == [2024, 64, T0 - 123, T0 - 123, -3 * 10**9]


def test_steps_that_depend_on_each_other_need_an_order(db):
    with pytest.raises(corrow.InputError, match="not a set"):
        db.load(events(), set={"x = x * 2", "twice = x"})


@pytest.mark.parametrize("other", ["NaN", "0.5"])
def test_a_csvs_integers_are_not_rounded_because_a_step_reads_them(db, tmp_path, other):
    (path := tmp_path / "a.csv").write_text(f"time,run,event,gps\n{T0},1,0,{T0}\n{T0 + 1},1,1,{other}\n")
    with pytest.raises(corrow.InputError, match="a float would round"):
        db.load(path, set="locked = gps > 0")
    assert saved(db, path, "gps", set="gps = gps > 1") == [True, False]


def two_tables(name, first, second):
    return [
        {"time": [T0 + row], "run": [1], "event": [row], name: each}
        for row, each in enumerate([first, second])
    ]


def test_a_decimal_does_not_become_another_files_float32(db):
    tables = two_tables("edep", [Decimal("1234.56789")], pa.array([1500], pa.float32()))
    assert saved(db, tables, "edep") == [1234.56789, 1500]


def test_another_files_type_rounds_no_integer_and_no_time(db):
    with pytest.raises(corrow.InputError, match="'gps'"):
        db.load(two_tables("gps", [T0], [Decimal("0.5")]))
    with pytest.raises(corrow.InputError, match=r"would round 1767225600\.123456789"):
        db.load(
            two_tables("t", [Decimal("1767225600.123456789")], [1767225601.5]),
            set="time = t * 1 s",
            time_step=239,
        )


def test_an_append_warns_of_a_csv_that_may_be_cut(db, tmp_path):
    (path := tmp_path / "a.csv").write_text(f"time,event,q\n{T0},1,12345\n{T0 + 1},2,12")
    with pytest.warns(match="cut short"):
        db.open_run(1).append(path, T0 + 5)
