"""Two processes that both take themselves for one node."""

import shutil
import tomllib

from corrow.local.node import LocalNode
from corrow.text_files import write_toml

from tests.waiting import eventually


def test_a_replaced_process_that_wakes_up_exits_for_good(make_cluster):
    cluster = make_cluster(5)
    old = cluster.nodes[4]
    with cluster.connect() as db, db.through(0) as steady:
        for run in range(10):
            steady.load({"time": [run], "run": [run], "event": [0]}, set="time = time * 1 ns")
        old.pause()
        folder = cluster.folder / "successor"
        shutil.copytree(old.folder, folder, ignore=shutil.ignore_patterns("data", "log", "pid"))
        config = tomllib.loads((folder / "node.toml").read_text())
        write_toml(folder / "node.toml", config | {"listen": "127.0.0.2"})  # The old one still has its ports.
        successor = LocalNode(old.id, folder, old.address)
        successor.start()
        try:
            eventually(lambda: "serving" in successor.log.read_text())
            old.resume()
            eventually(lambda: not old.running)
            assert old.exit_status == 2
            assert "another process has taken over" in old.log.read_text()
            assert successor.running
            assert steady.snapshot().count() == 10
        finally:
            successor.wipe()
