"""The program corrow-sim, and the demo and benchmarks that stand on it."""

import re
import subprocess
import sys
from dataclasses import replace
from itertools import pairwise

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from bench.harness.answers import check_records
from bench.harness.detector import SECOND, Detector
from bench.harness.searches import CHECKOUT
from tests.counters import by_node

DETECTOR = Detector(seed=3, run_seconds=3, gap_seconds=1, raw_bytes=101)


def test_files_hold_the_same_events_whichever_range_is_made(tmp_path):
    files = DETECTOR.write(tmp_path, range(1, 4))
    assert sorted(tmp_path.iterdir()) == files
    in_file, alone = pq.read_table(files[1]), DETECTOR.events(range(2, 3))
    assert in_file.select(["time", "event", "raw"]).equals(alone.select(["time", "event", "raw"]))


def test_loads_and_reprocesses_runs_with_their_records_and_recorded_time(cluster, db):
    DETECTOR.load(cluster.config, range(1, 3), db.dataset)
    DETECTOR.load(cluster.config, range(2, 3), db.dataset)
    replace(DETECTOR, calibration=2, raw_bytes=0).load(
        cluster.config, range(2, 3), db.dataset, reprocess=True
    )
    assert db.snapshot().runs == {1: 1, 2: 2}
    assert db.runs()[1]["recorded"] == [[DETECTOR.start(2), DETECTOR.start(2) + 2 * SECOND]]
    events = db.snapshot().search().table
    size = check_records(
        db.fetch(events["prompt_address"]), events["prompt_run"], events["prompt_event"], DETECTOR
    )
    assert size == pa.compute.sum(pa.compute.binary_length(DETECTOR.events(range(1, 3))["raw"])).as_py()


def test_only_planted_events_may_have_records(cluster, db):
    sparse, runs = replace(DETECTOR, reactor_per_day=1e6, raw_only_planted=True), range(1, 2)
    sparse.load(cluster.config, runs, db.dataset)
    events = db.snapshot().search().table
    kept = events.filter(events["prompt_address"].is_valid())
    truth = sparse.truth(runs, bi_po=False)
    planted = sorted([*truth["prompt_time"].to_pylist(), *truth["delayed_time"].to_pylist()])
    assert kept["prompt_time"].to_pylist() == planted
    assert 0 < len(kept) < len(events)
    check_records(db.fetch(kept["prompt_address"]), kept["prompt_run"], kept["prompt_event"], sparse)


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ([], "--parquet"),
        (["--stream", "--runs=0"], "--runs"),
        (["--stream", "--gap-seconds=4000"], "--gap-seconds"),
        (["--config=missing.toml"], "missing.toml"),
    ],
)
def test_bad_options_are_named(arguments, cause, tmp_path):
    done = subprocess.run(["corrow-sim", *arguments], cwd=tmp_path, capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (2, "")
    assert cause in done.stderr


def test_a_conflict_is_reported_and_not_retried(cluster, db):
    DETECTOR.load(cluster.config, range(1, 2), db.dataset)
    command = ["corrow-sim", f"--config={cluster.config}", f"--dataset={db.dataset}", "--run-seconds=3"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 2
    assert "run 1" in done.stderr and "next node" not in done.stderr


def test_runs_that_share_an_upload_leave_no_gap_in_the_recorded_time(cluster, db):
    options = ["--run-seconds=3", "--runs=5", "--runs-per-upload=3"]
    subprocess.run(
        ["corrow-sim", f"--config={cluster.config}", f"--dataset={db.dataset}", *options], check=True
    )
    spans = [span for run in db.runs() for span in run["recorded"]]
    assert (len(spans), spans[0][0], spans[-1][1]) == (5, DETECTOR.start(1), DETECTOR.start(6))
    assert all(before[1] == after[0] for before, after in pairwise(spans))


def test_uploads_go_to_the_gateway_that_is_named(make_cluster):
    cluster = make_cluster()
    command = ["corrow-sim", f"--config={cluster.config}", "--run-seconds=3", "--runs=4"]
    subprocess.run([*command, f"--gateway={cluster.nodes[2].address}"], check=True)
    assert [node for node, rows in by_node(cluster.connect(), "rows_loaded").items() if rows] == [2]
    done = subprocess.run([*command, "--gateway=elsewhere"], capture_output=True, text=True)
    assert done.returncode == 2 and "lists no node elsewhere" in done.stderr


def test_a_load_goes_round_dead_nodes(make_cluster):
    cluster = make_cluster()
    for node in cluster.nodes[:2]:
        node.kill()
    DETECTOR.load(cluster.config, range(1, 6))
    assert cluster.connect().snapshot().count() == len(DETECTOR.events(range(1, 6)))


def output_of(module, options=""):
    return subprocess.check_output([sys.executable, "-m", module, *options.split()], cwd=CHECKOUT, text=True)


def test_the_demo_verifies_its_answer():
    assert "Verified" in output_of("bench.demo").splitlines()[-1]


def test_the_baseline_command_ends_in_one_figure():
    output = output_of("bench", "search --alone --searches vetoed standard --entries 4e6 --turns 1 --nodes 5")
    assert re.fullmatch(r"[\d.]+ ms", output.splitlines()[-1])


def test_the_traffic_benchmark_checks_answers_on_any_cluster(cluster, dataset):
    Detector(seed=4, run_seconds=300, raw_bytes=16).load(cluster.config, range(1, 4), dataset)
    history = f"--config {cluster.config} --dataset {dataset} --seed 4 --run-seconds 300 --entries 9e5"
    load = "--rate 20 --seconds 2 --phases 1 --users 4 --processes 1 --live-raw-bytes 100"
    assert re.search(r"\d+ right .* 0 refused", output_of("bench", f"traffic {history} {load}"))
