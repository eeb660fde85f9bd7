"""A call that finds its disk full waits for room, and then has the result that it would have had."""

import contextlib
import os
import signal

import pytest
from harness import processes
from harness.old_nfs_client import FINDS_ROOM, HAS_NFS, OLD_KERNEL
from harness.shared_folder import Mount
from harness.small_disk import SmallDisk
from nodes import Cluster, Node, preloading, tree, wait_until

DATA = bytes(range(251)) * 400
WITH_DATA = "data = bytes(range(251)) * 400\n"


@pytest.fixture
def disk(tmp_path):
    with SmallDisk(tmp_path / "disk") as disk:
        yield disk


def start(new_node, disk, **options):
    return new_node(disk.folder, 0, enter=[*disk.enter(disk.folder), "ROOM_PATIENCE_MS=600000"], **options)


def run_on_full_disk(node, worker, disk, statements, names=False):
    disk.fill(names)
    worker.send(statements)
    wait_until(lambda: "wait_began" in node.room_events)
    disk.free()
    result = worker.receive()
    wait_until(lambda: node.room_events[-1] == "wait_ended")
    assert "lost_writes" not in node.room_events
    return result


@pytest.mark.parametrize("head", [100, 4096], ids=["falls short", "fails"])
@pytest.mark.parametrize("writing", [
    "os.write(file, data)",
    "os.writev(file, [data[:10], b'', data[10:5000], data[5000:]])",
    "os.pwrite(file, data, head)",
    "os.pwritev(file, [data[:5000], data[5000:]], head)",
])
@pytest.mark.parametrize("opening", [
    "os.open('out', os.O_RDWR | os.O_CREAT)",
    "os.open('ignored', os.O_RDWR | os.O_CREAT)",
    "os.open('.', os.O_RDWR | os.O_TMPFILE)",
], ids=["named", "ignored", "nameless"])
def test_a_write_is_done_whole(new_node, disk, opening, writing, head):
    node = start(new_node, disk, ignored=[disk.folder / "ignored"])
    worker = node.worker()
    worker(f"{WITH_DATA}import signal; signal.pthread_sigmask(signal.SIG_SETMASK, [signal.SIGUSR1])\n"
           f"head = {head}; file = {opening}; os.write(file, bytes(head))")
    assert run_on_full_disk(node, worker, disk, f"result = {writing}") == len(DATA)
    assert worker("result = os.pread(file, 1 << 20, 0) == bytes(head) + data")
    assert worker("result = signal.pthread_sigmask(signal.SIG_BLOCK, []) == {signal.SIGUSR1}")


@pytest.mark.parametrize("statements", [
    "os.close(os.open('new', os.O_WRONLY | os.O_CREAT | os.O_EXCL))",
    "os.mkdir('new')",
    "os.symlink('old', 'new')",
    "os.mkdir('ignored/new')",
    "os.pwrite(os.open('old', os.O_WRONLY), b'!' * 50000, 0)",  # Only its record needs room.
])
@pytest.mark.parametrize("has_log", [False, True])
def test_a_new_name_or_an_undo_record_waits_too(new_node, disk, statements, has_log):
    (disk.view / "old").write_bytes(DATA)
    (disk.view / "ignored").mkdir()
    cluster = Cluster([start(new_node, disk, ignored=[disk.folder / "ignored"])])
    before = tree(disk.view)
    worker = cluster[0].worker()
    if has_log:
        worker("open('first', 'w').close()")
    assert run_on_full_disk(cluster[0], worker, disk, statements, names=True) is None
    assert tree(disk.view) != before
    cluster.roll_back(0)
    assert tree(disk.view).items() >= before.items() and not (disk.view / "new").is_symlink()


def test_an_append_that_has_been_torn_in_two_causes_a_rollback(new_node, disk):
    """The longer file stands for another process's line, for which there is no room."""
    node = start(new_node, disk)
    worker = node.worker()
    worker(f"{WITH_DATA}file = os.open('out', os.O_WRONLY | os.O_CREAT | os.O_APPEND); os.write(file, b'head')")
    disk.fill()
    worker.send("os.write(file, data)")
    wait_until(lambda: "wait_began" in node.room_events)
    with open(disk.view / "out", "r+b") as file:
        file.truncate(5000)
    disk.free()
    wait_until(lambda: "lost_writes" in node.room_events)


def test_errors_that_are_no_lack_of_room_reach_the_program(new_node, disk):
    worker = start(new_node, disk).worker()
    assert worker("os.write(os.open('/dev/full', os.O_WRONLY), b'1')") == "errno 28"
    assert worker("file = os.open('out', os.O_WRONLY | os.O_CREAT); os.posix_fallocate(file, 0, 1 << 30)") == "errno 28"
    assert worker("import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (10, 10)); result = os.write(file, bytes(20))") == 10


