"""What the commands share: how one is declared, and how it reaches the cluster."""

import argparse
import re
import sys
from collections.abc import Callable
from importlib import import_module
from typing import TYPE_CHECKING

from corrow.named_files import is_url

if TYPE_CHECKING:
    from corrow.database import Database

Options = argparse.Namespace
Handler = Callable[[Options], None]


class Commands:
    def __init__(self, parser: argparse.ArgumentParser) -> None:
        self._parsers = parser.add_subparsers(required=True, metavar="COMMAND")

    @staticmethod
    def of(parser: argparse.ArgumentParser) -> "Commands":
        """The top level, where the cluster's options may also stand before the command."""
        _add_cluster_options(parser)
        parser.set_defaults(config=None, dataset=None, timeout=None)
        return Commands(parser)

    def add(self, name: str, handler: Handler, *, connects: bool = True) -> argparse.ArgumentParser:
        """Declares a command, whose help is the handler's docstring."""
        parser = self._parsers.add_parser(name, help=handler.__doc__, description=handler.__doc__)
        parser.set_defaults(handler=handler)
        parser._negative_number_matcher = re.compile(r"-\.?[0-9]")  # So that `-2e4` and `-20m` are values.
        if connects:
            _add_cluster_options(parser)
        return parser

    def group(self, name: str, summary: str) -> "Commands":
        """Declares a command that has commands of its own."""
        parser = self._parsers.add_parser(name, help=summary, description=summary)
        _add_cluster_options(parser)
        return Commands(parser)


def add_message(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("-m", "--message", metavar="TEXT", help="why, for `corrow log`")


def connect(options: Options) -> "Database":
    from corrow import database

    timeout = database.DEFAULT_TIMEOUT if options.timeout is None else options.timeout
    dataset = "main" if options.dataset is None else options.dataset
    return database.connect(options.config, dataset, timeout=timeout)


def local_file(options: Options, name: str, *kinds: str) -> str:
    """The name itself, or for a published one that of a copy."""
    if not is_url(name):
        return name
    from corrow.published import copy_of

    return str(copy_of(connect(options), name, kinds).path)


def import_arrow_without_numpy() -> None:
    """Saves a quarter of the start-up, for a command that converts nothing between the two."""
    if "numpy" not in sys.modules:
        sys.modules["numpy"] = None  # type: ignore[assignment]
        import_module("pyarrow.flight")
        del sys.modules["numpy"]


def comma_list(text: str) -> list[str]:
    """A comma in brackets, as in `max(a, b)`, parts nothing."""
    items: list[str] = []
    for piece in text.split(","):
        is_open = items and sum(map(items[-1].count, "([")) > sum(map(items[-1].count, ")]"))
        items.append(f"{items.pop()},{piece}" if is_open else piece)
    return [item.strip() for item in items]


def part_of(text: str) -> tuple[int, int]:
    if not (match := re.fullmatch(r"([0-9]+)/([0-9]+)", text)):
        raise argparse.ArgumentTypeError(f"write a part as 3/200, not {text!r}")
    return int(match[1]), int(match[2])


def instant(text: str) -> int | str:
    """Nanoseconds, or ISO 8601."""
    return int(text) if text.removeprefix("-").isdecimal() else text


def _add_cluster_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("cluster", argument_default=argparse.SUPPRESS)
    group.add_argument("--config", metavar="FILE", help="the cluster's client.toml (default: $CORROW_CONFIG)")
    group.add_argument("--dataset", metavar="NAME", help="default: main")
    group.add_argument(
        "--timeout", type=float, metavar="SECONDS", help="give up after this long without progress"
    )
