"""An undo destroys only bytes that it can prove to be the job's. It keeps the rest, and says where."""

import os
import signal
import subprocess

import pytest
from harness import processes
from nodes import JOURNAL, Cluster, Refused, preloading, tree, wait_until

# Each line differs from any other, as if it had a timing in it.
LOG_FOREVER = "while True: os.write(log, b'step took %s ms\\n' % os.urandom(1 + os.urandom(1)[0] % 9).hex().encode())"
MAP = "mapping = mmap.mmap(os.open('table', os.O_RDWR), 0); mapping[:3] = b'job'"


def store_through_a_mapping(path, offset, data):
    script = f"import mmap, os; mmap.mmap(os.open('{path}', os.O_RDWR), 0)[{offset}:{offset + len(data)}] = {data}"
    subprocess.run(["python3", "-c", script], check=True)


def write_log_size(folder):
    return sum(path.stat().st_size for path in (folder / JOURNAL).glob("*/writes*"))


@pytest.mark.parametrize("fault", ["ranks killed", "node killed", "node frozen"])
@pytest.mark.parametrize("opening", ["os.O_APPEND", "0"], ids=["appending", "shared offset"])
def test_a_log_that_many_ranks_write_at_once_leaves_nothing_kept(new_cluster, folder, fault, opening):
    (folder / "log").write_text("old\n")
    cluster = new_cluster(2)
    for node in cluster.nodes if opening == "os.O_APPEND" else cluster.nodes[1:]:
        node.worker().send(f"log = os.open('log', os.O_WRONLY | {opening}); os.lseek(log, 4, 0); os.fork(); os.fork()\n{LOG_FOREVER}")
    wait_until(lambda: (folder / "log").stat().st_size > 150_000)
    lost = cluster[1]
    if fault == "node killed":
        lost.kill()
    if fault == "node frozen":
        lost.signal(signal.SIGSTOP)
        wait_until(lambda: processes.state(lost.tracer) == "T")
    if fault != "ranks killed":
        cluster.evict(lost, may_wake=fault == "node frozen")
    cluster.roll_back(0)
    if fault == "node frozen":
        lost.signal(signal.SIGCONT)
        wait_until(lambda: len(lost.refusals) == 4)
    assert cluster.end_run() == {}
    assert os.listdir(folder) == ["log"] and (folder / "log").read_text() == "old\n"


@pytest.mark.parametrize("copy", [
    "os.copy_file_range(os.open('input', 0), out, 1 << 62)",
    "os.copy_file_range(os.open('input', 0), out, 70_000, 333, 5)",
    "os.sendfile(out, os.open('input', 0), 77, 1 << 30)",
    "os.sendfile(out, os.open('/dev/urandom', 0), None, 9000)",
    "ends = os.pipe(); os.write(ends[1], os.urandom(5000)); os.lseek(out, 0, 2); os.splice(ends[0], out, 1 << 20)",
    "os.writev(out, [b'', os.urandom(5000), os.urandom(3)])",
])
def test_bytes_are_the_jobs_whichever_call_has_written_them(new_cluster, folder, copy):
    (folder / "input").write_bytes(os.urandom(17 << 20))
    cluster = new_cluster()
    assert cluster[0].worker()(f"out = os.open('out', os.O_WRONLY | os.O_CREAT); os.pwrite(out, b'x' * 99_000, 0); {copy}") is None
    cluster.roll_back(0)
    assert cluster.end_run() == {}


@pytest.mark.parametrize("size", [100, 5000])
@pytest.mark.parametrize("copy", ["os.copy_file_range(source, out, 1 << 62)", "os.sendfile(out, source, 0, 1 << 30)"],
                         ids=["copy_file_range", "sendfile"])
def test_a_copy_that_ends_with_its_source_leaves_the_rest_of_its_last_block_the_jobs(new_cluster, folder, copy, size):
    (folder / "header").write_bytes(os.urandom(size))
    cluster = new_cluster()
    assert cluster[0].worker()(f"out = os.open('out', os.O_WRONLY | os.O_CREAT); os.pwrite(out, b'x' * {size + 9000}, 0)\n"
                               f"source = os.open('header', 0); {copy}") is None
    cluster.roll_back(0)
    assert cluster.end_run() == {}


