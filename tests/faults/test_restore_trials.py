"""The command `restore` reaches its verdict."""

import itertools
import re
from unittest import mock

import pytest
from corrow import ConflictError

from tests.catalog.test_stale_disks import events, free

from . import restores, write_off
from .machines import faulty_cluster


def test_a_doubt_that_overtakes_an_agreement_is_left_to_the_next():
    trial, db = restores.Trial(None, None, None, None), mock.Mock()
    db.status.return_value = {"restore": {"id": "1", "nodes": [0], "doubts": []}}
    db.action.side_effect = ConflictError("the files hold writes that are in doubt: dataset 'main'")
    assert not trial.agree(db)
    db.action.side_effect = ConflictError("it is not the catalog's latest restore")
    with pytest.raises(ConflictError):
        trial.agree(db)


def test_a_write_off_passes_over_a_volume_without_live_data(tmp_path, capsys):
    with (
        faulty_cluster(tmp_path / "cluster", 9, sweep_grace_seconds=600) as machines,
        machines.cluster.connect(timeout=restores.PATIENCE) as db,
    ):
        runs = itertools.count(1)
        for run in itertools.islice(runs, 4):
            db.through(0).load(events(run))
            free(db, run)
        site = write_off.LocalSite(machines, "raw")
        write_off.lose_until_written_off(
            site, db, restores.PATIENCE, lambda: db.through(1).load(events(next(runs)))
        )
        assert re.search("Objects written off: [1-9]", capsys.readouterr().err)
        assert not list(db.snapshot().losses())
