"""What the kernel keeps for a process comes back with it, or is named at the checkpoint."""

import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import os

import pytest
from gating import ON_DEMAND, checkpoint_at, model, open_gate, refusal_of, roll_back_at, run_through_checkpoint_and_rollbacks, start
from protected_processes.test_protect_ids import needs_root
from protecting import needs_images
from storing import begin_checkpoint

pytestmark = needs_images


@pytest.mark.parametrize("kind", ["SOCK_STREAM", "SOCK_SEQPACKET"])
def test_a_socket_whose_peer_dropped_its_bytes_stays_reset(job, kind):
    run_through_checkpoint_and_rollbacks(job, f"""
def reset_socket():
    ours, theirs = socket.socketpair(type=socket.{kind})
    ours.send(b"work"), theirs.close()
    return ours
def idle():
    yield
for _ in range(3):
    shared, worker, own = reset_socket(), Worker(idle), reset_socket()
    gate()
    for each in shared, own:
        assert fails(each.recv, 9) and each.recv(9) == b""
    worker.finish()
""")


def test_a_socket_keeps_its_options_and_its_offset_for_peeking(job):
    run_through_checkpoint_and_rollbacks(job, """
PEEK_OFFSET = 42
(reader, writer), (sender, receiver) = socket.socketpair(), socket.socketpair(type=socket.SOCK_DGRAM)
options = {socket.SO_RCVLOWAT: 3, socket.SO_PASSCRED: 1, socket.SO_RCVBUF: 10000, socket.SO_KEEPALIVE: 1}
for name, value in options.items():
    sender.setsockopt(socket.SOL_SOCKET, name, value)
sender.send(b"this names the socket"), receiver.recv(99)
before = [sender.getsockopt(socket.SOL_SOCKET, name) for name in options]
reader.setsockopt(socket.SOL_SOCKET, PEEK_OFFSET, 0), writer.send(b"abc")
for letter in b"abc":
    gate()
    assert reader.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)[0] == letter
    assert [sender.getsockopt(socket.SOL_SOCKET, name) for name in options] == before
assert reader.recv(9) == b"abc"
""")


def test_input_goes_on_signalling_its_owner(job):
    run_through_checkpoint_and_rollbacks(job, """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO, signal.SIGUSR1])
(pipe, pipe_writer), (ours, theirs) = os.pipe(), socket.socketpair()
def await_input():
    for _ in range(3):
        yield
        assert signal.sigtimedwait([signal.SIGUSR1], 0)
    yield
worker = Worker(await_input)
fcntl.fcntl(pipe, fcntl.F_SETOWN, os.getpid()), fcntl.fcntl(ours, fcntl.F_SETOWN, worker.pid)
fcntl.fcntl(ours, fcntl.F_SETSIG, signal.SIGUSR1)
fcntl.fcntl(pipe, fcntl.F_SETFL, os.O_ASYNC), fcntl.fcntl(ours, fcntl.F_SETFL, os.O_ASYNC)
os.set_blocking(2, False)
for _ in range(3):
    gate()
    os.write(pipe_writer, b"."), theirs.send(b".")
    assert signal.sigtimedwait([signal.SIGIO], 0)
    assert [fcntl.fcntl(each, fcntl.F_GETOWN) for each in (pipe, ours)] == [os.getpid(), worker.pid]
    assert not os.get_blocking(2)
    worker.step()
worker.finish()
""")