@pytest.mark.parametrize("ending", ["libc.close(file)", "os.fsync(file)", "pass"])
def test_data_that_a_full_server_drops_is_noticed_before_the_next_cut_ends(disk, folder, ending):
    with (Mount(disk.folder, folder, enter=disk.enter("/")) as mount,
          contextlib.closing(Node(folder, 0, enter=[*mount.enter(folder), "ROOM_PATIENCE_MS=600000"])) as node):
        worker = node.worker()
        worker(f"{WITH_DATA}file = os.open('out', os.O_WRONLY | os.O_CREAT); os.write(file, b'head')")
        disk.fill()
        worker.send(f"os.write(file, data); {ending}")
        wait_until(lambda: "wait_began" in node.room_events)
        node.send("cut", version=1)
        disk.free()
        node.receive()
        assert "lost_writes" in node.room_events


def test_so_it_is_if_the_kernel_tells_only_the_program(disk, folder, tmp_path):
    old_kernel = [*preloading(OLD_KERNEL, tmp_path / "old.so"), "ROOM_PATIENCE_MS=600000"]
    with (Mount(disk.folder, folder, enter=disk.enter("/")) as mount,
          contextlib.closing(Node(folder, 0, enter=[*mount.enter(folder), *old_kernel])) as node):
        worker = node.worker()
        # The tracer leaves a mapped file in the cache until the cut, however slowly this test runs.
        worker(f"{WITH_DATA}file = os.open('old-nfs', os.O_RDWR | os.O_CREAT); os.write(file, b'head'); view = mmap.mmap(file, 4)")
        disk.fill()
        assert worker("os.write(file, data); result = libc.close(file)") == -1
        node.send("cut", version=1)
        wait_until(lambda: "wait_began" in node.room_events or node.has_answer())
        disk.free()
        node.receive()
        assert "lost_writes" in node.room_events


@pytest.mark.parametrize("ignored", [[], ["old-nfs"]], ids=["watched", "ignored"])
@pytest.mark.parametrize("ending", [
    "libc.close(file)", "os.dup2(1, file)", "os.closerange(file, file + 9)", "os._exit(0)", "os.execv('/bin/true', ['true'])",
    "os.fork() or os._exit(0)", "libc.munmap(ctypes.c_void_p(address), 4)"])
def test_and_if_the_server_has_room_again_at_once(disk, folder, tmp_path, ending, ignored):
    old_kernel = preloading(OLD_KERNEL + HAS_NFS + FINDS_ROOM, tmp_path / "old.so")
    with (Mount(disk.folder, folder, enter=disk.enter("/")) as mount,
          contextlib.closing(Node(folder, 0, ignored=[folder / name for name in ignored], enter=[*mount.enter(folder), *old_kernel])) as node):
        worker = node.worker()
        worker(f"{WITH_DATA}import ctypes; file = os.open('old-nfs', os.O_RDWR | os.O_CREAT); os.write(file, b'head')\n"
               "view = mmap.mmap(file, 4); address = ctypes.addressof(ctypes.c_char.from_buffer(view))")
        disk.fill()
        worker.send(f"os.write(file, data); {ending}")
        wait_until(lambda: "lost_writes" in node.room_events)
        disk.free()


def test_and_if_a_killed_child_has_used_the_error_up(disk, folder, tmp_path):
    old_kernel = preloading(OLD_KERNEL + HAS_NFS + FINDS_ROOM, tmp_path / "old.so")
    with (Mount(disk.folder, folder, enter=disk.enter("/")) as mount,
          contextlib.closing(Node(folder, 0, ignored=[folder / "old-nfs"], enter=[*mount.enter(folder), *old_kernel])) as node):
        worker = node.worker()
        worker(f"{WITH_DATA}file = os.open('old-nfs', os.O_RDWR | os.O_CREAT); os.write(file, b'head')")
        disk.fill()
        worker("os.write(file, data); os.fork() or os.kill(os.getpid(), 9); os.wait()")
        disk.free()
        node.request("cut", version=1)
        assert "lost_writes" in node.room_events


@pytest.fixture
def old_client(request, disk, folder, tmp_path):
    """A worker that ignores `old-nfs`, and its node. The parameter is more code for the tracer."""
    old_kernel = preloading(OLD_KERNEL + HAS_NFS + FINDS_ROOM + getattr(request, "param", ""), tmp_path / "old.so")
    with (Mount(disk.folder, folder, enter=disk.enter("/")) as mount,
          contextlib.closing(Node(folder, 0, ignored=[folder / "old-nfs"], enter=[*mount.enter(folder), *old_kernel])) as node):
        worker = node.worker()
        worker(f"{WITH_DATA}import signal, threading; file = os.open('old-nfs', os.O_RDWR | os.O_CREAT)")
        yield worker, node


