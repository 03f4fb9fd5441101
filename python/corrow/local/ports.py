"""Loopback ports that stay a cluster's own.

A port that the kernel picks may be given to an outgoing connection while its node is down, so these lie below
the ephemeral range. They are claimed in blocks. A block is free only if all its ports are, so one running
node protects its stopped neighbours; and until a node runs, the claimant holds the block's spare port.
"""

import random
import socket
from contextlib import ExitStack

from corrow.deploy.hosts import PORTS
from corrow.errors import RetryableError

LOOPBACK = "127.0.0.1"
_NODES_PER_BLOCK = 8
_BLOCK_SIZE = 1 + _NODES_PER_BLOCK * len(PORTS)
_BLOCKS = range(10240, 32768 - _BLOCK_SIZE, _BLOCK_SIZE)


def claim(nodes: int, holder: ExitStack, own: set[int]) -> list[int]:
    """The first port of each of `nodes` nodes, none of them in `own`. The claim lasts as long as `holder`."""
    ports: list[int] = []
    for block in random.SystemRandom().sample(_BLOCKS, len(_BLOCKS)):
        if len(ports) >= nodes:
            break
        if block + 1 in own:
            continue
        try:
            with ExitStack() as trial:
                trial.enter_context(_bound(block))
                for port in range(block + 1, block + _BLOCK_SIZE):
                    _bound(port).close()
                holder.enter_context(trial.pop_all())
        except OSError:
            continue
        ports.extend(range(block + 1, block + _BLOCK_SIZE, len(PORTS)))
    if len(ports) < nodes:
        raise RetryableError(f"there are free loopback ports for only {len(ports)} of {nodes} nodes")
    return ports[:nodes]


def _bound(port: int) -> socket.socket:
    return socket.create_server((LOOPBACK, port))
