"""The cluster's status, for a person."""

import time
from collections import Counter

from corrow import times
from corrow.cli import release_report
from corrow.display import request_text, size, text_table
from corrow.wire import Json

_MOST_NODES = 40  # Of a bigger cluster, only the nodes that need attention are listed.
_DISK_SIZES = ("stored_bytes", "free_bytes", "capacity_bytes")


def report(status: Json, all_disks: bool = False) -> str:
    heading = f"Cluster {status['cluster']}, as node {status['node']} sees it"
    if not status["ready"]:
        lines = [
            heading,
            "This node is not ready.",
            _catalog(status["catalog"]),
            *release_report.lines(status),
        ]
        return "\n".join(lines)
    status = status | {"nodes": release_report.nodes(status)}
    states = Counter(_state(node) for node in status["nodes"])
    stale = "" if status["catalog"]["quorum"] else ", when there was last a quorum"
    summary = [
        heading,
        f"Nodes: {', '.join(f'{count} {state}' for state, count in states.most_common())}{stale}",
        *_disk_states(status["nodes"]),
        _catalog(status["catalog"]),
        _redundancy(status["redundancy"]),
        *release_report.lines(status),
    ]
    if hold := status.get("hold"):
        until = times.iso(hold["until"])
        summary.append(f"Held: node {hold['node']} starts no repair until {until}, unless another fails")
    if status.get("restore"):
        summary.append(_restore(status["restore"]))
    sections = [
        "\n".join(summary),
        _nodes(status),
        _disks(status["nodes"], all_disks),
        _health(status.get("health", [])),
        _unwritable(status["nodes"]),
        _datasets(status["datasets"]),
        _published(status.get("published")),
        _searches(status["searches"]),
    ]
    return "\n\n".join(filter(None, sections))


def _state(node: Json) -> str:
    silent = node["state"] not in ("down", release_report.KEPT_OUT) and node["counters"] is None
    return "silent" if silent else str(node["state"])


def _catalog(catalog: Json) -> str:
    if not catalog["quorum"]:
        return f"Catalog: NO QUORUM; {catalog.get('waiting', 'too few of its voters answer')}"
    quorum = f"has a quorum, led by node {catalog['leader']}"
    return f"Catalog: {quorum}; {len(catalog['voters'])} voters, {len(catalog['learners'])} learners"


def _restore(restore: Json) -> str:
    effects = []
    if restore["recovery"] and restore["recovery"]["doubts"]:
        effects.append("writes wait for your agreement")
    elif restore["recovery"]:
        progress = restore.get("progress")
        effects.append("writes wait for the recovery" + (f" ({progress})" if progress else ""))
    if restore.get("doubts"):
        effects.append("late disks hold writes that it lacks")
    if restore["users"]:
        effects.append("its users are suspended")
    if count := len(restore["nodes"]):
        effects.append(f"nothing is deleted on {count} node{'' if count == 1 else 's'}")
    return (
        f"RESTORED FROM A BACKUP, or after declare-lost: {' and '.join(effects)}; run `corrow catalog review`"
    )


def _redundancy(redundancy: Json) -> str:
    spare = redundancy["tolerates"]
    line = (
        f"Data: can lose {spare} more machine{'' if spare == 1 else 's'}"
        if spare >= 0
        else "Data: SOME IS UNREADABLE"
    )
    if lost := redundancy.get("written_off_objects"):
        line += f"; objects written off: {lost:,}"
    if not redundancy["degraded_volumes"]:
        return line
    share = f"{redundancy['degraded_volumes']:,} of {redundancy['volumes']:,} volumes"
    amount = (
        "not yet measured" if redundancy.get("unmeasured_volumes") else size(redundancy["degraded_bytes"])
    )
    return f"{line}; {share} ({amount}) are still to repair"


