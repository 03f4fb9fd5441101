"""Pauses the catalog's leader for longer than a lease, and counts the sound nodes that then seem down."""

import tempfile
import time

from corrow.local import LocalCluster

ROUNDS = 16


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster.up(folder, 5, {"down_after_seconds": 4}) as cluster,
    ):
        for _ in range(ROUNDS):
            leader = cluster.connect().status()["catalog"]["leader"]
            db = cluster.connect().through((leader + 1) % 5)
            cluster.nodes[leader].pause()
            time.sleep(6)
            cluster.nodes[leader].resume()
            down: set[int] = set()
            until = time.monotonic() + 3
            while time.monotonic() < until:
                down |= {node["id"] for node in db.status(counters=False)["nodes"] if node["state"] == "down"}
            print("sound nodes that seemed down:", len(down - {leader}), flush=True)
            cluster.wait_ready()


if __name__ == "__main__":
    main()
