"""A watch whose friend is named without a snapshot."""

import re
import warnings

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow.marks import Mark

from tests.friends.events import CALIBRATE, MS, PAIRS, RENUMBER, START, events, scores


def look(watch):
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        table = next(watch).table
    return list(zip(table["prompt_run"].to_pylist(), table["prompt_event"].to_pylist(), strict=True))


@pytest.fixture
def mine(cluster, db):
    with cluster.connect(f"{db.dataset}.psd") as friend:
        yield friend


@pytest.fixture
def watch(db, mine):
    """It began after run 1, and has given the pairs of runs 2 and 3."""
    mine.add_columns(scores(0, [0], psd=1.0), of=db.load([events(0, 30), events(1, 30)]))
    watch = db.watch(**PAIRS | {"prompt": "energy > 3 and psd > 0.5", "friends": [mine.dataset]})
    snapshot = db.load([events(2, 30), events(3, 30)])
    mine.add_columns([scores(run, [0, 10], psd=1.0) for run in (2, 3)], of=snapshot)
    assert look(watch) == [(2, 0), (2, 10), (3, 0), (3, 10)]
    return watch


def test_a_pair_whose_own_values_change_comes_again_with_a_warning(db, mine, watch):
    mine.add_columns(scores(2, [5], psd=1.0), of=db.load(events(4, 30)))
    assert look(watch) == []
    mine.add_columns(scores(3, [11], psd=1.0), of=db.load(events(5, 30)))
    with pytest.warns(UserWarning, match="are void"):
        assert next(watch).table["delayed_psd"].to_pylist() == [1.0]


@pytest.mark.parametrize("backfills", [False, True], ids=["control", "backfill"])
@pytest.mark.parametrize("deed", ["calibrate", "renumber", "delete"])
def test_changes_behind_the_watch_do_not_show(db, mine, watch, deed, backfills):
    if deed == "delete":
        db.delete(2, yes=True)
    else:
        db.reprocess(events(2, 30), **RENUMBER if deed == "renumber" else CALIBRATE)
    snapshot = db.load(events(4, 30))
    if backfills:
        mine.add_columns(scores(0, [5], psd=1.0), of=snapshot)
    assert look(watch) == []


@pytest.mark.parametrize("deletes", [False, True])
def test_a_new_pair_comes_late(db, mine, watch, deletes):
    if deletes:
        mine.delete(3, yes=True)
    mine.add_columns(scores(3, [0, 10, 20], psd=1.0), of=db.load(events(4, 30)))
    assert look(watch) == [(3, 20)]


def test_a_veto_sees_new_values_in_a_run_that_ended_before_the_watch(db, mine):
    mine.add_columns(scores(0, [29], tagged=True), of=db.load([events(0, 30), events(1, 30)]))
    veto = {"events": "tagged", "window": ["prompt - 1 h", "prompt"]}
    watch = db.watch(**PAIRS, vetoes=[veto], friends=[mine.dataset])
    snapshot = db.load(events(2, 30))
    assert look(watch) == []
    mine.add_columns(scores(0, [29], tagged=False), of=snapshot, replace=True)
    db.load(events(9, 5))
    assert look(watch) == [(2, 0), (2, 10), (2, 20), (9, 0)]


@pytest.mark.parametrize("source", ["result", "file", "snapshot", "text"])
def test_values_that_came_after_a_search_are_seen_from_its_final_until(db, mine, source, tmp_path):
    snapshot = db.load(events(0, 30))
    mine.add_columns(scores(0, [0], psd=1.0), of=snapshot)
    search = PAIRS | {"prompt": "energy > 3 and psd > 0.5", "friends": [mine.dataset]}
    snapshot.save(tmp_path / "pairs.parquet", **search)
    since = {
        "result": snapshot.search(**search).final_until,
        "file": corrow.read_result(tmp_path / "pairs.parquet").final_until,
        "snapshot": snapshot.final_until(**search),
        "text": snapshot.final_until(**search).to_text(),
    }[source]
    mine.add_columns(scores(0, [10], psd=1.0), of=db.load(events(1, 30)))
    assert look(db.watch(since, **search)) == [(0, 10)]


