"""The client installs with pip, with no compiler or registry, and does the main job outside the checkout."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from tests.client.samples import SEARCH_TOML, events

ROOT = Path(__file__).resolve().parents[2]
OFFLINE = ["--quiet", "--no-index", "--no-build-isolation", "--disable-pip-version-check"]


@pytest.mark.parametrize("origin", ["wheel", "git"])
def test_the_installed_client_does_the_main_job(cluster, dataset, tmp_path, origin):
    environment = {
        name: value for name, value in os.environ.items() if not name.startswith(("PYTHONPATH", "GIT_"))
    }
    environment["CORROW_CONFIG"] = str(cluster.config)

    def run(*command, cwd=tmp_path):
        return subprocess.run(
            command, cwd=cwd, env=environment, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    # A copy of the working tree, so that the test sees what is not committed yet and leaves nothing behind.
    source = tmp_path / "source"
    shutil.copytree(ROOT / "python", source / "python", ignore=shutil.ignore_patterns("__pycache__"))
    shutil.copy(ROOT / "pyproject.toml", source)
    run(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
    python, command = tmp_path / "venv/bin/python", tmp_path / "venv/bin/corrow"
    if origin == "wheel":
        run(python, "-m", "pip", "wheel", *OFFLINE, "--no-deps", source)
        (wheel,) = tmp_path.glob("corrow-*-py3-none-any.whl")
        requirement = f"{wheel}[root,hdf5,plot]"
    else:
        for step in (["init"], ["add", "."], ["commit", "--no-gpg-sign", "--message", "Test"]):
            run("git", "-c", "user.name=test", "-c", "user.email=test@example.org", *step, cwd=source)
        requirement = f"corrow[all] @ git+{source.as_uri()}"
    run(python, "-m", "pip", "install", *OFFLINE, requirement)
    shutil.rmtree(source)

    assert run(python, "-c", "import corrow; print(corrow.__file__)").startswith(str(tmp_path / "venv"))
    pq.write_table(events(), tmp_path / "run.parquet")
    (tmp_path / "search.toml").write_text(SEARCH_TOML)
    run(command, "load", "run.parquet", "--dataset", dataset)
    run(command, "search", "search.toml", "-o", "pairs.parquet", "--dataset", dataset)
    run(command, "fetch", "pairs.parquet", "--around", "2 ms", "-o", "raw.parquet")
    assert pq.read_table(tmp_path / "raw.parquet")["raw"].equals(events()["raw"])


def test_a_missing_extra_says_what_to_install(tmp_path):
    (tmp_path / "a.root").touch()
    program = (
        "import sys; sys.modules['uproot'] = None; from corrow.sources import *;"
        "open_events('a.root', ReadOptions.of(()))"
    )
    done = subprocess.run([sys.executable, "-c", program], cwd=tmp_path, capture_output=True, text=True)
    assert "pip install 'corrow[root]'" in done.stderr


def test_the_command_starts_without_arrow():
    program = "import sys, corrow.cli, corrow.local; print('pyarrow' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", program], capture_output=True, text=True).stdout == "False\n"
