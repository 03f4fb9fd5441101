"""The long fault runs: `./dev run python -m tests.faults COMMAND`."""

import argparse
import itertools
import re
import sys
import time
import warnings
from collections import Counter
from pathlib import Path
from random import Random

from . import (
    mixed_releases,
    planted,
    previous_release,
    report,
    restores,
    schedule,
    skim_faults,
    statuses,
    transitions,
    whole_check,
    write_off,
)
from . import together as working_together
from .full_runs import FullRuns
from .harsh import HarshWorkload
from .owners import OwnersWorkload
from .record import Record
from .workload import Workload

OWNERS = "an analyst also loads, deletes and expires in a dataset of her own"
HARSH = "a harsh detector's events, and analysts who tune their cuts"


def settings(arguments):
    given = {name: getattr(arguments, name) for name in ["cache_bytes"]}
    return {name: value for name, value in given.items() if value is not None}


def local(arguments):
    """Run seeded faults on a new local cluster, and check the record."""
    plan = [arguments.seed, arguments.episodes, arguments.kinds, arguments.nodes]
    aimed = arguments.episodes // 4 if arguments.large else 0
    options = {"large": arguments.large, "aimed": aimed, "harsh": arguments.harsh}
    if arguments.owners:
        options["clients"] = OwnersWorkload
    return judge(arguments, schedule.run(arguments.folder, *plan, **options, **settings(arguments)))


def together(arguments):
    """Run slow machines, holds and other faults against clients who also publish, restrict and export."""
    hands = working_together.plan(Random(arguments.seed), arguments.episodes)
    problems = working_together.run(
        arguments.folder, arguments.seed, hands, arguments.nodes, arguments.clients
    )
    counts = working_together.coverage(Record(arguments.folder / "record"))
    print(f"situations: {counts}")
    return judge(arguments, problems + [f"the trial had no {name}" for name in counts if not counts[name]])


def promises(arguments):
    """The whole check of a release: the trials and old formats that fit in 15 minutes on 8 cores."""
    return not whole_check.run(arguments.folder, arguments.seed)


def skims(arguments):
    """Damage skims, interrupt their reading and overload a local cluster, and check the record."""
    trial = [arguments.folder, arguments.seed, arguments.nodes]
    problems, refused = skim_faults.run(*trial, **settings(arguments))
    print(f"at least {refused} searches were refused for overload")
    return judge(arguments, problems) or not refused


def upgrade(arguments):
    """Upgrade a local cluster from the release before, with faults at each stage, and check the record."""
    old_program = arguments.old_program or previous_release.server(previous_release.checkout())
    return judge(
        arguments, mixed_releases.run(arguments.folder, arguments.seed, old_program, arguments.nodes)
    )


def workload(arguments):
    """Keep any cluster busy while faults come from outside, and check the record."""
    record = arguments.folder / "record"
    kind = HarshWorkload if arguments.harsh else Workload
    clients = kind(arguments.config, record, arguments.seed, arguments.raw_bytes, large=True)

    def wait():
        deadline = time.monotonic() + arguments.seconds
        while time.monotonic() < deadline and not (arguments.folder / "stop").exists():
            time.sleep(0.2)

    clients.run(wait)
    return check(arguments)


def full(arguments):
    """Load runs of full size into any cluster while faults come from outside, and read them back."""
    runs = FullRuns(arguments.config, arguments.folder, arguments.seed, arguments.harsh)
    problems = runs.run(arguments.seconds)
    print(*problems, f"{len(problems)} violations", sep="\n")
    return bool(problems)


def lose(arguments):
    """Write off three machines of any cluster under load, undo that, and check the record."""
    site = write_off.OtherSite(arguments.config, arguments.folder)
    return judge(arguments, write_off.run(site, arguments.folder, patience=300))


def convert(arguments):
    """Upgrade a local cluster from an earlier release, with power cuts while it converts its disks."""
    trial = [arguments.folder, arguments.seed, arguments.old_program, arguments.nodes]
    return judge(arguments, transitions.convert(*trial))


def restore(arguments):
    """Lose all of a local cluster's catalog under load, recover it from the disks, and check the record."""
    trial = [arguments.folder, arguments.seed, arguments.nodes, arguments.harsh, arguments.changes]
    return judge(arguments, restores.run(*trial, arguments.owners, arguments.publishing, arguments.rounds))


def grow(arguments):
    """Grow a local cluster from 7 to 12 under load, with faults while it recodes, and check the record."""
    problems, recoded = transitions.grow(arguments.folder, arguments.seed)
    print(f"at least {recoded} bytes were recoded")
    return judge(arguments, problems) or not recoded


