"""What the tracer sees, what it refuses, and that a program cannot tell that it is there."""

import ctypes
import os
import signal
import subprocess

import pytest
from harness import SANITIZED, processes
from nodes import JOURNAL, Refused, tree, wait_until

UNCHECKED_FPRINTF = r"""
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
static volatile sig_atomic_t ticks;
static void tick(int number) { ticks++; }
int main(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
  FILE* file = fopen("lines", "w");
  for (int line = 0; line < 500000; line++) fprintf(file, "%19d\n", line);
  while (ticks == 0) continue;
  return fclose(file);
}
"""

THREADS_SHARE_AN_OFFSET = """
import threading
file = os.open('data', os.O_WRONLY)
threads = [threading.Thread(target=lambda: [os.write(file, bytes(50_000)) for _ in range(20)]) for _ in range(8)]
for thread in threads: thread.start()
for thread in threads: thread.join()
"""

# Each of these changes the file `data`, or its folder, in a way that the random operations do not.
WAYS_OF_WRITING = {
    "raw call": "libc.syscall(1, os.open('data', os.O_WRONLY), b'raw', 3)",
    "creat": "libc.creat(b'data', 0o644)",
    "through a link in /dev": "os.dup2(os.open('data', os.O_RDONLY), 1); open('/dev/stdout', 'w').write('new')",
    "through /proc/self": "open(f'/proc/self/fd/{os.open(\"data\", os.O_RDONLY)}', 'w').write('new')",
    "relative to a folder": "os.unlink('../data', dir_fd=os.open('inner', os.O_RDONLY))",
    "after a change of folder": "os.chdir('inner'); os.rename('../data', 'moved')",
    "a link that dangles": "os.symlink('inner/new', 'link'); open('link', 'w').write('new')",
    "splice": "out, into = os.pipe(); os.write(into, b'new'); os.splice(out, os.open('data', os.O_WRONLY), 3)",
    "pwritev2": "os.pwritev(os.open('data', os.O_WRONLY), [b'new'], -1, os.RWF_DSYNC)",
    "a temporary file that is linked": "file = os.open('.', os.O_TMPFILE | os.O_WRONLY); os.write(file, b'new');"
                                       "libc.linkat(-100, b'/proc/self/fd/%d' % file, -100, b'linked', 0x400)",
    "after its removal": "file = os.open('data', os.O_WRONLY); os.unlink('data'); os.write(file, b'new')",
    "a mapping made writable": "libc.mmap.restype = ctypes.c_void_p;"
                               "at = libc.mmap(None, 4096, 1, 1, os.open('data', os.O_RDWR), ctypes.c_long(0));"
                               "libc.mprotect(ctypes.c_void_p(at), 4096, 3); ctypes.memset(at, 7, 10)",
    "a pipe with a name": "os.mkfifo('pipe')",
    "a socket with a name": "import socket; socket.socket(socket.AF_UNIX).bind('socket')",
    "a whole tree": "os.system('cp -a inner copy && mv data copy && rm -r inner')",
    "threads that share an offset": THREADS_SHARE_AN_OFFSET,
}


@pytest.mark.parametrize("way", WAYS_OF_WRITING)
def test_no_way_of_writing_escapes(new_cluster, folder, way):
    (folder / "inner").mkdir()
    (folder / "inner" / "old").write_text("old")
    (folder / "data").write_bytes(os.urandom(9_000_000))
    before = tree(folder, times=True)
    cluster = new_cluster()
    assert cluster[0].worker()(WAYS_OF_WRITING[way]) is None
    assert tree(folder) != {name: {**entry, "modified": False} if "size" in entry else entry
                            for name, entry in before.items()}
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


def test_extended_attributes_go_back(new_cluster, folder):
    (folder / "data").touch()
    try:
        os.setxattr(folder / "data", "user.changed", b"old")
    except OSError as error:
        pytest.skip(str(error))
    cluster = new_cluster()
    cluster[0].worker()("os.setxattr('data', 'user.changed', b'new'); os.setxattr('data', 'user.added', b'new')")
    cluster.roll_back(0)
    assert {name: os.getxattr(folder / "data", name) for name in os.listxattr(folder / "data")
            if name.startswith("user.")} == {"user.changed": b"old"}


def test_a_file_on_another_file_system_has_its_own_journal(new_cluster, folder):
    elsewhere = f"/dev/shm/tocsin-test-{os.getpid()}"
    if os.stat("/dev/shm").st_dev == folder.stat().st_dev:
        pytest.skip("the test's folder is in /dev/shm")
    cluster = new_cluster(2, job=os.getpid())
    try:
        cluster[1].shell(f"echo old > {elsewhere}")
        cluster.cut(1)
        cluster[1].shell(f"mv {elsewhere} here")
        cluster[1].kill()
        cluster.evict(cluster[1], may_wake=False)
        cluster.roll_back(1)
        assert (open(elsewhere).read(), tree(folder)) == ("old\n", {})
    finally:
        cluster.all("finish")
        subprocess.run(["rm", "-f", elsewhere], check=True)
    assert not any(name.startswith(f".tocsin-undo-{os.getpid():016x}") for name in os.listdir("/dev/shm"))


