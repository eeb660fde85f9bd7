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


def edit_between_two_nodes_writes(cluster, table, is_edited):
    """No burst ends in between, so on a file server no record has the edit's time."""
    writers = [node.worker() for node in cluster.nodes]
    append = "with open('table', 'a') as file: file.write('more\\n')"
    for writer in writers:
        writer(append)
    if is_edited:
        with table.open("r+") as file:
            file.write("dt=2")
    for writer in writers:
        writer(append)


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
def test_so_does_one_that_comes_while_the_job_is_busy_with_the_file(cluster, is_edited):
    table = cluster.disk / "table"
    table.write_text("dt=1\n")
    os.utime(table, (OLD, OLD))
    edit_between_two_nodes_writes(cluster, table, is_edited)
    cluster.roll_back(0)
    for step in lambda: None, cluster.end_run:
        step()
        assert (table.read_text(), table.stat().st_mtime > EDITED) == ("dt=2\n" if is_edited else "dt=1\n", is_edited)


@pytest.mark.parametrize("then", ["true", "touch -d @1550000000 table"])
def test_a_large_file_gets_a_later_time_at_the_end_unless_the_job_has_given_it_one(cluster, then):
    table = cluster.disk / "table"
    table.write_text("dt=1\n" * 20_000)
    os.utime(table, (OLD, OLD))
    edit_between_two_nodes_writes(cluster, table, is_edited=True)
    cluster.roll_back(0)
    cluster[0].shell(then)
    assert cluster.end_run() == {} and table.read_text().startswith("dt=2")
    assert table.stat().st_mtime > EDITED if then == "true" else table.stat().st_mtime == 1_550_000_000