def status(arguments):
    """Hold each node's status, and `corrow wait`, against the truth while local machines fail."""
    hands = list(itertools.product(arguments.kinds, repeat=2))
    hands = Random(arguments.seed).sample(hands, len(hands))
    hands = itertools.islice(itertools.cycle(hands), arguments.episodes)
    problems, tally = statuses.run(arguments.folder, arguments.seed, hands, arguments.nodes, arguments.empty)
    print(*problems, dict(sorted(tally.items())), f"{len(problems)} violations", sep="\n")
    return bool(problems)


def check(arguments):
    """Check the record of an earlier run."""
    return judge(arguments, working_together.check(arguments.folder / "record"))


def plant(arguments):
    """Plant bugs in a scratch build, one at a time, and see that the checker catches each."""
    missed = False
    for name in arguments.bugs:
        found = planted.catch(arguments.folder.resolve(), name)
        print(
            f"{name}: {len(found)} violations, such as {found[0]}" if found else f"{name}: MISSED", flush=True
        )
        missed |= not found
    return missed


def judge(arguments, problems):
    print(*problems[:30], report.summary(arguments.folder / "record"), sep="\n")
    kinds = Counter(re.sub(r"line \d+, |(?<=:) .*", "", str(problem)) for problem in problems)
    print(f"{len(problems)} violations", *(f"  {kind} {count}" for kind, count in kinds.items()), sep="\n")
    return bool(problems)


def parse():
    parser = argparse.ArgumentParser(prog="python -m tests.faults")
    commands = parser.add_subparsers(required=True)

    def command(run):
        options = commands.add_parser(run.__name__, help=run.__doc__, description=run.__doc__)
        options.add_argument("folder", type=Path, help="for the record and the logs")
        options.set_defaults(run=run)
        return options.add_argument

    def node_settings(option):
        option("--cache-bytes", type=int, help="each node's; a few million make it evict skims")

    for run, kinds, flag, meaning in [
        (local, schedule.KINDS, "--large", "large runs and segments too, instead of many small segments"),
        (status, statuses.KINDS, "--empty", "no data, so that only the catalog sets the limit"),
    ]:
        option = command(run)
        option("--seed", type=int, default=1)
        option("--episodes", type=int, default=60)
        option("--nodes", type=int, default=7)
        option("--kinds", nargs="+", choices=kinds, default=kinds)
        option(flag, action="store_true", help=meaning)
        if run is local:
            option("--harsh", action="store_true", help=HARSH)
            option("--owners", action="store_true", help=OWNERS)
            node_settings(option)
    option = command(together)
    option("--seed", type=int, default=1)
    option("--episodes", type=int, default=15, help="from 5 to 15")
    option("--nodes", type=int, default=7)
    option("--clients", choices=working_together.CLIENTS, default="together")
    command(promises)("--seed", type=int, default=Random().randrange(10**6), help="by default a new one")
    for run in [skims, upgrade]:
        option = command(run)
        option("--seed", type=int, default=1)
        option("--nodes", type=int, default=7)
        if run is skims:
            node_settings(option)
    option("--old-program", help=f"corrowd of {previous_release.NAME}; by default it is built")
    for option in [command(full), command(workload)]:
        option("--config", type=Path, required=True, help="the cluster's client.toml")
        option("--seconds", type=float, default=600, help="it also ends once the file FOLDER/stop exists")
        option("--seed", type=int, default=1)
        option("--harsh", action="store_true", help=HARSH)
    option("--raw-bytes", type=int, default=300, help="the mean size of a raw record")
    command(lose)("--config", type=Path, required=True, help="the cluster's client.toml")
    option = command(convert)
    option("old_program", help="corrowd of 0.3.0")
    option("--seed", type=int, default=1)
    option("--nodes", type=int, default=7)
    for option in [command(grow), command(restore)]:
        option("--seed", type=int, default=1)
    option("--nodes", type=int, default=7)
    option("--harsh", action="store_true", help=HARSH)
    option("--owners", action="store_true", help=OWNERS)
    option("--publishing", action="store_true", help="users also publish, and most records lie in place")
    option("--rounds", type=int, help="only so many of the eight")
    option("--changes", action="store_true", help="ten nodes, which join, fail and retire after each backup")
    command(check)
    usual = [name for name in planted.BUGS if name not in planted.BY_CHANCE]
    command(plant)("--bugs", nargs="+", choices=planted.BUGS, default=usual)
    return parser.parse_args()


if __name__ == "__main__":
    warnings.filterwarnings("ignore", "no event is in scope")
    parsed = parse()
    sys.exit(parsed.run(parsed))
