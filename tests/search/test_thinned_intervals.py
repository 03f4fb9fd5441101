"""Each interval has its true rate where a cut thins a place for a while."""

import numpy as np
import pytest

from .test_live_time_places import EPOCH, NEAR, SECOND, SINGLES, drawn


@pytest.fixture(scope="module")
def snapshot(cluster):
    events = drawn()
    events["kept"] = (events["z"] < 0) | (events["event"] % 10 == 0)
    events["late"] = 1.0 * (events["kept"] | (events["time"] < EPOCH + 550 * SECOND))
    return cluster.connect("x3-thinned").load(events)


def check(snapshot, cut, per):
    search = {"prompt": f"{SINGLES} and {cut}", "per": (EPOCH + np.array(per) * SECOND).tolist()}
    found, truth = (snapshot.rates(**search, vetoes=vetoes)["rate"].to_pylist() for vetoes in ([NEAR], []))
    assert found[0] == pytest.approx(truth[0], rel=0.06)


@pytest.mark.parametrize("per", [[[500, 550]], [[500, 550], [550, 599]]])
def test_the_sound_part_of_a_run_keeps_its_rate(snapshot, per):
    check(snapshot, "late > 0", per)


def test_an_interval_over_a_gated_run(snapshot):
    check(snapshot, "kept and run != 2", [[120, 230]])


def test_control(snapshot):
    check(snapshot, "late > -1", [[500, 550]])
    check(snapshot, "kept", [[120, 230]])
