"""What a quality's entries and its `longest_gap` mean, and that the advice on them leads to the true rate."""

import numpy as np
import pytest
from corrow import InputError

from tests.declarations import always, scanned, settled

from .known_detectors import EPOCH, nanoseconds, within
from .random_events import SECOND

TRIPS = [(50, 170), *((start, start + 40) for start in range(200, 1000, 100))]
ADVISED = {"longest_gap": "130 s", "parts": {"module": [0, 1, 2]}}  # 40 mean gaps of module 0.


def uneven_modules(db, is_lost):
    """Module 0 has 0.3 Hz and the others 50 Hz. Module 2 loses the events that `is_lost` in its trips."""
    rng = np.random.default_rng(2)
    module = np.repeat([0, 1, 2], [300, 50_000, 50_000])
    t, psd = rng.uniform(0, 1000, len(module)), rng.random(len(module))
    kept = ~((module == 2) & within(t, TRIPS) & is_lost(psd))
    events = {"time": nanoseconds(t), "run": 0 * module + 1, "event": np.arange(len(t))}
    events |= {"module": module, "psd": psd}
    return db.load({name: values[kept] for name, values in events.items()})


def test_a_scan_finds_a_busy_parts_trips_beside_a_slow_part(db):
    snapshot = uneven_modules(db, lambda psd: psd >= 0)
    with pytest.raises(InputError, match="module 2 has no event"):
        snapshot.rates(by="module", quality=ADVISED, times=nanoseconds([[180, 1000]]))
    quality = scanned(snapshot, ADVISED)
    assert [entry["module"] for entry in quality["off"]] == [2] * len(TRIPS)
    rates = snapshot.rates(by="module", quality=quality)["rate"].to_pylist()
    assert rates == pytest.approx([0.3, 50, 50], rel=0.02)


def test_a_busy_parts_members_may_not_fall_silent_beside_a_slow_part(db):
    snapshot = uneven_modules(db, lambda psd: psd > 0.5)
    rates, _ = settled(snapshot.rates, {"prompt": "psd > 0.5", "by": "module", "quality": ADVISED}, always)
    assert rates["rate"].to_pylist()[1:] == pytest.approx([25, 25], rel=0.03)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="their lengths are those of a quiet stretch's gaps"
)
def test_a_scan_finds_a_busy_parts_many_trips_of_mixed_lengths(db):
    rng = np.random.default_rng(3)
    starts = np.arange(0, 4000, 10)
    trips = list(zip(starts, starts + np.minimum(rng.exponential(2, len(starts)), 9), strict=True))
    module = np.repeat([0, 1], [1200, 400_000])
    t = rng.uniform(0, 4000, len(module))
    kept = (module == 0) | ~within(t, trips)
    events = {"time": nanoseconds(t), "run": 0 * module + 1, "event": np.arange(len(t)), "module": module}
    snapshot = db.load({name: values[kept] for name, values in events.items()})
    quality = scanned(snapshot, ADVISED | {"parts": {"module": [0, 1]}})
    assert snapshot.rates(by="module", quality=quality)["rate"][1].as_py() == pytest.approx(100, rel=0.03)


def two_runs(db, start):
    event = np.arange(2000)
    events = {"run": 4100 + event // 1000, "event": event, "time": start + event * SECOND // 10}
    return db.load(events, set="time = time * 1 ns")


@pytest.mark.parametrize(
    ("start", "entry"),
    [
        (EPOCH, {"runs": [4101], "times": [20, 50]}),
        (EPOCH, {"times": [0, 50]}),
        (EPOCH, {"runs": [4101], "times": [EPOCH + 3720 * SECOND, EPOCH + 3750 * SECOND]}),
        (EPOCH, {"runs": ["4101-4200"], "times": [EPOCH + 20 * SECOND, EPOCH + 50 * SECOND]}),
        (EPOCH, {"times": [EPOCH + SECOND, EPOCH + SECOND]}),
        (0, {"runs": [4101], "times": [20 * SECOND, 50 * SECOND]}),
    ],
    ids=["seconds of the run", "no run", "local time", "another run's", "empty", "a clock from 0"],
)
def test_an_entry_that_can_never_hold_is_refused(db, start, entry):
    snapshot = two_runs(db, start)
    with pytest.raises(InputError, match="quality"):
        snapshot.count(quality={"off": [entry]})
    cured = {"runs": [4101], "times": [start + 120 * SECOND, start + 150 * SECOND]}
    assert snapshot.count(quality={"off": [cured]}) == 1700


def test_an_entry_may_be_about_time_that_is_yet_to_come(db):
    two_runs(db, EPOCH)
    later = [EPOCH + 400 * SECOND, EPOCH + 500 * SECOND]
    run = db.open_run(4102)
    run.append({"event": [0], "time": [EPOCH + 300 * SECOND]}, until=EPOCH + 301 * SECOND)
    off = [{"runs": runs, "times": later} for runs in ([4102], [4103], [4100, 4103])]
    assert db.snapshot().count(quality={"off": off}) == 2001


@pytest.mark.filterwarnings("ignore:time was taken back")
@pytest.mark.parametrize("next_start", [4, 10])
@pytest.mark.parametrize("is_trimmed", [False, True])
def test_an_entry_whose_run_ends_early_stops_no_watch_and_no_search_of_other_runs(db, is_trimmed, next_start):
    def append(run, second, until):
        run.append({"time": [EPOCH + second * SECOND], "event": [second]}, until=EPOCH + until * SECOND)

    quality = {"off": [{"runs": [1], "times": [EPOCH + 5 * SECOND, EPOCH + 8 * SECOND]}]}
    append(first := db.open_run(1), 0, 8 if is_trimmed else 1)
    watch = db.watch(since=EPOCH, quality=quality)
    assert len(next(watch)) == 1
    db.trim(1, EPOCH + 3 * SECOND) if is_trimmed else first.close()
    append(db.open_run(2), next_start, 11)
    assert next(watch).table["prompt_run"].to_pylist() == [2]
    with pytest.raises(InputError, match="lie outside its runs"):
        db.snapshot().count(quality=quality, runs=[1])
    if next_start == 10:
        assert db.snapshot().count(quality=quality, runs=[2]) == 1
