"""Somebody else's edit is kept even if the job has written over it before the rollback."""

import contextlib
import os

import pytest
from harness.shared_folder import Mount
from nodes import Cluster, Node


@pytest.fixture(params=["local", "served"])
def cluster(request, folder, tmp_path):
    """Its `disk` is where other people see the nodes' folder."""
    with contextlib.ExitStack() as stack:
        disk, enters = folder, [(), ()]
        if request.param == "served":
            disk = tmp_path / "server"
            disk.mkdir()
            enters = [stack.enter_context(Mount(disk, folder)).enter(folder) for _ in enters]
        made = Cluster([stack.enter_context(contextlib.closing(Node(folder, host, enter=enter))) for host, enter in enumerate(enters)])
        made.disk = disk
        yield made


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
@pytest.mark.parametrize("second", [0, 1], ids=["same node", "other node"])
@pytest.mark.parametrize("redirection", [">", "1<>"], ids=["truncating", "in place"])
def test_an_edit_between_two_writes_is_kept(cluster, folder, redirection, second, is_edited):
    state = cluster.disk / "state"
    state.write_text("0 dt=10")
    for node in cluster.nodes:
        node.shell(f"printf '1 dt=10' {redirection}state")
    if is_edited:
        state.write_text("1 dt=25")
        os.utime(state, (1, 1))  # The edit may fall in the same tick as the job's write.
    cluster[second].shell(f"printf '2 dt=25' {redirection}state; printf '3 dt=25' {redirection}state")
    cluster.roll_back(0)
    assert state.read_text() == "0 dt=10"
    assert cluster.end_run() == ({folder / "state": b"1 dt=25"} if is_edited else {})


def test_an_order_that_another_node_has_taken_is_kept(cluster, folder):
    cluster[0].shell(": >orders")
    (cluster.disk / "orders").write_text("stop at noon")
    cluster[1].shell(": >orders")
    cluster.roll_back(0)
    assert cluster.end_run() == {folder / "orders": b"stop at noon"}


@pytest.mark.parametrize("turns", [
    ["printf 'head step 1' >state", "(printf head; printf ' step 2') >state"],
    ["printf 'head step 1 of 9' >state; printf 'head step 2' 1<>state", "(printf head; printf ' step 3') >state"],
    [f"printf {tasks} >state" for tasks in ("abcd", "abc", "ab", "a")],
], ids=["same header", "same header after a write in place", "shrinking list"])
def test_nothing_is_kept_if_a_write_repeats_the_start_of_an_earlier_one(cluster, turns):
    (cluster.disk / "state").write_text("0123456789" * 2)
    for turn, command in enumerate(turns):
        cluster[turn % 2].shell(command)
    cluster.roll_back(0)
    assert cluster.end_run() == {}
