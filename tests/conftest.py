"""Fixtures for every test that needs a cluster. Run them with `./dev run pytest`."""

import os
import shutil
import signal
import subprocess
import sys
import uuid
from contextlib import ExitStack, contextmanager

import pytest
from corrow.local import LocalCluster
from corrow.local.node import end_all

from tests.crashes import WATCHED, pytest_runtest_call  # noqa: F401


def pytest_configure(config):
    """Linux shares cores by session, so all workers together would get only as much as one node."""
    if hasattr(config, "workerinput"):
        os.setsid()


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """For `--dist loadgroup`. Tests with clusters of their own are the longest, so they go first and singly.

    The others go file by file, so that a file's fixtures are made once, and no shared cluster idles early on.
    """

    def goes_singly(item):
        scopes = {fixtures[-1].scope for fixtures in item._fixtureinfo.name2fixturedefs.values()}
        has_cluster = item.path.parent.name == "faults" or "make_cluster" in item.fixturenames
        return has_cluster and "module" not in scopes

    for item in items:
        if not goes_singly(item):
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}.{item.path.stem}"))
    items.sort(key=lambda item: (not item.get_closest_marker("early"), "cluster" in item.fixturenames))


@pytest.fixture(autouse=True)
def host_names(monkeypatch):
    """Stands in for the name server, which no test may ask."""
    addresses = {"localhost": "127.0.0.1"}
    monkeypatch.setattr("corrow.deploy.hosts.gethostbyname", lambda name: addresses.get(name, name))
    return addresses


@contextmanager
def running_cluster(folder, nodes, settings, disks=None):
    """Ends the nodes whatever happens. Their data is deleted, and their logs stay."""
    cluster = LocalCluster(folder)
    WATCHED.add(cluster)
    try:
        cluster.configure(nodes, settings, disks)
        cluster.start()
        yield cluster
    finally:
        WATCHED.remove(cluster)
        end_all(cluster.nodes, signal.SIGKILL)
        cluster.down()
        for node in cluster.nodes:
            shutil.rmtree(node.data, ignore_errors=True)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Five nodes that all tests share, so none may kill or pause them."""
    with running_cluster(tmp_path_factory.mktemp("shared"), 5, {}) as shared:
        yield shared


@pytest.fixture
def dataset():
    """The name of a dataset that no other test uses."""
    return f"test-{uuid.uuid4().hex[:12]}"


@pytest.fixture
def db(cluster, dataset):
    """A fresh dataset on the shared cluster."""
    with cluster.connect(dataset) as database:
        yield database


@pytest.fixture
def make_cluster(tmp_path_factory):
    """`make_cluster(nodes=5, disks=None, **settings)` starts a cluster that lasts for this test."""
    with ExitStack() as clusters:
        yield lambda nodes=5, disks=None, **settings: clusters.enter_context(
            running_cluster(tmp_path_factory.mktemp("cluster"), nodes, settings, disks)
        )


@pytest.fixture
def cli(cluster, dataset, tmp_path):
    """`cli("search", path, status=0)` runs the command in `tmp_path`, on the dataset of `db`."""

    def run(*arguments, status=0):
        done = subprocess.run(
            [sys.executable, "-m", "corrow", "--dataset", dataset, *map(str, arguments)],
            env=os.environ | {"CORROW_CONFIG": str(cluster.config)},
            cwd=tmp_path,
            capture_output=True,
            text=True,
        )
        assert done.returncode == status, done.stderr
        return done

    return run
