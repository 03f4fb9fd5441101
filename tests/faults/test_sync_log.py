"""The shim and its log, on a program that writes one file."""

import os
import subprocess
import sys

from .machines import CONTROLS, build_shim
from .sync_log import SyncLog

PAGE = 1 << 16
PROGRAM = f"""
import ctypes, mmap, os, sys
libc, page = ctypes.CDLL(None), mmap.mmap(-1, {PAGE})
page.write(b"x" * {PAGE})
def write(file, number):
    start = ctypes.byref(ctypes.c_char.from_buffer(page))
    assert libc.pwrite(file, start, ctypes.c_long({PAGE}), ctypes.c_long(number * {PAGE})) == {PAGE}
cached = os.open(sys.argv[1] + ".part", os.O_WRONLY | os.O_CREAT)
direct = os.open(sys.argv[1] + ".part", os.O_WRONLY | os.O_DIRECT)
write(direct, 0), write(cached, 3)
os.fsync(cached)
os.rename(sys.argv[1] + ".part", sys.argv[1])
write(direct, 0), write(direct, 1), write(cached, 2), write(direct, 4)
"""


def test_a_power_cut_drops_unsynced_writes_inside_a_file(tmp_path):
    file, controls, log = tmp_path / "1.0", tmp_path / "controls", SyncLog(tmp_path / "log")
    controls.write_bytes(bytes(8 * len(CONTROLS)))
    log.begin([])
    faults = {"LD_PRELOAD": build_shim(tmp_path), "FAULT_CONTROLS": controls, "FAULT_SYNC_LOG": log.path}
    subprocess.run([sys.executable, "-c", PROGRAM, file], env=os.environ | faults, check=True)
    assert file.read_bytes() == b"x" * 5 * PAGE
    assert log.direct_bytes() == 4 * PAGE
    log.drop_unsynced([file])
    assert file.read_bytes() == b"x" * PAGE + bytes(2 * PAGE) + b"x" * PAGE
