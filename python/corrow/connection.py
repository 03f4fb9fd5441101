"""The way to one dataset of a cluster, which every call takes. `Database` puts the calls on top of it."""

import math
import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, Self

from corrow import workers
from corrow.config import Config
from corrow.errors import InputError, RetryableError
from corrow.gateways import Gateways, Patience
from corrow.raw_roots import Roots
from corrow.wire import Call, Json, encode

# A second node may race the first at these. Not so `add_user`, whose loser could undo a later removal.
_HARMLESS_IF_LATE = ("open_run", "close_run", "revert", "tag", "abandon")
# These say when they were ordered, so that a late try can't overrule the opposite order.
_UNDOABLE = ("drain", "hold", "remove_node", "write_off", "restrict", "add_user", "set_user")
# These overrule whatever they find, but only while their caller waits. So each try says when it was made.
_OVERRULING = ("open_run", "revert")
_MOST_MESSAGE_BYTES = 1000  # The cluster's limit, which a call of several steps would meet too late.


def for_log(message: str | None) -> Json:
    """The key of a change's `message`, only if it has one: nodes of earlier releases refuse it."""
    if message is None:
        return {}
    if not isinstance(message, str) or len(message.encode(errors="replace")) > _MOST_MESSAGE_BYTES:
        raise InputError(
            f"a message must be text of at most {_MOST_MESSAGE_BYTES} bytes, not {message!r:.60}"
        )
    return {"message": message}


class Connection:
    """Safe to share between threads."""

    def __init__(self, config: Config, dataset: str, timeout: float) -> None:
        self.dataset = dataset
        self.gateways = Gateways(config, timeout)
        self.raw_roots = Roots(config.raw_roots, timeout)
        self._config = config
        self._timeout = timeout

    def action(self, name: str, /, **request: Any) -> Json:
        """Any action of docs/protocol.md, on this dataset."""
        if name in _UNDOABLE:
            request = self.read("revision") | request
        patience = 1.0 if name in _HARMLESS_IF_LATE else math.inf
        request = {"dataset": self.dataset, **request}
        if name not in _OVERRULING:
            return self.gateways.write(name, request, patience)

        def ask(call: Call) -> Json:
            return call.action(name, encode(call.action("revision", b"") | request))

        return self.gateways.once(ask, Patience(patience), self.gateways.responsive())

    def read(self, name: str, /, **request: Any) -> Json:
        """The same, quicker, for an action that changes nothing."""
        return self.gateways.read(name, {"dataset": self.dataset, **request})

    def _for_dataset(self, dataset: str) -> Self:
        """It shares this one's connections."""
        other = object.__new__(type(self))
        vars(other).update(vars(self), dataset=dataset)
        return other

    @contextmanager
    def new_request(self, dataset: str | None = None) -> Iterator[str]:
        """The key `request` for one write. If the block gives up, the cluster is told not to carry it out.

        Flight can't cancel a call that has been sent whole.
        """
        request = os.urandom(16).hex()
        try:
            yield request
        except (RetryableError, KeyboardInterrupt):
            workers.submit(lambda: self.action("abandon", dataset=dataset or self.dataset, request=request))
            raise