def test_seals_leases_and_the_times_of_a_removed_file_come_back(job):
    (job.folder / "input").touch()
    run_through_checkpoint_and_rollbacks(job, """
table, growing, plain = [os.memfd_create("table", flags) for flags in (os.MFD_ALLOW_SEALING, os.MFD_ALLOW_SEALING, 0)]
os.write(table, b"constant"), fcntl.fcntl(table, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE | fcntl.F_SEAL_SEAL)
viewed = os.open(f"/proc/self/fd/{table}", os.O_RDONLY)
view = mmap.mmap(viewed, 8, prot=mmap.PROT_READ)
fcntl.fcntl(growing, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
removed, leased = os.open(".", os.O_TMPFILE | os.O_RDWR), os.open("input", os.O_RDONLY)
os.utime(removed, (5, 7)), fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_RDLCK)
def state():
    return [*(fcntl.fcntl(each, fcntl.F_GET_SEALS) for each in (table, growing, plain)), view[:],
            os.readlink(f"/proc/self/fd/{table}"), os.fstat(removed).st_mtime, fcntl.fcntl(leased, fcntl.F_GETLEASE)]
def only_map():
    libc.mmap.restype, reader = ctypes.c_void_p, os.open(f"/proc/self/fd/{table}", os.O_RDONLY)
    address = libc.mmap(None, 8, mmap.PROT_READ, mmap.MAP_SHARED, reader, 0)
    view.close(), os.close(table), os.close(reader), os.close(viewed)
    yield
    assert ctypes.string_at(address, 8) == b"constant"
before, worker = state(), Worker(only_map)
for _ in range(3):
    gate()
    assert state() == before, state()
worker.finish()
""")


@pytest.mark.parametrize("scenario, words", [
    ("fcntl.fcntl(os.open('/usr', os.O_RDONLY), fcntl.F_NOTIFY, fcntl.DN_CREATE)", "watches a folder by F_NOTIFY"),
    ("fcntl.fcntl(os.open('other', os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)",
     "has a lease on"),
    ("CLONE_FS = 0x200; assert libc.unshare(CLONE_FS) == 0", "a working folder of its own"),
], ids=["dnotify", "write lease", "unshare"])
def test_state_that_cannot_be_saved_is_named(job, scenario, words):
    (job.folder / "other").touch()
    assert words in refusal_of(job, scenario + "\n")


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_a_saved_worker_can_still_abort_the_job(job, is_rolled_back):
    start(job, """
def abort():
    yield
    mpi.MPI_Abort(WORLD, 7)
worker = Worker(abort)
gate(), gate()
os.write(worker.orders, b"."), os.wait()
""")
    for gate in 1, 2:
        if is_rolled_back:
            roll_back_at(job, gate)
        else:
            checkpoint_at(job, gate)
            open_gate(job, gate)
    assert job.wait() == 7


def test_a_private_view_of_a_closed_and_removed_file_still_has_the_file_behind_it(job):
    run_through_checkpoint_and_rollbacks(job, """
PAGE, libc.mmap.restype = 4096, ctypes.c_void_p
def map_removed_file(size):
    with tempfile.TemporaryFile(dir=".") as file:
        file.write(b"f" * 3 * PAGE), file.flush()
        return libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE, file.fileno(), 0)
view, unwritten_view = map_removed_file(4 * PAGE), map_removed_file(PAGE)
ctypes.memset(view + PAGE, ord("w"), 1)
for _ in range(3):
    gate()
    for page in view, view + 2 * PAGE, unwritten_view:
        ctypes.memset(page, ord("x"), 1), libc.madvise(ctypes.c_void_p(page), PAGE, mmap.MADV_DONTNEED)
    assert ctypes.string_at(view, 3 * PAGE)[::PAGE] + ctypes.string_at(unwritten_view, 1) == b"fwff"
""")


def test_a_written_page_of_such_a_view_has_the_file_beneath_it(job):
    run_through_checkpoint_and_rollbacks(job, """
PAGE, libc.mmap.restype = 4096, ctypes.c_void_p
def map_and_write():
    with tempfile.TemporaryFile(dir=".") as file:
        file.write(bytes(PAGE) + b"".join(letter * PAGE for letter in (b"a", b"b", b"c"))), file.flush()
        view = libc.mmap(None, 4 * PAGE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE, file.fileno(), 0)
    return ctypes.memset(view, ord("w"), 4 * PAGE)
def give_back(view):
    for page, expected in enumerate([b"waww", b"wabw", b"wabc"], 1):
        yield
        libc.madvise(ctypes.c_void_p(view + page * PAGE), PAGE, mmap.MADV_DONTNEED)
        assert ctypes.string_at(view, 4 * PAGE)[::PAGE] == expected
    yield
inherited = map_and_write()
worker, own = Worker(lambda: give_back(inherited)), map_and_write()
libc.mprotect(ctypes.c_void_p(own), 4 * PAGE, mmap.PROT_READ)
steps = zip(give_back(inherited), give_back(own))
next(steps)
for _ in range(3):
    gate()
    next(steps), worker.step()
worker.finish()
""")