@pytest.mark.parametrize("statements, named", [
    ("libc.semop(-1, None, 0)", "System V semaphore"),
    ("libc.semctl(-1, 0, 16, 1)", "System V semaphore"),
    ("libc.shmat(-1, None, 0)", "System V shared memory"),
    ("libc.syscall(240, b'missing', 0, 0, None)", "POSIX message queue"),
    ("libc.msgsnd(-1, None, 0, 0)", "System V message queue"),
    ("block = ctypes.create_string_buffer(bytes(16) + b'\\1', 64);"
     "libc.syscall(209, 0, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block))))", "io_submit"),
    ("libc.mount(b'image', b'missing', b'fuse.squashfuse', 0, b'')", "FUSE"),
    (f"os.unlink('{JOURNAL}/clock')", "undo records"),
])
def test_a_change_that_could_not_be_undone_is_refused_by_name(new_cluster, statements, named):
    (node,) = new_cluster().nodes
    node.shell("touch first")
    node.worker().send(statements)
    assert named in wait_until(lambda: node.refusals)[0]


def test_only_its_maker_may_attach_shared_memory(new_cluster, folder):
    """UCX makes a segment as it is loaded. A restored process is not the maker of any."""
    (node,) = new_cluster().nodes
    maker = node.worker()
    maker("segment = libc.shmget(0, 4096, 0o600); assert libc.shmat(segment, None, 0) != -1; libc.shmctl(segment, 0, None)")
    maker("os.write(os.open('id', os.O_WRONLY | os.O_CREAT), b'%d' % segment)")
    assert not node.refusals
    node.worker().send(f"libc.shmat({(folder / 'id').read_text()}, None, 0)")
    assert "System V shared memory" in wait_until(lambda: node.refusals)[0]


def test_shared_memory_cannot_pass_data_on_to_a_reader(new_cluster, folder):
    """After a rollback, the reader would find what was written since the checkpoint."""
    libc, create, read_only = ctypes.CDLL(None), 0o1600, 0o10000
    keyed, private = (libc.shmget(key, 4096, create) for key in (0x54000000 + os.getpid(), 0))
    try:
        (node,) = new_cluster().nodes
        node.worker()(f"assert libc.shmat({keyed}, None, {read_only}) != -1")
        node.worker().send(f"libc.shmat({private}, None, {read_only})")
        wait_until(lambda: node.refusals)
        libc.shmctl(keyed, 0, None)
        node.worker().send(f"libc.shmat(libc.shmget({0x54000000 + os.getpid()}, 4096, {create}), None, 0)")
        wait_until(lambda: len(node.refusals) == 2)
    finally:
        for segment in libc.shmget(0x54000000 + os.getpid(), 0, 0), private:
            libc.shmctl(segment, 0, None)


def test_a_change_that_only_a_container_sees_is_refused(new_cluster, folder):
    (folder / "private").mkdir()
    contain = "unshare --mount sh -ec 'mount -t tmpfs none private; {}'"
    if subprocess.run(contain.format("true"), shell=True, cwd=folder).returncode != 0:
        pytest.skip("no mount namespace can be made here")
    (node,) = new_cluster(ignored=["/run"]).nodes
    node.shell(contain.format("echo seen by both > shared"))
    with pytest.raises(Refused, match=f"{folder}/private/inner, .* container"):
        node.shell(contain.format("mkdir private/inner"))


@pytest.mark.parametrize("buffer_size", [48, 32768])
def test_a_program_does_not_see_the_journal(new_cluster, folder, buffer_size):
    for name in "abcd":
        (folder / name).touch()
    names = new_cluster()[0].worker()(
        f"buffer, folder, result = ctypes.create_string_buffer({buffer_size}), os.open('.', os.O_RDONLY), []\n"
        f"while size := libc.syscall(217, folder, buffer, {buffer_size}):\n"
        "    entries = buffer.raw[:size]\n"
        "    while entries:\n"
        "        result.append(entries[19:entries.index(0, 19)].decode())\n"
        "        entries = entries[int.from_bytes(entries[16:18], 'little'):]")
    assert sorted(names) == [".", "..", *"abcd"]


