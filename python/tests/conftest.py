import pytest

import skytile
from cluster import Cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    started = Cluster(tmp_path_factory.mktemp("cluster"))
    yield started
    started.run("down")


@pytest.fixture
def client(cluster):
    cluster.await_published()
    return skytile.Client.local(cluster.folder)
