"""Live time while only some nodes have been upgraded."""

import shutil

import corrow
import numpy as np
import pytest

from . import previous_release
from .machines import faulty_cluster
from .test_upgrade import restart
from .transitions import PATIENCE

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.


def events(nans):
    rng, event = np.random.default_rng(1), np.arange(18_000)
    energy = np.where(nans & (abs(event % 3000 - 1500) < 750), np.nan, rng.uniform(0, 10, len(event)))
    columns = {"run": event // 3000, "event": event, "time": 1_700_000_000 * 10**9 + event * 10**6}
    return columns | {"energy": energy, "clean": rng.random(len(event)) < 0.9}


def test_each_release_judges_silences_as_it_would_alone(tmp_path):
    old = previous_release.server(previous_release.checkout(previous_release.SAME_LEVEL))
    with (
        faulty_cluster(tmp_path / "cluster", 5, program=old) as machines,
        machines.cluster.connect("sound", timeout=PATIENCE) as sound,
        machines.cluster.connect("gaps", timeout=PATIENCE) as gaps,
    ):
        sound.load(events(nans=False))
        gaps.load(events(nans=True))
        for number in range(3):
            restart(machines[number], shutil.which("corrowd"))
            machines.recover()
        for gateway in 0, 4:
            for run in range(6):
                search = {"prompt": "clean and energy > 2", "runs": [run]}
                rates = sound.through(gateway).snapshot().rates(**search)
                assert rates["rate"][0].as_py() == pytest.approx(720, rel=0.05)
                with pytest.raises(corrow.InputError, match="isnan"):
                    gaps.through(gateway).snapshot().rates(**search)
