"""Starting and stopping all the nodes in a folder."""

import fcntl
import os
import signal
import time
import weakref
from collections.abc import Iterable, Mapping
from concurrent.futures import Future, wait
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

from corrow import workers
from corrow.atomic import PathLike
from corrow.config import Config
from corrow.deploy.folder import ClusterFolder, check_size
from corrow.deploy.hosts import Host
from corrow.deploy.settings import check_settings
from corrow.errors import Error, InputError, RetryableError
from corrow.local import ports
from corrow.local.node import LocalNode, end_all, start_all

if TYPE_CHECKING:
    from corrow.database import Database

DEFAULT_NODES = 7
_POLL_SECONDS = 0.05
_PROBES_AT_ONCE = 32
_MOST_DISKS = 100


class LocalCluster:
    """The cluster in `folder`, running or not. As a context manager, it stops the nodes on the way out."""

    def __init__(self, folder: PathLike) -> None:
        self.folder = Path(folder).resolve()
        self._files = ClusterFolder(self.folder)
        self._claims = ExitStack()
        weakref.finalize(self, self._claims.close)
        self.config = self._files.client_config
        self.nodes: list[LocalNode] = []
        self._list_nodes()

    @classmethod
    def up(
        cls,
        folder: PathLike,
        nodes: int | None = None,
        settings: Mapping[str, Any] | None = None,
        disks: int | None = None,
    ) -> Self:
        """Makes the cluster or grows it to `nodes`, starts the stopped nodes, and waits until ready."""
        cluster = cls(folder)
        fresh = not cluster.nodes
        try:
            cluster.configure(nodes, settings, disks)
            cluster.start()
        except BaseException:
            if fresh:
                cluster.down()
            raise
        return cluster

    def configure(
        self, nodes: int | None = None, settings: Mapping[str, Any] | None = None, disks: int | None = None
    ) -> None:
        """Writes the files for `nodes` nodes. A node takes up `settings` when it next starts.

        Each node keeps its raw records in `disks` folders that stand for disks; with 0, beside its index.
        """
        if not 0 <= (disks or 0) <= _MOST_DISKS:
            raise InputError(f"a node of a local cluster has 0 to {_MOST_DISKS} disks, not {disks}")
        check_size(DEFAULT_NODES if nodes is None else nodes)
        check_settings(settings or {})
        self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        with self._locked():
            hosts = self._files.hosts()
            missing = (nodes or len(hosts) or DEFAULT_NODES) - len(hosts)
            if missing < 0:
                raise InputError(
                    f"{self.folder} already has {len(hosts)} nodes: leave out --nodes, or give more"
                )
            if missing:
                claimed = ports.claim(missing, self._claims, {host.port for host in hosts})
                self._files.add([Host(ports.LOOPBACK, port) for port in claimed])
            if not hosts:
                # By itself each node would take a third of the machine that they share.
                memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
                self._files.change_settings({"cache_bytes": memory // (3 * missing)})
            self._files.change_settings(settings or {})
            self._list_nodes()
            if disks is not None:
                self._files.set_disks({node.address: node.make_disks(disks) for node in self.nodes})

    def start(self) -> None:
        """Starts the nodes that aren't running, and waits until all are ready, paused or retired.

        Only the first start of a new folder founds a catalog.
        """
        with self._locked():
            self._wait([node for node in self.nodes if not node.paused], started=start_all(self.nodes))

    def wait_ready(self, nodes: Iterable[LocalNode] | None = None, timeout: float | None = None) -> None:
        """Waits until `nodes` serve or are retired; by default, all that are running and not paused."""
        awaited = (
            [node for node in self.nodes if node.running and not node.paused] if nodes is None else [*nodes]
        )
        self._wait(awaited, started=awaited, timeout=timeout)

    def connect(self, dataset: str = "main", **options: Any) -> "Database":
        from corrow.database import connect

        return connect(self.config, dataset, **options)

    def down(self) -> None:
        """Stops every node. Their data stays, and so does this object's claim on their ports."""
        end_all(self.nodes, signal.SIGTERM)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.down()

    def _list_nodes(self) -> None:
        for node_id, host in list(enumerate(self._files.hosts()))[len(self.nodes) :]:
            if not host.is_local:
                # Started here, a node would take the place of the real one, with an empty disk.
                raise InputError(f"{self.folder} is a cluster of other machines: run corrowd on {host.name}")
            self.nodes.append(LocalNode(node_id, self._files.node_folder(node_id), host.address))

    def _locked(self) -> ExitStack:
        """Keeps two `corrow up`s from starting a node twice."""
        stack = ExitStack()
        fcntl.flock(stack.enter_context((self.folder / "lock").open("w")), fcntl.LOCK_EX)
        return stack

    def _wait(self, nodes: list[LocalNode], started: list[LocalNode], timeout: float | None = None) -> None:
        from corrow.wire import Call, Node, encode

        config = Config.read(self.config)

        def ask(node: LocalNode, action: str, **request: Any) -> Future[dict[str, Any]]:
            call = Call(Node(node.address, config))
            return workers.submit(lambda: call.action(action, encode(request)))

        deadline = time.monotonic() + (timeout or 120 + len(self.nodes))
        witness: list[LocalNode] = []  # One that is ready, and so can tell which never will be.
        founding: Future[dict[str, Any]] | None = None  # If it is refused, the status says why.
        while nodes:
            _check_running(started)
            started = started + start_all(nodes)  # One that was just killed may have looked alive at first.
            if self._files.unfounded.exists() and (not founding or founding.done()):
                founding = ask(nodes[0], "found")
                wait([founding], timeout=10)
            probes = {node: ask(node, "status", counters=False) for node in nodes[:_PROBES_AT_ONCE] + witness}
            wait(probes.values(), timeout=10)
            obstacles = {node: _obstacle(answer) for node, answer in probes.items()}
            ready = [node for node in probes if not obstacles[node]]
            witness = ready[:1] or witness
            if ready:
                self._files.unfounded.unlink(missing_ok=True)
            retired = probes[ready[0]].result().get("retired", []) if ready else []
            nodes = [node for node in nodes if node not in ready and node.id not in retired]
            if nodes and time.monotonic() > deadline:
                cause = obstacles.get(nodes[0], "not asked yet")
                raise RetryableError(f"{len(nodes)} nodes are not ready: {cause}. See {nodes[0].log}")
            time.sleep(_POLL_SECONDS if nodes else 0)


def _check_running(nodes: list[LocalNode]) -> None:
    for node in nodes:
        if not node.running:
            last_lines = node.log.read_text(errors="replace").splitlines()[-5:]
            kind = InputError if node.exit_status == InputError.exit_status else Error
            raise kind("\n".join([f"node {node.id} has stopped. The end of {node.log}:", *last_lines]))


def _obstacle(probe: Future[dict[str, Any]]) -> str | None:
    """Why a node is not ready; None if it is."""
    try:
        status = probe.result(timeout=0)
    except (RetryableError, TimeoutError) as error:
        return str(error) or "no answer"
    return None if status["ready"] else status["catalog"].get("waiting") or "still starting"
