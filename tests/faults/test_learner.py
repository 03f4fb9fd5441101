"""A learner never campaigns, so it goes on naming a leader that is dead."""

import os
import signal
import time

from tests.catalog import probes


def test_a_learner_does_not_hold_up_a_cold_start(make_cluster):
    cluster = make_cluster(7)
    probes.commit(cluster, "before")
    with cluster.connect() as db:
        leader = cluster.nodes[db.status(counters=False)["catalog"]["leader"]]
    learner, *others = (node for node in cluster.nodes if node is not leader)

    learner.kill()
    joins = learner.log.read_text().count("ordered to JOIN")
    learner.start()
    while learner.log.read_text().count("ordered to JOIN") == joins:
        time.sleep(0.005)
    os.kill(leader.pid, signal.SIGSTOP)  # Its member goes on leading, but nobody promotes the learner.
    time.sleep(3)
    assert f"node {learner.id} votes" not in leader.log.read_text()

    probes.kill(cluster, [leader.id, others[0].id, others[1].id])  # Half of the six voters.
    cluster.start()
    assert probes.committed(cluster) == {"before"}
    probes.wait_for_voters(cluster, range(7))
