"""The way to one dataset of a cluster, which every call takes. `Database` puts the calls on top of it."""

import math
from typing import Any

from corrow.config import Config
from corrow.gateways import Gateways
from corrow.wire import Json

# A second node may race the first at these. Not so `add_user`, whose loser could undo a later removal.
_HARMLESS_IF_LATE = ("open_run", "close_run", "revert", "tag")
# These say when they were ordered, so that a late try can't overrule the opposite order.
_UNDOABLE = ("drain", "write_off")


class Connection:
    """Safe to share between threads."""

    def __init__(self, config: Config, dataset: str, timeout: float) -> None:
        self.dataset = dataset
        self.gateways = Gateways(config, timeout)
        self._config = config
        self._timeout = timeout

    def action(self, name: str, /, **request: Any) -> Json:
        """Any action of docs/protocol.md, on this dataset."""
        if name in _UNDOABLE:
            request = self.read("revision") | request
        patience = 1.0 if name in _HARMLESS_IF_LATE else math.inf
        return self.gateways.write(name, {"dataset": self.dataset, **request}, patience)

    def read(self, name: str, /, **request: Any) -> Json:
        """The same, quicker, for an action that changes nothing."""
        return self.gateways.read(name, {"dataset": self.dataset, **request})