# Known issue (other): A rollback can keep up to 4 KiB of the job's own bytes in `tocsin-kept-*` for each short `splice` from a
# pipe over them.
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_so_does_a_splice_that_ends_with_what_its_pipe_holds(new_cluster):
    cluster = new_cluster()
    cluster[0].worker()("out = os.open('out', os.O_WRONLY | os.O_CREAT); os.pwrite(out, b'x' * 9000, 0)\n"
                        "ends = os.pipe(); os.write(ends[1], os.urandom(5000)); os.splice(ends[0], out, 1 << 20)")
    cluster.roll_back(0)
    assert cluster.end_run() == {}


def test_a_file_from_an_ignored_folder_or_with_no_name_is_the_jobs(new_cluster, folder):
    (folder / "scratch").mkdir()
    cluster = new_cluster(ignored=["scratch"])
    cluster[0].shell("date +%N > scratch/draft; mv scratch/draft moved; echo more >> moved")
    cluster[0].worker()("file = os.open('.', os.O_TMPFILE | os.O_WRONLY); os.write(file, os.urandom(9))\n"
                        "libc.linkat(-100, b'/proc/self/fd/%d' % file, -100, b'linked', 0x400)")
    cluster.roll_back(0)
    assert cluster.end_run() == {} and set(tree(folder)) == {"scratch"}


@pytest.mark.parametrize("write", ["os.pwrite(file, os.urandom(8), 100 + 8 * (step % 3))", "os.write(file, os.urandom(2))"],
                         ids=["counters", "lines"])
def test_the_hashes_take_room_by_the_files_size_and_not_by_the_number_of_writes(new_cluster, folder, write):
    cluster = new_cluster(2)
    cluster[1].shell("head -c 5000 /dev/urandom > out")
    cluster.cut(1)
    cluster[0].worker()(f"file = os.open('out', os.O_WRONLY)\nfor step in range(20_000): {write}")
    assert write_log_size(folder) < 1_500_000  # Unfolded, it would be twice that.
    cluster.roll_back(0)
    assert cluster.end_run() == {}


@pytest.mark.parametrize("is_written_again", [False, True])
def test_a_store_through_another_mapping_is_kept(new_cluster, folder, is_written_again):
    (folder / "table").write_bytes(b"." * 8192)
    cluster = new_cluster()
    cluster[0].worker()(MAP)
    store_through_a_mapping(folder / "table", 4096, b"you")
    cluster.roll_back(0)
    assert (folder / "table").read_bytes() == b"." * 8192
    if is_written_again:
        cluster[0].worker()(MAP)
    kept = cluster.end_run()
    assert kept[folder / "table"][4096:] == b"you" and cluster[0].kept[0]["size"] == (3 if is_written_again else 6)
    (place,) = folder.glob("tocsin-kept-*")
    assert cluster[0].kept[0]["place"] in (place / "README").read_text() and not (folder / JOURNAL).exists()


@pytest.mark.parametrize("then", ["mapping[:3] = b'new'", "os.rename('table', 'result')"])
def test_kept_bytes_go_at_a_checkpoint_that_finds_them_written_again(new_cluster, folder, then):
    (folder / "table").write_bytes(b"." * 8192)
    cluster = new_cluster(2)
    cluster[0].worker()(MAP)
    cluster.roll_back(0)
    worker = cluster[1].worker()
    worker(MAP)
    cluster.cut(1)
    cluster.all("forget", version=1)
    worker(then)
    assert cluster.end_run() == {} and len(os.listdir(folder)) == 1


@pytest.mark.parametrize("is_written", [False, True])
def test_a_file_that_a_copy_has_replaced_is_kept_if_somebody_writes_to_it(new_cluster, folder, is_written):
    (folder / "log").write_text("old\n")
    cluster = new_cluster(2)
    cluster[1].shell("echo ours >> log")
    cluster.lose_in_a_write(cluster[1], folder)
    with (folder / "log").open() as old:  # The undo sees no writer, as if that were on another host.
        cluster.roll_back(0)
        with open(f"/proc/self/fd/{old.fileno()}", "a") as theirs:
            theirs.write("theirs\n" * is_written)
    assert (folder / "log").read_text() == "old\n"
    assert cluster.end_run() == ({folder / "log": b"old\nours\ntheirs\n"} if is_written else {})


