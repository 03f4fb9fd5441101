"""Commands for accounts, and for who may read a dataset."""

import argparse
import sys
from pathlib import Path

from corrow.atomic import PRIVATE, replacing
from corrow.cli.commands import Commands, Options, comma_list, connect
from corrow.errors import InputError

_ROLES = ["read", "write", "admin"]


def register(commands: Commands) -> None:
    parser = commands.add("restrict", restrict)
    parser.add_argument("name", metavar="DATASET", help="or a published name")
    way = parser.add_mutually_exclusive_group()
    way.add_argument("--readers", type=comma_list, action="extend", metavar="USERS", help="such as ana,bob")
    way.add_argument("--undo", action="store_true", help="let everyone read it")

    users = commands.group("user", "Add, change, remove and list users.")
    parser = users.add("add", add_user)
    parser.add_argument("--role", choices=_ROLES, default="read", help="default: read")
    _add_rights(parser)
    parser.add_argument(
        "-o", "--output", type=Path, metavar="FILE", help="their client.toml (default: NAME.toml)"
    )
    parser = users.add("set", set_user)
    parser.add_argument("--role", choices=_ROLES)
    _add_rights(parser)
    parser.add_argument(
        "--clear",
        choices=["write", "quota", "expires"],
        action="append",
        default=[],
        help="leave them without that; repeatable",
    )
    users.add("remove", remove_user).add_argument("name", metavar="NAME")
    users.add("list", list_users)


def _add_rights(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name", metavar="NAME")
    parser.add_argument(
        "--write", action="append", metavar="PATTERN", help='their own datasets, such as "ana.*"; repeatable'
    )
    parser.add_argument("--quota", metavar="SIZE", help='for those together, such as "1 TB"')
    parser.add_argument("--expires", metavar="TIME", help="when the account ends, such as 2028-09-30")


def restrict(options: Options) -> None:
    """Hide a dataset from all but its readers and the administrators, or show who may read it."""
    if options.dataset not in (None, options.name):
        raise InputError(f"name one dataset, and not both {options.name} and {options.dataset}")
    options.dataset = options.name
    db = connect(options)
    if options.undo or options.readers is not None:
        db.restrict(readers := None if options.undo else [name for name in options.readers if name])
    else:
        readers = db.readers()
    only = ", ".join([*(readers or ()), "administrators"])
    print(f"{options.name} has no restriction of its own" if readers is None else f"{options.name}: {only}")


def add_user(options: Options) -> None:
    """Add a user, and write a client.toml for them."""
    path = options.output or Path(f"{Path(options.name).name}.toml")
    if path.exists():
        raise InputError(f"{path} exists, and may hold someone's credentials: name another file with -o")
    rights = {"write": options.write or (), "quota": options.quota, "expires": options.expires}
    with replacing(path, PRIVATE) as draft:  # First, so that no user is added whose token can't be written.
        connect(options).add_user(options.name, options.role, **rights).write(draft)
    owning = f", and owns {', '.join(options.write)}" if options.write else ""
    print(f"{options.name} has the role {options.role}{owning}; give them {path}", file=sys.stderr)


def set_user(options: Options) -> None:
    """Change the rights that you name. The user keeps the others, and their token."""
    keys = ("role", "write", "quota", "expires")
    given = {key: value for key in keys if (value := getattr(options, key)) is not None}
    if both := given.keys() & options.clear:
        raise InputError(f"either give --{min(both)} or clear it")
    connect(options).set_user(options.name, **given, **dict.fromkeys(options.clear))


def remove_user(options: Options) -> None:
    """Remove a user, at once."""
    connect(options).remove_user(options.name)


def list_users(options: Options) -> None:
    """List the users and their roles, own datasets, quotas and expiries."""
    from corrow.cli.user_table import user_table

    print(user_table(connect(options)))
