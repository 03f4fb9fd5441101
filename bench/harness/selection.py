"""A search as data, in MeV, mm and ns, from which both Corrow's search and the C++ loop are written."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple

from bench.harness.cuts import Bits, Cut, Formula, Named, Quantity
from bench.harness.wordings import reworded

Search = dict[str, Any]
Span = tuple[int, int]
Around = Literal["prompt", "delayed", "either", "span"]  # A span runs from the prompt to the delayed event.
Where = Literal["anywhere", "near", "near its track", "same module"]

MUON = Cut(Bits("flags", 1))
_LOOK_BACK = 10 * 10**9  # For the last muon.


class After(NamedTuple):
    """Another event lies in this window, from an event's own time."""

    events: Cut
    window: Span


class Shifts(NamedTuple):
    """`step` must exceed the width of the search's window."""

    first: int
    step: int
    number: int


@dataclass(frozen=True)
class Veto:
    name: str
    events: Cut
    window: Span
    around: Around = "either"
    where: Where = "anywhere"
    distance: float = 0
    after: After | None = None  # Makes its events the class `neutron`.
    # The other two ways mean the same for single events, or on events that can't be members, without shifts.
    written: Literal["veto", "class", "near"] = "veto"
    wanted: bool = False  # Keeps just what it would drop. It can't be written as a veto.
    radius: float = 0  # The detector's, for the loop's grid if the window is long.
    on: bool = True  # If not, the loop passes over it and need not be compiled again.

    def search(self) -> Search:
        start, end = self.window
        found: Search = {"events": "neutron" if self.after else str(self.events)}
        if self.around == "span":
            return found | {"window": [f"prompt - {-start} ns", f"delayed + {end} ns"]}
        found |= {"around": self.around, "window": [start, end]}
        where = {
            "near": f"distance(member) <= {self.distance} mm",
            "near its track": f"line_distance(member, x, y, z, ux, uy, uz) <= {self.distance} mm",
            "same module": "module == member.module",
        }
        return found | {"where": where[self.where]} if self.where in where else found


@dataclass(frozen=True)
class Selection:
    prompt: Cut
    delayed: Cut | None = None  # None for single events.
    window: Span = (0, 0)
    distance: float = 0  # 0 for any.
    same_module: bool = False
    drift: float = 0  # If any, each so many ns of `dt` count as 1 mm of the distance.
    where: Formula | None = None  # Of `prompt.` and `delayed.` columns.
    vetoes: tuple[Veto, ...] = ()
    last: Veto | None = None  # The last of its events before the prompt must be one that it would veto for.
    shifts: Shifts | None = None
    times: Span | None = None
    wordings: tuple[str, ...] = ()

    @property
    def reach(self) -> Span:
        """The least and the greatest time between the members."""
        first, step, number = self.shifts or (0, 0, 1)
        return self.window[0] + first, self.window[1] + first + step * (number - 1)

    def cuts(self) -> Iterator[Cut]:
        yield from filter(None, (self.prompt, self.delayed))
        for veto in filter(None, (*self.vetoes, self.last)):
            yield veto.events
            if veto.after:
                yield veto.after.events

    def search(self) -> Search:
        cuts = {name: [str(cut)] for name, cut in (("prompt", self.prompt), ("delayed", self.delayed)) if cut}
        where = ["prompt.module == delayed.module"] * self.same_module
        if self.distance:
            drifted = f" + dt * (1 mm / {self.drift} ns)" if self.drift else ""
            where.append(f"distance{drifted} <= {self.distance} mm")
        where += [str(self.where)] * bool(self.where)
        parts = [self.where, *(part for cut in self.cuts() for part in cut.parts())]
        uses = [use for part in parts if isinstance(part, Formula) for use in part.uses]
        classes: Search = {part.name: str(part.term) for part in parts if isinstance(part, Named)}
        vetoes, near = [], {}
        for number, veto in enumerate(self.vetoes):
            if veto.after:
                classes["neutron"] = {"events": str(veto.events), **_with(*veto.after)}
            if veto.written == "class":
                beside = {"near": f"{veto.distance} mm >= distance", "same module": "module == other.module"}
                classes[f"vetoed{number}"] = {
                    "events": "true" if self.delayed else str(self.prompt),
                    **_with(veto.search()["events"], veto.window),
                    **({} if veto.where == "anywhere" else {"where": beside[veto.where]}),
                }
                for name in cuts.keys() & (
                    {"prompt", "delayed"} if veto.around == "either" else {veto.around}
                ):
                    cuts[name].append("not " * (not veto.wanted) + f"vetoed{number}")
            elif veto.written == "near":
                near[f"seen{number}"] = veto.search()
                where.append(f"seen{number}_count {'>' if veto.wanted else '=='} 0")
            else:
                vetoes.append({"name": veto.name} | veto.search())
        if last := self.last:
            columns = {"gap": "dt(prompt)"}
            where.append(f"mu_gap <= {-last.window[0]} ns")
            if last.where == "near its track":
                columns["miss"] = "line_distance(prompt, x, y, z, ux, uy, uz)"
                where.append(f"mu_miss <= {last.distance} mm")
            window = [f"prompt - {_LOOK_BACK} ns", "prompt"]
            near["mu"] = {"events": str(last.events), "window": window, "pick": "last", "columns": columns}
        found: Search = {name: " and ".join(texts) for name, texts in cuts.items()} | {
            "window": self.delayed and list(self.window),
            "where": " and ".join(where),
            "classes": classes,
            "define": {use.name: use.text for use in uses if isinstance(use, Quantity)},
            "tables": {
                use.name: use.search() for use in dict.fromkeys(uses) if not isinstance(use, Quantity)
            },
            "vetoes": vetoes,
            "near": near,
            "shifts": self.shifts and dict(zip(("from", "step", "count"), self.shifts, strict=True)),
            "times": self.times and [list(self.times)],
        }
        return reworded({key: value for key, value in found.items() if value}, self.wordings)


def _with(events: Cut | str, window: Span) -> Search:
    return {"with": str(events), "window": list(window)}
