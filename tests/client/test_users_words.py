"""What a user writes stays whole on the command line and in a saved file."""

import corrow
import numpy as np
import pytest

from tests.client.samples import T0


def events(rows):
    numbers = np.arange(rows)
    return {"run": [1] * rows, "event": numbers, "time": T0 + numbers * 10**6, "energy": numbers % 2 + 1.0}


@pytest.mark.parametrize(
    ("search", "values"),
    [('prompt = "k > 1"\n[tables]\nk = "k-{v}.csv"', ["1.1", "1.10"]), ('prompt = "q{v} > 1"', ["1", "01"])],
)
def test_a_varied_part_of_a_name_keeps_its_zeros(db, cli, tmp_path, search, values):
    db.load(events(4) | {"q1": [0] * 4, "q01": [2] * 4})
    for version, value in {"1.1": 0, "1.10": 2}.items():
        (tmp_path / f"k-{version}.csv").write_text(f"run,k\n1,{value}\n")
    (tmp_path / "a.toml").write_text(search)
    cli("sweep", "a.toml", "--vary", f"v={','.join(values)}", "-o", "a.parquet")
    for arguments in ["a.toml", "--vary", f"v={','.join(values)}"], ["a.parquet"]:
        assert cli("sweep", *arguments).stdout.split()[3::2] == ["0", "4"]


def test_a_comma_in_a_call_parts_no_list(db, cli, tmp_path):
    db.load(events(100))
    (tmp_path / "a.toml").write_text('prompt = "{cut}"')
    shown = cli("sweep", "a.toml", "--vary", "cut=max(0, abs(energy)) > 1,run in [1,2]").stdout
    assert [line.split()[-1] for line in shown.splitlines()[1:]] == ["50", "100"]


def test_why_reads_a_file_with_a_colon_in_its_name(db, cli, tmp_path):
    db.load(events(3)).save(tmp_path / "12:00.parquet", prompt="energy > 1")
    assert len(cli("why", "12:00.parquet", "12:00.parquet").stdout.splitlines()) == 2


def test_a_large_comparison_comes_back_from_csv_with_a_clause_of_two_lines(db, tmp_path):
    snapshot = db.load(events(200_000))
    comparison = snapshot.search().compare(snapshot.search(prompt="(energy > 1\n  or energy < 0)"))
    comparison.save(tmp_path / "a.csv")
    assert len(corrow.read_result(tmp_path / "a.csv", db)) == 100_000


def test_even_steps_in_a_name_keep_their_width(db, cli, tmp_path):
    db.load(events(1) | {"q09": [0], "q10": [2]})
    (tmp_path / "a.toml").write_text('prompt = "q{v} > 1"')
    assert cli("sweep", "a.toml", "--vary", "v=09:1:2").stdout.split()[2:] == ["09", "0", "10", "1"]
