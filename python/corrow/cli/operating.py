"""Commands for those who run the cluster."""

import json
import sys
from typing import TYPE_CHECKING

from corrow.cli.commands import Commands, Options, connect
from corrow.cli.waiting import await_status
from corrow.errors import InputError

if TYPE_CHECKING:
    from corrow.wire import Json

_TOLERATED = 2


def register(commands: Commands) -> None:
    parser = commands.add("status", status)
    parser.add_argument("--disks", action="store_true", help="every disk, not only those in trouble")
    parser.add_argument("--json", action="store_true", help="everything, counters too")
    commands.add("cancel", cancel).add_argument("search", metavar="ID", help="as `corrow status` shows it")

    commands.add("wait", wait).add_argument("node", type=int, metavar="NODE")
    parser = commands.add("hold", hold)
    parser.add_argument("node", type=int, metavar="NODE")
    way = parser.add_mutually_exclusive_group(required=True)
    way.add_argument("--for", dest="duration", metavar="TIME", help='such as "30 min"')
    way.add_argument("--undo", action="store_true", help="end the hold now")
    parser = commands.add("drain", drain)
    parser.add_argument("node", type=int, metavar="NODE")
    way = parser.add_mutually_exclusive_group()
    way.add_argument(
        "--wait", action="store_true", help="return only when the node holds no data and no seat"
    )
    way.add_argument("--undo", action="store_true", help="let the node take data again")
    commands.add("remove-node", remove_node).add_argument("node", type=int, metavar="NODE")
    commands.add("write-off", write_off).add_argument(
        "--undo", action="store_true", help="repair it after all, from a disk that has turned up"
    )

    commands.add("finalise", finalise).add_argument("release", metavar="RELEASE", help="such as 0.8.0")


def status(options: Options) -> None:
    """Show the nodes, how many more failures the data can take, the datasets and the running searches."""
    from corrow.cli.status_report import report

    answer = connect(options).status()
    print(json.dumps(answer, indent=2) if options.json else report(answer, options.disks))


def cancel(options: Options) -> None:
    """End a running search."""
    connect(options).cancel(options.search)


def wait(options: Options) -> None:
    """Return once a node is ready and the cluster can lose two machines, so that the next may restart."""

    def obstacle(answer: "Json") -> str | None:
        if answer.get("restore") and answer["restore"]["recovery"]:
            return "the recovery after a restore to end; see `corrow catalog review`"
        if volumes := answer["redundancy"]["degraded_volumes"]:
            return f"{volumes:,} volumes to be repaired"
        if options.node in answer["catalog"]["learners"]:
            return f"node {options.node} to get its vote back"
        if answer["redundancy"]["tolerates"] < _TOLERATED:
            silent = any(
                disk["state"] == "silent" for node in answer["nodes"] for disk in node.get("disks", ())
            )
            return "a silent disk to answer or fail" if silent else "the catalog to have two voters to spare"
        return None

    await_status(connect(options).through(options.node), obstacle, options.timeout, check_disks=True)


def hold(options: Options) -> None:
    """Keep a planned reboot from starting a repair."""
    connect(options).hold(options.node, options.duration, undo=options.undo)


def drain(options: Options) -> None:
    """Move a node's data to the others."""
    db = connect(options)
    db.action("drain", node=options.node, undo=options.undo)

    def obstacle(answer: "Json") -> str | None:
        if (restore := answer.get("restore")) and (restore["doubts"] or restore["progress"] is not None):
            return (
                f"`corrow catalog review` to have no doubt left, since node {options.node} may hold"
                " writes that turned up after the restore"
            )
        for node in answer["nodes"]:
            if node["id"] != options.node:
                continue
            if node["volumes"]:
                return f"{node['volumes']:,} volumes to leave node {options.node}"
            if node["counters"] is None and node["state"] != "down":
                return f"node {options.node} to say whether it has spare copies"
            redundancy = answer["redundancy"]
            if node["counters"] is None and (
                redundancy["tolerates"] < 0 or redundancy["written_off_objects"]
            ):
                return (
                    f"node {options.node} to start, since it may have spare copies of lost data. If it is"
                    f" dead, go on with `corrow remove-node {options.node}`"
                )
        if options.node in answer["catalog"]["voters"] + answer["catalog"]["learners"]:
            return (
                f"node {options.node} to give up its seat in the catalog. For that all voters must"
                " run, and five must stay, of the nodes in their nodes.toml"
            )
        return None

    if options.wait:
        await_status(db, obstacle, options.timeout, counters=True)


def write_off(options: Options) -> None:
    """Declare the unreadable data lost, so that repair and the status no longer wait for it."""
    db = connect(options)
    db.action("write_off", undo=options.undo)
    count = await_status(db, lambda _: None, options.timeout)["redundancy"]["written_off_objects"]
    print(f"Objects written off: {count:,}", file=sys.stderr)
    if count:
        print("`corrow runs --lost --dataset NAME` lists the runs to reprocess.", file=sys.stderr)


def remove_node(options: Options) -> None:
    """Take a drained or dead node out of the cluster, and revoke its key."""
    from corrow.config import Config
    from corrow.deploy.authority import serial_of

    certificate = Config.find(options.config).with_name(f"node-{options.node}") / "node.pem"
    serial = serial_of(certificate, Config.read(options.config).authority)
    if not connect(options).action("remove_node", node=options.node, serial=serial).get("revoked", True):
        raise InputError(
            f"node {options.node} is removed, but its key still counts, since the cluster never learnt"
            f" which it is. Put its certificate at {certificate}, and run this again"
        )


def finalise(options: Options) -> None:
    """End an upgrade: let the nodes use the new release's formats. No node can go back afterwards."""
    connect(options).action("finalise", release=options.release)
