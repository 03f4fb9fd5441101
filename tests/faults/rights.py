"""An administrator who keeps changing rights, users who try them through single nodes, and the check.

`try_right` answers whether the user got through.
"""

import threading
from contextlib import suppress

import corrow
import numpy as np
import pyarrow as pa
from corrow.database import Database

from . import owners
from .checker import ACCESS, Violation

USERS, TIMEOUT = ["ana", "bob"], 1


class Blind:
    """A dataset that is restricted before its first write, with a friend and a published result."""

    def __init__(self, workload):
        self.workload, self.name = workload, f"{workload.dataset}-blind"
        self.admin = corrow.connect(workload.config, self.name, timeout=workload.patience)
        with workload.record.call("make_blind"):
            self.configs = {user: self.admin.add_user(self.account(user)) for user in USERS}
            self.grant("read", USERS[:1])
            self.grant("write", [])
            self.snapshot = self.admin.load(owners.run_of(1, 1, 1))
            friend = corrow.connect(workload.config, f"{self.name}.psd", timeout=workload.patience)
            friend.add_columns(pa.table({"run": [1], "event": [0], "psd": [0.5]}), of=self.snapshot)
            result = self.snapshot.search()
            self.addresses = result.table["prompt_address"][:3]
            self.admin.publish(f"{self.name}.ibd", result)

    def account(self, user):
        return f"{self.workload.dataset}-{user}"

    def grant(self, right, users):
        """None lets everyone read."""
        with self.workload.record.call("grant", right=right, users=USERS if users is None else users):
            if right == "read":
                self.admin.restrict(users and [*map(self.account, users)])
            else:
                self.admin.set_user(self.account("bob"), write=[self.account("bob")] if users else None)

    def ways(self, db):
        """`db` is of another dataset."""
        held = corrow.Snapshot(db._for_dataset(self.name), {"id": self.snapshot.id, "watermark": 0})
        own = db._for_dataset(self.account("bob"))
        return {
            "count": held.count,
            "latest": held.db.snapshot,
            "log": held.db.log,
            "friend": db._for_dataset(f"{self.name}.psd").runs,
            "address": lambda: list(db.fetch(self.addresses)),
            "result": lambda: corrow.read_result(f"corrow://{self.name}.ibd@1", db),
            "datasets": lambda: self.name in str(db.datasets()),
            "published": lambda: self.name in str(db.published()),
            "write": lambda: own.load(owners.run_of(1, 1, 1), dry_run=True),
        }

    def probe(self, rng):
        """Half of the tries go to a node that has a fault, since that may not have heard of a change."""
        nodes = range(len(self.admin.gateways))
        dbs = {
            (user, node): Database(config, self.workload.dataset, TIMEOUT).through(node)
            for user, config in self.configs.items()
            for node in nodes
        }
        while not self.workload.stopping.wait(0.1):
            node = int(rng.choice((rng.random() < 0.5 and self.workload.struck) or nodes))
            db = dbs[user := str(rng.choice(USERS)), node]
            way = str(rng.choice([*(ways := self.ways(db))]))
            request = {"right": "write" if way == "write" else "read", "user": user, "node": node, "way": way}
            with suppress(corrow.Error), self.workload.record.call("try_right", **request) as answer:
                try:
                    answer["allowed"] = bool(ways[way]())
                except corrow.DeniedError as error:
                    answer |= {"allowed": False, "why": str(error)}


def change(workload, rng):
    blind = Blind(workload)
    probes = [threading.Thread(target=blind.probe, args=[np.random.default_rng(s)]) for s in rng.spawn(3)]
    for probe in probes:
        probe.start()
    while not workload.stopping.wait(0.7):
        if rng.random() < 0.25:
            blind.grant("write", [[], ["bob"]][rng.integers(2)])
        else:
            blind.grant("read", [["ana"], ["bob"], USERS, None][rng.integers(4)])
    for probe in probes:
        probe.join()


CLIENTS = [change]


def violations(record, _):
    """A try goes by the last change that had returned before it, or by one that was under way meanwhile."""
    grants = record.sent("grant")
    for call in record.answered("try_right"):
        request, possible = call["request"], set()
        for grant in grants:
            if grant["request"]["right"] == request["right"] and grant["start"] < call["end"]:
                if "answer" in grant and grant["end"] < call["start"]:
                    possible.clear()
                possible.add(request["user"] in grant["request"]["users"])
        if call["answer"]["allowed"] not in possible:
            yield Violation(ACCESS, call, f"{request} got {call['answer']}")
