"""A cluster's folder: its keys, client.toml, and a self-contained folder for each node."""

import hashlib
import itertools
import os
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

from corrow.atomic import PRIVATE, write_text
from corrow.config import Config, new_token
from corrow.deploy.hosts import PORTS, Host, check_names
from corrow.deploy.settings import check_settings
from corrow.errors import InputError
from corrow.text_files import read_toml, write_toml

MIN_NODES = 5  # Three copies, and two machines to spare.
MAX_NODES = 1000
MAX_FOUNDERS = 7
_LAST_PORT = 65535


class ClusterFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.client_config = path / "client.toml"
        self._directory = path / "nodes.toml"  # Written last: the nodes that it lists have all their files.
        self._secrets = path / "secrets.toml"
        self.unfounded = path / "unfounded"  # Of a local cluster, until its first start has made the catalog.

    def node_folder(self, node_id: int) -> Path:
        return self.path / f"node-{node_id}"

    def hosts(self) -> list[Host]:
        """In order of node id; none if the folder holds no cluster yet."""
        nodes = read_toml(self._directory)["node"] if self._directory.exists() else []
        return [Host(node["host"], node["client_port"], node["rack"]) for node in nodes]

    def add(self, hosts: Sequence[Host], metrics_port: int | None = None) -> range:
        """Makes the cluster, or adds to it those of `hosts` that it lacks. Returns the new nodes' ids.

        A node takes up a new rack or port for metrics when it next starts. None keeps the port.
        """
        old = self.hosts()
        addresses = {host.address for host in old}
        everyone = old + [host for host in hosts if host.address not in addresses]
        check_size(len(everyone))
        _check_ports(everyone)
        check_names(old, everyone[len(old) :])
        _check_machines(everyone, everyone[len(old) :])
        model = read_toml(self.node_folder(0) / "node.toml") if old else {"settings": {}}
        if metrics_port is None and len(everyone) > len(old) and model.get("metrics"):
            metrics_port = int(model["metrics"].rpartition(":")[2])
        if metrics_port:
            _check_metrics_ports(everyone, metrics_port)
        if not old:
            self._make_keys()
            if all(host.is_local for host in everyone):
                self.unfounded.touch()
        first_directory: dict[str, Any] = {"founders": _founders(everyone), "node": []}
        directory = read_toml(self._directory) if old else first_directory
        self._widen_dates()
        secrets = read_toml(self._secrets)
        racks = {host.address: host.rack for host in hosts if host.rack}
        for node, host in zip(directory["node"], old, strict=True):
            node["rack"] = racks.get(host.address, host.rack)
        added = range(len(old), len(everyone))
        for node_id in added:
            host = everyone[node_id]
            self._write_node(node_id, host, secrets, model["settings"])
            ports = {name: host.port + offset for offset, name in enumerate(PORTS)}
            directory["node"].append({"id": node_id, "host": host.name, "rack": host.rack, **ports})
        client = Config([host.address for host in everyone], secrets["admin_token"], secrets["certificate"])
        client.write(self.client_config)
        self._publish(directory)
        if metrics_port is not None:
            self._serve_metrics(metrics_port)
        return added

    def change_settings(self, settings: Mapping[str, Any]) -> None:
        """Each node takes them up when it next starts. None goes back to the default."""
        check_settings(settings)
        for _, config in self._edit_nodes() if settings else ():
            merged = config["settings"] | dict(settings)
            config["settings"] = {name: value for name, value in merged.items() if value is not None}

    def set_disks(self, disks: Mapping[str, Sequence[str]]) -> None:
        """Gives the nodes at these addresses their folders for raw records. A running node follows."""
        for host, config in self._edit_nodes() if disks else ():
            if host.address in disks:
                config["disks"] = list(disks[host.address])

    def replace_admin_token(self) -> None:
        """Each node takes the old one until it next starts."""
        token = new_token()
        write_toml(self._secrets, read_toml(self._secrets) | {"admin_token": token}, PRIVATE)
        replace(Config.read(self.client_config), token=token).write(self.client_config)
        for _, config in self._edit_nodes():
            config["admin_token_sha256"] = _sha256(token)

    def _serve_metrics(self, port: int) -> None:
        """Further nodes on one host take the next ports. 0 turns metrics off."""
        earlier: Counter[str] = Counter()
        for host, config in self._edit_nodes():
            config["metrics"] = f"{config['listen']}:{port + earlier[host.name]}" if port else ""
            earlier[host.name] += 1

    def _edit_nodes(self) -> Iterator[tuple[Host, dict[str, Any]]]:
        """Yields each node's configuration, and saves what the loop has made of it."""
        for node_id, host in enumerate(self.hosts()):
            path = self.node_folder(node_id) / "node.toml"
            config = read_toml(path)
            yield host, config
            write_toml(path, config)

    def _make_keys(self) -> None:
        from corrow.deploy.authority import new_authority

        signs = ["client.toml", "node-*/nodes.toml", "node-*/data"]
        if found := next((path for sign in signs for path in self.path.glob(sign)), None):
            raise InputError(
                f"{self.path} has no nodes.toml, but {found.relative_to(self.path)} shows that it holds a "
                "cluster: copy nodes.toml back from any node's folder, or start elsewhere"
            )
        if self._secrets.exists():  # A first try was cut short, or the rest has been moved away.
            return
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not (ignore := self.path / ".gitignore").exists():
            names = [
                "secrets.toml",
                "client.toml",
                "nodes.toml",
                "node-*/",
                "lock",
                "unfounded",
                ".gitignore",
            ]
            write_text(ignore, "".join(f"/{name}\n" for name in names))
        cluster_id = os.urandom(8).hex()
        secrets = {"cluster": cluster_id, "admin_token": new_token(), **vars(new_authority(cluster_id))}
        write_toml(self._secrets, secrets, PRIVATE)

    def _widen_dates(self) -> None:
        from corrow.deploy.authority import Identity, with_all_dates

        secrets = read_toml(self._secrets)
        authority = Identity(secrets["certificate"], secrets["key"])
        if (wide := with_all_dates(authority, authority.certificate)) == authority.certificate:
            return
        for path in self.path.glob("node-*/node.pem"):
            write_text(path, with_all_dates(authority, path.read_text()))
            write_text(path.with_name("authority.pem"), wide)
        write_toml(self._secrets, secrets | {"certificate": wide}, PRIVATE)

    def _write_node(
        self, node_id: int, host: Host, secrets: dict[str, str], settings: dict[str, Any]
    ) -> None:
        from corrow.deploy.authority import Identity, issue

        folder = self.node_folder(node_id)
        folder.mkdir(mode=0o700, exist_ok=True)
        identity = issue(Identity(secrets["certificate"], secrets["key"]), node_id, host.name)
        write_text(folder / "authority.pem", secrets["certificate"])
        write_text(folder / "node.pem", identity.certificate)
        write_text(folder / "node.key", identity.key, PRIVATE)
        config = {
            "cluster": secrets["cluster"],
            "id": node_id,
            "listen": _listen_address(host.name),
            "data": "data",
            "admin_token_sha256": _sha256(secrets["admin_token"]),
            "nodes": "nodes.toml",
            "tls": {"authority": "authority.pem", "certificate": "node.pem", "key": "node.key"},
            "settings": settings,
        }
        write_toml(folder / "node.toml", config)

    def _publish(self, directory: dict[str, Any]) -> None:
        """Gives every node the list of nodes, as hard links: a thousand copies would be 130 MB."""
        draft = self.path / "nodes.toml.new"
        write_toml(draft, directory)
        for node in directory["node"]:
            link = self.node_folder(node["id"]) / "nodes.toml.new"
            link.unlink(missing_ok=True)
            link.hardlink_to(draft)
            link.replace(link.with_name("nodes.toml"))
        draft.replace(self._directory)


