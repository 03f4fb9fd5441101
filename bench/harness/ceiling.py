"""What any load must do, with no Corrow code in it: send the events by Arrow Flight over TLS, and sync the
bytes of three copies. Nothing is checked, sorted or encoded, and the copies don't travel between nodes.
"""

import fcntl
import mmap
import multiprocessing
import os
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path

import pyarrow as pa
from corrow import memory
from corrow.deploy import authority
from pyarrow import flight

from bench.harness import setup

_CONNECTIONS = 8
_BATCH_BYTES = 4 << 20
_WRITERS = 9
_WRITE_BYTES = 8 << 20


def at_once(*tasks: Callable[[], object]) -> None:
    with ThreadPoolExecutor(len(tasks)) as threads:
        list(threads.map(lambda task: task(), tasks))


class Sink:
    """The client of a process that drops the batches that it is sent, and writes as much as it is told to."""

    def __init__(self, port: int, certificate: str) -> None:
        self._clients = [
            flight.FlightClient(f"grpc+tls://127.0.0.1:{port}", tls_root_certs=certificate.encode())
            for _ in range(_CONNECTIONS)
        ]

    def send(self, table: pa.Table) -> None:
        batches = table.to_batches(_BATCH_BYTES * len(table) // table.nbytes)

        def share(number: int) -> None:
            writer, _ = self._clients[number].do_put(flight.FlightDescriptor.for_command(b""), table.schema)
            with writer:
                for batch in batches[number::_CONNECTIONS]:
                    writer.write_batch(batch)

        with ThreadPoolExecutor(_CONNECTIONS) as threads:
            list(threads.map(share, range(_CONNECTIONS)))

    def store(self, size: int) -> None:
        list(self._clients[0].do_action(flight.Action("store", str(size).encode())))


@contextmanager
def sink(cores: list[int]) -> Iterator[Sink]:
    """Both sides have their allocator tuned as for a load."""
    root = authority.new_authority("ceiling")
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    memory.expect_upload(_BATCH_BYTES)
    with tempfile.TemporaryDirectory(prefix="corrow-bench-") as folder:
        identity = authority.issue(root, 0, "127.0.0.1")
        process = context.Process(target=_serve, args=(cores, identity, Path(folder), theirs))
        process.start()
        theirs.close()
        try:
            yield Sink(ours.recv(), root.certificate)
        finally:
            process.kill()
            process.join()


def _serve(cores: list[int], identity: authority.Identity, folder: Path, parent: Connection) -> None:
    setup.confine(cores)
    memory.expect_upload(_BATCH_BYTES)
    server = _Server(identity, folder)
    parent.send(server.port)
    server.serve()


class _Server(flight.FlightServerBase):  # type: ignore[misc]
    def __init__(self, identity: authority.Identity, folder: Path) -> None:
        pair = (identity.certificate.encode(), identity.key.encode())
        super().__init__("grpc+tls://127.0.0.1:0", tls_certificates=[pair])
        self._folder = folder
        self._bytes = mmap.mmap(-1, _WRITE_BYTES, flags=mmap.MAP_PRIVATE)
        self._bytes.madvise(mmap.MADV_HUGEPAGE)
        self._bytes.write(os.urandom(_WRITE_BYTES))

    def do_put(
        self, _context: object, _what: object, reader: flight.MetadataRecordBatchReader, _: object
    ) -> None:
        for _chunk in reader:
            pass

    def do_action(self, _context: object, action: flight.Action) -> list[bytes]:
        at_once(*[lambda: self._write(int(action.body.to_pybytes()) // _WRITERS)] * _WRITERS)
        return []

    def _write(self, size: int) -> None:
        """The fastest way found: directly from huge pages, with one sync at the end."""
        descriptor, _ = tempfile.mkstemp(dir=self._folder)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        for offset in range(0, size, _WRITE_BYTES):
            pages = min(size - offset, _WRITE_BYTES) // mmap.PAGESIZE
            os.pwrite(descriptor, memoryview(self._bytes)[: pages * mmap.PAGESIZE], offset)
        os.fsync(descriptor)
        os.close(descriptor)
