"""One load of tables whose columns differ, and how `live` is shared among runs."""

import corrow
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corrow import loading

from tests.ingest.events import EPOCH, SECOND, make_run

ONE, TWO = (make_run(run, 10) for run in (1, 2))
LIVE = [[EPOCH + run * SECOND - 500, EPOCH + run * SECOND + 20_000] for run in (1, 2)]


def with_psd(table, value):
    return table.append_column("psd", pa.array([value] * len(table)))


def recorded(db):
    return [run["recorded"] for run in db.runs()]


def test_a_run_in_tables_of_two_types_can_be_loaded_again(db):
    halves = [with_psd(ONE[:5], 0), with_psd(ONE[5:], 0.5)]
    first = db.load(halves)
    assert db.load(halves) == db.reprocess(halves) == first


@pytest.mark.parametrize("dry_run", [True, False])
def test_runs_that_overlap_are_refused_before_any_is_saved(db, dry_run):
    overlapping = TWO.drop_columns("time").append_column("time", ONE["time"])
    with pytest.raises(corrow.InputError, match="overlap"):
        db.load([ONE, with_psd(overlapping, 0.5)], dry_run=dry_run)
    assert db.load(ONE).written[0]["changed"]


@pytest.mark.parametrize("second", [TWO, with_psd(TWO, 0.5)], ids=["one schema", "two"])
@pytest.mark.parametrize("live", [LIVE, [[LIVE[0][0], LIVE[1][0]], LIVE[1]]], ids=["apart", "touching"])
def test_each_run_gets_the_interval_that_was_declared_for_it(db, second, live):
    db.load([second, ONE], live=live)
    assert recorded(db) == [[interval] for interval in live]


@pytest.mark.parametrize("run", [0, 3])
def test_the_interval_of_a_run_that_is_left_out_goes_to_no_other(db, run):
    with pytest.raises(corrow.InputError, match="meets no run"):
        db.load([ONE, TWO], live=[*LIVE, [EPOCH + run * SECOND, EPOCH + run * SECOND + 1000]])


@pytest.mark.parametrize("cause, kind", [("changed during", corrow.Error), ("content", corrow.ConflictError)])
def test_a_load_that_fails_after_one_upload_says_what_it_saved(db, tmp_path, monkeypatch, cause, kind):
    pq.write_table(with_psd(TWO, 0.5), second := tmp_path / "two.parquet")
    send = loading.send

    def send_and_meddle(db, request, *rest):
        answer = send(db, request, *rest)
        if not request["dry_run"]:
            monkeypatch.undo()
            other = with_psd(TWO[:9], 0.25)
            pq.write_table(other, second) if cause == "changed during" else db.load(other)
        return answer

    monkeypatch.setattr(loading, "send", send_and_meddle)
    with pytest.raises(corrow.Error, match=rf"(?s){cause}.*had been saved: 1\b") as raised:
        db.load([ONE, second])
    assert type(raised.value) is kind  # An InputError would say that nothing was changed.
    assert db.runs()[0]["run"] == 1


def test_row_counts_through_tables_that_go_as_separate_uploads(db):
    tables = [
        {"time": [2 * run, 2 * run + 1], "run": [run] * 2, "q": [run % 2 or 0.5] * 2} for run in range(5)
    ]
    snapshot = db.load(tables, set=["time = time * 1 s", "event = row"])
    assert snapshot.search(columns=["prompt_event"]).table["prompt_event"].to_pylist() == [*range(10)]
