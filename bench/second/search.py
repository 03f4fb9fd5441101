"""A search, in a form that both Corrow and the loop can be given.

Expressions keep to what C++ and Corrow's language share, with lengths in `mm` and times in `ns`.
"""

from dataclasses import dataclass
from typing import Any, Literal

Window = tuple[int, int]  # Nanoseconds.


@dataclass(frozen=True)
class Veto:
    events: str
    window: Window
    around: Literal["prompt", "either", "span"] = (
        "prompt"  # A span runs from the prompt to the delayed event.
    )
    where: str = ""  # On the event and `member`.
    wanted: bool = False  # Keeps just the pairs that it would drop.

    def request(self) -> dict[str, Any]:
        start, end = self.window
        if self.around == "span":
            return {"events": self.events, "window": [f"prompt - {-start} ns", f"delayed + {end} ns"]}
        request = {"events": self.events, "around": self.around, "window": [start, end]}
        return request | ({"where": self.where} if self.where else {})


@dataclass(frozen=True)
class Search:
    classes: dict[str, str]
    prompt: str
    delayed: str = ""  # Empty for single events.
    window: Window = (0, 0)
    where: str = ""
    vetoes: tuple[Veto, ...] = ()
    neutron: tuple[str, Window] | None = None  # The class of events that pass a cut so long after a muon.
    times: Window | None = None
    rare_prompts: bool = False  # The loop starts from the rarer member.
    skimmed: bool = True  # Whether the analysts' skim has all the events that it needs.

    def request(self) -> dict[str, Any]:
        classes: dict[str, Any] = dict(self.classes)
        if self.neutron:
            events, (start, end) = self.neutron
            classes["neutron"] = {"events": events, "with": "muon", "window": [-end, -start]}
        near = {f"seen{place}": veto.request() for place, veto in enumerate(self.vetoes) if veto.wanted}
        request = {
            "classes": classes,
            "prompt": self.prompt,
            "delayed": self.delayed,
            "window": self.delayed and list(self.window),
            "where": all_of(self.where, *(f"{name}_count > 0" for name in near)),
            "vetoes": [veto.request() for veto in self.vetoes if not veto.wanted],
            "near": near,
            "times": self.times and [list(self.times)],
        }
        return {key: value for key, value in request.items() if value}


def all_of(*cuts: str) -> str:
    return " and ".join(filter(None, cuts))