def test_a_tmpfile_that_has_had_a_name_gets_no_second_one(job):
    run_through_checkpoint_and_rollbacks(job, """
AT_FDCWD, FOLLOW = -100, 0x400
def link(file, name):
    return libc.linkat(AT_FDCWD, b"/proc/self/fd/%d" % file, AT_FDCWD, name, FOLLOW) == 0
used, fresh = [os.open(".", os.O_TMPFILE | os.O_RDWR) for _ in range(2)]
backup = os.open("#log#", os.O_CREAT | os.O_RDWR)
assert link(used, b"first") and not link(fresh, b"first")
os.unlink("first"), os.unlink("#log#")
for _ in range(3):
    gate()
    assert not link(used, b"second") and not link(backup, b"second")
assert link(fresh, b"second")
""")


def test_a_pipe_keeps_its_packets_apart(job):
    run_through_checkpoint_and_rollbacks(job, """
(reader, writer), (stream, stream_writer) = os.pipe2(os.O_DIRECT), os.pipe()
for packets in [b"one"], [b"one", b"three"], [b"%d" % number for number in range(16)]:
    for each in packets: os.write(writer, each), os.write(stream_writer, each)
    gate()
    assert [os.read(reader, 2) for _ in packets] == [each[:2] for each in packets]
    assert os.read(stream, 2) + os.read(stream, 99) == b"".join(packets)
""")


def test_a_named_pipe_goes_on_waiting_for_its_first_writer(job):
    run_through_checkpoint_and_rollbacks(job, """
os.mkfifo("orders")
orders = os.open("orders", os.O_RDONLY | os.O_NONBLOCK)
for _ in range(3):
    gate()
    assert not select.select([orders], [], [], 0)[0]
os.system("echo stop >orders")
assert os.read(orders, 9) == b"stop\\n"
""")


def test_a_removed_file_that_its_owner_may_not_read_is_saved(job):
    run_through_checkpoint_and_rollbacks(job, """
file = os.open("scratch", os.O_CREAT | os.O_WRONLY, 0o200)
os.write(file, b"bytes"), os.unlink("scratch")
for _ in range(3):
    gate()
    assert os.fstat(file).st_mode & 0o777 == 0o200
os.fchmod(file, 0o600)
assert open(f"/proc/self/fd/{file}").read() == "bytes"
""")


def test_a_sleep_that_was_woken_with_no_stop_goes_on(job):
    """The sleeper gets its core only after the other thread has taken the signal that woke it."""
    start(job, """
import threading
def await_call(pid, number):
    while open(f"/proc/{pid}/syscall").read().split()[0] != number:
        time.sleep(0.005)
def wake_and_take():
    await_call(os.getpid(), "230")
    os.sched_setaffinity(0, core), os.sched_setaffinity(os.getpid(), core), time.sleep(0.01)
    os.kill(os.getpid(), signal.SIGWINCH), signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
core, sleeper = [libc.sched_getcpu()], os.fork()
if sleeper == 0:
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    threading.Thread(target=wake_and_take).start()
    libc.sleep(9999), os._exit(1)
await_call(sleeper, "219")
gate(), gate()
os.kill(sleeper, signal.SIGTERM)
assert os.wait()[1] == signal.SIGTERM
""")
    roll_back_at(job, 1, 2)
    assert job.wait() == 0


def test_a_background_command_inherits_none_of_a_providers_sockets(job, monkeypatch):
    monkeypatch.setenv("FI_PROVIDER", "tcp")
    scenario = "from_rank_0(0); helper = subprocess.Popen(['sleep', '999'], close_fds=False); gate(); helper.kill(); helper.wait()"
    job.start(*model(job.folder, scenario), ranks=2, nodes=2, flags=[*ON_DEMAND, "--transport", "libfabric"])
    checkpoint_at(job, 1)
    open_gate(job, 1)
    assert job.wait() == 0


