"""Ranges of bytes from a web server. fsspec's own reads show no progress, and take compressed answers."""

import asyncio
import time
from collections.abc import Callable, Iterable
from http import HTTPStatus
from typing import Any

from corrow.errors import InputError

_NO_RANGES = "its server does not give ranges of bytes"
Wanted = tuple[str, int, memoryview]  # A URL, the first byte, and the room that its bytes are to fill.


async def read_all(
    system: Any, wanted: Iterable[Wanted], timeout: float, on_bytes: Callable[[], None]
) -> None:
    """For the event loop of `system`, whose settings have the reader's credentials."""
    session = await system.set_session()
    last_bytes = time.monotonic()

    async def read(url: str, start: int, room: memoryview) -> None:
        nonlocal last_bytes
        while room:  # An answer may hold only the first part.
            span = {"Range": f"bytes={start}-{start + len(room) - 1}", "Accept-Encoding": "identity"}
            options = system.kwargs | {"headers": system.kwargs.get("headers", {}) | span}
            async with session.get(system.encode_url(url), **options, auto_decompress=False) as answer:
                if answer.status == HTTPStatus.TOO_MANY_REQUESTS and time.monotonic() < last_bytes + timeout:
                    pause = answer.headers.get("Retry-After", "")
                    answer.release()
                    await asyncio.sleep(min(int(pause), timeout) if pause.isdecimal() else 1)
                    continue
                _require_range(answer, start)
                first = start
                async for some in answer.content.iter_any():
                    size = min(len(some), len(room))
                    room[:size] = memoryview(some)[:size]
                    start, room, last_bytes = start + size, room[size:], time.monotonic()
                    on_bytes()
                    if size < len(some):
                        raise InputError(_NO_RANGES)
                if start == first:
                    raise EOFError

    for outcome in await asyncio.gather(*(read(*each) for each in wanted), return_exceptions=True):
        if isinstance(outcome, BaseException):
            raise outcome


def _require_range(answer: Any, start: int) -> None:
    """Before the body is read, which might be the whole file."""
    if answer.status in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN):
        raise PermissionError(answer.reason)
    if answer.status == HTTPStatus.NOT_FOUND:
        raise FileNotFoundError
    if answer.status == HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE:
        raise EOFError
    answer.raise_for_status()
    given = answer.headers.get("Content-Range", "")
    if answer.status != HTTPStatus.PARTIAL_CONTENT or not given.startswith(f"bytes {start}-"):
        raise InputError(_NO_RANGES)
