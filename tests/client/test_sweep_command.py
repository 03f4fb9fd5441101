"""Sweeps, shifts and live time by interval, from search files and the command line."""

import corrow
import pyarrow.parquet as pq
import pytest

from tests.client.samples import SEARCH, SEARCH_TOML, events, load_declared
from tests.declarations import STEADY, STEADY_TOML

SWEEP_TOML = """
prompt = "event < {Last}"
window = ["0 ns", "{end} ms"]

[sweep]
Last = [4, 8]
end = { from = 0.1, step = 0.1, count = 3 }
"""


@pytest.fixture
def snapshot(db, tmp_path):
    (tmp_path / "search.toml").write_text(SEARCH_TOML)
    (tmp_path / "sweep.toml").write_text(SWEEP_TOML)
    return load_declared(db, events())


def words(done):
    return [line.split() for line in done.stdout.splitlines()]


def test_names_in_a_file_make_a_grid(snapshot, cli, tmp_path):
    expected = [
        {"Last": last, "end": end, "count": snapshot.count(prompt=f"event < {last}", window=[0, f"{end} ms"])}
        for last in [4, 8]
        for end in [0.1, 0.2, 0.3]
    ]
    assert len({row["count"] for row in expected}) > 2
    assert snapshot.sweep_table(corrow.read_search(tmp_path / "sweep.toml")).to_pylist() == expected
    cli("sweep", "sweep.toml", "-o", "counts.parquet")
    assert pq.read_table(tmp_path / "counts.parquet").to_pylist() == expected
    shown = words(cli("sweep", "counts.parquet"))
    assert [int(row[2]) for row in shown[1:]] == [row["count"] for row in expected]
    shown = words(cli("sweep", "sweep.toml", "--vary", "Last=8:1:1", "--vary", "end=0.3,0.1"))
    assert shown == [
        ["Last", "end", "count"],
        *(["8", str(end), str(expected[at]["count"])] for end, at in [(0.3, 5), (0.1, 3)]),
    ]


def test_a_list_of_changes_gives_every_output(snapshot, cli, tmp_path):
    (tmp_path / "good").write_text("1\n")
    changes = '\n[[sweep]]\nwhere = "dt < 0"\n[[sweep]]\ngood_runs = "good"\n'
    (tmp_path / "list.toml").write_text(STEADY_TOML + SEARCH_TOML + changes)
    assert words(cli("sweep", "list.toml")) == [["search", "count"], ["0", "0"], ["1", "10"]]
    assert words(cli("sweep", "list.toml", "--cut-flow"))[2] == ["0", "where", "0"]
    assert words(cli("sweep", "list.toml", "--histogram", "dt", 1, "0 ns", "1 ms"))[5][-1] == "10"
    cli("sweep", "list.toml", "--live-time", "--per", "50 ms", "-o", "live.parquet")
    (tmp_path / "good").unlink()
    saved = pq.read_table(tmp_path / "live.parquet")
    assert saved["search"].to_pylist() == [0, 0, 1, 1]
    assert (
        saved.slice(2)
        .drop_columns("search")
        .equals(snapshot.live_time(**SEARCH, quality=STEADY, per="50 ms"))
    )
    assert len(words(cli("sweep", "live.parquet", "--live-time"))) == 5


def test_shifts_and_intervals(snapshot, cli, tmp_path):
    cli("search", "search.toml", "--shifts", "10 ms", "10 ms", 2, "-o", "pairs.parquet")
    saved = corrow.read_result(tmp_path / "pairs.parquet")
    assert saved.table.equals(snapshot.search(**SEARCH, shifts=["20 ms", "10 ms"]).table)
    assert set(saved.table["shift"].to_pylist()) == {10**7, 2 * 10**7}
    overlapping = SEARCH | {"shifts": ["10 ms", "10.01 ms"]}
    assert snapshot.compare(snapshot, **overlapping).unchanged == snapshot.count(**overlapping) > 0
    (tmp_path / "dq.toml").write_text('longest_gap = "1 s"')
    shown = words(cli("search", "search.toml", "--live-time", "--quality", "dq.toml", "--per", "1 h"))
    assert shown[1][:3] == ["2026-01-01T00:00:00.000000000Z", "2026-01-01T01:00:00.000000000Z", "0.092"]


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["search", "sweep.toml"], "corrow sweep"),
        (["search", "sweep.toml", "-o", "pairs.parquet"], "corrow sweep"),
        (["sweep", "search.toml"], "--vary"),
        (["sweep", "search.toml", "-o", "counts.csv"], "--vary"),
        (["sweep", "sweep.toml", "--vary", "last=1,2"], "no {last}"),
        (["sweep", "sweep.toml", "--vary", "end=1:2:0.5"], "`count`"),
        (["search", "search.toml", "--per", "1 h"], "--live-time"),
        (["search", "search.toml", "--shifts", "1 s", "1 s", "many"], "shifts.count"),
    ],
)
def test_slips_are_named(snapshot, cli, arguments, cause):
    assert cause in cli(*arguments, status=2).stderr
