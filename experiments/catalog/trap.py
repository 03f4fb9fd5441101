"""Shows plain etcd losing an acknowledged write, with no Corrow involved.

    ./dev run python -m experiments.catalog.trap DIR [TRIES]

The write is on four of seven members. After a power cut two of those return on old disks, beside the three
that missed it; the other two start last. tests/catalog/test_cold_start.py puts Corrow through the same.
"""

import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from corrow.local import ports


class Members:
    def __init__(self, folder, first_ports):
        self.folder, self.processes = folder, {}
        self.clients = [f"http://{ports.LOOPBACK}:{port}" for port in first_ports]
        self.peers = [f"http://{ports.LOOPBACK}:{port + 1}" for port in first_ports]

    def start(self, ids):
        everyone = ",".join(f"{k}={peer}" for k, peer in enumerate(self.peers))
        for k in ids:
            flags = {
                "name": k,
                "data-dir": self.folder / str(k),
                "initial-cluster": everyone,
                "listen-peer-urls": self.peers[k],
                "initial-advertise-peer-urls": self.peers[k],
                "listen-client-urls": self.clients[k],
                "advertise-client-urls": self.clients[k],
            }
            command = ["etcd", *(f"--{name}={value}" for name, value in flags.items())]
            self.processes[k] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def kill(self, ids):
        for process in [self.processes.pop(k) for k in ids]:
            process.kill()
            process.wait()

    def ask(self, k, *arguments):
        for _ in range(30):
            command = ["etcdctl", f"--endpoints={self.clients[k]}", "--command-timeout=1s", *arguments]
            if (done := subprocess.run(command, capture_output=True, text=True)).returncode == 0:
                return done.stdout.strip()
            time.sleep(0.2)
        raise TimeoutError(f"member {k} does not answer")


def loses_the_write(members):
    members.start(range(7))
    for k in range(7):
        members.ask(k, "put", "key", "old")
    for k in (0, 1):
        members.processes[k].send_signal(signal.SIGSTOP)
        subprocess.run(["cp", "-a", members.folder / str(k), members.folder / f"old-{k}"], check=True)
        members.processes[k].send_signal(signal.SIGCONT)
    members.kill([4, 5, 6])
    members.ask(2, "put", "key", "acknowledged")
    members.kill(range(4))
    for k in (0, 1):
        shutil.rmtree(members.folder / str(k))
        (members.folder / f"old-{k}").rename(members.folder / str(k))
    members.start([0, 1, 4, 5, 6])
    members.ask(4, "get", "key")
    members.start([2, 3])
    time.sleep(3)
    return members.ask(4, "get", "key", "--print-value-only") != "acknowledged"


def main(folder, tries="5"):
    lost = 0
    for _ in range(int(tries)):
        with ExitStack() as stack:
            members = Members(Path(folder), ports.claim(7, stack, set()))
            members.folder.mkdir(parents=True)
            stack.callback(shutil.rmtree, folder)
            stack.callback(lambda members=members: members.kill(list(members.processes)))
            lost += loses_the_write(members)
    print(f"the acknowledged write was lost in {lost} of {tries} tries")


if __name__ == "__main__":
    main(*sys.argv[1:])
