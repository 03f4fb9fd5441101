"""A network that can be cut, without root.

Nodes listen on BEHIND, and a relay on each port of their public address passes the bytes on. It asks the
kernel which node made each connection, so etcd's connections are cut too. Bytes on a cut link wait, and
arrive late when it is mended, as they do with TCP. New connections can be held back while the old ones live.
"""

import asyncio
import errno
import json
import math
import mmap
import os
import socket
import struct
import subprocess
import sys
import time
import traceback
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path

PUBLIC, BEHIND = "127.0.0.1", "127.0.0.2"
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY = 4, 20
ETCD_PORTS = ("etcd_client_port", "etcd_peer_port")
PORTS = ("client_port", "peer_port", *ETCD_PORTS)
TABLES = ["links", "slow", *(f"{age}-{port}" for age in ["new", "old"] for port in PORTS)]
SLOW_SECONDS = 0.15
GONE = (FileNotFoundError, ProcessLookupError, PermissionError)  # What /proc says of a process that ends.
EXHAUSTED = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS, errno.EADDRNOTAVAIL)


def socket_inode(source, target):
    """Of the TCP socket at the address `source` that is connected to `target`. See sock_diag(7)."""
    hosts = [socket.inet_aton(host) for host, _ in [source, target]]
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 2**32 - 1)
    request += struct.pack("!HH16s16sIq", source[1], target[1], *hosts, 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + request)
        answer = kernel.recv(4096)
    found = struct.unpack_from("=H", answer, 4)[0] == SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", answer, 84)[0] if found else None


def processes(folders):
    """The node of each process id, given the nodes' folders."""
    groups, found = {}, {}
    for node, folder in enumerate(folders):
        with suppress(FileNotFoundError, ValueError):
            groups[int((folder / "pid").read_text())] = node
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(*GONE, KeyError):
            found[pid] = groups[os.getpgid(pid)]
    return found


def holders(folders):
    """The node that has each file open, by the name that /proc gives it."""
    found = {}
    for pid, node in processes(folders).items():
        with suppress(*GONE):
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with suppress(*GONE):
                    found[os.readlink(f"/proc/{pid}/fd/{descriptor}")] = node
    return found


class Links:
    """How many faults cut each link (from, to), in a file for the relays. A client is the node None."""

    def __init__(self, path):
        with open(path, "r+b") as file:
            self.cuts = mmap.mmap(file.fileno(), 0)
        self.side = math.isqrt(len(self.cuts))

    def _place(self, link):
        source, target = (0 if node is None else node + 1 for node in link)
        return source * self.side + target

    def add(self, links, change):
        for link in links:
            self.cuts[self._place(link)] += change

    def is_cut(self, link):
        return self.cuts[self._place(link)] > 0


class Network:
    """The relays have a process for each node, so that a busy one delays no other."""

    def __init__(self, folder, ports, folders):
        """`ports`, by name, and `folders` have an entry for each node. `folder` is for the links' state."""
        folder.mkdir(exist_ok=True)
        for name in TABLES:
            (folder / name).write_bytes(bytes((len(ports) + 1) ** 2))
        self.tables = {name: Links(folder / name) for name in TABLES}
        self.links = self.tables["links"]
        self.relays = []
        for node, own in enumerate(ports):
            listeners = {name: socket.create_server((PUBLIC, own[name])).detach() for name in PORTS}
            command = [sys.executable, __file__, json.dumps([node, listeners, folder, folders], default=str)]
            self.relays.append(subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=listeners.values()))
            for listener in listeners.values():
                os.close(listener)

    def no_new_connections(self, links, ports=PORTS):
        """For each link (caller, node), new connections to those ports get no answer. Old ones work."""
        return self._blocked(links, [f"new-{port}" for port in ports])

    def no_connections(self, links, ports=PORTS):
        """The old ones fall silent too, both ways. Those that the node made to the caller still work."""
        return self._blocked(links, [f"{age}-{port}" for age in ["new", "old"] for port in ports])

    def slowed(self, links):
        """Each piece of up to 256 KiB takes SLOW_SECONDS more on those links (from, to)."""
        return self._blocked(links, ["slow"])

    @contextmanager
    def _blocked(self, links, tables):
        for name in tables:
            self.tables[name].add(links, 1)
        try:
            yield
        finally:
            for name in tables:
                self.tables[name].add(links, -1)

    def check(self):
        if ended := [node for node, relay in enumerate(self.relays) if relay.poll() is not None]:
            raise RuntimeError(f"the relays of the nodes {ended} failed, so this run proves nothing")

    def close(self):
        try:
            self.check()
        finally:
            for relay in self.relays:
                relay.kill()
                relay.communicate()


def give_up(error):
    """A relay that went on would cut links that nobody asked it to, or let a node pass for a client."""
    traceback.print_exception(error)
    os._exit(1)


class Relay:
    def __init__(self, node, listeners, folder, folders):
        self.node, self.listeners = node, listeners
        self.tables = {name: Links(Path(folder, name)) for name in TABLES}
        self.folders = [Path(folder) for folder in folders]
        self.scanning, self.scanned_at, self.holders = asyncio.Lock(), 0, {}

    async def serve(self):
        """Until the parent process has gone."""
        asyncio.get_running_loop().set_exception_handler(self._unhandled)
        for name, listener in self.listeners.items():
            await asyncio.start_server(partial(self._relay, name), sock=socket.socket(fileno=listener))
        await asyncio.to_thread(sys.stdin.read)
        os._exit(0)

    def _unhandled(self, loop, context):
        if getattr(context.get("exception"), "errno", None) in EXHAUSTED:
            give_up(context["exception"])
        loop.default_exception_handler(context)

    async def _relay(self, port, reader, writer):
        source, target = writer.get_extra_info("peername"), writer.get_extra_info("sockname")
        try:
            if not (inode := source and socket_inode(source, target)):
                raise ConnectionResetError
            behind_reader, behind_writer = await asyncio.open_connection(BEHIND, target[1])
            with closing(behind_writer):
                caller = await self._holder(inode)
                while self.tables[f"new-{port}"].is_cut((caller, self.node)):
                    await asyncio.sleep(0.2)
                    if not socket_inode(source, target):  # The caller gave up.
                        raise ConnectionResetError
                blocked = partial(self.tables[f"old-{port}"].is_cut, (caller, self.node))
                await asyncio.gather(
                    self._pump(reader, behind_writer, (caller, self.node), blocked),
                    self._pump(behind_reader, writer, (self.node, caller), blocked),
                )
        except OSError as error:
            if error.errno in EXHAUSTED:
                give_up(error)
        writer.close()

    async def _holder(self, inode):
        """One scan serves all who waited for it. Callers that time out dial again, and would swamp many."""
        asked_at = time.monotonic()
        async with self.scanning:
            if self.scanned_at < asked_at:
                self.scanned_at = time.monotonic()
                try:
                    self.holders = await asyncio.to_thread(holders, self.folders)
                except OSError as error:
                    give_up(error)
        return self.holders.get(f"socket:[{inode}]")

    async def _pump(self, reader, writer, link, blocked):
        with suppress(OSError):
            while True:
                data = await reader.read(1 << 18)
                if self.tables["slow"].is_cut(link):
                    await asyncio.sleep(SLOW_SECONDS)
                while self.tables["links"].is_cut(link) or blocked():
                    await asyncio.sleep(0.05)
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        writer.close()


if __name__ == "__main__":
    asyncio.run(Relay(*json.loads(sys.argv[1])).serve())
