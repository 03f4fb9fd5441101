"""What an addition stores in the catalog does not depend on how many came before it."""

import pytest

from tests.catalog import probes

from .events import events, scores


@pytest.mark.xfail(reason="each version lists all earlier ones", strict=True, raises=AssertionError)
def test_later_additions_cost_the_catalog_no_more(make_cluster, tmp_path):
    cluster = make_cluster()
    snapshot, mine = cluster.connect().load(events(1, 400)), cluster.connect("mine")

    def size_after(numbers):
        for number in numbers:
            mine.add_columns(scores(1, [number], psd=0.5), of=snapshot)
        backup = tmp_path / f"backup-{numbers.stop}"
        probes.command(cluster, "backup", backup)
        return backup.stat().st_size

    start, middle, end = map(size_after, [range(0), range(200), range(200, 400)])
    assert end - middle < 1.25 * (middle - start)