LOCKING = """
libc.mmap.restype = ctypes.c_void_p
def lock(file):
    if {kind!r} == "flock": return fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 3, 4, 0))
def is_locked(name):
    with open(name, "r+") as file:
        return fails(lock, file)
def lock_and_map(name):
    file = os.open(name, os.O_CREAT | os.O_RDWR)
    os.write(file, b"table"), lock(file)
    return file, ctypes.c_void_p(libc.mmap(None, 1, mmap.PROT_READ, mmap.{sharing}, file, 0))
"""


@pytest.mark.parametrize("kind, sharing", [("flock", "MAP_SHARED"), ("flock", "MAP_PRIVATE"), ("F_OFD_SETLK", "MAP_SHARED")])
def test_a_lock_lasts_for_as_long_as_a_mapping_holds_it(job, kind, sharing):
    run_through_checkpoint_and_rollbacks(job, LOCKING.format(kind=kind, sharing=sharing) + """
def idle():
    yield
file, view = lock_and_map("table")
os.close(file)
worker = Worker(idle)
for _ in range(3):
    gate()
    assert is_locked("table")
libc.munmap(view, 1)
assert is_locked("table")
worker.finish()
assert not is_locked("table")
""")


@pytest.mark.parametrize("kind", ["flock", "F_OFD_SETLK"])
def test_a_close_after_a_rollback_unlocks_only_an_open_file_that_is_not_mapped(job, kind):
    run_through_checkpoint_and_rollbacks(job, LOCKING.format(kind=kind, sharing="MAP_SHARED") + """
(mapped, view), (first, _) = lock_and_map("mapped"), lock_and_map("apart")
assert is_locked("mapped")
fcntl.flock(first, fcntl.LOCK_UN), fcntl.fcntl(first, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_UNLCK, 0, 0, 0, 0))
os.close(first)
lock(second := os.open("apart", os.O_RDWR))
gate(), gate(), gate()
os.close(mapped), os.close(second)
assert is_locked("mapped") and not is_locked("apart")
libc.munmap(view, 1)
assert not is_locked("mapped")
""")


def test_a_lock_does_not_pass_to_another_mapping_of_its_file(job):
    run_through_checkpoint_and_rollbacks(job, LOCKING.format(kind="flock", sharing="MAP_SHARED") + """
file, view = lock_and_map("table")
os.close(file)
libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, os.open("table", os.O_RDONLY), 0)
libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, closed := os.open("table", os.O_RDONLY), 0), os.close(closed)
gate(), gate(), gate()
assert is_locked("table")
libc.munmap(view, 1)
assert not is_locked("table")
""")


MAPPING = """
libc.mmap.restype = ctypes.c_void_p
def map_file(file, rights=mmap.PROT_READ):
    return ctypes.c_void_p(libc.mmap(None, 8192, rights, mmap.{sharing}, file, 0))
def make(name):
    os.write(file := os.open(name, os.O_CREAT | os.O_RDWR), b"t" * 8192)
    return file
"""


@pytest.mark.parametrize("sharing", ["MAP_SHARED", "MAP_PRIVATE"])
@pytest.mark.parametrize("kind", ["flock", "F_OFD_SETLK"])
def test_each_mapping_comes_back_through_its_own_descriptor(job, kind, sharing):
    run_through_checkpoint_and_rollbacks(job, (LOCKING + MAPPING).format(kind=kind, sharing=sharing) + """
files = {name: make(name) for name in ["plain", "twice", "advised", "written", "removed", "late", "apart"]}
views = {name: [map_file(file, 3 if name == "written" else 1)] for name, file in files.items()}
views["twice"].append(map_file(files["twice"]))
libc.madvise(views["advised"][0], 8192, mmap.MADV_SEQUENTIAL), libc.madvise(views["advised"][0], 4096, mmap.MADV_DONTDUMP)
ctypes.memset(views["written"][0], ord("w"), 1), libc.mprotect(views["written"][0], 8192, mmap.PROT_READ)
others = {name: os.open(name, os.O_RDWR) for name in files}
os.unlink("removed")
strangers = [map_file(other) for other in others.values()]
for name, file in files.items():
    if name != "late": lock(others[name] if name == "apart" else file)
gate(), gate(), gate()
lock(files["late"])
assert ctypes.string_at(views["written"][0], 2) == b"wt"
libc.munmap(strangers[-1], 8192), os.close(others.pop("apart"))
assert not is_locked("apart")
for name, other in others.items():
    os.close(files[name])
    for view in views[name]:
        assert fails(lock, other), name
        libc.munmap(view, 8192)
    lock(other)
""")