def check_size(nodes: int) -> None:
    if not MIN_NODES <= nodes <= MAX_NODES:
        raise InputError(
            f"a cluster has {MIN_NODES} to {MAX_NODES:,} nodes, so that it can lose two; not {nodes}"
        )


def _sha256(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()


def _check_ports(hosts: Sequence[Host]) -> None:
    for first, second in itertools.pairwise(sorted(hosts, key=lambda host: (host.name, host.port))):
        if first.name == second.name and second.port - first.port < len(PORTS):
            raise InputError(f"{first.address} and {second.address} overlap: a node takes {len(PORTS)} ports")


def _check_metrics_ports(hosts: Sequence[Host], first: int) -> None:
    nodes = Counter(host.name for host in hosts)
    for host in hosts:
        last = first + nodes[host.name] - 1
        if last > _LAST_PORT:
            raise InputError(f"{host.name} would serve metrics on port {last}; give a lower --metrics-port")
        if first < host.port + len(PORTS) and host.port <= last:
            raise InputError(
                f"{host.name} would serve metrics on port {max(first, host.port)}, one of the {len(PORTS)} "
                f"that the node {host.address} takes; give another --metrics-port"
            )


def _check_machines(hosts: Sequence[Host], added: Sequence[Host]) -> None:
    """A trial lies on one host. Any other cluster must be able to lose two."""
    nodes = Counter(host.name for host in hosts)
    for host in added:
        if 1 < len(nodes) < MIN_NODES and nodes[host.name] > 1:
            raise InputError(
                f"{host.name} would have {nodes[host.name]} nodes, which fail together, and a cluster "
                f"needs {MIN_NODES} machines so that it can lose two; list more than {len(nodes)}"
            )


def _founders(hosts: Sequence[Host]) -> list[int]:
    """The first node of each rack, then the second of each, and so on. One a machine, if that gives five."""
    firsts = {host.name: node_id for node_id, host in reversed(list(enumerate(hosts)))}
    racks: dict[str, list[int]] = {}
    for node_id in sorted(firsts.values()) if len(firsts) >= MIN_NODES else range(len(hosts)):
        racks.setdefault(hosts[node_id].rack, []).append(node_id)
    spread = [
        node_id for row in itertools.zip_longest(*racks.values()) for node_id in row if node_id is not None
    ]
    return sorted(spread[:MAX_FOUNDERS])


def _listen_address(host: str) -> str:
    """A name may resolve differently on the machine itself, so a named host listens on every interface."""
    if host == "localhost":
        return "127.0.0.1"
    return host if host.replace(".", "").isdigit() else "0.0.0.0"
