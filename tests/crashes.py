"""A pytest plugin. A node's crash fails the test, and each failure quotes the logs, which CI deletes."""

import re
import signal
import time

import pytest
from corrow.local.node import start_all

WATCHED = set()  # Clusters.
_CRASHES = {-signal.SIGABRT, -signal.SIGBUS, -signal.SIGFPE, -signal.SIGILL, -signal.SIGSEGV}
_GRAVE = re.compile(r"Check failed|API misuse|terminate called|what\(\)|Z critical |panic:|fatal error:")
_MOST_LINES = 8
_MOST_COLUMNS = 220


def last_words(folder, since):
    """Of each node under `folder` that has written since then. The gravest go first, then the latest."""
    found = []
    for log in [*folder.glob("*/node-*/log"), *folder.glob("*/*/node-*/log")]:
        if log == log.resolve() and (written := log.stat().st_mtime) >= since:  # pytest links to the latest.
            lines = log.read_text(errors="replace").splitlines()
            grave = [*filter(_GRAVE.search, lines)][-2:]
            name = log.parent.relative_to(folder)
            found += [(not grave, -written, f"{name}: {line}") for line in grave or lines[-1:]]
    return [line[:_MOST_COLUMNS] for *_, line in sorted(found)[:_MOST_LINES]]


def _crashed():
    return [node for cluster in WATCHED for node in cluster.nodes if node.exit_status in _CRASHES]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    began = time.time() - 1  # A file's clock is coarse.
    try:
        yield
        if crashed := {node.id: signal.Signals(-node.exit_status).name for node in _crashed()}:
            pytest.fail(f"nodes have crashed: {crashed}")
    except BaseException as error:
        for line in last_words(item.config._tmp_path_factory.getbasetemp(), began):
            error.add_note(line)
        raise
    finally:
        start_all(_crashed())  # Or each later test on a shared cluster would wait a minute, and fail too.
