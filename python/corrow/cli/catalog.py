"""Commands that look after the catalog."""

from pathlib import Path

from corrow.cli.commands import Commands, Options, connect


def register(commands: Commands) -> None:
    group = commands.group("catalog", "Back up, restore or restart the catalog.")
    group.add("backup", backup).add_argument("file", metavar="FILE", type=Path)

    parser = group.add("restore", restore, connects=False)
    parser.add_argument("folder", metavar="DIR", type=Path)
    parser.add_argument("file", metavar="FILE", type=Path)

    group.add("declare-lost", declare_lost).add_argument("nodes", metavar="NODE", type=int, nargs="+")


def backup(options: Options) -> None:
    """Save the catalog to a file, while the cluster runs."""
    from corrow import catalog

    catalog.backup(connect(options), options.file)


def restore(options: Options) -> None:
    """Start a stopped cluster on this machine from a backup. Everything committed after it is lost."""
    from corrow import catalog
    from corrow.local import LocalCluster

    catalog.restore(LocalCluster(options.folder), options.file)


def declare_lost(options: Options) -> None:
    """Start a catalog that waits for nodes whose disks are gone for good."""
    connect(options).action("declare_lost", nodes=options.nodes)
