"""Commands for those who run the cluster."""

import json
import sys
from pathlib import Path

from corrow.atomic import PRIVATE, replacing
from corrow.cli.commands import Commands, Options, connect
from corrow.errors import InputError


def register(commands: Commands) -> None:
    commands.add("status", status).add_argument(
        "--json", action="store_true", help="everything, counters too"
    )
    commands.add("cancel", cancel).add_argument("search", metavar="ID", help="as `corrow status` shows it")

    users = commands.group("user", "Add, remove and list users.")
    parser = users.add("add", add_user)
    parser.add_argument("name", metavar="NAME")
    parser.add_argument("--role", choices=["read", "write", "admin"], default="read", help="default: read")
    parser.add_argument(
        "-o", "--output", type=Path, metavar="FILE", help="their client.toml (default: NAME.toml)"
    )
    users.add("remove", remove_user).add_argument("name", metavar="NAME")
    users.add("list", list_users)


def status(options: Options) -> None:
    """Show the nodes, how many more failures the data can take, the datasets and the running searches."""
    from corrow.cli.status_report import report

    answer = connect(options).status()
    print(json.dumps(answer, indent=2) if options.json else report(answer))


def cancel(options: Options) -> None:
    """End a running search."""
    connect(options).cancel(options.search)


def add_user(options: Options) -> None:
    """Add a user, and write a client.toml for them."""
    path = options.output or Path(f"{Path(options.name).name}.toml")
    if path.exists():
        raise InputError(f"{path} exists, and may hold someone's credentials: name another file with -o")
    with replacing(path, PRIVATE) as draft:  # First, so that no user is added whose token can't be written.
        connect(options).add_user(options.name, options.role).write(draft)
    print(f"{options.name} has the role {options.role}; give them {path}", file=sys.stderr)


def remove_user(options: Options) -> None:
    """Remove a user, at once."""
    connect(options).remove_user(options.name)


def list_users(options: Options) -> None:
    """List the users and their roles."""
    from corrow.display import text_table

    print(text_table(["user", "role"], sorted(connect(options).users().items())))
