"""Somebody else's edit is kept even if the job has written over it before the rollback."""

import contextlib
import mmap
import os
import re
from pathlib import Path

import pytest
from harness.shared_folder import Mount
from nodes import JOURNAL, Cluster, Node, wait_until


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


def test_nor_if_a_later_write_puts_the_same_zeros_back(new_cluster):
    cluster = new_cluster(2)
    for turn, (text, offset) in enumerate([(b"ab\0\0ef", 0), (b"cd", 2), (b"\0\0", 2)]):
        cluster[turn % 2].worker()(f"os.pwrite(os.open('state', os.O_RDWR | os.O_CREAT), {text}, {offset})")
    cluster.roll_back(0)
    assert cluster.end_run() == {}


def test_an_edit_is_kept_though_the_job_has_written_the_same_bytes_back(cluster, folder):
    cluster[0].shell("printf dt=10 >state")
    (cluster.disk / "state").write_text("dt=25")
    os.utime(cluster.disk / "state", (1, 1))
    cluster[0].shell("printf dt=25 >state")
    cluster.roll_back(0)
    assert cluster.end_run() == {folder / "state": b"dt=25"}


@pytest.mark.parametrize("second, afterwards", [(0, "true"), (1, "true"), (0, "printf end >state")], ids=["in place", "of two nodes", "overwritten"])
def test_an_edit_back_to_an_earlier_value_of_the_jobs_is_kept(new_cluster, folder, second, afterwards):
    state = folder / "state"
    state.write_text("new")
    cluster = new_cluster(2)
    cluster[0].shell("printf run >state")
    cluster[second].shell("printf nap >state")
    state.write_text("run")
    os.utime(state, (1, 1))
    cluster[0].shell(afterwards)
    cluster.roll_back(0)
    assert state.read_text() == "new" and cluster.end_run() == {state: b"run"}


def edit_in_a_later_tick(path, text, offset=0):
    changed = path.stat().st_ctime_ns
    with open(path, "r+b", buffering=0) as file:
        wait_until(lambda: os.pwrite(file.fileno(), text, offset) and path.stat().st_ctime_ns > changed)


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
@pytest.mark.parametrize("writers", [(0, 0, 0), (1, 0, 0), (0, 0, 1), (0, 1, 0)], ids=str)
def test_so_it_is_on_a_file_server_and_in_a_file_of_several_nodes(cluster, folder, writers, is_edited):
    state = cluster.disk / "state"
    state.write_text("new")
    cluster[writers[0]].shell("printf run 1<>state")
    cluster[writers[1]].shell("printf nap 1<>state")
    cluster.cut(1)  # It ends the bursts, as a second's pause would.
    if is_edited:
        edit_in_a_later_tick(state, b"run")
    cluster[writers[2]].shell("printf end 1<>state")
    cluster.roll_back(0)
    assert state.read_text() == "new" and cluster.end_run() == ({folder / "state": b"run"} if is_edited else {})


@pytest.mark.parametrize("writer", ["user", "same node", "other node"])
def test_a_write_to_a_mapped_file_is_kept_unless_it_is_the_jobs(new_cluster, folder, writer):
    orders = folder / "orders"
    orders.write_text("none")
    cluster = new_cluster(2)
    holder = cluster[0].worker()
    holder("import mmap; view = mmap.mmap(os.open('orders', os.O_RDWR), 0)")
    if writer == "user":
        with open(orders, "r+") as file:
            file.write("halt")
        wait_until(lambda: any(b"halt" in log.read_bytes() for log in folder.glob(f"{JOURNAL}/0/log.*")))
    else:
        cluster[writer == "other node"].shell("printf halt 1<>orders")
    holder("view[:] = b'none'")
    cluster.roll_back(0)
    assert cluster.end_run() == ({orders: b"halt"} if writer == "user" else {})


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
@pytest.mark.parametrize("second, pauses", [(0, False), (0, True), (1, True)], ids=["at once", "after a pause", "of two nodes"])
def test_an_edit_back_to_an_earlier_value_is_kept_if_it_is_the_last_change(cluster, folder, second, pauses, is_edited):
    state = cluster.disk / "state"
    state.write_text("new")
    cluster[0].shell("printf run 1<>state")
    cluster[second].shell("printf nap 1<>state")
    if pauses:
        cluster.cut(1)
    if is_edited:
        edit_in_a_later_tick(state, b"run")
    cluster.roll_back(0)
    assert state.read_text() == "new" and cluster.end_run() == ({folder / "state": b"run"} if is_edited else {})


