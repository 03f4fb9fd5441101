"""A quality as people save it, and the command that starts one."""

import json
import tomllib
from datetime import UTC, datetime

import corrow
import numpy as np
import pandas as pd
import pytest
from corrow import InputError

EPOCH, SECOND = 1_767_225_600 * 10**9, 10**9
FILE = """# Checked by the shift crew.
longest_gap = "2 s"
parts = { Module = [1, 2] }

[[off]]
times = ["2026-01-01T00:00:10", "2026-01-01T00:00:20"]
Module = 2
why = "high voltage tripped"
"""
LEFT = 1200 - 100 - 20


@pytest.fixture
def snapshot(db):
    """Two modules at 10 Hz for a minute. Module 1 has no event from second 30 to 32."""
    tick = np.arange(1200)
    tick = tick[(tick % 2 == 1) | (tick < 600) | (tick >= 640)]
    events = {"time": EPOCH + tick * 50_000_000, "run": 0 * tick + 1, "event": tick, "Module": 1 + tick % 2}
    return db.load(events, live=[[EPOCH, EPOCH + 60 * SECOND]])


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("dq.toml", FILE),
        ("dq.txt", "\ufeff" + FILE.replace("\n", "\r\n")),
        ("dq.toml", FILE.replace("[[off]]", "[Off]").replace("times", "Times").replace("parts", "PARTS")),
        ("dq.toml", FILE.replace('"2026-01-01T00:00:10"', "2026-01-01 00:00:10").replace(':20"', ':20Z"')),
        ("dq.toml", FILE.replace('"2026-01-01T00:00:10"', "2026-01-01T01:00:10.000+01:00")),
        ("dq.toml", FILE.replace('"2026-01-01T00:00:10"', str(EPOCH + 10 * SECOND))),
        ("dq.JSON", json.dumps(tomllib.loads(FILE))),
        ("dq", json.dumps(tomllib.loads(FILE), indent=2)),
    ],
)
def test_a_result_holds_the_content_of_a_file(snapshot, tmp_path, name, text):
    (tmp_path / name).write_bytes(text.encode())
    assert snapshot.save(tmp_path / "a.parquet", quality=tmp_path / name) == LEFT
    (tmp_path / name).unlink()
    search = corrow.read_result(tmp_path / "a.parquet").search
    assert search["quality"]["off"][0]["why"] == "high voltage tripped"
    assert snapshot.count(**search) == LEFT


def test_a_dict_may_hold_dates_and_arrays(snapshot, tmp_path):
    ends = [EPOCH + 10 * SECOND, EPOCH + 20 * SECOND]
    for times in [
        tuple(datetime.fromtimestamp(end // SECOND, UTC) for end in ends),
        np.array(ends),
        np.array([ends], "datetime64[ns]"),
        [pd.Timestamp(end) for end in ends],
        pd.DataFrame([ends], columns=["start", "end"]),
    ]:
        quality = {"parts": {"Module": range(1, 3)}, "off": [{"times": times, "Module": np.int8(2)}]}
        result = snapshot.search(quality=quality)
        quality["off"].clear()
        result.save(tmp_path / "a.parquet")
        assert len(result) == snapshot.count(**corrow.read_result(tmp_path / "a.parquet").search) == LEFT


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "holds no quality"),
        (FILE + 'longest_gap = "3 s"', r"move it above the first \[\[heading\]\]"),
        (FILE.replace("[[off]]", "[[bad]]"), "unknown key 'bad'"),
        (FILE.replace('"2026-01-01T00:00:10"', "2026-01-01T00:00:10.000000001"), "in quotes"),
        (FILE.replace("2026-01-01T00:00:10", "1 Jan"), r"off\[0\].times must be .* not '1 Jan'"),
        (FILE[:-5], "not valid TOML"),
        ('{"off": [], "off": []}', "twice"),
    ],
)
def test_a_bad_file_is_named_with_its_cause(snapshot, tmp_path, text, cause):
    (tmp_path / "dq.toml").write_text(text)
    with pytest.raises(InputError, match=f"dq.toml.*{cause}"):
        snapshot.count(quality=tmp_path / "dq.toml")


def test_a_long_list_of_mixed_entries_keeps_each_and_names_a_bad_one(snapshot):
    """One entry for each event but every seventh, and as many that take nothing out."""
    entries, left = [], []
    for row in snapshot.search().table.to_pylist():
        time, own, event = row["prompt_time"], row["prompt_Module"], row["prompt_event"]
        ends = [time, time + 1]
        forms = [ends, [ends], tuple(ends), np.array(ends), np.array([ends]), [*map(corrow.times.iso, ends)]]
        idle = [
            {"times": ends, "Module": 3 - own},
            {"times": [time + 60 * SECOND, time + 61 * SECOND], "runs": [2]},
            {"runs": [2 + event]},
        ]
        entries.append(idle[event % 3])
        if event % 7:
            entries.append(
                {"Times": forms[event % 6], "why": str(event)} | [{}, {"Module": own}][event % 5 % 2]
            )
        else:
            left.append(event)
    quality = {"parts": {"Module": [1, 2]}, "off": entries}
    assert snapshot.search(quality=quality).table["prompt_event"].to_pylist() == left
    assert not snapshot.count(quality=quality | {"off": [*entries, {"runs": [1]}]})
    for bad in ["1 Jan", "2 Jan"], [EPOCH + 1, EPOCH], None:
        with pytest.raises(InputError, match=r"off\[1500\].times"):
            snapshot.count(quality=quality | {"off": [*entries[:1500], {"times": bad}, *entries[1500:]]})