def test_a_file_that_is_replaced_again_and_again_is_kept_once(new_node, folder):
    cluster = Cluster([new_node(folder, 0)])
    (folder / "log").write_text("old\n")
    for host in range(1, 4):
        lost = new_node(folder, host)
        lost.shell("echo ours >> log")
        cluster.nodes.append(lost)
        cluster.lose_in_a_write(lost, folder)
        cluster.roll_back(0)
    assert len(list((folder / JOURNAL / "kept").glob("log.*"))) == 1


def test_bytes_that_a_stopped_run_has_kept_are_listed_and_the_next_run_drops_them(new_node, folder):
    (folder / "table").write_bytes(b"." * 8192)
    first = Cluster([new_node(folder, 0, durable=True)])
    first[0].worker()(MAP)
    first.roll_back(0)
    assert first.end_run(is_final=False) == {folder / "table": b"job"}
    second = Cluster([new_node(folder, 0, job=2, durable=True)])
    second.roll_back(0)
    second[0].worker()(MAP)
    assert second.end_run() == {}


def test_the_last_node_to_leave_names_what_has_been_kept(new_cluster, folder):
    (folder / "table").write_bytes(b"." * 8192)
    cluster = new_cluster(2)
    cluster[0].worker()(MAP)
    cluster.roll_back(0)
    for node in cluster.nodes:
        node.request("leave")
    (kept,) = folder.glob("tocsin-kept-*/table.*")
    assert [entry["place"] for entry in cluster[1].kept] == [str(kept)] and not (folder / JOURNAL).exists()


def test_without_room_to_keep_them_nothing_is_destroyed_until_the_user_says_so(new_node, folder):
    (folder / "table").write_bytes(b"." * (2 << 20))
    cluster = Cluster([new_node(folder, 0, enter=["prlimit", f"--fsize={1 << 20}"]), new_node(folder, 1)])
    cluster[1].worker()("mapping = mmap.mmap(os.open('table', os.O_RDWR), 0); os.truncate('table', 3 << 20)")
    with (folder / "table").open("ab") as theirs:
        theirs.write(b"theirs")
    cluster.quiesce(0)
    with pytest.raises(Refused, match=f"(?s){folder}/table may have bytes that are not the job's.*--protect-discard"):
        cluster[0].request("undo", **cluster.undo_request(0))
    assert (folder / "table").read_bytes().endswith(b"theirs")
    cluster[1].request("undo", **cluster.undo_request(0), discards=True)
    assert (folder / "table").read_bytes() == b"." * (2 << 20) and cluster.end_run() == {}


def test_a_buffer_that_changes_while_it_is_written_ends_no_job(new_cluster, folder):
    cluster = new_cluster()
    cluster[0].worker()("buffer = mmap.mmap(-1, 1 << 16)\n"
                        "if os.fork() == 0:\n    while True: buffer[:] = os.urandom(16) * 4096\n"
                        "with open('out', 'wb', buffering=0) as file:\n    for _ in range(50): file.write(buffer)")
    cluster.roll_back(0)
    assert tree(folder) == {}


def test_an_edit_is_kept_if_the_jobs_hashes_are_lost(new_node, folder):
    first = new_node(folder, 0, durable=True)
    first.shell("echo ours > out")
    first.kill()
    (hashes,) = (folder / JOURNAL).glob("*/writes.*")
    os.truncate(hashes, hashes.stat().st_size - 1)
    with (folder / "out").open("a") as theirs:
        theirs.write("theirs\n")
    second = Cluster([new_node(folder, 0, job=2, durable=True)])
    second.roll_back(0)
    assert second.end_run() == {folder / "out": bytes(5) + b"theirs\n"}


