"""The machines of a cluster, and the file that lists them."""

import os
import re
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from socket import gethostbyname

from corrow.atomic import PathLike
from corrow.errors import InputError
from corrow.text_files import read_text

PORTS = ("client_port", "peer_port", "etcd_client_port", "etcd_peer_port")
DEFAULT_PORT = 7400
SYNTAX = "HOST[:PORT] [RACK] [disks=FOLDER,...]"
_LINE = re.compile(
    r"(?P<name>[A-Za-z0-9][A-Za-z0-9._-]*)(?::(?P<port>[0-9]{1,5}))?(?:\s+(?P<rack>(?!disks=)\S+))?"
    r"(?:\s+disks=(?P<disks>\S*))?"
)


@dataclass(frozen=True)
class Host:
    name: str  # An IPv4 address or a DNS name.
    port: int = DEFAULT_PORT  # The first of the node's PORTS, which are consecutive.
    rack: str = ""
    disks: tuple[str, ...] | None = field(default=None, compare=False)  # None leaves them as they are.

    @property
    def address(self) -> str:
        return f"{self.name}:{self.port}"

    @property
    def is_local(self) -> bool:
        return re.fullmatch(r"localhost|127(\.[0-9]+){3}", self.name) is not None


def read_hosts(path: PathLike) -> list[Host]:
    """Reads lines of `HOST[:PORT] [RACK] [disks=FOLDER,...]`; `#` starts a comment."""
    hosts: list[Host] = []
    for number, line in enumerate(read_text(path).splitlines(), 1):
        if not (text := line.partition("#")[0].strip()):
            continue
        if not (match := _LINE.fullmatch(text)):
            raise InputError(f"{path}, line {number}: expected {SYNTAX}, not {text!r}")
        if (match["rack"] or "").startswith("disk="):
            raise InputError(f"{path}, line {number}: write disks=, not disk=")
        disks = None if match["disks"] is None else tuple(filter(None, match["disks"].split(",")))
        if disks and len({os.path.normpath(disk) for disk in disks}) < len(disks):
            raise InputError(f"{path}, line {number}: a disk is listed twice")
        host = Host(match["name"].lower(), int(match["port"] or DEFAULT_PORT), match["rack"] or "", disks)
        if not 0 < host.port <= 65536 - len(PORTS):
            raise InputError(f"{path}, line {number}: {host.port} can't be the first of {len(PORTS)} ports")
        hosts.append(host)
    return hosts


def check_names(old: Sequence[Host], added: Sequence[Host]) -> None:
    """Machines are told apart by their names, so a new name must lead elsewhere than all the others."""
    known = {host.name for host in old}
    names = list(dict.fromkeys(host.name for host in [*old, *added]))
    if known.issuperset(names):
        return
    firsts: dict[str, str] = {}
    with ThreadPoolExecutor() as pool:
        for name, address in zip(names, pool.map(_resolved, names), strict=True):
            if (first := firsts.setdefault(address, name)) != name and name not in known:
                raise InputError(
                    f"{first} and {name} are both {address}, so their nodes would fail together; "
                    f"call that machine {first} on every line"
                )


def _resolved(name: str) -> str:
    """A name may resolve only on the cluster's own network."""
    try:
        return gethostbyname(name)
    except (OSError, UnicodeError):
        return name