def lacks_pidfd_getfd():
    ctypes.CDLL(None, use_errno=True).syscall(438, -1, 0, 0)
    return ctypes.get_errno() == errno.ENOSYS


@pytest.mark.parametrize("kind, sharing", [("flock", "MAP_SHARED"), ("F_OFD_SETLK", "MAP_PRIVATE")])
def test_so_it_does_if_only_a_command_still_has_that_descriptor(job, kind, sharing):
    if lacks_pidfd_getfd():
        pytest.skip("borrowing a descriptor needs Linux 5.6")
    run_through_checkpoint_and_rollbacks(job, (LOCKING + MAPPING).format(kind=kind, sharing=sharing) + """
import subprocess
files = {name: make(name) for name in ["tied", "apart"]}
others = {name: os.open(name, os.O_RDWR) for name in files}
view, stranger = map_file(files["tied"]), map_file(others["apart"])
for file in files.values(): lock(file)
command = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=files.values())
for file in *files.values(), others.pop("apart"): os.close(file)
gate(), gate(), gate()
command.communicate()
assert not is_locked("apart") and fails(lock, others["tied"])
libc.munmap(view, 8192)
lock(others["tied"])
""")


@pytest.mark.parametrize("sharing", ["MAP_SHARED", "MAP_PRIVATE"])
def test_a_closed_files_lock_stays_with_all_its_mappings(job, sharing):
    run_through_checkpoint_and_rollbacks(job, (LOCKING + MAPPING).format(kind="flock", sharing=sharing) + """
views, others = {}, {}
for name in "named", "removed":
    file, others[name] = make(name), os.open(name, os.O_RDWR)
    views[name] = map_file(file), map_file(file)
    lock(file), os.close(file)
os.unlink("removed")
gate(), gate(), gate()
for name, other in others.items():
    for view in views[name]:
        assert fails(lock, other), name
        libc.munmap(view, 8192)
    lock(other)
""")


def test_a_workers_inherited_mapping_keeps_its_parents_lock(job):
    run_through_checkpoint_and_rollbacks(job, (LOCKING + MAPPING).format(kind="flock", sharing="MAP_PRIVATE") + """
view = map_file(file := make("table"))
def only_map():
    os.close(file)
    yield
worker = Worker(only_map)
lock(file), gate(), gate(), gate()
libc.munmap(view, 8192), os.close(file)
assert is_locked("table")
worker.finish()
assert not is_locked("table")
""")


def test_a_mappings_lock_that_may_be_anybodys_is_named(job):
    start(job, (LOCKING + MAPPING).format(kind="F_OFD_SETLK", sharing="MAP_PRIVATE") + """
map_file(file := make("table")), lock(file), os.close(file), gate()
""")
    job.wait_for_output("^at gate 1")
    begin_checkpoint(job)
    job.wait_until(lambda: "keep its descriptor open" in job.stderr, "the lock to be named")
    assert not any(event["state"] == "saved" for event in job.events("checkpoint"))


def test_sealed_memory_stays_sealed(job):
    run_through_checkpoint_and_rollbacks(job, """
MSEAL, libc.mmap.restype = 462, ctypes.c_void_p
page = ctypes.c_void_p(libc.mmap(None, 4096, 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0))
ctypes.memset(page, ord("s"), 1), libc.mprotect(page, 4096, mmap.PROT_READ)
has_seals = libc.syscall(MSEAL, page, ctypes.c_long(4096), ctypes.c_long(0)) == 0
for _ in range(3):
    gate()
    assert ctypes.string_at(page, 1) == b"s" and (libc.mprotect(page, 4096, mmap.PROT_READ) != 0) == has_seals
""")


