"""What the status says of releases, for a person. A node of 0.3.0 or earlier says nothing of them."""

from collections import defaultdict

from corrow.wire import Json

KEPT_OUT = "kept out"
_MOST_NAMED = 20


def nodes(status: Json) -> list[Json]:
    """The status's nodes, with those that are kept out shown as such."""
    kept_out = {each["node"]: each["release"] for each in status.get("kept_out", ())}
    return [
        node | {"state": KEPT_OUT, "release": kept_out[node["id"]]} if node["id"] in kept_out else node
        for node in status["nodes"]
    ]


def lines(status: Json) -> list[str]:
    by_release = defaultdict(list)
    for each in status.get("kept_out", ()):
        by_release[each["release"]].append(each["node"])
    if "upgrade" not in status:
        return [
            f"KEPT OUT for running release {release}: this node"
            if numbers == [status["node"]]
            else f"RELEASE {release} can't work with this node's: {_named(numbers)}"
            for release, numbers in by_release.items()
        ]
    return [
        _upgrade(status),
        *_conversion(status["upgrade"]),
        *(
            f"KEPT OUT for running release {release}: {_named(numbers)}"
            for release, numbers in by_release.items()
        ),
    ]


def _upgrade(status: Json) -> str:
    upgrade = status["upgrade"]
    line = f"Release: finalised at {upgrade['finalised']}"
    if upgrade["next"] is None:
        return line
    if status.get("restore") and status["restore"]["recovery"]:  # The disks may show a later `finalise`.
        return f"{line} or later, as the recovery will tell"
    if upgrade["behind"]:
        return f"{line}; still to move to {upgrade['next']}: {_named(upgrade['behind'])}"
    # They differ at most in fixes, and each takes `finalise` by the earliest one's name.
    running = sorted({node["release"] for node in status["nodes"] if node["release"]} | {upgrade["next"]})
    return (
        f"{line}; all nodes run {' or '.join(running)}, and can go back until `corrow finalise {running[0]}`"
    )


def _conversion(upgrade: Json) -> list[str]:
    left = upgrade.get("to_convert")  # A node of 0.4.0 does not say.
    if not left or not left["segments"]:
        return []
    amount = f"{left['rows']:,} rows in {left['segments']:,} segments"
    return [f"Old format, slower to search: {amount}, still to convert"]


def _named(numbers: list[int]) -> str:
    more = f" and {len(numbers) - _MOST_NAMED} more" if len(numbers) > _MOST_NAMED else ""
    return f"node{'' if len(numbers) == 1 else 's'} {', '.join(map(str, numbers[:_MOST_NAMED]))}{more}"
