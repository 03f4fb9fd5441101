"""A failing `./dev test` ends with the tests that failed, and why."""

import subprocess
import sys
from pathlib import Path

from tools.failures import summary

FAILS = (
    "[ RUN      ] A.Sound\n[       OK ] A.Sound\n[ RUN      ] A.Wrong\nchatter\na.cc:3: Failure\n1 is not 2\n"
)
CRASHES = "[ RUN      ] B.Crashes\nits last words\n"


def test_the_summary_has_each_failed_test_and_its_assertion(tmp_path):
    (tmp_path / "test_two.py").write_text("def test_sound(): pass\ndef test_wrong(): assert 3 == 4\n")
    subprocess.run([sys.executable, "-m", "pytest", "--junitxml", "python.xml"], cwd=tmp_path)
    with (tmp_path / "CTestTestfile.cmake").open("w") as listed:
        for name, output, status in [("fails", FAILS, 1), ("crashes", CRASHES, 1), ("passes", "", 0)]:
            (tmp_path / name).write_text(output)
            print(f'add_test({name} sh -c "cat {name} && exit {status}")', file=listed)
    subprocess.run(["ctest"], cwd=tmp_path)

    reports = [tmp_path / name for name in ["python.xml", "Testing/Temporary/LastTest.log", "never-ran.xml"]]
    assert [line.strip() for line in summary(reports)] == [
        "FAILED test_two::test_wrong",
        "test_two.py:2: AssertionError",
        "assert 3 == 4",
        "FAILED fails: A.Wrong",
        "a.cc:3: Failure",
        "1 is not 2",
        "FAILED crashes: B.Crashes",
        "its last words",
    ]


CRASHES_A_NODE = """
import os, signal
from tests.conftest import *
from tests.waiting import eventually

def test_crashes(cluster):
    with cluster.nodes[1].log.open("a") as log:
        print("Check failed: its last words", file=log)
    os.kill(cluster.nodes[1].pid, signal.SIGABRT)
    eventually(lambda: not cluster.nodes[1].running)

def test_next(cluster):
    assert all(node.running for node in cluster.nodes)
"""


def test_a_nodes_crash_fails_only_its_own_test_which_quotes_the_log(tmp_path):
    (tmp_path / "conftest.py").write_text("from tests.conftest import pytest_runtest_call")
    (tmp_path / "test_two.py").write_text(CRASHES_A_NODE)
    options = [f"-opythonpath={Path(__file__).parents[2]}", "--junitxml=python.xml", "--basetemp=temporary"]
    subprocess.run([sys.executable, "-m", "pytest", *options], cwd=tmp_path)

    lines = [line.strip() for line in summary([tmp_path / "python.xml"])]
    assert [line for line in lines if line.startswith("FAILED")] == ["FAILED test_two::test_crashes"]
    assert lines[2:4] == [
        "Failed: nodes have crashed: {1: 'SIGABRT'}",
        "shared0/node-1: Check failed: its last words",
    ]