def has_ended_burst(cluster, node, path):
    """On a local disk the tracer keeps one descriptor of an older file, in case somebody removes it."""
    links = 0
    for entry in Path(f"/proc/{node.tracer}/fd").iterdir():
        with contextlib.suppress(OSError):
            links += entry.samefile(f"/proc/{node.tracer}/root{path}")
    return links <= (1 if cluster.disk == path.parent else 0)


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
@pytest.mark.parametrize("writers", [[0], [1, 0]], ids=["one node", "two nodes"])
def test_an_edit_of_a_large_file_is_kept_though_the_job_has_rewritten_that(cluster, folder, writers, is_edited):
    state = cluster.disk / "state"
    state.write_bytes(b"0" * (1 << 20))
    for node in cluster.nodes:
        node.meet_other_hosts()
    rewrite = "with open('state', 'r+b') as file: file.seek({} << 19); file.write(b'{}' * (1 << 19))".format
    for node in writers:
        cluster[node].worker()(rewrite(node, 1))
    # The bursts end.
    wait_until(lambda: all(has_ended_burst(cluster, node, folder / "state") for node in cluster.nodes))
    if is_edited:
        edit_in_a_later_tick(state, b"dt=25")
    cluster[0].worker()(rewrite(0, 2))
    cluster.roll_back(0)
    assert state.read_bytes() == b"0" * (1 << 20)
    assert {path: kept[:5] for path, kept in cluster.end_run().items()} == ({folder / "state": b"dt=25"} if is_edited else {})


def test_and_so_is_one_of_a_very_large_file(cluster, folder):
    state = cluster.disk / "state"
    state.write_bytes(b"0" * 4096)
    os.truncate(state, 65 << 20)
    for node in cluster.nodes:
        node.meet_other_hosts()
    cluster[0].shell("printf first 1<>state")
    wait_until(lambda: has_ended_burst(cluster, cluster[0], folder / "state"))
    edit_in_a_later_tick(state, b"dt=25")
    cluster[0].shell("printf later 1<>state")
    cluster.roll_back(0)
    assert [kept[:5] for kept in cluster.end_run().values()] == [b"dt=25"]


def kept_edits(cluster):
    """If there is no edit among the kept bytes, then all of those."""
    kept = list(cluster.end_run().values())
    return sorted(re.findall(rb"dt=\d\d", b"".join(kept))) or kept


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
@pytest.mark.parametrize("writers", [[0], [0, 1]], ids=["one node", "two nodes"])
@pytest.mark.parametrize("rewrite", [
    "os.pwrite(file, bytes([{}]) * (1 << 20), 0)", "os.pwrite(file, bytes([{}]) * 100, 499_950)",
    "os.ftruncate(file, 0); os.pwrite(file, bytes([{}]) * (1 << 20), 0)"], ids=["whole", "a few bytes", "truncating"])
def test_each_edit_of_a_large_file_is_kept_while_the_job_is_busy_with_that(cluster, rewrite, writers, is_edited):
    state = cluster.disk / "state"
    state.write_bytes(b"-" * (1 << 20))
    workers = [cluster[node].worker() for node in writers]
    for worker in workers:
        worker("file = os.open('state', os.O_RDWR)")
    edits = [f"dt={turn}".encode() for turn in range(10, 50) if is_edited]
    for turn in range(41):
        assert workers[turn % len(workers)](f"{rewrite.format(128 + turn)}; os.fsync(file)") is None
        if edits[turn:]:
            edit_in_a_later_tick(state, edits[turn], 500_000)
    cluster.roll_back(0)
    assert state.read_bytes() == b"-" * (1 << 20)
    assert kept_edits(cluster) == (edits if is_edited else [])


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
@pytest.mark.parametrize("writers", [[0], [0, 1]], ids=["one node", "two nodes"])
def test_so_it_is_after_the_hashes_have_been_folded(cluster, writers, is_edited):
    state = cluster.disk / "state"
    state.write_bytes(b"-" * (1 << 17))
    workers = [cluster[node].worker() for node in writers]
    for turn, worker in enumerate(workers * 2):
        worker("file = os.open('state', os.O_RDWR)\n"
               "for _ in range(400): os.pwrite(file, os.urandom(4000), 0)\nos.close(file)")
        if is_edited and turn == 0:
            edit_in_a_later_tick(state, b"dt=25")
    cluster.roll_back(0)
    assert kept_edits(cluster) == ([b"dt=25"] if is_edited else [])


