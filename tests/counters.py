"""Reading the nodes' counters."""

from tests.waiting import eventually

LATE_COUNTERS = {"runs_merged", "rows_loaded", "rows_converted"}  # Shown from their first use.


def by_node(db, name):
    """A status has no counters for a node that takes over a second, so this waits for one that has all."""

    def read():
        nodes = db.status()["nodes"]
        return all(node["counters"] for node in nodes) and nodes

    counters = {node["id"]: node["counters"] for node in eventually(read)}
    assert name in LATE_COUNTERS or all(name in each for each in counters.values())
    return {node: each.get(name, 0) for node, each in counters.items()}


def total(db, name):
    return sum(by_node(db, name).values())
