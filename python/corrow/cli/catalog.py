"""Commands that look after the catalog."""

import sys
from pathlib import Path

from corrow.cli.commands import Commands, Options, connect


def register(commands: Commands) -> None:
    group = commands.group("catalog", "Found, back up, restore or restart the catalog.")
    group.add("found", found)
    group.add("backup", backup).add_argument("file", metavar="FILE", type=Path)

    parser = group.add("restore", restore, connects=False)
    parser.add_argument("folder", metavar="DIR", type=Path)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("file", metavar="FILE", type=Path, nargs="?")
    source.add_argument(
        "--without-backup", action="store_true", help="rebuild the catalog from the disks alone"
    )

    group.add("review", review)
    parser = group.add("agree", agree)
    parser.add_argument("code", metavar="CODE", help="as `corrow catalog review` shows it")
    parser.add_argument("--keep-files", action="store_true", help="delete no file until a later review")

    group.add("declare-lost", declare_lost).add_argument("nodes", metavar="NODE", type=int, nargs="+")


def found(options: Options) -> None:
    """Make the catalog of a new cluster, once its nodes run."""
    connect(options).action("found")


def backup(options: Options) -> None:
    """Save the catalog to a file, while the cluster runs."""
    from corrow import catalog

    catalog.backup(connect(options), options.file)


def restore(options: Options) -> None:
    """Start a stopped cluster on this machine from a backup. The disks supply the later events."""
    from corrow import catalog
    from corrow.local import LocalCluster

    catalog.restore(LocalCluster(options.folder), options.file)
    print(
        "Writes and users wait, and nothing is deleted, until you agree: run `corrow catalog review`.",
        file=sys.stderr,
    )


def review(options: Options) -> None:
    """Show what a restored catalog has of each dataset, whom it would let in, and what it would delete."""
    from corrow.cli.restore_review import report

    print(report(connect(options), options.timeout))


def agree(options: Options) -> None:
    """Agree to the review of a restored catalog."""
    from corrow.cli.restore_review import agree_to

    print(agree_to(connect(options), options.code, options.keep_files, options.timeout), file=sys.stderr)


def declare_lost(options: Options) -> None:
    """Start a catalog that waits for nodes whose disks are gone for good."""
    connect(options).action("declare_lost", nodes=options.nodes)
    print(
        "Writes wait until the disks are searched for the last commits: see `corrow catalog review`.",
        file=sys.stderr,
    )