def _nodes(status: Json) -> str:
    nodes = status["nodes"]
    shown = [
        node for node in nodes if len(nodes) <= _MOST_NODES or node["state"] != "up" or not node["counters"]
    ]
    roles = dict.fromkeys(status["catalog"]["voters"], "voter") | dict.fromkeys(
        status["catalog"]["learners"], "learner"
    )
    rows = [
        [
            node["id"],
            node["address"],
            node["rack"],
            node.get("release"),
            _state(node),
            roles.get(node["id"], ""),
            *_disk(node["counters"]),
        ]
        for node in shown
    ]
    headings = ["node", "address", "rack", "release", "state", "catalog", "stored", "free"]
    return text_table(headings, rows) if rows else ""


def _disk_states(nodes: list[Json]) -> list[str]:
    if all(len(node.get("disks", ())) < 2 for node in nodes):
        return []
    states = Counter(disk["state"] for node in nodes if node["state"] != "down" for disk in node["disks"])
    return [f"Disks: {', '.join(f'{count} {state}' for state, count in states.most_common())}"]


def _disks(nodes: list[Json], every: bool) -> str:
    """Unless `every`, only those that need attention which the node's own row does not call for."""

    def is_news(node: Json, disk: Json) -> bool:
        return node["state"] != "down" and disk["state"] not in ("up", node["state"])

    rows = [
        [
            node["id"],
            disk["folder"],
            ", ".join(kind for kind in ("index", "raw") if disk.get(kind)),
            disk["state"] if node["state"] != "down" else "unknown",
            *(size(disk[key]) if disk.get("capacity_bytes") else None for key in _DISK_SIZES),
            disk["trouble"],
        ]
        for node in nodes
        for disk in node.get("disks", ())
        if every or is_news(node, disk)
    ]
    headings = ["node", "disk", "takes", "state", "stored", "free", "size", "why"]
    return text_table(headings, rows) if rows else ""


def _health(troubles: list[Json]) -> str:
    worst = sorted(troubles, key=lambda trouble: -trouble["seconds"])[:_MOST_NODES]
    rows = [[trouble[key] for key in ("node", "state", "work", "seconds", "seen_by")] for trouble in worst]
    return text_table(["node", "health", "at", "seconds", "seen by"], rows) if rows else ""


def _unwritable(nodes: list[Json]) -> str:
    troubled = [node for node in nodes if node["state"] == "unwritable"][:_MOST_NODES]
    return "\n".join(f"Node {node['id']} takes no writes: {node['disk_trouble']}" for node in troubled)


def _disk(counters: Json | None) -> list[str | None]:
    if counters is None:
        return [None, None]
    free = counters.get("disk_free_bytes")
    return [
        size(counters["index_bytes_stored"] + counters["raw_bytes_stored"]),
        None if free is None else size(free),
    ]


def _datasets(datasets: list[Json]) -> str:
    rows = [
        [
            *(dataset[key] for key in ("name", "runs", "rows", "segments")),
            times.iso(dataset["watermark"]) if dataset["runs"] else None,
            dataset["live_run"],
            None if dataset["live_run"] is None else (time.time_ns() - dataset["watermark"]) / times.SECOND,
        ]
        for dataset in datasets
    ]
    headings = ["dataset", "runs", "events", "segments", "watermark", "live run", "lag [s]"]
    return text_table(headings, rows) if rows else ""


def _published(published: Json | None) -> str:
    if not published or not published["versions"]:
        return ""
    names, versions = published["names"], published["versions"]
    return f"Published: {versions:,} version(s) of {names:,} name(s), {size(published['bytes'])}"


def _searches(searches: list[Json]) -> str:
    """Nodes of 0.8.0 tell only the first four columns."""
    rows = [
        [
            *(search.get(key) for key in ("id", "user", "node", "seconds", "cpu_seconds")),
            f"{search['progress']:.0%}" if "progress" in search else None,
            search.get("dataset"),
            request_text("search", search["request"]) if search.get("request") else None,
        ]
        for search in searches
    ]
    headings = ["search", "user", "node", "seconds", "CPU [s]", "done", "dataset", "request"]
    return text_table(headings, rows) if rows else ""