DEATHS = {
    "terminated": "os.kill(child(), 15)",
    "killed": "os.kill(child(), 9)",
    "stopped and killed": "pid = child(); os.kill(pid, 19); os.kill(pid, 9)",
    "by its timer": "child(lambda: signal.setitimer(0, 0.01))",
    "in another thread": "child(lambda: threading.Thread(target=os.kill, args=(os.getpid(), 15)).start())",
    "with its parent": "thread = threading.Thread(target=child, args=(lambda: libc.prctl(1, 9),)); thread.start(); thread.join()",
    "from outside": "result = child()",
}
WRITES = {
    "by the parent": ("os.write(file, data)", "pass"),
    "by the child": ("pass", "os.write(file, data)"),
}


@pytest.mark.parametrize("is_full", [True, False], ids=["full", "with room"])
@pytest.mark.parametrize("death, writes", [*((each, "by the parent") for each in DEATHS), ("terminated", "by the child"),
                                           ("with its parent", "by the child")])
def test_a_death_by_any_signal_causes_a_rollback_just_if_writes_are_lost(disk, old_client, death, writes, is_full):
    worker, node = old_client
    if is_full:
        disk.fill()
    in_parent, in_child = WRITES[writes]
    pid = worker(f"""{in_parent}
def child(prepare=int):
    ready, tell = os.pipe()
    if (pid := os.fork()) == 0:
        {in_child}; prepare(); os.close(tell)
        while True: signal.pause()
    os.close(tell); os.read(ready, 1)
    return pid
{DEATHS[death]}""")
    if pid:
        os.kill(pid, signal.SIGKILL)
    assert worker("result = os.WIFSIGNALED(os.wait()[1])") is True
    disk.free()
    node.request("cut", version=1)
    assert ("lost_writes" in node.room_events) == is_full and not node.refusals
    assert is_full or (disk.view / "old-nfs").read_bytes() == DATA


# A thread that has stopped in `close(777)` is killed as by RLIMIT_CPU, and stops at its exit, just before the tracer makes that request.
KILLS_BEFORE = """
#include <signal.h>
#include <sys/user.h>
#include <sys/wait.h>
long ptrace(int request, int thread, void* address, void* data) {
  struct user_regs_struct call;
  static int kills;
  if (request == %d && !kills && !syscall(SYS_ptrace, 12, thread, 0, &call) && call.orig_rax == SYS_close && call.rdi == 777 &&
      !syscall(SYS_prlimit64, thread, 0, (long[]){0, 0}, 0) && (kills = !kill(thread, 9)))
    waitid(P_PID, thread, &(siginfo_t){}, WEXITED | WNOWAIT | __WALL);
  long word;
  if (request > 0 && request < 4) return syscall(SYS_ptrace, request, thread, address, &word) ? -1 : (errno = 0, word);
  return syscall(SYS_ptrace, request, thread, address, data);
}
"""
GETREGS, CONT = 12, 7


@pytest.mark.parametrize("old_client, is_full, goes_back", [
    (KILLS_BEFORE % GETREGS, True, True), (KILLS_BEFORE % GETREGS, False, False), (KILLS_BEFORE % CONT, True, True),
], indirect=["old_client"], ids=["full", "with room", "as it is resumed"])
def test_so_it_is_if_the_signal_comes_during_another_stop(disk, old_client, is_full, goes_back):
    worker, node = old_client
    if is_full:
        disk.fill()
    assert worker("""if os.fork() == 0: os.write(file, data); libc.close(777)
result = os.WIFSIGNALED(os.wait()[1])""") is True
    disk.free()
    node.request("cut", version=1)
    assert ("lost_writes" in node.room_events) == goes_back and not node.refusals


# Known issue (ends): Before Linux 5.2, a job goes back whenever it kills a process that has written to NFS with no descriptor to spare, or from
# its own network namespace. [After 20 times](journal/bugs/old-kernel-hides-refused-write.md#a-process-that-a-signal-kills) it ends.
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_and_if_the_writer_has_no_descriptor_to_spare(old_client):
    worker, node = old_client
    worker("""import resource
if os.fork() == 0: resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0)); os.write(file, data); os.kill(os.getpid(), 15)
os.wait()""")
    node.request("cut", version=1)
    assert "lost_writes" not in node.room_events


MAPS = "os.ftruncate(file, 4096); libc.mmap.restype = ctypes.c_void_p; view = ctypes.c_void_p(libc.mmap(None, 4096, 3, 1, file, 0))\n"


