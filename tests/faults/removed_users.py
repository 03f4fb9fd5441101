"""A client that adds and removes users, and tries their tokens on single nodes, before and long after."""

import itertools
from contextlib import suppress

import corrow
from corrow.database import Database

TIMEOUT = 0.5


def ask(workload, name, node, db):
    """Asks for `latest`, so that a node which answers has heard of every earlier removal."""
    with suppress(corrow.Error), workload.record.call("use_token", name=name, node=node):
        db.snapshot()


def come_and_go(workload, rng):
    admin, removed = workload.connect(workload.patience), []

    def through_some_node(config):
        node = int(rng.integers(len(config.nodes)))
        return node, Database(config, workload.dataset, TIMEOUT).through(node)

    for number in itertools.count():
        if workload.stopping.wait(0.2):
            return
        name = f"{workload.dataset}-{number}"
        with workload.record.call("add_user", name=name):
            config = admin.add_user(name)
        removed.append((name, config))
        old_name, old_config = removed[rng.integers(len(removed))]
        uses = [(name, *through_some_node(config)), (name, *through_some_node(config))]
        for use in uses:
            ask(workload, *use)
        with workload.record.call("remove_user", name=name):
            admin.remove_user(name)
        uses.append((old_name, *through_some_node(old_config)))
        for use in uses * 2:
            ask(workload, *use)
        for *_, db in uses:
            db.close()
