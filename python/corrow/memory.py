"""Tuning the C allocator, in a process that downloads or uploads a lot."""

import ctypes
import platform
from functools import cache

_BIG_DOWNLOAD_BYTES = 256 << 20
_BIG_BATCH_BYTES = 1 << 20


def expect_download(size: int) -> None:
    if size > _BIG_DOWNLOAD_BYTES:
        _keep_freed_memory()


def expect_upload(batch_bytes: int) -> None:
    if batch_bytes > _BIG_BATCH_BYTES:
        _keep_freed_memory()


@cache
def _keep_freed_memory() -> None:
    """glibc gives gRPC's buffers back to the kernel at once, so that every page sent or received faults."""
    if platform.libc_ver()[0] == "glibc":
        trim_threshold, top_pad, mmap_threshold = -1, -2, -3  # From malloc.h.
        for option, size in ((trim_threshold, 256 << 20), (top_pad, 64 << 20), (mmap_threshold, 32 << 20)):
            ctypes.CDLL(None).mallopt(option, size)
