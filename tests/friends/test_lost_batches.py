"""A recovery that finds a friend's values, but never the live batch that they were added to."""

import pyarrow as pa
import pytest
from corrow import InputError

from tests.catalog import probes
from tests.catalog.test_stale_disks import SETTINGS, restore
from tests.extents import extents, volume_of

from .events import MS, events, scores, values


def test_they_land_on_no_event_that_is_given_those_numbers(make_cluster):
    cluster = make_cluster(**SETTINGS | {"sweep_grace_seconds": 600})

    def append(first, delay=0):
        rows = events(1)[first : first + 20]
        rows = rows.set_column(0, "time", pa.array(rows["time"].to_numpy() + delay))
        return cluster.connect().open_run(1).append(rows, until=rows["time"][-1].as_py() + 1)

    def volumes_after_a_restart():
        cluster.down()
        volumes = set(map(volume_of, extents(cluster.folder)))
        cluster.start()
        return volumes

    append(0)
    probes.command(cluster, "backup", cluster.folder / "backup")
    before = volumes_after_a_restart()
    append(20)
    of_batch = volumes_after_a_restart() - before
    cluster.connect("mine").add_columns(scores(1, [30], psd=1.0), of="main")
    cluster.down()
    for path in extents(cluster.folder):  # After a slow start, repair has made more copies.
        if volume_of(path) in of_batch:
            path.unlink()
            path.with_suffix(".table").unlink(missing_ok=True)
    restore(cluster, range(5), (cluster.folder / "backup").read_bytes())

    db, mine = cluster.connect(), cluster.connect("mine")
    assert [[run["rows"] for run in each.runs()] for each in (db, mine)] == [[20], [1]]
    live = append(20, delay=5 * MS)
    db.open_run(1).close()
    for snapshot in live, db.snapshot():
        with pytest.raises(InputError, match="renumbered"):
            values(snapshot, "mine")
    friend = mine.add_columns(scores(1, [30], psd=0.5), of="main", replace=True)
    assert values(db.snapshot(), friend) == {(1, 30): 0.5}
