import pytest

import skytile
from cluster import Cluster, mirror_of

pytest_plugins = ["exported"]


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    started = Cluster(tmp_path_factory.mktemp("cluster"))
    yield started
    started.run("down")


@pytest.fixture(scope="session")
def mirror(cluster, tmp_path_factory):
    with mirror_of(cluster, tmp_path_factory.mktemp("mirror")) as url:
        yield url


@pytest.fixture
def client(cluster):
    cluster.await_published()
    return skytile.Client.local(cluster.folder)
