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


def in_sources(pattern):
    found = {
        name
        for path in ROOT.glob("src/**/*")
        if path.is_file()
        for name in re.findall(pattern, path.read_text())
    }
    assert found
    return found


def missing_from(page, names):
    text = (ROOT / page).read_text()
    return {name for name in names if not re.search(rf"`{name}\b", text)}


@pytest.mark.parametrize("page", ["README.md", "docs/tutorial.md"])
def test_the_snippets_run_as_written(page, tmp_path):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    try:
        subprocess.run(
            [sys.executable, Path(__file__).with_name("snippets.py"), ROOT / page], cwd=tmp_path, check=True
        )
    finally:
        LocalCluster(tmp_path / "cluster").down()
        shutil.rmtree(tmp_path / "cluster", ignore_errors=True)
    assert pq.read_metadata(tmp_path / "pairs.parquet").num_rows > 100
    assert (tmp_path / "pairs.png").exists() and (tmp_path / "raw.root").exists()


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_links_lead_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text().lower(), re.M)
            assert anchor in [re.sub(r"[^\w -]", "", each).replace(" ", "-") for each in headings], path


def test_every_counter_is_listed():
    assert not missing_from("docs/operations.md", in_sources(r'counters_?\["(\w+)"\]'))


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
