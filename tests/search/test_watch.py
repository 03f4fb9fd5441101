"""A watch gives each pair once it is final: once, in order, and whatever fails meanwhile."""

import json
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from corrow.times import iso

from tests import reference
from tests.client.samples import MS, SEARCH, T0, events
from tests.declarations import STEADY
from tests.waiting import eventually

from . import random_events
from .random_searches import Searches

HOUR = 3600_000 * MS


def until(watch, end):
    results = [next(watch)]
    while results[-1].final_until < end:
        results.append(next(watch))
    return results


def prompts(results):
    return [event for result in results for event in result.table["prompt_event"].to_pylist()]


def append(run, rows, first, end):
    """Those of the sample's rows, whose every third begins a pair."""
    last = rows["time"][end].as_py() if end < len(rows) else rows["time"][-1].as_py() + 5 * MS
    return run.append(rows[first:end], until=last)


@pytest.mark.parametrize("segment_rows", [1, 7])
def test_watches_give_the_references_pairs_through_new_runs(make_cluster, segment_rows):
    db = make_cluster(segment_rows=segment_rows).connect()
    sample = random_events.dense(np.random.default_rng(segment_rows), 150)
    specs = [Searches(f"watch {number}", sample).draw() for number in range(25)]
    specs = [{key: value for key, value in spec.items() if key not in ("runs", "events")} for spec in specs]
    db.open_run(sample.table["run"][0].as_py())
    watches = [db.watch(**spec) for spec in specs]
    found = [[] for _ in specs]

    def follow(snapshot):
        for spec, watch, results in zip(specs, watches, found, strict=True):
            if snapshot.final_until(**spec) > watch.since:
                results.append(next(watch))

    runs = list(dict.fromkeys(sample.table["run"].to_pylist()))
    for number in runs:
        rows = sample.table.filter(pc.field("run") == number)
        times = rows["time"].to_numpy()
        ends = sorted(
            {*times[9::10].tolist(), int(times[-1]) + (HOUR // 2 if number == runs[-1] else 1)} - {times[0]}
        )
        with db.open_run(number) as run:
            for since, end in zip([0, *ends], ends, strict=False):
                follow(
                    run.append(
                        rows.filter((since <= times) & (times < end)), until=end, set="time = time * 1 ns"
                    )
                )
    for spec, results in zip(specs, found, strict=True):
        tables = [result.table for result in results if len(result)] or [results[-1].table]
        reference.assert_same(pa.concat_tables(tables), reference.search(sample.table, spec), spec)
    assert sum(sum(map(bool, results)) > 1 for results in found) >= 5


def test_a_watch_starts_now_and_resumes_where_it_ended(db):
    rows = events(pairs=9)
    run = db.open_run(1)
    append(run, rows, 0, 9)
    watch = db.watch(**SEARCH)
    append(run, rows, 9, 19)  # It ends within a pair.
    first = next(watch)
    assert prompts([first]) == [9, 12, 15]
    append(run, rows, 19, 27)
    assert prompts([next(db.watch(**SEARCH, since=first.final_until))]) == [18, 21, 24]
    assert first.snapshot.search(**first.search).table == first.table
    with pytest.raises(corrow.InputError, match="enrgy"):
        next(db.watch(prompt="enrgy > 1", since=0))


def test_a_watch_outlasts_the_whole_cluster(make_cluster):
    cluster = make_cluster()
    rows = events(pairs=9)
    run = cluster.connect().open_run(1)
    watch = cluster.connect(timeout=1).watch(**SEARCH)
    with ThreadPoolExecutor() as pool, pytest.warns(UserWarning, match="the watch goes on") as warned:
        results = pool.submit(until, watch, rows["time"][-1].as_py())
        append(run, rows, 0, 10)
        for node in cluster.nodes:
            node.kill()
        eventually(lambda: len(warned) > 0)
        cluster.start()
        run = cluster.connect().open_run(1)
        run.append(rows[10:], since=run.watermark, until=rows["time"][-1].as_py() + 5 * MS)
        assert prompts(results.result()) == list(range(0, 27, 3))


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_trim_is_told_and_the_time_after_it_is_watched_again(db, is_overtaken):
    rows = events(pairs=9)
    run = db.open_run(1)
    watch = db.watch(**SEARCH)
    run.append(rows[:9], until=T0 + HOUR)
    assert prompts([next(watch)]) == [0, 3, 6]
    db.trim(1, T0 + 25 * MS)
    later = rows[9:].drop_columns("run")
    db.open_run(2).append(later, since=T0 + 25 * MS, until=T0 + (2 * HOUR if is_overtaken else 100 * MS))
    with pytest.warns(UserWarning, match="taken back"):
        assert prompts([next(watch)]) == list(range(9, 27, 3))


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_bare_time_from_before_a_trim_resumes_at_the_trim(db, is_overtaken):
    rows = events(pairs=9)
    since = int(db.open_run(1).append(rows[:9], until=T0 + HOUR).final_until(**SEARCH))
    assert db.trim(1, T0 + 25 * MS).final_until(**SEARCH) == since - HOUR + 25 * MS
    later = rows[9:].drop_columns("run")
    db.open_run(2).append(later, since=T0 + 25 * MS, until=T0 + (2 * HOUR if is_overtaken else 100 * MS))
    with pytest.warns(UserWarning, match="taken back"):
        assert prompts([next(db.watch(since=since, **SEARCH))]) == list(range(9, 27, 3))
    if is_overtaken:
        with pytest.warns(UserWarning, match="recorded again"):
            db.watch(since=since - MS, **SEARCH)


@pytest.mark.parametrize("undo", ["trim", "delete"])
def test_a_snapshot_lists_the_times_that_void_its_final_until(db, undo):
    rows = events(pairs=9).drop_columns("run")
    with db.open_run(1) as run:
        early = run.append(rows[:9], until=T0 + 25 * MS)
    with db.open_run(2) as run:
        late = run.append(rows[9:12], since=T0 + 25 * MS, until=T0 + HOUR)
    assert late.taken_back() == []
    cut = T0 + (35 if undo == "trim" else 25) * MS
    db.trim(2, cut) if undo == "trim" else db.delete(2, yes=True)
    newest = db.open_run(3).append(rows[12:], since=cut, until=T0 + 2 * HOUR)
    for snapshot, taken_back in (early, []), (late, [cut]), (newest, []):
        final = SEARCH | {"prompt_times": [[T0, snapshot.final_until(**SEARCH)]]}
        assert snapshot.taken_back() == taken_back
        assert (snapshot.count(**final) == newest.count(**final)) == (not taken_back)


def test_pieces_by_prompt_times_add_up_in_every_output(db):
    snapshot = db.load(events(pairs=300))
    assert snapshot.final_until(**SEARCH) == snapshot.watermark - MS
    search = SEARCH | {"scope_of": "both", "times": [[T0, T0 + 2000 * MS]]}
    within_a_pair = T0 + 500 * MS + 1000
    searches = [
        search | {"prompt_times": [each]} for each in ([0, within_a_pair], [within_a_pair, T0 + HOUR])
    ]
    assert snapshot.sweep(searches) == [snapshot.count(**each) for each in searches] == [51, 149]
    whole, *pieces = (snapshot.rates(**each, quality=STEADY).to_pylist()[0] for each in [search, *searches])
    for name in ("count", "live"):
        assert sum(piece[name] for piece in pieces) == whole[name]


def test_on_the_wire_a_trim_leaves_the_reach_as_the_client_before_reckons_it(db, monkeypatch):
    monkeypatch.setattr("corrow.query._from_runs_end", lambda report: report)
    before = db.open_run(1).append(events(pairs=3), until=T0 + HOUR)
    after = db.trim(1, T0 + 25 * MS)
    assert after.watermark - after.final_until(**SEARCH) == before.watermark - before.final_until(**SEARCH)


def watching(cluster, dataset, tmp_path, *options, search=SEARCH):
    (tmp_path / "search.json").write_text(json.dumps(search))
    return subprocess.Popen(
        [sys.executable, "-m", "corrow", "--dataset", dataset, "watch", tmp_path / "search.json", *options],
        env=os.environ | {"CORROW_CONFIG": str(cluster.config)},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        preexec_fn=partial(signal.signal, signal.SIGINT, signal.SIG_DFL),  # A background job ignores it.
    )


def test_the_command_prints_pairs_and_where_to_resume(cluster, db, dataset, tmp_path):
    run = db.open_run(1)
    with watching(cluster, dataset, tmp_path) as command:
        assert "watching from" in command.stderr.readline()
        append(run, events(pairs=2), 0, 6)
        assert [json.loads(command.stdout.readline())["delayed_event"] for _ in range(2)] == [1, 4]
        command.send_signal(signal.SIGINT)
        assert "to resume, give --since" in command.stderr.read()


def test_the_command_resumes_with_values_that_came_after_its_stop(cluster, db, dataset, tmp_path):
    mine, run, rows = cluster.connect(f"{dataset}.psd"), db.open_run(1), events(pairs=3)

    def score(event, snapshot):
        mine.add_columns({"run": [1], "event": [event], "psd": [1.0]}, of=snapshot)

    def first_pair(since):
        search = SEARCH | {"prompt": "psd > 0.5", "friends": [mine.dataset]}
        with watching(cluster, dataset, tmp_path, "--since", since, search=search) as command:
            event = json.loads(command.stdout.readline())["prompt_event"]
            command.send_signal(signal.SIGINT)
            return event, command.stderr.read().partition("--since")[2].split()[0]

    score(0, snapshot := append(run, rows, 0, 6))
    event, since = first_pair(iso(T0))
    score(3, snapshot)
    score(6, append(run, rows, 6, 9))
    assert (event, first_pair(since)[0]) == (0, 3)


@pytest.mark.parametrize("step", ["time = time + 25 ms", "time = time - 25 ms", "energy = energy * 1.01"])
def test_the_newest_run_comes_again_only_if_its_times_have_moved(db, step, recwarn):
    db.load(events(pairs=9))
    watch = db.watch(since=0, **SEARCH)
    given = prompts([next(watch)])
    db.reprocess(events(pairs=9), set=[step])
    db.load(events(2, pairs=1))
    has_moved = step.startswith("time")
    assert prompts([next(watch)]) == given * has_moved + [0]
    assert (
        any("00:00:00.000000123Z. The pairs from there on are void" in str(each.message) for each in recwarn)
        == has_moved
    )


@pytest.mark.filterwarnings("error:.*are void")
@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize("step", ["time = time + 25 ms", "energy = energy * 1.01"])
def test_after_an_expiry_the_newest_run_never_comes_again(db, step, resumes):
    rows, run = events(pairs=9), db.open_run(1)
    watch = db.watch(**SEARCH)
    for first in 0, 9:
        append(run, rows, first, first + 9)
        assert prompts([next(watch)]) == [first, first + 3, first + 6]
    append(run, rows, 18, 27)
    run.close()
    db.reprocess(rows, set=[step])
    db.expire(0, yes=True)
    if resumes:
        watch = db.watch(watch.since.to_text(), **SEARCH)
    if step.startswith("time"):
        with pytest.raises(corrow.ConflictError, match="has expired"):
            next(watch)
    else:
        assert prompts([next(watch)]) == [18, 21, 24]


def test_the_command_repeats_no_pair_if_stopped_while_it_prints(cluster, db, dataset, tmp_path):
    run, pairs = db.open_run(1), 2000  # More lines than a pipe holds.
    with watching(cluster, dataset, tmp_path) as command:
        assert "watching from" in command.stderr.readline()
        snapshot = append(run, events(pairs=pairs), 0, 3 * pairs)
        lines = [command.stdout.readline()]
        command.send_signal(signal.SIGTERM)
        lines += command.stdout.readlines()
        since = int(command.stderr.read().partition("--since")[2].split(",")[0])
    assert command.returncode == 130
    assert len(lines) + snapshot.count(**SEARCH, times=[[since, T0 + 9 * HOUR]]) == pairs


def test_a_look_that_finds_further_appends_asks_no_voter(make_cluster):
    cluster, rows = make_cluster(), events(pairs=9)
    db = cluster.connect().through(0)
    run = db.open_run(1)
    append(run, rows, 0, 9)
    seen = db.snapshot().id
    append(run, rows, 9, 19)
    latest = db.snapshot().id
    for node in cluster.nodes[1:]:
        node.kill()
    assert db.read("snapshot", after=seen)["id"] == latest
    with pytest.raises(corrow.InputError, match="'after' must be"):
        db.read("snapshot", after="yesterday")
    with pytest.raises(corrow.RetryableError):
        cluster.connect(timeout=1).through(0).read("snapshot", after=latest)


def test_a_watch_keeps_the_files_that_it_began_with(db, tmp_path):
    def write(is_later):
        ahead, scale, last = ("10 s", 0, 0) if is_later else ("1 ms", 1, 9)
        files = {
            "vetoes.toml": f'[[vetoes]]\nevents = "energy > 50"\nwindow = ["prompt", "prompt + {ahead}"]\n',
            "scale.csv": f"run,scale\n1,{scale}\n",
            "good.txt": f"0-{last}\n",
            "quality.toml": f"[[off]]\nruns = [{scale + 1}]\n",
        }
        for name, text in files.items():
            (tmp_path / name).write_text(text)

    write(is_later=False)
    rows, run = events(pairs=6), db.open_run(1)
    append(run, rows, 0, 9)
    search = SEARCH | {"prompt": "energy * scale > 3", "tables": {"scale": tmp_path / "scale.csv"}}
    search |= {"include": [tmp_path / "vetoes.toml"], "good_runs": tmp_path / "good.txt"}
    watch = db.watch(**search, quality=tmp_path / "quality.toml")
    write(is_later=True)
    append(run, rows, 9, 18)
    result = next(watch)
    assert prompts([result]) == [9, 12, 15]
    assert result.search["vetoes"][0]["window"][1] == "prompt + 1 ms"


def test_a_watch_does_not_lag_by_an_outage_before_it(db):
    rows = events(pairs=6).drop_columns("run")
    db.open_run(1).append(rows[:1], until=T0 + 1)
    with db.open_run(1) as run:
        run.append(None, until=T0 + 30 * MS)
    watch = db.watch(**SEARCH)
    snapshot = append(db.open_run(2), rows, 9, 18)
    result = next(watch)
    assert (prompts([result]), result.final_until) == ([9, 12, 15], snapshot.final_until(**SEARCH))
