"""Reading the nodes' counters."""

from tests.waiting import eventually


def by_node(db, name):
    """A status has no counters for a node that takes over a second, so this waits for one that has all."""

    def read():
        nodes = db.status()["nodes"]
        return all(node["counters"] for node in nodes) and nodes

    return {node["id"]: node["counters"].get(name, 0) for node in eventually(read)}


def total(db, name):
    return sum(by_node(db, name).values())
