"""Through late values, renumberings, expiries and restarts, a watch adds up to its search or fails."""

import re
import warnings
from random import Random

import numpy as np
import pytest
from corrow import ConflictError, InputError
from corrow.times import iso

from tests.reference.expression import instant
from tests.search.harness import seeds

from .events import MS, START, scores

ROWS = 12
SEARCH = {
    "prompt": "psd > 0.3",
    "delayed": "psd > 0.1",
    "window": ["0 ns", "3 ms"],
    "vetoes": [{"events": "psd > 0.9", "window": ["prompt - 2 ms", "prompt"]}],
}


def events(run):
    """One each ms, with no gap between the runs."""
    number = np.arange(ROWS)
    return {"run": np.full(ROWS, run), "event": number, "time": START + (run * ROWS + number) * MS}


def rows_of(result):
    return [
        tuple(row.values()) for row in result.table.select(["prompt_time", "dt", "delayed_psd"]).to_pylist()
    ]


@pytest.mark.filterwarnings("ignore:Run .* may have been renumbered")
@pytest.mark.parametrize("seed", seeds(4))
def test_a_watch_adds_up_to_the_final_search(db, mine, seed):
    rng, runs, came, has_expired = Random(seed), [], [], False
    search = SEARCH | {"friends": [mine.dataset]}

    def load():
        runs.append({})
        db.load(events(len(runs)) | {"weight": np.zeros(ROWS)})

    def score(run=None, more=3):
        run = run or rng.choice([len(runs), rng.randint(1, len(runs))])
        own = runs[run - 1]
        own |= {event: rng.random() for event in rng.sample(range(ROWS), more)}
        if own:
            mine.add_columns(scores(run, own, psd=[*own.values()]), of=db.snapshot(), replace=True)

    def renumber():
        if behind := [run["run"] for run in db.runs() if run["end"] + 2 * MS < watch.since]:
            weighted = events(rng.choice(behind)) | {"weight": [rng.random()] * ROWS}
            db.reprocess(weighted, set="saved_time = time + 1 ns", trust_numbers=True)

    def expire():
        nonlocal has_expired
        has_expired = True
        rng.choice([db, mine]).expire(0, yes=True)

    def resume():
        nonlocal watch
        watch = db.watch(watch.since.to_text(), **search)

    def look():
        nonlocal watch
        with warnings.catch_warnings(record=True, action="always") as warned:
            try:
                result, voids = watch._look(), []
            except ConflictError as error:
                assert has_expired
                watch = db.watch(re.search(r"since='(.*)'", str(error))[1], **search)
                result, voids = None, [watch.since]
            except InputError as error:  # That advice may lead back to before a run that does not fit.
                assert has_expired and "renumbered" in str(error)
                result, voids = None, []
        said = (str(each.message) for each in warned)
        voids += [instant(re.search(r"\S+Z", each)[0]) for each in said if "are void" in each]
        came[:] = [row for row in came if all(row[0] < void for void in voids)]
        came.extend(() if result is None else rows_of(result))

    load()
    score()
    watch = db.watch(iso(START), **search)
    for step in rng.choices([load, score, renumber, expire, resume, look], [2, 5, 1, 1, 1, 5], k=45):
        step()
    for run in range(1, len(runs) + 1):
        score(run, more=0)
    look()
    while watch.since < db.snapshot().final_until(**search):
        look()
    assert sorted(came) == [row for row in rows_of(db.snapshot().search(**search)) if row[0] < watch.since]
    assert came
