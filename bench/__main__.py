"""Runs a benchmark: by default `search`. Each prints what it measured beside its target.

A benchmark is a module of this package with a docstring, `add_arguments(parser)` and `run(options)`.
"""

import argparse
import pkgutil
import signal
import sys
from importlib import import_module

import bench


def main(arguments: list[str]) -> None:
    parser = argparse.ArgumentParser("./dev bench", description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(title="benchmarks", metavar="NAME")
    modules = (found.name for found in pkgutil.iter_modules(bench.__path__) if not found.ispkg)
    names = [name.replace("_", "-") for name in modules if name not in ("__main__", "demo")]
    # One that is named needs none of the others' packages.
    for name in set(arguments[:1]).intersection(names) or names:
        module = import_module(f"bench.{name.replace('-', '_')}")
        about = module.__doc__ or ""
        command = commands.add_parser(
            name,
            help=about.splitlines()[0].replace("%", "%%"),
            description=about,
            formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        )
        module.add_arguments(command)
        command.set_defaults(run=module.run)
    options = parser.parse_args(arguments or ["search"])
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    options.run(options)


if __name__ == "__main__":
    main(sys.argv[1:])