def test_an_epoll_set_repeats_no_event_that_it_has_given(job):
    run_through_checkpoint_and_rollbacks(job, """
quiet, busy = select.epoll(), select.epoll()
(edge, edge_inlet), (shot, peer), (waiting, inlet) = os.pipe(), socket.socketpair(), os.pipe()
peer.close(), os.write(inlet, b"."), os.write(edge_inlet, b".")
quiet.register(edge, select.EPOLLIN | select.EPOLLET)
for each in quiet, busy:
    each.register(shot, select.EPOLLIN | select.EPOLLONESHOT)
assert len(quiet.poll(0)) == 2 and len(busy.poll(0)) == 1
def idle():
    yield
worker = Worker(idle)
busy.register(waiting, select.EPOLLIN | select.EPOLLET | select.EPOLLONESHOT)
for _ in range(3):
    gate()
    assert quiet.poll(0) == [] and busy.poll(0) == [(waiting, select.EPOLLIN)]
    os.read(edge, 1), os.write(edge_inlet, b"."), busy.modify(waiting, select.EPOLLIN | select.EPOLLET | select.EPOLLONESHOT)
    assert quiet.poll(0) == [(edge, select.EPOLLIN)]
quiet.modify(shot, select.EPOLLIN | select.EPOLLONESHOT)
assert len(quiet.poll(0)) == 1
worker.finish()
""")


def test_a_socket_shows_its_peers_and_senders_by_their_old_pids(job):
    run_through_checkpoint_and_rollbacks(job, """
def peer_of(end):
    return struct.unpack("3i", end.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
(listener := socket.socket(socket.AF_UNIX)).bind(path := os.path.abspath("door")), listener.listen()
rank = os.getpid()
def talk():
    listener.close(), (end := socket.socket(socket.AF_UNIX)).connect(path)
    for _ in range(3):
        yield
        assert peer_of(end) == rank
        end.sendmsg([b"a"], [(socket.SOL_SOCKET, socket.SCM_CREDENTIALS, struct.pack("3i", os.getpid(), os.getuid(), os.getgid()))])
        end.send(b"b")
    yield
worker = Worker(talk)
end = listener.accept()[0]
end.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
for _ in range(3):
    gate()
    worker.step()
    assert peer_of(end) == worker.pid and peer_of(socket.socketpair()[0]) == rank
    for _ in b"ab":
        assert struct.unpack("3i", end.recvmsg(1, 99)[1][0][2])[0] == worker.pid
worker.finish()
""")


def test_long_queues_at_other_locks_hold_no_checkpoint_up(job):
    """/proc/locks lists each core's locks together, and each lock's waiters below it."""
    def lock(file):
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        fcntl.flock(file, fcntl.LOCK_EX if file in held else fcntl.LOCK_SH)

    held = [open(job.folder / f"queue{number}", "w") for number in range(4)]
    with concurrent.futures.ThreadPoolExecutor(400) as pool, contextlib.ExitStack() as closing:
        list(pool.map(lock, map(closing.enter_context, held)))
        for file in held * 90:
            pool.submit(lock, open(file.name))
        start(job, LOCKING.format(kind="flock", sharing="MAP_SHARED") + "lock_and_map('table'), gate()")
        checkpoint_at(job, 1)
    open_gate(job, 1)
    assert job.wait() == 0


def test_rare_calls_and_links_of_proc_know_the_old_pid(job):
    run_through_checkpoint_and_rollbacks(job, """
IOPRIO_GET, SCHED_GETATTR, pid = 252, 315, os.getpid()
def get_attributes(whose):
    return libc.syscall(SCHED_GETATTR, whose, ctypes.create_string_buffer(48), 48, 0)
source, copy = ctypes.c_long(7), ctypes.c_long()
def piece(number):
    return struct.pack("PN", ctypes.addressof(number), 8)
for round in range(3):
    gate()
    assert (os.readlink("/proc/self"), os.readlink("/proc/thread-self")) == (str(pid), f"{pid}/task/{pid}")
    assert libc.syscall(IOPRIO_GET, 1, pid) >= 0 and os.sched_rr_get_interval(pid) >= 0
    assert get_attributes(pid) == get_attributes(0)  # The old kernel's stand-in refuses both.
    assert libc.process_vm_readv(pid, piece(copy), 1, piece(source), 1, 0) == 8 and copy.value == 7
    name = str(round) * 200
    os.open(f"/proc/{pid}/cwd/{name}", os.O_CREAT | os.O_EXCL | os.O_WRONLY)
    assert [each for each in os.listdir() if each[0] == name[0]] == [name]
""")


