"""The client installs with pip, with no compiler or registry, and does the main job outside the checkout."""

import os
import shutil
import subprocess
import sys
import tomllib
from importlib import metadata
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import tables
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from tests.client.samples import SEARCH, SEARCH_TOML, T0, events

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


def installed_with(requirements, extras=()):
    """The names of all the distributions that pip would install."""
    for needed in map(Requirement, requirements):
        if not needed.marker or any(needed.marker.evaluate({"extra": extra}) for extra in ["", *extras]):
            yield canonicalize_name(needed.name)
            yield from installed_with(metadata.requires(needed.name) or (), needed.extras)


USES_OF_EXTRA = {
    None: "result.save('a.csv'); repr(corrow.read_result('a.csv', db)); list(result.fetch('1 ms'))",
    "root": "result.to_awkward(); result.save('a.root'); result.save_records('b.root'); other.load('b.root');"
    "db.snapshot().save('c.root', 'histogram', axes={'of': 'dt', 'edges': [0, '1 ms']}, **search)",
    "hdf5": "db.load('events.h5')",
    "plot": "result.plot('a.png'); db.snapshot().histogram({'of': 'dt', 'edges': [0, '1 ms']}, **search)",
    "pandas": "result.to_pandas()",
    "files": "corrow.connect(config, raw_roots={'a': 'http://127.0.0.1:1'}).raw_roots.open('a')",
}


@pytest.mark.parametrize("extra", USES_OF_EXTRA)
def test_each_extra_brings_all_that_its_features_import(cluster, db, tmp_path, extra):
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    wanted = set(installed_with(project["dependencies"] + project["optional-dependencies"].get(extra, [])))
    hidden = [
        module
        for module, owners in metadata.packages_distributions().items()
        if wanted.isdisjoint(map(canonicalize_name, owners)) and module not in sys.stdlib_module_names
    ]
    assert "polars" in hidden
    db.load(events())
    with tables.open_file(tmp_path / "events.h5", "w") as file:
        file.create_table("/", "events", np.rec.fromrecords([(2, 0, T0 + 10**13)], names="run,event,time"))
    program = f"""
import sys
from importlib.machinery import PathFinder
find = PathFinder.find_spec
PathFinder.find_spec = lambda name, *rest: None if name in {hidden} else find(name, *rest)
import corrow.local
config, search = {str(cluster.config)!r}, {SEARCH}
db, other = (corrow.connect(config, {db.dataset!r} + suffix) for suffix in ('', '-other'))
result = db.snapshot().search(**search)
{USES_OF_EXTRA[extra]}
"""
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)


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