@pytest.mark.parametrize("ending", ["libc.mmap(view, 4096, 3, 0x32, -1, 0); os._exit(0)", "os.kill(os.getpid(), 15)"], ids=["replaced", "killed"])
def test_so_it_is_for_a_mapping_that_has_outlived_its_descriptor(disk, old_client, ending):
    worker, node = old_client
    worker(f"{MAPS}os.close(file)")
    disk.fill()
    worker.send(f"ctypes.memset(view, 1, 4096); {ending}")
    wait_until(lambda: processes.is_gone(worker.pid))
    disk.free()
    node.request("cut", version=1)
    assert "lost_writes" in node.room_events


@pytest.mark.parametrize("steps", ["os.write(file, data); os.close(file)", f"{MAPS}os.close(file); libc.munmap(view, 4096)",
                                   f"{MAPS}libc.munmap(view, 4096); os.dup2(1, file)"], ids=["closed", "unmapped", "replaced"])
def test_the_tracers_copy_of_a_descriptor_keeps_no_lock(old_client, steps):
    worker, _ = old_client
    assert worker(f"fcntl.flock(file, fcntl.LOCK_EX); {steps}\n"
                  "fcntl.flock(os.open('old-nfs', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)") is None


def test_an_undo_waits_for_room_to_put_bytes_back(new_node, disk):
    (disk.view / "table").write_bytes(DATA)
    (disk.view / "spare").write_bytes(bytes(20_000))
    cluster = Cluster([start(new_node, disk)])
    cluster[0].shell(": > table")
    cluster.quiesce(0)
    disk.fill()
    (disk.view / "spare").unlink()  # That is room for the undo's own records.
    cluster[0].send("undo", **cluster.undo_request(0))
    wait_until(lambda: cluster[0].has_answer() or "wait_began" in cluster[0].room_events)
    assert 0 < (disk.view / "table").stat().st_size < len(DATA)
    disk.free()
    cluster[0].receive()
    assert (disk.view / "table").read_bytes() == DATA and cluster.end_run() == {}


def test_a_silent_node_on_a_local_disk_needs_no_room_for_a_copy(new_node, disk):
    (disk.view / "table").write_bytes(DATA)
    (disk.view / "spare").write_bytes(bytes(len(DATA) * 2 // 3))
    cluster = Cluster(new_node(disk.folder, host, enter=disk.enter(disk.folder)) for host in range(2))
    cluster[1].worker()("held[0] = mmap.mmap(file := os.open('table', os.O_RDWR | os.O_APPEND), 0); os.write(file, b'more')")
    silent = cluster[1]
    silent.signal(signal.SIGSTOP)
    cluster.evict(silent, may_wake=True)
    disk.fill()
    (disk.view / "spare").unlink()  # That is room for the undo's own records.
    cluster.roll_back(0)
    assert (disk.view / "table").read_bytes() == DATA and processes.is_gone(silent.tracer)
    silent.kill()


def test_a_checkpoint_waits_for_an_inode(new_node, disk):
    node = start(new_node, disk, durable=True)
    node.request("cut", version=1)
    disk.fill(names=True)
    node.send("sync")
    wait_until(lambda: node.room_events or node.has_answer())
    disk.free()
    assert node.receive() and node.room_events == ["wait_began", "wait_ended"]


@pytest.mark.parametrize("opening", ["'out', os.O_CREAT", "'.', os.O_TMPFILE"], ids=["named", "nameless"])
def test_a_store_into_a_mapping_waits_but_one_beyond_the_end_does_not(new_node, disk, opening):
    node = start(new_node, disk)
    worker = node.worker()
    worker(f"file = os.open({opening} | os.O_RDWR); os.ftruncate(file, 8192); mapping = mmap.mmap(file, 0)")
    disk.fill()
    worker.send("mapping[5000] = 7; result = mapping[5000]")
    wait_until(lambda: node.room_events or processes.is_gone(worker.pid))
    disk.free()
    assert worker.receive() == 7
    worker.send("os.ftruncate(file, 0); mapping[5000] = 8")
    wait_until(lambda: processes.is_gone(worker.pid))


@pytest.mark.parametrize("writing", ["os.write(file, data)", "os.writev(file, [data[:10], data[10:]])"])
def test_a_write_behind_old_bytes_leaves_its_offset_at_its_end(new_node, disk, writing):
    (disk.view / "out").write_bytes(bytes(10000))
    node = start(new_node, disk)
    worker = node.worker()
    worker(f"{WITH_DATA}file = os.open('out', os.O_RDWR); os.lseek(file, 0, os.SEEK_END); os.write(file, bytes(1))")
    assert run_on_full_disk(node, worker, disk, f"result = {writing}") == len(DATA)
    assert worker("result = os.lseek(file, 0, os.SEEK_CUR)") == 10001 + len(DATA)
    assert (disk.view / "out").read_bytes() == bytes(10001) + DATA
