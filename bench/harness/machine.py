"""What each machine of a large run does beside its node. It needs only Python's own library.

sample FILE LINK [NAME...] Adds a line to FILE each second: what the machine, LINK and these programs used.
deal PORT FIRST LAST       Gives one run's number to each caller, so that quick machines load more.
load HOST PORT MOST CMD... Runs `CMD --first-run N` for up to MOST such numbers, and prints each one's times.
"""

import os
import socket
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
_PROGRAMS = ["corrowd", "etcd", "corrow-sim"]
_TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
_PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def _lines(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def _totals(link: str) -> Counter[str]:
    """Since the machine started, in ms and kB."""
    ticks = _lines("/proc/stat")[0][1:]
    totals = Counter({state: int(ticks[k]) * _TICK_MS for k, state in enumerate(STATES)})
    for resource in ("cpu", "io", "memory"):
        with suppress(OSError):  # A kernel need not count these.
            some = _lines(f"/proc/pressure/{resource}")[0]
            totals[f"wait_{resource}"] = int(some[-1].removeprefix("total=")) // 1000
    for disk in _lines("/proc/diskstats"):
        if os.path.exists(f"/sys/block/{disk[2]}/device"):
            totals.update(read=int(disk[5]) // 2, written=int(disk[9]) // 2, disk_busy=int(disk[12]))
    traffic = next(line for line in _lines("/proc/net/dev") if line[0] == link)
    totals.update(received=int(traffic[1]) // 1024, sent=int(traffic[9]) // 1024)
    return totals


def sample(file: str, link: str, *others: str) -> None:
    programs, before = [*_PROGRAMS, *others], _totals(link)
    names = [
        *STATES,
        "wait_cpu",
        "wait_io",
        "wait_memory",
        "read",
        "written",
        "disk_busy",
        "received",
        "sent",
    ]
    known: dict[str, int | None] = {}  # The CPU of each process, or None if it is not of those programs.
    with open(file, "a", buffering=1) as out:
        print("time", *names, *programs, "node_mb", file=out)
        while True:
            time.sleep(1 - time.time() % 1)
            now, used = _totals(link), Counter[str]()
            is_first = not known  # It would count all that the programs have used before.
            known = {pid: known.get(pid, 0) for pid in os.listdir("/proc") if pid.isdigit()}
            for pid, earlier in known.items():
                with suppress(OSError):  # It has ended.
                    if earlier is None:
                        continue
                    head, _, rest = Path(f"/proc/{pid}/stat").read_text().rpartition(")")
                    name, fields = head.partition("(")[2], rest.split()
                    cpu = (int(fields[11]) + int(fields[12])) * _TICK_MS
                    # One that has only just begun may yet become such a program.
                    known[pid] = cpu if name in programs else None if earlier else 1
                    used[name] += cpu - earlier
                    used["node_mb"] += (name == "corrowd") * int(fields[21]) * _PAGE_BYTES >> 20
            gains = (now[name] - before[name] for name in names)
            if not is_first:
                print(round(time.time()), *gains, *(used[name] for name in [*programs, "node_mb"]), file=out)
            before = now


def deal(port: str, first: str, last: str) -> None:
    numbers = iter(range(int(first), int(last) + 1))
    with socket.create_server(("", int(port)), backlog=1024) as server:
        while True:
            with suppress(ConnectionError), server.accept()[0] as caller:
                caller.sendall(str(next(numbers, "")).encode())


def load(host: str, port: str, most: str, *command: str) -> None:
    for _ in range(int(most)):
        with socket.create_connection((host, int(port))) as dealer:
            if not (run := dealer.makefile().read()):
                return
        start = time.time()
        status = subprocess.run([*command, "--first-run", run], check=False).returncode
        print(run, f"{start:.1f} {time.time():.1f}", status, flush=True)
        if status:
            sys.exit(status)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["sample" | "deal" | "load" as name, *arguments]:
            globals()[name](*arguments)
        case _:
            sys.exit(__doc__)
