"""Episodes in which a node is held, and the check of what the status says meanwhile."""

import time

from tests.waiting import eventually

from .checker import DURABLE, Violation
from .machines import SETTINGS, wait_for_redundancy


def look(workload, db, held, most):
    with workload.record.call("while_held", node=held.id, most=most) as answer:
        status = eventually(lambda: (now := db.status(counters=False)).get("redundancy") and now)
        answer |= {"hold": status["hold"], "tolerates": status["redundancy"]["tolerates"]}
        answer |= {key: status["nodes"][held.id][key] for key in ["state", "volumes"]}
    return answer


def run_episode(machines, workload, rng, destroys):
    """It stays away for longer than a repair would wait. If it `destroys` that machine and then another, the
    hold must end by itself, and the rest must regain full redundancy."""
    with machines.cluster.connect(timeout=workload.patience) as db:
        nodes = eventually(lambda: db.status(counters=False).get("nodes"))
        held = machines[rng.choice([node["id"] for node in nodes if node["volumes"]])]
        most = 3 if len(machines) >= 12 else 2  # The failures that a sound cluster tolerates.
        with workload.record.call("hold", node=held.id):
            db.hold(held.id, "30 min")
        workload.note("fault", kind="held_reboot", node=held.id)
        machines.cut_power([held])
        eventually(lambda: look(workload, db, held, most)["state"] == "down", workload.patience)
        time.sleep(3 * SETTINGS["repair_delay_seconds"])
        look(workload, db, held, most)
        gone = [held, rng.choice([each for each in machines if each is not held])] if destroys else []
        for machine in gone:
            workload.note("fault", kind="destroy", node=machine.id)
            machine.node.wipe()
        if gone:
            rest = [machine.id for machine in machines if machine not in gone]
            wait_for_redundancy(machines.cluster, rest, workload.patience)
        workload.note("mend")
        for machine in machines:
            machine.start()
        machines.recover(workload.patience)
        db.hold(held.id, undo=True)
    workload.note("calm")


def violations(record, _):
    """A held node keeps its volumes, and counts as one failure."""
    for call in record.answered("while_held"):
        seen, most = call["answer"], call["request"]["most"]
        if seen["hold"] and seen["state"] == "down" and (not seen["volumes"] or seen["tolerates"] >= most):
            yield Violation(DURABLE, call, f"the held node was repaired, or is not counted: {seen}")
