"""What stands in a CSV file's header, and R's round numbers."""

import re

import corrow
import pytest

from tests.client.samples import T0
from tests.client.test_sources import read


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a.csv"


@pytest.mark.parametrize("separator", ",;\t| ")
@pytest.mark.parametrize(
    "comment", ["  # first pass", " #raw, uncut; v2", "# a b", " #(a, b)", " #1st pass", "{}# 2026"]
)
def test_a_comment_is_no_part_of_the_last_heading(path, separator, comment):
    path.write_text(f"time{separator}energy{comment.format(separator)}\n1{separator}2.5\n")
    assert read(path).to_pydict() == {"time": [1], "energy": [2.5]}


@pytest.mark.parametrize(
    ("header", "names"),
    [
        ("time,energy,# of hits", "time energy of_hits"),
        ("time,q,Total # of hits", "time q Total_of_hits"),
        ("time,q,Total # of hits  # all", "time q Total_of_hits"),
        ("time,q,n (# of PMTs)", "time q n_of_PMTs"),
        ("time,q,Event # in spill", "time q Event_in_spill"),
        ("time,q,hits  # first pass", "time q hits"),
        ("time,q,hits # time in ns", "time q hits"),
        ("time,#hits,energy # all", "time hits energy"),
        ("time,event #,PMT #1", "time event PMT_1"),
        ('time,q,"a # b"', "time q a_b"),
        ("# time,q,energy # all", "time q energy"),
    ],
)
def test_a_heading_may_have_a_number_sign(path, header, names):
    path.write_text(f"{header}\n1,2,3\n")
    assert read(path).column_names == names.split()


def test_a_unit_or_a_function_in_a_step_renames_no_column(path):
    path.write_text("depth,M,Abs\n1,2,3\n")
    assert read(path, "z = abs(depth) * 1 m").column_names == ["depth", "M", "Abs"]


def test_a_headings_unit_counts_whatever_is_said_of_comments(path):
    path.write_text("time,Edep (keV)\n1,2200\n")
    with pytest.raises(corrow.InputError, match=re.escape("'energy = Edep_keV * 1 keV'")):
        read(path, "energy = Edep_keV", standard_units=True)


@pytest.mark.parametrize("name", ["run", "event", "flags"])
def test_a_round_number_from_r_is_an_integer_and_a_rounded_one_is_not(path, name):
    path.write_text(f"time,{name}\n1,99999\n2,1e+05\n3,1.2e+07\n4,1.000010e+05\n")
    assert str(read(path)[name].to_pylist()) == "[99999, 100000, 12000000, 100001]"
    for rounded in ("1.23457e+06", "1.2345e+06", "1.23E+11"):
        path.write_text(f"time,{name}\n1,7\n2,{rounded}\n")
        assert read(path)[name].type == "double"


def test_the_advice_for_events_that_are_floats_keeps_their_numbers(db):
    events = {"time": [T0], "run": [1], "event": [1e5]}
    with pytest.raises(corrow.InputError) as refusal:
        db.load(events)
    snapshot = db.load(events, set=re.findall("--set '(.*?)'", str(refusal.value)))
    assert snapshot.search().table["prompt_event"].to_pylist() == [100_000]


@pytest.mark.parametrize("label", ["min", "H", "D", "100 ns"])
def test_a_label_in_a_heading_is_a_unit_only_for_its_own_kind(path, label):
    path.write_text(f"run,q ({label})\n1,2\n")
    name = f"q_{label.replace(' ', '_')}"
    assert len(read(path, f"z = {name}")) == 1
    with pytest.raises(corrow.InputError, match=f"its unit as '{label}'"):
        read(path, f"time = {name}")


@pytest.mark.parametrize("date", ["2026/01/01 00:00:00", "2026/1/1T00:00:00", "2026/1/01 09:00:00"])
def test_a_date_may_have_slashes_if_its_year_comes_first(path, date):
    path.write_text(f"time,run\n{date}.000000123{'+09:00' * ('09:' in date)},1\n2026/12/31,1\n")
    assert [each.value for each in read(path)["time"]] == [T0, T0 - 123 + 364 * 86400 * 10**9]
    path.write_text("time,run\n01/02/2026 00:00,1\n")
    with pytest.raises(corrow.InputError, match="'01/02/2026 00:00'"):
        read(path)