def test_a_program_that_is_running_goes_back_too(new_cluster, folder):
    (folder / "program").write_text("old")
    cluster = new_cluster()
    cluster[0].shell("cat /bin/sleep > program; chmod +x program")
    cluster[0].start(folder / "program", "1000")
    cluster.all("quiesce", version=0)
    cluster.all("undo", **cluster.undo_request(0))
    assert (folder / "program").read_text() == "old"


def test_a_version_that_has_been_forgotten_is_refused(new_cluster):
    cluster = new_cluster()
    cluster[0].shell("echo > out")
    cluster.cut(1)
    cluster.all("forget", version=1)
    with pytest.raises(Refused, match="no longer has the records"):
        cluster.roll_back(0)


def test_ignored_files_stay_as_they_are(new_cluster, folder):
    cluster = new_cluster(ignored=["logs/"])
    (folder / "logs").mkdir()
    (folder / "data").write_text("old")
    cluster[0].shell("echo kept > logs/run; echo undone > logs-not; echo moved > logs/new; mv logs/new result;"
                     "mv data logs; echo more >> logs/data")
    cluster.roll_back(0)
    assert {name: (folder / name).read_text() for name in tree(folder) if name != "logs"} == {
        "data": "old", "logs/data": "oldmore\n", "logs/run": "kept\n"}


def test_unchecked_fprintf_under_a_timer_loses_no_byte(new_cluster, folder, tmp_path):
    subprocess.run(["cc", "-x", "c", "-o", tmp_path / "print", "-"], input=UNCHECKED_FPRINTF, text=True, check=True)
    new_cluster()[0].shell(str(tmp_path / "print"))
    assert (folder / "lines").read_text() == "".join(f"{line:19}\n" for line in range(500000))


def test_a_signal_that_is_ignored_interrupts_no_wait(new_cluster, folder):
    worker = new_cluster()[0].worker()
    os.mkfifo(folder / "pipe")
    worker("import select; poller = select.epoll(); poller.register(os.open('pipe', os.O_RDWR), select.EPOLLIN)")
    worker.send("result = libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(12), 1, -1)")

    def is_waiting():
        return (processes.state(worker.pid) == "S" and processes.read(worker.pid, "syscall").startswith("232 ")
                and "ShdPnd:\t0000000000000000" in processes.read(worker.pid, "status"))

    wait_until(is_waiting)
    os.kill(worker.pid, signal.SIGWINCH)
    wait_until(is_waiting)
    (folder / "pipe").write_text("go")
    assert worker.receive() == 1


def test_a_process_can_be_stopped_and_continued(new_cluster):
    (node,) = new_cluster().nodes
    worker = node.worker()
    processes.strike(worker.pid, signal.SIGSTOP)
    wait_until(lambda: node.request("is_stopped", pid=worker.pid))
    os.kill(worker.pid, signal.SIGCONT)
    assert worker("result = 1") == 1
    wait_until(lambda: not node.request("is_stopped", pid=worker.pid))


def test_no_process_outlives_its_tracer(new_cluster):
    (node,) = new_cluster().nodes
    worker = node.worker()
    os.kill(node.tracer, signal.SIGKILL)
    wait_until(lambda: processes.is_gone(worker.pid))
    with pytest.raises(Refused, match="tracer is lost"):
        wait_until(lambda: node.wait(worker.pid) is None)


def test_records_are_bounded_by_the_file_and_go_with_their_version(new_cluster, folder):
    def journal_size():
        """Less the list of this host's mounts, which is written once and has nothing to do with the job's files."""
        return sum(path.stat().st_size for path in (folder / JOURNAL).rglob("*") if path.is_file() and not path.name.startswith("disks."))

    (folder / "data").write_bytes(bytes(1_000_000))
    cluster = new_cluster()
    worker = cluster[0].worker()
    for version in range(1, 4):
        worker("with open('data', 'r+b', 0) as file: [(file.seek(0), file.write(bytes(2_000_000))) for _ in range(9)]\n"
               "os.truncate('data', 1_000_000)\n"
               "with open('log', 'ab', 0) as file: [file.write(bytes(10_000)) for _ in range(200)]")
        assert 1_000_000 < journal_size() < 1_100_000
        cluster.cut(version)
        cluster.all("forget", version=version)
        assert journal_size() < 1000


def test_a_tracer_that_can_start_no_thread_goes_on(new_cluster):
    if SANITIZED:
        pytest.skip("a sanitizer needs more address space")
    cluster = new_cluster(enter=["prlimit", "--stack=1073741824"])  # That is also the size of a thread's.
    pages = int(processes.read(cluster[0].tracer, "statm").split()[0])
    subprocess.run(["prlimit", f"--pid={cluster[0].tracer}", f"--as={pages * 4096 + 2**26}"], check=True)
    cluster.cut(1)
    cluster[0].shell("echo > out")