def test_a_search_file_names_a_quality_or_holds_it(snapshot, cli, tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / "in/dq.toml").write_text(FILE)
    (tmp_path / "in/names.toml").write_text('quality = "dq.toml"')
    (tmp_path / "holds.toml").write_text("[quality]\n" + FILE.replace("[[off]]", "[[quality.off]]"))
    (tmp_path / "all.toml").write_text('prompt = "true"')
    for arguments in ["in/names.toml"], ["holds.toml"], ["all.toml", "--quality", "in/dq.toml"]:
        assert cli("search", *arguments, "--count").stdout == f"{LEFT}\n"
    (tmp_path / "below.toml").write_text('[classes]\nlow = "event < 5"\nquality = "in/dq.toml"')
    assert "move it above" in cli("search", "below.toml", "--count", status=2).stderr


def test_a_sweep_may_vary_the_quality(snapshot, cli, tmp_path):
    (tmp_path / "dq1.toml").write_text(FILE)
    (tmp_path / "dq2.toml").write_text('longest_gap = "2 s"')
    (tmp_path / "a.toml").write_text('quality = "dq{v}.toml"')
    cli("sweep", "a.toml", "--vary", "v=1,2", "-o", "a.parquet")
    (tmp_path / "dq1.toml").unlink()
    assert cli("sweep", "a.parquet").stdout.split()[-3::2] == [str(LEFT), str(LEFT + 100)]


@pytest.mark.parametrize(
    ("option", "value", "step"),
    [("max_silence", "2 s", "corrow quality scan"), ("parts", "Module", "parts = {")],
)
def test_an_option_that_is_gone_gives_what_replaces_it(snapshot, cli, tmp_path, option, value, step):
    with pytest.raises(InputError, match=step):
        snapshot.rates(**{option: value})
    (tmp_path / "a.toml").write_text('prompt = "true"')
    assert step in cli("search", "a.toml", "--rates", f"--{option.replace('_', '-')}", value, status=2).stderr


SCAN = ["quality", "scan", "--longest-gap", "2 s", "--parts", "Module"]
SILENCE = {"Module": 1, "start": EPOCH + 29_900_000_000, "end": EPOCH + 32 * SECOND + 1}


def live_seconds(snapshot, quality):
    return (snapshot.rates(by="Module", quality=quality)["live"].to_numpy() / SECOND).tolist()


def test_silences_and_live_intervals_are_tables_by_part(snapshot):
    quality = tomllib.loads(FILE)
    assert snapshot.silences(quality=quality).to_pylist() == [SILENCE]
    assert snapshot.silences(quality=quality, times=[[EPOCH, EPOCH + 20 * SECOND]]).column_names == [*SILENCE]
    assert not snapshot.silences(quality={"longest_gap": "2 s"})
    live = snapshot.live_intervals(quality=quality, gap_margin="1 s").to_pylist()
    assert [
        (row["Module"], (row["start"] - EPOCH) / SECOND, (row["end"] - EPOCH) / SECOND) for row in live
    ] == [
        (1, 1, 60),
        (2, 1, 10),
        (2, 21, 60),
    ]


@pytest.mark.parametrize("name", ["dq.toml", "dq.json"])
@pytest.mark.parametrize(("decision", "seconds"), [("off", 57.9), ("quiet", 60)])
def test_a_scan_leaves_each_silence_for_a_person_to_decide(snapshot, cli, tmp_path, name, decision, seconds):
    path = tmp_path / name
    cli(*SCAN, "-o", name)
    with pytest.raises(InputError, match="undecided"):
        live_seconds(snapshot, path)
    path.write_text(decided := path.read_text().replace("undecided", decision))
    assert live_seconds(snapshot, path) == pytest.approx([seconds, 60])
    assert "holds decisions" in cli(*SCAN, "-o", name, status=2).stderr
    assert path.read_text() == decided


def test_a_scan_may_take_every_silence_out(snapshot, cli, tmp_path):
    cli(*SCAN, "-o", "open.toml")
    for more in [], [], ["--quality", "open.toml"]:
        cli(*SCAN, "--off", *more, "-o", f"dq{len(more)}.toml")
        assert live_seconds(snapshot, tmp_path / f"dq{len(more)}.toml") == pytest.approx([57.9, 60])
    assert "--longest-gap" in cli("quality", "scan", "-o", "none.toml", status=2).stderr


def test_a_scan_adds_to_a_file_once_and_keeps_its_comments(snapshot, cli, tmp_path):
    path = tmp_path / "dq.toml"
    path.write_text(FILE)
    for _ in range(2):
        cli("quality", "scan", "--quality", "dq.toml", "-o", "dq.toml")
        assert path.read_text().startswith(FILE) and path.read_text().count("[[undecided]]") == 1
    refused = cli("quality", "scan", "--quality", "dq.toml", "--off", "-o", "dq.toml", status=2)
    assert "without its comments" in refused.stderr and path.read_text().startswith(FILE)


def test_a_reason_stays_text(snapshot, cli, tmp_path):
    why = '"\n[[off]]\nruns = [1] # \\ \x7f\x00 é 😀 {v} """'
    (tmp_path / "old.json").write_text(json.dumps({"quiet": [{"runs": [9], "why": why}]}))
    cli(*SCAN, "--quality", "old.json", "-o", "dq.toml")
    written = tomllib.loads((tmp_path / "dq.toml").read_text())
    assert written["quiet"] == [{"runs": [9], "why": why}] and "off" not in written
