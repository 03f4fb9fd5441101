"""Looking at a cluster's catalog from outside. A user is the smallest commit: it touches nothing else."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from functools import partial
from unittest import mock

from corrow import RetryableError
from corrow.local.node import end_all, start_all

from tests.waiting import eventually


def _catalog_now(cluster):
    with cluster.connect() as db:
        return db.status(counters=False)["catalog"]


def status_with_leader(db, **options):
    """The first that names one. A status waits 1.5 s for the catalog, and a busy disk can take longer."""
    return eventually(lambda: (status := db.status(**options))["catalog"]["leader"] is not None and status)


def catalog(cluster):
    with cluster.connect() as db:
        return status_with_leader(db, counters=False)["catalog"]


def wait_for(cluster, holds):
    """Returns the catalog's status, once `holds` accepts it."""
    deadline = time.monotonic() + 90
    while not holds(status := _catalog_now(cluster)):
        assert time.monotonic() < deadline, status
        time.sleep(0.1)
    return status


def wait_for_voters(cluster, voters):
    wait_for(cluster, lambda status: status["voters"] == list(voters))


def wait_for_obstacle(cluster, text):
    wait_for(cluster, lambda status: text in status.get("waiting", ""))


def commit(cluster, name):
    with cluster.connect() as db:
        db.add_user(name)


def committed(cluster):
    with cluster.connect() as db:
        return set(db.users()) - {"admin"}


def refuses_to_answer(cluster, seconds):
    with cluster.connect(timeout=seconds) as db:
        try:
            db.users()
        except RetryableError:
            return True
    return False


def kill(cluster, ids=None):
    """All at once, as in a power cut."""
    end_all(cluster.nodes if ids is None else [cluster.nodes[k] for k in ids], signal.SIGKILL)


def start(cluster, ids):
    start_all(cluster.nodes[k] for k in ids)


def unlist(cluster, ids):
    listing = cluster.folder / "nodes.toml"  # Each node has a hard link to it.
    listing.write_text(f"unlisted = {list(ids)}\n{listing.read_text()}")


def start_with_a_useless_member(node, folder):
    """Its member runs and never votes, as on a disk whose syncs outlast an election.

    It makes the file `started` in `folder`, and `signalled` if it gets SIGTERM.
    """
    (folder / "etcd").write_text(
        f"#!/bin/sh\ntrap ': > {folder}/signalled' TERM\n: > {folder}/started\n"
        f"while :; do {shutil.which('sleep')} 0.1; done\n"
    )
    (folder / "etcd").chmod(0o755)
    spawn = partial(subprocess.Popen, env=os.environ | {"PATH": f"{folder}:{os.environ['PATH']}"})
    with mock.patch("corrow.local.node.subprocess", Popen=spawn, DEVNULL=subprocess.DEVNULL):
        node.start()


def keep_disk(node):
    node.pause()
    subprocess.run(["cp", "-a", "--sparse=always", node.data, node.folder / "old"], check=True)
    node.resume()


def put_back_disk(node):
    shutil.rmtree(node.data)
    (node.folder / "old").rename(node.data)


def memos(cluster):
    return [path for node in cluster.nodes for path in node.data.rglob("memo")]


def wait_for_memos(cluster):
    """Until four nodes keep a memo of all that has happened so far."""
    with cluster.connect() as db:
        db.add_user("landmark")
        db.remove_user("landmark")
    eventually(lambda: sum(b"landmark" in path.read_bytes() for path in memos(cluster)) >= 4)


def command(cluster, *arguments, status=0):
    done = subprocess.run(
        [sys.executable, "-m", "corrow", "--config", cluster.config, "catalog", *map(str, arguments)],
        capture_output=True,
        text=True,
    )
    assert done.returncode == status, done.stderr
    return done.stderr


def doubts_in(review):
    """The lines that say more than what each dataset will be."""
    outcome = "dataset '.*' (is as of snapshot .*|does not exist)|users, drains and write-offs .*"
    return [line for line in review if not re.fullmatch(outcome, line)]


def has_agreed(db, may_doubt=lambda doubt: False):
    """Agrees to the review, but not to its users or files. True once the recovery has ended."""
    restore = db.status(counters=False).get("restore")
    review = restore["recovery"]["doubts"] if restore and restore["recovery"] else []
    if review and all(map(may_doubt, doubts_in(review))):
        db.action("agree_to_restore", id=restore["id"], doubts=review)
    return restore and not restore["recovery"]


def agree(cluster, seconds=90):
    """To a restore that has no doubt."""
    with cluster.connect() as db:
        eventually(lambda: has_agreed(db), seconds)


def etcdctl(cluster, node, *arguments, keys_of=None):
    port = tomllib.loads((cluster.folder / "nodes.toml").read_text())["node"][node]["etcd_client_port"]
    keys = (keys_of or cluster.nodes[node]).folder
    flags = [f"--cacert={keys}/authority.pem", f"--cert={keys}/node.pem", f"--key={keys}/node.key"]
    return subprocess.run(
        ["etcdctl", f"--endpoints=https://127.0.0.1:{port}", *flags, *arguments],
        capture_output=True,
        text=True,
    )


def hold_elections(cluster, among, count):
    """Passes the lead around, as stalls would."""

    def state(node):
        (answer,) = json.loads(
            eventually(lambda: etcdctl(cluster, node, "endpoint", "status", "-wjson").stdout)
        )
        return answer["Status"]

    last = state(among[0])["raftTerm"] + count
    members = [f"{state(node)['header']['member_id']:x}" for node in among]

    def reaches_the_last():
        for node, heir in zip(among, members[1:] + members[:1], strict=True):
            etcdctl(cluster, node, "move-leader", heir)
        return state(among[0])["raftTerm"] >= last

    eventually(reaches_the_last)


def erase_catalog(node):
    shutil.rmtree(node.data / "etcd")
