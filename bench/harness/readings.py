"""What the nodes of any cluster have counted, by its status."""

from dataclasses import dataclass

from corrow import Database

from bench.harness import report

_EXTRA_CALLS = ["search_calls_repeated", "search_questions"]


@dataclass(frozen=True)
class Reading:
    nodes: dict[int, dict[str, int]]  # The counters of those that answered.

    @staticmethod
    def of(db: Database) -> "Reading":
        return Reading({node["id"]: node["counters"] for node in db.status()["nodes"] if node["counters"]})

    def __sub__(self, earlier: "Reading") -> "Reading":
        """Of the nodes that answered both times, and did not restart."""
        gains = (
            (node, {name: count - earlier.nodes[node].get(name, 0) for name, count in counters.items()})
            for node, counters in self.nodes.items()
            if node in earlier.nodes
        )
        return Reading({node: gain for node, gain in gains if gain.get("slice_calls", 0) >= 0})

    def each(self, name: str) -> list[int]:
        return [counters.get(name, 0) for counters in self.nodes.values()]

    def total(self, name: str) -> int:
        return sum(self.each(name))

    def extra_calls(self, searches: int) -> float:
        """In per cent of one for each node, for searches of the whole history that need one round."""
        made = self.total("slice_calls") + self.total("search_questions")
        return 100 * (made / (searches * len(self.nodes)) - 1)

    def show(self, searches: int) -> None:
        names = ["searches", "slice_calls", "slice_calls_hedged", "branch_calls", *_EXTRA_CALLS]
        counts = ", ".join(f"{name} {report.number(self.total(name) / searches)}" for name in names)
        report.note(f"  for each search, on {len(self.nodes)} nodes", counts)