def started(db, mine, **keys):
    mine.add_columns(scores(0, [0], psd=1.0), of=db.load(events(0, 30)))
    return db.watch(**PAIRS | {"prompt": "energy > 3 and psd > 0.5", "friends": [mine.dataset]} | keys)


@pytest.mark.parametrize("deed", ["control", "renumber", "calibrate", "delete"])
def test_the_run_before_the_live_one_does_not_show(db, mine, deed):
    watch = started(db, mine, window=["0 ns", "900 ms"])
    mine.add_columns(scores(1, [20], psd=1.0), of=db.load(events(1, 23)))
    rows = events(2, 60)  # It starts just after run 1.
    rows = rows.set_column(0, "time", pa.array(rows["time"].to_numpy() - (10**6 - 2300) * MS))
    run = db.open_run(2)
    run.append(rows[:30], until=rows["time"][30].as_py())
    mine.add_columns(scores(2, [0, 10], psd=1.0), of=db.dataset)
    assert look(watch)[-2:] == [(2, 0), (2, 10)]
    if deed == "delete":
        db.delete(1, yes=True)
    elif deed != "control":
        db.reprocess(events(1, 23), **RENUMBER if deed == "renumber" else CALIBRATE)
    run.append(rows[30:59], until=rows["time"][59].as_py())
    mine.add_columns(scores(2, [40], psd=1.0), of=db.dataset)
    assert look(watch) == [(2, 40)]


@pytest.mark.parametrize("expires", ["control", "friend", "events"])
def test_an_expiry_repeats_no_pair(db, mine, expires):
    watch = started(db, mine)
    snapshot = db.load([events(1, 30), events(2, 30)])
    mine.add_columns([scores(run, [0, 10], psd=1.0) for run in (1, 2)], of=snapshot)
    assert len(look(watch)) == 4
    mine.add_columns([scores(2, [5], psd=1.0), scores(3, [0], psd=1.0)], of=db.load(events(3, 30)))
    if expires != "control":
        (mine if expires == "friend" else db).expire("0 s", yes=True)
    assert look(watch) == [(3, 0)]


@pytest.mark.parametrize("most", [100, 3], ids=["control", "3"])
def test_max_rows_bounds_each_result(db, mine, most):
    watch, rows, run = started(db, mine, max_rows=most), events(1, 70), db.open_run(1)
    for at in 0, 20, 40:
        run.append(rows[at : at + 20], until=rows["time"][at + 20].as_py())
        mine.add_columns(scores(1, [at, at + 10], psd=1.0), of=db.dataset)
        assert look(watch) == [(1, at), (1, at + 10)]


@pytest.mark.parametrize("trims", [False, True], ids=["control", "trim"])
def test_late_pairs_come_after_a_trim(db, mine, trims):
    watch = started(db, mine)
    db.load(events(1, 50))
    assert look(watch) == []
    if trims:
        db.trim(1, START + (10**6 + 3000) * MS)
    mine.add_columns(scores(1, [0, 10], psd=1.0), of=db.dataset)
    assert look(watch) == [(1, 0), (1, 10)]


SCORED = PAIRS | {"prompt": "energy > 3 and psd > 0.5"}


def resumed(db, mine, watch, **keys):
    return db.watch(watch.since.to_text(), **SCORED | keys, friends=[mine.dataset])


@pytest.mark.parametrize("expires", ["friend", "events"])
def test_a_watch_that_resumes_after_an_expiry_repeats_no_pair(db, mine, watch, expires):
    for run, event in (3, 20), (4, 0), (4, 20):
        mine.add_columns(scores(run, [event], psd=1.0), of=db.load(events(len(db.runs()), 30)))
        (mine if expires == "friend" else db).expire("0 s", yes=True)
        watch = resumed(db, mine, watch)
        assert look(watch) == [(run, event)]


