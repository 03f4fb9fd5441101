"""One node of a local cluster. Its process group stands for a machine."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from corrow.errors import Error

_POLL_SECONDS = 0.01


class LocalNode:
    def __init__(self, node_id: int, folder: Path, address: str) -> None:
        self.id = node_id
        self.address = address
        self.folder = folder
        self.data = folder / "data"
        self.log = folder / "log"
        self._pid_file = folder / "pid"
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int | None:
        """The id of the process group, and of `corrowd`, at its last start."""
        try:
            return int(self._pid_file.read_text())
        except (FileNotFoundError, ValueError):
            return None

    @property
    def running(self) -> bool:
        """True while paused too."""
        return self.pid is not None and self._owns(self.pid)

    @property
    def paused(self) -> bool:
        return self.running and _stat(self.pid or 0)[:1] == ["T"]

    @property
    def exit_status(self) -> int | None:
        """Known only once a node that this process started has ended."""
        return None if self._child is None or self.running else self._child.wait()

    def start(self) -> None:
        """Starts the node unless it is running, and returns at once."""
        start_all([self])

    def kill(self) -> None:
        """As a crash of the machine's programs. Returns when they are gone."""
        end_all([self], signal.SIGKILL)

    def stop(self) -> None:
        end_all([self], signal.SIGTERM)

    def pause(self) -> None:
        self._signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._signal(signal.SIGCONT)

    def wipe(self) -> None:
        """Kills the node and empties its disks."""
        self.kill()
        if self.data.exists():
            shutil.rmtree(self.data)
        for disk in self.folder.glob("disk-*"):
            shutil.rmtree(disk)
            (disk / "objects").mkdir(parents=True)

    def make_disks(self, count: int) -> list[str]:
        """Makes those that are missing, and returns their names. No mount point vouches for them."""
        names = [f"disk-{number}" for number in range(count)]
        for name in names:
            (self.folder / name / "objects").mkdir(parents=True, exist_ok=True)
        return names

    def _spawn(self, program: str) -> None:
        with self.log.open("ab") as log:
            self._child = subprocess.Popen(
                [program, self.folder / "node.toml"],
                cwd=self.folder,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._pid_file.write_text(f"{self._child.pid}\n")

    def _signal(self, number: signal.Signals) -> None:
        if not self.running:
            raise Error(f"node {self.id} is not running; see {self.log}")
        os.killpg(self.pid or 0, number)

    def _owns(self, process: int) -> bool:
        """An id can be used again after its process is gone; the working folder tells them apart."""
        try:
            return Path(os.readlink(f"/proc/{process}/cwd")).is_relative_to(self.folder)
        except OSError:
            return False


def start_all(nodes: Iterable[LocalNode]) -> list[LocalNode]:
    """Starts those that are not running, and returns them."""
    stopped = [node for node in nodes if not node.running]
    if not stopped:
        return []
    program = shutil.which("corrowd")
    if program is None:
        raise Error("corrowd is not on the PATH: use `./dev run`, or install the server's bundle")
    end_all(stopped, signal.SIGKILL)  # An etcd may have outlived its node.
    for node in stopped:
        node._spawn(os.path.abspath(program))
    return stopped


def end_all(nodes: Iterable[LocalNode], number: signal.Signals, grace_seconds: float = 10) -> None:
    """Signals the nodes' process groups and waits until they are gone, killing them after the grace."""
    by_group = {node.pid: node for node in nodes if node.pid}
    groups = {
        group for process, group in _processes() if group in by_group and by_group[group]._owns(process)
    }
    for group in groups:
        # As under systemd, only `corrowd` is asked to stop. It needs its etcd to pass the catalog's lead on.
        with suppress(ProcessLookupError):
            (os.kill if number == signal.SIGTERM and by_group[group].running else os.killpg)(group, number)
    _signal_groups(groups, signal.SIGCONT)
    deadline = time.monotonic() + grace_seconds
    while groups := groups & {group for _, group in _processes()}:
        if time.monotonic() > deadline:
            _signal_groups(groups, signal.SIGKILL)
        time.sleep(_POLL_SECONDS)
    for node in by_group.values():
        if node._child is not None:
            node._child.wait()


def _signal_groups(groups: set[int], number: signal.Signals) -> None:
    for group in groups:
        with suppress(ProcessLookupError):
            os.killpg(group, number)


def _stat(process: int) -> list[str]:
    """The fields of /proc/PID/stat that follow the name; none if the process is gone."""
    try:
        return Path(f"/proc/{process}/stat").read_text(errors="replace").rpartition(")")[2].split()
    except OSError:
        return []


def _processes() -> Iterator[tuple[int, int]]:
    """The id and group of each process that may still hold files and ports."""
    for process in map(int, filter(str.isdigit, os.listdir("/proc"))):
        if fields := _stat(process):
            state, group, threads = fields[0], int(fields[2]), int(fields[17])
            if state not in "ZX" or threads > 1:
                yield process, group
