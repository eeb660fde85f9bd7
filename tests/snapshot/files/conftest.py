import contextlib

import pytest
from nodes import Cluster, Node


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "work").mkdir()
    return tmp_path / "work"


@pytest.fixture
def new_node():
    with contextlib.ExitStack() as nodes:
        yield lambda *given, **options: nodes.enter_context(contextlib.closing(Node(*given, **options)))


@pytest.fixture
def new_cluster(new_node, folder):
    return lambda size=1, **options: Cluster(new_node(folder, host, **options) for host in range(size))