@pytest.mark.parametrize(("run", "event", "psd"), [(3, 0, 0.0), (2, 20, 1.0)], ids=["changed", "far back"])
def test_it_fails_if_it_cant_tell_what_came_and_its_advice_is_right(db, mine, watch, run, event, psd):
    came = (
        db.snapshot().search(**SCORED, friends=[mine.dataset], runs=[2, 3]).table["prompt_time"].to_pylist()
    )
    mine.add_columns(scores(run, [event], psd=psd), of=db.load(events(4, 30)), replace=True)
    mine.expire("0 s", yes=True)
    with pytest.raises(corrow.ConflictError, match="has expired") as refusal:
        look(resumed(db, mine, watch))
    start = Mark.from_text(re.search(r"since='(.*)'", str(refusal.value))[1])
    rest = next(db.watch(start, **SCORED, friends=[mine.dataset])).table["prompt_time"].to_pylist()
    final = db.snapshot().search(**SCORED, friends=[mine.dataset], runs=["2-4"]).table["prompt_time"]
    assert [time for time in came if time < start] + rest == final.to_pylist()


@pytest.mark.filterwarnings("error:.*are void")
def test_an_expiry_repeats_no_row_that_lacks_its_time(db, mine):
    watch = started(db, mine, columns=np.array(["prompt_run", "prompt_event"]))
    mine.add_columns(scores(1, [10], psd=1.0), of=db.load(events(1, 30)))
    assert runs_and_prompts(next(watch)) == [(1, 10)]
    mine.add_columns(scores(1, [0], psd=1.0), of=db.dataset)
    mine.expire("0 s", yes=True)
    assert next(watch).table.to_pylist() == [{"prompt_run": 1, "prompt_event": 0}]


def test_a_new_column_and_an_expiry_repeat_no_pair(db, mine, watch):
    mine.add_columns(scores(3, [0, 10, 20], psd=1.0, label=7), of=db.load(events(4, 30)))
    mine.expire("0 s", yes=True)
    assert look(watch) == [(3, 20)]


@pytest.fixture
def searched(db, mine):
    """The `final_until` of a search of the live run's first 20 events. It has got 20 more since."""
    rows, run = events(1), db.open_run(1)
    mine.add_columns(scores(1, [0], psd=1.0), of=run.append(rows[:20], until=rows["time"][20].as_py()))
    mine.add_columns(scores(1, [5], psd=1.0), of=db.dataset)
    since = db.snapshot().search(**SCORED, friends=[mine.dataset]).final_until
    run.append(rows[20:40], until=rows["time"][40].as_py())
    return since


def test_a_watch_goes_on_from_a_search_whose_friend_has_expired(db, mine, searched):
    for event in 30, 20:
        mine.add_columns(scores(1, [event], psd=1.0), of=db.dataset)
    mine.expire("0 s", yes=True)
    watch = db.watch(searched, **SCORED, friends=[mine.dataset])
    assert look(watch) == [(1, 20), (1, 30)]
    mine.add_columns(scores(1, [10], psd=1.0), of=db.dataset)
    mine.expire("0 s", yes=True)
    assert look(watch) == [(1, 10)]


def test_a_watch_goes_on_from_a_search_whose_own_snapshot_has_expired(db, mine, searched):
    db.open_run(1).close()
    db.open_run(2)
    mine.add_columns(scores(1, [10, 30], psd=1.0), of=db.dataset)
    assert db.expire("0 s", yes=True)["snapshots"]
    assert look(db.watch(searched, **SCORED, friends=[mine.dataset])) == [(1, 10), (1, 30)]


@pytest.mark.parametrize("deed", ["correct", "revert", "delete"])
def test_an_expiry_hides_no_change_of_what_a_search_gave(db, mine, searched, deed):
    if deed == "correct":
        mine.add_columns(scores(1, [1], psd=0.0), of=db.snapshot(), replace=True)
    elif deed == "revert":
        mine.revert(1, 1)
    else:
        mine.delete(1, yes=True)
    mine.add_columns(scores(1, [30], psd=1.0), of=db.dataset)
    mine.expire("0 s", yes=True)
    with pytest.raises(corrow.ConflictError, match="has expired"):
        look(db.watch(searched, **SCORED, friends=[mine.dataset]))