@pytest.mark.parametrize("ending", ["os._exit(0)", "os.kill(os.getpid(), signal.SIGKILL)"], ids=["exit", "kill"])
def test_a_worker_that_ends_abandons_its_robust_mutex(job, ending):
    run_through_checkpoint_and_rollbacks(job, f"""
OWNER_DEAD, attributes = 130, ctypes.create_string_buffer(8)
libc.pthread_mutexattr_setpshared(attributes, 1), libc.pthread_mutexattr_setrobust(attributes, 1)
def hold():
    libc.pthread_mutex_lock(mutex)
    yield
    {ending}
for _ in range(3):
    mutex = (ctypes.c_char * 40).from_buffer(mmap.mmap(-1, 40))
    libc.pthread_mutex_init(mutex, attributes)
    worker = Worker(hold)
    gate()
    os.write(worker.orders, b"."), os.wait()
    assert libc.pthread_mutex_trylock(mutex) == OWNER_DEAD
    libc.pthread_mutex_unlock(mutex)
""")


def test_a_process_that_hides_its_memory_is_told_so(job):
    """An ordinary user's program of mode 711 is hidden in the same way."""
    start(job, "SET_DUMPABLE = 4; libc.prctl(SET_DUMPABLE, 0, 0, 0, 0); open('result', 'w')")
    assert job.wait() == 1
    assert "may run but not read" in job.stderr and "--protect-ignore" not in job.stderr


@needs_root
def test_a_pid_namespace_with_the_hosts_proc_is_named(job, as_root):
    start(job, "gate()", wrapper=["unshare", "--pid", "--fork"], flags=["--checkpoint-every", "200ms"])
    assert job.wait() == 1 and "start mpiexec inside the container" in job.stderr


@pytest.mark.parametrize("leader_stays", [False, True])
def test_an_adopted_orphan_keeps_its_parent_and_its_session(job, leader_stays):
    run_through_checkpoint_and_rollbacks(job, f"""
SET_CHILD_SUBREAPER, (reader, writer) = 36, os.pipe()
libc.prctl(SET_CHILD_SUBREAPER, 1)
def lead():
    os.setsid()
    subprocess.run("sleep 999 >/dev/null & echo $!", shell=True, stdout=writer)
    yield
leader = Worker(lead)
orphan = int(os.read(reader, 99))
if not {leader_stays}: leader.finish()
for _ in range(3):
    gate()
    assert os.getsid(orphan) == leader.pid and os.waitpid(-1, os.WNOHANG) == (0, 0)
os.kill(orphan, signal.SIGKILL), os.waitpid(orphan, 0)
if {leader_stays}: leader.finish()
""")


def test_a_send_takes_the_little_room_that_was_made_before_its_deadline(job):
    """The room is too little to wake the sender. On a machine so slow that it comes too late, the send may fail."""
    start(job, """
ours, theirs = socket.socketpair()
theirs.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", 5, 0))
while not fails(theirs.send, bytes(1000), socket.MSG_DONTWAIT): pass
def send():
    yield
    assert theirs.send(b"last") == 4
worker = Worker(send)
deadline = time.monotonic() + 5
os.write(worker.orders, b".")
while not (open(f"/proc/{worker.pid}/syscall").read().startswith("44 ") and ") S " in open(f"/proc/{worker.pid}/stat").read()):
    time.sleep(0.01)
gate()
ours.recv(5000)
is_late = time.monotonic() > deadline
assert os.wait()[1] == 0 or is_late
""")
    checkpoint_at(job, 1)
    open_gate(job, 1)
    assert job.wait() == 0
