"""What 400 analysts ask, and when. docs/benchmarks.md describes the mix."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from random import Random

from bench.harness.cuts import Cut, Range
from bench.harness.detector import SECOND
from bench.harness.drawn import Analyst
from bench.harness.history import History
from bench.harness.searches import VETOED, Cuts
from bench.harness.selection import Search, Selection, Span

SHARES = {
    "reactor": 50,
    "low-threshold": 12,
    "off-time": 10,
    "muon followers": 8,
    "singles": 8,
    "picks": 7,
    "calibration": 4.9,
    "big fetch": 0.1,
}
_SCRIPTED_USERS = 10
_SURE_HZ = 500  # No detector's rate drifts below it.

Form = Selection | Cuts  # The generator's truth can judge the whole answer to `Cuts`.


def forms_for(history: History) -> dict[str, list[Form]]:
    """The selections that the analysts have, of each kind. The same seed gives the same."""
    analyst = Analyst(history.described, Random(history.detector.seed))
    standards = [analyst.standard() for _ in range(6)]
    return {
        "reactor": [VETOED] if history.detector.detector == "juno" else [*standards],
        "low-threshold": [analyst.low_threshold(), analyst.bi_po(), analyst.bi_po(), analyst.bi_po()],
        "off-time": [analyst.off_time() for _ in range(3)],
        "muon followers": [analyst.muon_followers() for _ in range(3)],
        "singles": [analyst.singles() for _ in range(3)],
        "calibration": [analyst.capture_peak()],
        "big fetch": [Selection(Cut(Range("energy", 0, 10**6)))],
    }


@dataclass(frozen=True)
class Request:
    at: float  # Seconds from the start.
    user: int
    kind: str
    search: Search
    scope: Span
    selection: Selection | None  # None for picks.
    cuts: Cuts | None  # If the generator's truth can judge the whole answer.
    latest: bool  # Otherwise on a named snapshot.
    records: int  # How many to fetch afterwards.


class Mix:
    def __init__(self, history: History, stretches: Sequence[Span], seed: int, users: int) -> None:
        self._history = history
        self._stretches = stretches
        self._forms = forms_for(history)
        self._random = Random(seed)
        self._users = users

    def requests(self, rate: float, seconds: float, kinds: Sequence[str], whole: bool) -> list[Request]:
        """Poisson arrivals, never the same twice. With `whole`, every search covers the whole history."""
        random = self._random
        requests: list[Request] = []
        at = 0.0
        while (at := at + random.expovariate(rate)) < seconds:
            if requests and random.random() < 0.1:
                requests.append(replace(random.choice(requests), at=at))
            else:
                kind = random.choices(kinds, [SHARES[kind] for kind in kinds])[0]
                form = random.choice(self._forms[kind]) if kind in self._forms else None
                requests.append(self._request(at, kind, form, whole))
        return requests

    def each_form(self, kind: str) -> list[Request]:
        forms: Sequence[Form | None] = self._forms.get(kind) or [None]
        return [self._request(0, kind, form, whole=True) for form in forms]

    def _request(self, at: float, kind: str, form: Form | None, whole: bool) -> Request:
        random = self._random
        user = random.randrange(min(_SCRIPTED_USERS, self._users) if random.random() < 0.5 else self._users)
        scope, restriction = self._scope(kind, whole)
        form = form.varied(random) if isinstance(form, Cuts) else form
        cuts, selection = (form, form.selection()) if isinstance(form, Cuts) else (None, form)
        search = (form.search() if form else self._picks()) | restriction
        records = 200_000 if kind == "big fetch" else random.randint(10, 90) * (random.random() < 1 / 15)
        fetches = records if self._history.detector.raw_bytes else 0
        return Request(at, user, kind, search, scope, selection, cuts, random.random() < 0.5, fetches)

    def _scope(self, kind: str, whole: bool) -> tuple[Span, Search]:
        """A scope that overlaps a stretch which is checked, and the search's keys for it."""
        history, random = self._history, self._random
        stretch = random.choice(self._stretches)
        run = 1 + (stretch[0] - history.start) // (history.detector.run_seconds * SECOND)
        reach = random.choice(["whole", "last days", "some runs"])
        if kind == "big fetch":
            scope = stretch[0], stretch[0] + 200 * SECOND
            return scope, {"times": [scope]}
        if kind == "calibration":
            first, last = run, run
        elif whole or reach == "whole" or kind == "picks":
            return (history.start, 2**63 - 1), {}
        elif reach == "last days":
            stretch = self._stretches[-1]
            days = min(3 * 86_400 * SECOND, (history.end - history.start) // 10)
            scope = min(history.end - days, stretch[0]), history.end
            return scope, {"times": [scope]}
        else:
            first, last = random.randint(1, run), random.randint(run, history.runs[-1])
        scope = history.detector.start(first), history.detector.start(last + 1)
        return scope, {"runs": [f"{first}-{last}"]}

    def _picks(self) -> Search:
        random, history = self._random, self._history
        events = range(_SURE_HZ * history.detector.run_seconds)
        picks = {(random.choice(history.runs), random.choice(events)) for _ in range(20)}
        return {"events": [list(pick) for pick in sorted(picks)]}
