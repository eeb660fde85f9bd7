"""A rollback takes a file's time back, but not over somebody else's edit that it leaves in place."""

import contextlib
import os

import pytest
from harness.shared_folder import Mount
from nodes import Cluster, Node, wait_until

OLD, EDITED = 1_500_000_000, 1_600_000_000


@pytest.fixture(params=["local", "served"])
def cluster(request, folder, tmp_path):
    """Its `disk` is where other people see the nodes' folder. The server is one that has ctimes."""
    with contextlib.ExitStack() as stack:
        disk, enters = folder, [(), ()]
        if request.param == "served":
            disk = tmp_path / "server"
            disk.mkdir()
            enters = [stack.enter_context(Mount(disk, folder, by_paths=True)).enter(folder) for _ in enters]
        made = Cluster([stack.enter_context(contextlib.closing(Node(folder, host, enter=enter))) for host, enter in enumerate(enters)])
        made.disk = disk
        yield made


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
@pytest.mark.parametrize("node, then", [(0, "true"), (0, "echo last >>table"), (1, "echo last >>table"), (0, "mv table moved")],
                         ids=["last", "same node", "other node", "renamed"])
def test_an_edit_that_stays_keeps_its_time(cluster, node, then, is_edited):
    table = cluster.disk / "table"
    table.write_text("dt=1\n")
    os.utime(table, (OLD, OLD))
    cluster[0].shell("echo more >>table")
    cluster.cut(1)  # A file server now has the job's write.
    if is_edited:
        left = table.stat().st_ctime_ns
        with table.open("r+") as file:
            file.write("dt=2")
        wait_until(lambda: os.utime(table, (EDITED, EDITED)) or table.stat().st_ctime_ns > left)
    cluster[node].shell(then)
    cluster.roll_back(0)
    assert (table.read_text(), table.stat().st_mtime) == (("dt=2\n", EDITED) if is_edited else ("dt=1\n", OLD))