def test_an_edit_back_to_an_earlier_value_is_kept_though_the_job_is_busy(cluster):
    worker = cluster[0].worker()
    worker("file = os.open('state', os.O_RDWR | os.O_CREAT); os.pwrite(file, b'dt=10', 0); os.pwrite(file, b'dt=20', 0); os.fsync(file)")
    edit_in_a_later_tick(cluster.disk / "state", b"dt=10")
    worker("os.pwrite(file, b'dt=30', 0)")
    cluster.roll_back(0)
    assert kept_edits(cluster) == [b"dt=10"]


GROWS = "file = os.open('state', os.O_RDWR | os.O_CREAT); os.pwrite(file, b'-' * (1 << 20), {} << 20); os.fsync(file)".format


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
@pytest.mark.parametrize("before", ["a pause", "an open"])
def test_an_edit_of_what_another_node_has_appended_is_kept(cluster, folder, before, is_edited):
    workers = [node.worker() for node in cluster.nodes]
    workers[0](GROWS(0) + "; os.close(file)" * (before == "a pause"))
    if before == "a pause":
        wait_until(lambda: has_ended_burst(cluster, cluster[0], folder / "state"))
    workers[1](GROWS(1))
    if is_edited:
        edit_in_a_later_tick(cluster.disk / "state", b"dt=25", 1_500_000)
    workers[0](GROWS(1))
    cluster.roll_back(0)
    assert kept_edits(cluster) == ([b"dt=25"] if is_edited else [])


@pytest.mark.parametrize("cluster", ["served"], indirect=True)
def test_bytes_that_nobody_has_edited_are_not_saved_again(cluster, folder):
    (cluster.disk / "state").write_bytes(b"-" * (2 << 20))
    workers = [node.worker() for node in cluster.nodes]
    for turn in range(3):
        for node, worker in enumerate(workers):
            worker(f"file = os.open('state', os.O_RDWR); os.pwrite(file, bytes([{turn}]) * 1_000_000, {node} * 1_000_000); os.close(file)")
        wait_until(lambda: all(has_ended_burst(cluster, node, folder / "state") for node in cluster.nodes))
    assert sum(log.stat().st_size for log in cluster.disk.glob(f"{JOURNAL}/0/log.*")) < 2_100_000


# Known issue (loss): A rollback does [not keep](journal/limits.md#an-edit-that-the-job-overwrites) an edit made while the job is busy with
# a file on a file server or with several writing nodes, if a process that has not yet written those bytes overwrites them, or if the file is large and is removed.
# So it is with any overwritten edit of a busy file that the job may not read.
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
@pytest.mark.parametrize("cluster", ["served"], indirect=True)
@pytest.mark.parametrize("offset, ending", [(1_500_000, "os.pwrite(file, bytes(1 << 20), 1 << 20)"), (500_000, "os.unlink('state')")],
                         ids=["another's bytes", "removed"])
def test_and_so_it_should_be_with_no_pause_and_no_open(cluster, offset, ending):
    workers = [node.worker() for node in cluster.nodes]
    workers[0](f"""import threading, time; times = [time.monotonic()]; done = threading.Event(); {GROWS(0)}
def stay_busy():
    while not done.wait(0.01): os.pwrite(file, b'-', 0); times.append(time.monotonic())
threading.Thread(target=stay_busy).start()""")
    workers[1](GROWS(1))
    edit_in_a_later_tick(cluster.disk / "state", b"dt=25", offset)
    if workers[0](f"done.set(); {ending}; result = max(b - a for a, b in zip(times, times[1:] + [time.monotonic()]))") > 0.45:
        pytest.skip("the machine has made the job pause")
    cluster.roll_back(0)
    assert kept_edits(cluster) == [b"dt=25"]


def test_of_a_store_through_another_mapping_all_that_the_job_has_left_is_kept(new_cluster, folder):
    """No code of the tracer's runs between the two stores, so the job destroys the first half, as it would without a fault."""
    (folder / "orders").write_text("none none")
    cluster = new_cluster()
    holder = cluster[0].worker()
    holder("view = mmap.mmap(os.open('orders', os.O_RDWR), 0)")
    with open(folder / "orders", "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
        view[:] = b"halt dump"
    holder("view[:4] = b'none'")
    cluster.roll_back(0)
    assert (folder / "orders").read_text() == "none none" and cluster.end_run()[folder / "orders"].endswith(b"dump")