@pytest.mark.parametrize("making", ["echo ours > out", "echo ours > scratch/draft; mv scratch/draft out"])
@pytest.mark.parametrize("is_written", [False, True])
def test_a_write_through_a_descriptor_of_a_removed_file_is_kept(new_cluster, folder, making, is_written):
    (folder / "scratch").mkdir()
    cluster = new_cluster(ignored=["scratch"])
    cluster[0].shell(f"{making}; echo ours > unused")
    with (folder / "out").open("a") as theirs:
        cluster.roll_back(0)
        assert set(tree(folder)) == {"scratch"} and len(list((folder / JOURNAL).glob("kept/.removed/*.path"))) == 1
        cluster.cut(1)
        cluster.all("forget", version=1)
        theirs.write("theirs\n" * is_written)
    assert cluster.end_run() == ({folder / "out": b"theirs\n"} if is_written else {})
    assert len(os.listdir(folder)) == 1 + is_written


@pytest.mark.parametrize("mode", ["a", "r"], ids=["writer", "reader"])
def test_a_removed_file_outlasts_the_job_while_somebody_may_write_to_it(new_cluster, folder, mode):
    cluster = new_cluster()
    cluster[0].shell("echo ours > out")
    with (folder / "out").open(mode) as theirs:
        cluster.roll_back(0)
        assert cluster.end_run() == ({folder / "out": b""} if mode == "a" else {})
        if mode == "a":
            theirs.write("theirs\n")
    assert [path.read_text() for path in folder.rglob("out*")] == ["theirs\n"] * (mode == "a")


def test_a_replaced_file_outlasts_the_job_while_somebody_may_write_to_it(new_cluster, folder):
    (folder / "log").write_text("old\n")
    cluster = new_cluster(2)
    cluster[1].shell("echo ours >> log")
    cluster.lose_in_a_write(cluster[1], folder)
    handle = os.open(folder / "log", os.O_PATH)  # The undo would refuse to replace it under a writer that it can see.
    cluster.roll_back(0)
    with open(f"/proc/self/fd/{handle}", "a") as theirs:
        os.close(handle)
        assert list(cluster.end_run()) == [folder / "log"]
        theirs.write("theirs\n")
    assert [path.read_text() for path in folder.rglob("log.replaced-*")] == ["old\nours\ntheirs\n"]


WAITS_BEFORE_CUTTING = """
#include <sys/syscall.h>
#include <unistd.h>
int ftruncate(int file, off_t size) {
  if (size == 4 && unlink("../armed") == 0)
    while (access("../open", F_OK) != 0) usleep(1000);
  return syscall(SYS_ftruncate, file, size);
}
"""


def test_a_write_in_the_instant_before_a_file_is_cut_stays(new_node, folder, tmp_path):
    (folder / "log").write_text("old\n")
    cluster = Cluster([new_node(folder, 0, enter=preloading(WAITS_BEFORE_CUTTING, tmp_path / "waits.so"))])
    cluster[0].shell("echo ours >> log")
    cluster.quiesce(0)
    (tmp_path / "armed").touch()
    cluster[0].send("undo", **cluster.undo_request(0))
    wait_until(lambda: not (tmp_path / "armed").exists())
    with subprocess.Popen("echo theirs >> log", shell=True, cwd=folder) as theirs:
        try:
            wait_until(lambda: theirs.poll() is not None or processes.state(theirs.pid) == "S")
        finally:
            (tmp_path / "open").touch()
    cluster[0].receive()
    assert (folder / "log").read_text() == "old\ntheirs\n"


@pytest.mark.parametrize("size", [0, 16_400], ids=["zeros", "data and zeros"])
def test_a_hole_in_another_nodes_write_leaves_nothing_kept(new_cluster, folder, size):
    (folder / "data").write_bytes(b"old" * 100_000)
    cluster = new_cluster(2)
    first, second = (node.worker() for node in cluster.nodes)
    first(f"held[0] = os.open('data', os.O_RDWR | os.O_TRUNC); os.write(held[0], b'f' * {size}); os.ftruncate(held[0], 260_000)")
    second("os.write(os.open('data', os.O_WRONLY), b'n' * 300_000)")
    assert first("result = libc.fallocate(held[0], 3, ctypes.c_long(16_566), ctypes.c_long(70_000))") == 0
    cluster.roll_back(0)
    assert (folder / "data").read_bytes() == b"old" * 100_000 and cluster.end_run() == {}
