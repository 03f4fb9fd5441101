"""Batches of hundreds of MiB on a machine of 4 GiB, whose budget for arriving messages holds just one."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest
from corrow.config import Config
from pyarrow import flight

from tests.ingest.events import EPOCH
from tests.ingest.test_plain_flight import MIB, begin_upload

SMALL_MEMORY = """
#include <dlfcn.h>
#include <unistd.h>
extern "C" long sysconf(int name) noexcept {
  static const auto real = reinterpret_cast<long (*)(int)>(dlsym(RTLD_NEXT, "sysconf"));
  return name == _SC_PHYS_PAGES ? (4L << 30) / real(_SC_PAGESIZE) : real(name);
}
"""


@pytest.fixture
def config(make_cluster, tmp_path):
    shim = tmp_path / "small_memory.so"
    build = ["g++", "-shared", "-fPIC", "-o", shim, "-x", "c++", "-", "-ldl"]
    subprocess.run(build, input=SMALL_MEMORY, text=True, check=True)
    spawn = partial(subprocess.Popen, env=os.environ | {"LD_PRELOAD": shim})
    with mock.patch("corrow.local.node.subprocess", Popen=spawn, DEVNULL=subprocess.DEVNULL):
        return Config.read(make_cluster(5, cores=4, load_bytes=4 * 768 * MIB).config)


@pytest.mark.xfail(strict=False, reason="gRPC resets arbitrary calls when arriving messages pass its quota")
def test_no_upload_is_reset_by_others_that_arrive_with_it(config):
    rows = np.arange(250)
    raw = pa.array([bytes(MIB)] * len(rows), pa.binary())
    table = pa.table({"time": EPOCH + rows, "run": rows * 0, "event": rows, "raw": raw})

    def upload(_):
        """The error, unless it is the node's own request to try again."""
        try:
            writer, answers = begin_upload(config, {"op": "load", "dry_run": True}, table.schema)
            with writer:
                writer.write_table(table)
                writer.write_metadata(pa.py_buffer(b'{"end": true}'))
                writer.done_writing()
                answers.read()
        except (pa.ArrowException, flight.FlightError) as error:
            return None if "this node is busy" in str(error) else str(error)
        return None

    with ThreadPoolExecutor(4) as clients:
        assert not any(errors := list(clients.map(upload, range(8)))), errors
