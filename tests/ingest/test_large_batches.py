"""Batches of hundreds of MiB on a machine of 4 GiB, whose budget for arriving messages holds just one."""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest
from corrow.config import Config
from corrow.wire import Call, Node
from pyarrow import flight

from tests.ingest.events import EPOCH
from tests.ingest.test_load_memory import peak_bytes
from tests.ingest.test_plain_flight import MIB

MEMORY = 4 << 30
SMALL_MACHINE = f"""
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
extern "C" long sysconf(int name) noexcept {{
  static const auto real = reinterpret_cast<long (*)(int)>(dlsym(RTLD_NEXT, "sysconf"));
  return name == _SC_PHYS_PAGES ? {MEMORY}L / real(_SC_PAGESIZE) : real(name);
}}
[[gnu::constructor]] static void take_ballast() {{
  if (const char* bytes = getenv("BALLAST"))
    mmap(nullptr, atol(bytes), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  unsetenv("BALLAST");
}}
"""


@contextmanager
def small_machines(folder, **environment):
    shim = folder / "small_machine.so"
    build = ["g++", "-shared", "-fPIC", "-o", shim, "-x", "c++", "-", "-ldl"]
    subprocess.run(build, input=SMALL_MACHINE, text=True, check=True)
    spawn = partial(subprocess.Popen, env=os.environ | {"LD_PRELOAD": shim} | environment)
    with mock.patch("corrow.local.node.subprocess", Popen=spawn, DEVNULL=subprocess.DEVNULL):
        yield


@pytest.fixture
def config(make_cluster, tmp_path):
    with small_machines(tmp_path):
        return Config.read(make_cluster(5, cores=4, load_bytes=4 * 768 * MIB).config)


def records(count):
    rows = np.arange(count)
    raw = pa.array([bytes(MIB)] * count, pa.binary())
    return pa.table({"time": EPOCH + rows, "run": rows * 0, "event": rows, "raw": raw})


def upload(client, config, request, tables, compression=None):
    """The answer, or None at the node's own request to try again."""
    options = flight.FlightCallOptions(
        headers=[(b"authorization", f"Bearer {config.token}".encode())],
        write_options=pa.ipc.IpcWriteOptions(compression=compression),
    )
    try:
        descriptor = flight.FlightDescriptor.for_command(json.dumps(request))
        writer, answers = client.do_put(descriptor, tables[0].schema, options)
        with writer:
            for table in tables:
                writer.write_table(table)
            writer.write_metadata(pa.py_buffer(b'{"end": true}'))
            writer.done_writing()
            return answers.read()
    except (pa.ArrowException, flight.FlightError) as error:
        if "this node is busy" not in str(error) and "other batches fill" not in str(error):
            raise
    return None


def connect(config):
    return Node(config.nodes[0], config).client


DRY_RUN = {"op": "load", "dry_run": True}


@pytest.mark.parametrize("shared", [False, True], ids=["a connection each", "one connection"])
def test_no_call_is_reset_by_large_batches_that_arrive_together(config, shared):
    table, one = records(250), connect(config)
    with ThreadPoolExecutor(4) as clients:
        uploads = [
            clients.submit(upload, one if shared else connect(config), config, DRY_RUN, [table])
            for _ in range(8)
        ]
        while not all(each.done() for each in uploads):
            Call(Node(config.nodes[0], config)).action("users", b"{}")
        assert any([each.result() for each in uploads])


def test_a_batch_that_could_never_arrive_is_refused_for_good(config):
    with pytest.raises(pa.ArrowException, match="larger than max"):
        upload(connect(config), config, DRY_RUN, [records(700)])


def test_a_node_with_a_full_cache_has_room_for_the_largest_batches(make_cluster, tmp_path):
    with small_machines(tmp_path):
        cluster = make_cluster(5, cores=4, cache_bytes=0)
    cluster.nodes[0].kill()
    with small_machines(tmp_path, BALLAST=str(806 * MIB)):  # The default cache.
        cluster.start()
    config, table = Config.read(cluster.config), records(500)
    later = table.set_column(2, "event", [np.arange(500, 1000)])

    def load(compression):
        while not upload(connect(config), config, DRY_RUN, [table, later], compression):
            time.sleep(0.5)

    def append(dataset):
        """Its `until` is refused, but only once the node holds all of the batch."""
        request = {"op": "append", "dataset": dataset, "run": 0, "writer": "daq", "until": 0}
        with pytest.raises(flight.FlightError, match="'until'"):
            while not upload(connect(config), config, request, [table[:450]]):
                time.sleep(0.5)

    with ThreadPoolExecutor(5) as clients:
        for done in [clients.map(load, [None, "lz4"]), clients.map(append, "abc")]:
            list(done)
    assert peak_bytes(cluster.nodes[0]) < MEMORY - 512 * MIB
