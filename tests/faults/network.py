"""A network that can be cut, without root.

Nodes listen on BEHIND, and a relay on each port of their public address passes the bytes on. It tells which
node made a connection from /proc, so etcd's connections are cut too. Bytes on a cut link wait, and arrive
late when it is mended, as they do with TCP.
"""

import asyncio
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

PUBLIC, BEHIND = "127.0.0.1", "127.0.0.2"


def connections(processes):
    """The node that holds each connection, by (its port, the other end's). `processes` maps ids to nodes."""
    holders = {}
    for pid, node in processes.items():
        with suppress(OSError):
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with suppress(OSError):
                    holders[os.readlink(descriptor)] = node
    tables = filter(Path.exists, [Path("/proc/net/tcp"), Path("/proc/net/tcp6")])
    rows = [line.split() for table in tables for line in table.read_text().splitlines()[1:]]
    return {
        (int(row[1][-4:], 16), int(row[2][-4:], 16)): holders[f"socket:[{row[9]}]"]
        for row in rows
        if f"socket:[{row[9]}]" in holders
    }


class Network:
    def __init__(self, ports, processes):
        """`ports` maps each port to its node, and `processes()` each process id."""
        self.ports, self.processes = ports, processes
        self.cuts = []  # Links (from, to) that pass nothing. A client is the node None.
        self.callers, self.callers_time = {}, 0.0
        self.listening = threading.Event()
        self.thread = threading.Thread(target=lambda: asyncio.run(self._serve()), daemon=True)
        self.thread.start()
        assert self.listening.wait(30), "the relays did not start"

    def close(self):
        self.stop()
        self.thread.join()

    async def _serve(self):
        stopping, loop = asyncio.Event(), asyncio.get_running_loop()
        self.stop = lambda: loop.call_soon_threadsafe(stopping.set)
        servers = [await asyncio.start_server(self._relay, PUBLIC, port) for port in self.ports]
        self.listening.set()
        await stopping.wait()
        for server in servers:
            server.close()

    async def _relay(self, reader, writer):
        port = writer.get_extra_info("sockname")[1]
        source_port = (writer.get_extra_info("peername") or (None, 0))[1]
        node, opened = self.ports[port], time.monotonic()

        def is_cut(inward):
            others = [link[not inward] for link in list(self.cuts) if link[inward] == node]
            if others and self.callers_time < opened:  # Costly, so only when a link of this node is cut.
                self.callers_time, self.callers = time.monotonic(), connections(self.processes())
            return self.callers.get((source_port, port)) in others

        with suppress(OSError, asyncio.CancelledError):
            behind_reader, behind_writer = await asyncio.open_connection(BEHIND, port)
            await asyncio.gather(
                self._pump(reader, behind_writer, lambda: is_cut(True)),
                self._pump(behind_reader, writer, lambda: is_cut(False)),
            )
        writer.close()

    async def _pump(self, reader, writer, is_cut):
        with suppress(OSError):
            while True:
                data = await reader.read(1 << 18)
                while is_cut():
                    await asyncio.sleep(0.05)
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        writer.close()
