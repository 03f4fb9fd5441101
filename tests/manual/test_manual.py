"""The manual is true: its snippets run, its links lead somewhere, and its lists are complete."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from corrow.local import LocalCluster

ROOT = Path(__file__).parents[2]
PAGES = [
    *(ROOT / name for name in ("README.md", "CHANGELOG.md", "examples/README.md")),
    *sorted(ROOT.glob("docs/**/*.md")),
]


def follow(page, folder):
    subprocess.run(
        [sys.executable, Path(__file__).with_name("snippets.py"), ROOT / page], cwd=folder, check=True
    )


def in_sources(pattern, folder=ROOT / "src"):
    found = {
        name for path in folder.rglob("*") if path.is_file() for name in re.findall(pattern, path.read_text())
    }
    assert found
    return found


def missing_from(page, names):
    text = (ROOT / page).read_text()
    return {name for name in names if not re.search(rf"`{name}\b", text)}


@pytest.mark.parametrize("page", ["README.md", "docs/tutorial.md", "docs/recipes.md", "docs/friends.md"])
def test_the_snippets_run_as_written(page, tmp_path):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    try:
        follow(page, tmp_path)
    finally:
        LocalCluster(tmp_path / "cluster").down()
        shutil.rmtree(tmp_path / "cluster", ignore_errors=True)
    assert pq.read_metadata(tmp_path / "pairs.parquet").num_rows > 100
    made = {"docs/recipes.md": ["raw-all.root", "raw-mine.root"], "docs/friends.md": []}
    for name in made.get(page, ["pairs.png", "raw.root"]):
        assert (tmp_path / name).exists()


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_links_lead_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text().lower(), re.M)
            assert anchor in [re.sub(r"[^\w -]", "", each).replace(" ", "-") for each in headings], path


def test_the_generators_commands_work_beside_the_tutorials_runs(tmp_path):
    with LocalCluster.up(tmp_path / "cluster", nodes=5) as cluster:
        subprocess.run(["corrow-sim", "--run-seconds", "100", "--config", cluster.config], check=True)
        follow("docs/detector.md", tmp_path)
        assert cluster.connect("sim").snapshot().runs == {1: 1, 2: 1, 3: 2, 4: 1, 5: 1, 6: 1}
    shutil.rmtree(tmp_path)


def test_each_folder_includes_only_what_the_architecture_puts_above_it():
    allowed = {}
    table = re.findall(r"^\| (`.*?) \|.*\|(.*)\|$", (ROOT / "docs/architecture.md").read_text(), re.M)
    for folders, uses in table:
        reached = {"base"}.union(*(allowed[used] for used in re.findall(r"\w+", uses)))
        allowed |= {folder: reached | {folder} for folder in re.findall(r"\w+", folders)}
    for folder in (ROOT / "src").iterdir():
        assert in_sources(r'#include "(\w+)/', folder) <= allowed[folder.name], folder.name


def test_every_benchmark_is_listed():
    usage = subprocess.check_output([sys.executable, "-m", "bench", "--help"], cwd=ROOT, text=True)
    names = re.findall(r"^    ([a-z-]+)", usage, re.M)
    assert names and not missing_from("docs/benchmarks.md", names)


def test_every_counter_has_its_meaning_in_the_metrics():
    explained = re.findall(r'\{"(\w+)",', (ROOT / "src/corrowd/metric_names.h").read_text())
    assert in_sources(r'counters_?\["(\w+)"\]') <= {*explained, "cpu_microseconds"}  # As cpu_seconds.


def test_every_operation_is_listed():
    names = in_sources(r'(?:\.(?:actions|uploads|downloads)\[| action\()"(\w+)"')
    assert not missing_from("docs/protocol.md", names)


def test_every_setting_is_listed():
    names = re.findall(r'\{"(\w+)", ', (ROOT / "src/corrowd/settings.cc").read_text())
    assert names and not missing_from("docs/configuration.md", names)


def test_every_command_is_listed():
    usage = subprocess.run(["corrow", "--help"], check=True, capture_output=True, text=True).stdout
    names = re.findall(r"^    ([a-z-]+)", usage, re.M)
    assert names and not missing_from("docs/cli.md", [f"(corrow )?{name}" for name in names])