@pytest.mark.xfail(strict=True, raises=corrow.ConflictError, reason="a search's mark has no checksum")
def test_late_pairs_come_after_a_search_whose_friend_has_expired(db, mine, searched):
    mine.add_columns(scores(1, [10, 30], psd=1.0), of=db.dataset)
    mine.expire("0 s", yes=True)
    assert look(db.watch(searched, **SCORED, friends=[mine.dataset])) == [(1, 10), (1, 30)]


def test_a_bare_number_is_refused_and_its_date_gives_all_pairs_from_there_on_however_late(db, mine):
    mine.add_columns(scores(1, [30], psd=1.0), of=db.load(events(1, 50)))
    with pytest.raises(corrow.InputError, match="final_until") as refusal:
        db.watch(events(1)["time"][10].as_py(), **SCORED, friends=[mine.dataset])
    watch = db.watch(re.search(r"since='(.*)'", str(refusal.value))[1], **SCORED, friends=[mine.dataset])
    assert look(watch) == [(1, 30)]
    mine.add_columns(scores(1, [0, 10, 40], psd=1.0), of=db.dataset)
    assert look(watch) == [(1, 10), (1, 40)]


def runs_and_prompts(result):
    return [(row["prompt_run"], row["prompt_event"]) for row in result.table.to_pylist()]


@pytest.mark.parametrize("search", [PAIRS, {}], ids=["pairs", "single events"])
def test_late_values_of_the_live_run(db, mine, search):
    rows, run, given = events(1), db.open_run(1), []

    def append(at):
        return run.append(rows[at : at + 20], until=rows["time"][at + 20].as_py())

    mine.add_columns(scores(1, [0], psd=1.0), of=append(0))
    watch = db.watch(**search | {"prompt": "psd > 0.5", "friends": [mine.dataset]})
    for at in 20, 40:
        snapshot = append(at)
        given += runs_and_prompts(next(watch))
        mine.add_columns(scores(1, [at], psd=1.0), of=snapshot)
    append(60)
    assert given + runs_and_prompts(next(watch)) == [(1, 20), (1, 40)]


@pytest.mark.filterwarnings("error::UserWarning")
@pytest.mark.parametrize("trust", [False, True])
def test_late_values_before_a_renumbered_run(db, mine, trust):
    mine.add_columns(scores(0, [0], psd=1.0), of=db.load(events(0, 30)))
    watch = db.watch(**PAIRS | {"prompt": "psd > 0.5", "friends": [mine.dataset]})
    mine.add_columns(scores(2, [5], psd=0.0), of=db.load([events(run, 30) for run in (1, 2, 3)]))
    assert runs_and_prompts(next(watch)) == []
    db.reprocess(events(2, 30), **RENUMBER if trust else CALIBRATE)
    mine.add_columns(scores(1, [10], psd=1.0), of=db.load(events(4, 30)))
    assert runs_and_prompts(next(watch)) == [(1, 10)]


@pytest.mark.filterwarnings("error::UserWarning")
@pytest.mark.parametrize("trust", [False, True])
def test_late_values_on_both_sides_of_a_reprocessed_run(db, mine, watch, trust):
    db.load(events(4, 30))
    assert look(watch) == []
    db.reprocess(events(3, 30), **RENUMBER if trust else CALIBRATE)
    mine.add_columns([scores(run, [20], psd=1.0) for run in (2, 4)], of=db.dataset)
    assert runs_and_prompts(next(watch)) == [(2, 20), (4, 20)]


@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize("cure", ["revert", "add again"])
def test_pairs_in_a_run_that_a_friend_does_not_fit_come_once_it_does(db, mine, watch, cure, resumes):
    mine.add_columns(scores(2, [20], psd=1.0), of=db.load(events(4, 30)))
    db.reprocess(events(2, 29), set="saved_time = time + 1 ns", trust_numbers=True)
    assert look(watch) == []
    if cure == "revert":
        db.revert(2, 1)
    else:
        mine.add_columns(scores(2, [0, 10, 20], psd=1.0), of=db.snapshot(), replace=True)
    if resumes:
        with pytest.warns(UserWarning, match="are void"):
            pairs = runs_and_prompts(next(resumed(db, mine, watch)))
        assert pairs == [(2, 0), (2, 10), (2, 20), (3, 0), (3, 10)]
    else:
        assert look(watch) == [(2, 20)]
