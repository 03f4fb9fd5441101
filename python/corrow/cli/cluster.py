"""Commands that make, start and stop a cluster."""

import argparse
import shlex
import tomllib
from pathlib import Path
from typing import Any

from corrow.cli.commands import Commands, Options
from corrow.deploy.settings import check_settings
from corrow.errors import InputError


def register(commands: Commands) -> None:
    parser = commands.add("up", up, connects=False)
    parser.add_argument("folder", metavar="DIR", type=Path)
    parser.add_argument(
        "--nodes", type=int, metavar="N", help="5 to 1000 (default: 7, or as many as DIR has)"
    )
    parser.add_argument("--disks", type=int, metavar="N", help="folders for raw records on each node")
    _add_settings(parser)

    commands.add("down", down, connects=False).add_argument("folder", metavar="DIR", type=Path)

    parser = commands.add("init", init, connects=False)
    parser.add_argument("folder", metavar="DIR", type=Path)
    parser.add_argument(
        "hosts", metavar="HOSTS", type=Path, help="a file of lines HOST[:PORT] [RACK] [disks=FOLDER,...]"
    )
    parser.add_argument("--metrics-port", type=int, metavar="PORT", help="for Prometheus; 0 turns it off")
    parser.add_argument("--new-admin-token", action="store_true", help="replace the one in DIR/client.toml")
    _add_settings(parser)


def up(options: Options) -> None:
    """Start a cluster on this machine, or those of its nodes that aren't running."""
    from corrow.local import LocalCluster

    cluster = LocalCluster.up(options.folder, options.nodes, _settings(options), options.disks)
    print(f"# {len(cluster.nodes)} nodes are running. To use them:")
    print(f"export CORROW_CONFIG={shlex.quote(str(cluster.config))}")


def down(options: Options) -> None:
    """Stop a cluster on this machine. Its data stays."""
    from corrow.local import LocalCluster

    cluster = LocalCluster(options.folder)
    if not cluster.nodes:
        raise InputError(f"{options.folder} holds no cluster")
    cluster.down()


def init(options: Options) -> None:
    """Write configurations and keys for a list of machines, or add machines to a cluster."""
    from corrow.deploy.folder import ClusterFolder
    from corrow.deploy.hosts import read_hosts

    settings = _settings(options)
    if not 0 <= (options.metrics_port or 0) < 65536:
        raise InputError(f"--metrics-port must be a port, or 0; not {options.metrics_port}")
    folder = ClusterFolder(options.folder)
    listed = read_hosts(options.hosts)
    added = folder.add(listed, options.metrics_port)
    folder.set_disks({host.address: host.disks for host in listed if host.disks is not None})
    folder.change_settings(settings)
    if options.new_admin_token:
        folder.replace_admin_token()
    hosts = folder.hosts()
    for node_id in added:
        print(f"{folder.node_folder(node_id)}\t{hosts[node_id].name}")


def _add_settings(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--segment-rows", type=int, metavar="N", help="rows in a full segment")
    parser.add_argument(
        "--setting", action="append", default=[], metavar="NAME=VALUE", help="NAME= resets it"
    )


def _settings(options: Options) -> dict[str, Any]:
    settings = dict(map(_parse_setting, options.setting))
    if options.segment_rows is not None:
        if options.segment_rows < 1:
            raise InputError(f"--segment-rows must be at least 1, not {options.segment_rows}")
        settings["segment_rows"] = options.segment_rows
    check_settings(settings)
    return settings


def _parse_setting(text: str) -> tuple[str, Any]:
    name, equals, value = (part.strip() for part in text.partition("="))
    if not (name and equals):
        raise InputError(f"--setting takes NAME=VALUE, not {text!r}")
    try:
        return name, tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        return name, value or None
