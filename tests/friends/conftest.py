import pytest

from .events import events


@pytest.fixture
def mine(cluster, dataset):
    with cluster.connect(f"{dataset}.psd") as friend:
        yield friend


@pytest.fixture
def snapshot(db):
    return db.load([events(1), events(2)])
