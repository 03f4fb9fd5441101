"""The `corrow` command. Each module in GROUPS declares commands in `register`; Arrow is imported late."""

import argparse
import os
import signal
import sys
import warnings
from collections.abc import Sequence
from typing import NoReturn

from corrow import __version__
from corrow.cli import (
    catalog,
    cluster,
    data,
    operating,
    overview,
    publishing,
    quality,
    removing,
    rights,
    searching,
    second_site,
)
from corrow.cli.commands import Commands
from corrow.errors import Error

GROUPS = (
    cluster,
    data,
    overview,
    removing,
    searching,
    quality,
    publishing,
    second_site,
    operating,
    rights,
    catalog,
)


def run(arguments: Sequence[str]) -> int:
    """Runs one command and returns its exit status."""
    parser = argparse.ArgumentParser(
        prog="corrow", description="Find prompt/delayed pairs in a Corrow cluster."
    )
    parser.add_argument("--version", action="version", version=f"corrow {__version__}")
    commands = Commands.of(parser)
    for group in GROUPS:
        group.register(commands)
    options = parser.parse_args(arguments)
    try:
        options.handler(options)
        sys.stdout.flush()
    except Error as error:
        print(f"corrow: {error}", file=sys.stderr)
        return error.exit_status
    except BrokenPipeError:
        return 128 + signal.SIGPIPE
    except OSError as error:
        print(f"corrow: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        print("corrow: interrupted", file=sys.stderr)
        return 128 + signal.SIGINT
    return 0


class _WithoutPandas:
    """No command needs pandas, but Arrow imports it wherever it is installed, which doubles the start-up."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if name == "pandas":
            raise ModuleNotFoundError(name=name)


def main() -> NoReturn:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # NumPy would start a thread for each core.
    sys.meta_path.insert(0, _WithoutPandas())
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that unfinished files are removed.
    warnings.formatwarning = lambda message, *_, **__: f"corrow: {message}\n"
    status = run(sys.argv[1:])
    sys.stderr.flush()
    if published := sys.modules.get("corrow.published"):
        published.remove_copies()
    os._exit(status)  # Shutting gRPC down would wait for calls to nodes that will never answer.
