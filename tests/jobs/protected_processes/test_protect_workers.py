"""A checkpoint changes nothing that a rank shares with its workers, and a rollback brings all of it back."""

import os
from pathlib import Path

import pytest
from gating import ON_DEMAND, checkpoint_at, model, open_gate, refusal_of, roll_back_at, run_through_checkpoint_and_rollbacks, start
from harness import tool
from protecting import needs_images, tocsin

pytestmark = needs_images


@pytest.mark.parametrize("rank_closes, worker_closes", [(True, True), (False, True), (True, False)])
def test_a_pair_of_sockets_keeps_its_bytes_whoever_has_its_ends(job, rank_closes, worker_closes):
    run_through_checkpoint_and_rollbacks(job, f"""
ours, theirs = socket.socketpair()
def echo():
    if {worker_closes}: ours.close()
    for _ in range(3):
        theirs.send(b"answer")
        yield
        assert theirs.recv(99) == b"question"
    yield
worker = Worker(echo)
if {rank_closes}: theirs.close()
for _ in range(3):
    ours.send(b"question")
    gate()
    assert ours.recv(99) == b"answer"
    worker.step()
worker.finish()
""")


def test_a_socket_keeps_its_timeout_and_the_end_of_its_input(job):
    run_through_checkpoint_and_rollbacks(job, """
timeout = struct.pack("ll", 7, 0)
for _ in range(3):
    (left, gone), (reader, writer) = socket.socketpair(), socket.socketpair()
    gone.send(b"last"), gone.close()
    writer.send(b"all"), writer.shutdown(socket.SHUT_WR)
    writer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeout)
    gate()
    assert [left.recv(9), left.recv(9), reader.recv(9), reader.recv(9)] == [b"last", b"", b"all", b""]
    assert fails(writer.send, b"more") and reader.send(b"back") and writer.recv(9) == b"back"
    assert writer.getsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, 16) == timeout
""")


def test_locks_on_files_without_a_name_and_on_pipes_stay_held(job):
    run_through_checkpoint_and_rollbacks(job, """
os.mkfifo("fifo")
def nameless(access):
    return os.open(".", os.O_TMPFILE | access)
files = [nameless(os.O_RDWR), nameless(os.O_WRONLY), os.memfd_create("table"), os.open("fifo", os.O_RDWR), os.pipe()[1]]
def contend():
    own = [os.open(f"/proc/self/fd/{file}", os.O_WRONLY) for file in files]
    for _ in range(3):
        yield
        for file, lock in itertools.product(own, [fcntl.lockf, fcntl.flock]):
            assert fails(lock, file, fcntl.LOCK_EX | fcntl.LOCK_NB), (own.index(file), lock)
    yield
worker = Worker(contend)
for file in files:
    os.write(file, b"bytes"), fcntl.lockf(file, fcntl.LOCK_EX), fcntl.flock(file, fcntl.LOCK_EX)
for _ in range(3):
    gate()
    worker.step()
worker.finish()
assert open(f"/proc/self/fd/{files[1]}").read() == "bytes"
""")


def test_a_thread_keeps_its_settings_and_regains_no_capability(job):
    run_through_checkpoint_and_rollbacks(job, f"""
SET_TIMERSLACK, GET_TIMERSLACK, SET_THP_DISABLE, GET_THP_DISABLE, CAPBSET_DROP, NET_RAW = 29, 30, 41, 42, 24, 13
libc.personality(0x40000), libc.prctl(SET_TIMERSLACK, 1234, 0, 0, 0), libc.prctl(SET_THP_DISABLE, 1, 0, 0, 0)
os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
if {os.geteuid() == 0}:
    header, sets = (ctypes.c_uint * 2)(0x20080522), (ctypes.c_uint * 6)()
    libc.prctl(CAPBSET_DROP, NET_RAW, 0, 0, 0), libc.capget(header, sets)
    sets[0] = sets[1] = sets[0] & ~(1 << NET_RAW)
    assert libc.capset(header, sets) == 0
def settings():
    return [libc.personality(-1), libc.prctl(GET_TIMERSLACK, 0, 0, 0, 0), libc.prctl(GET_THP_DISABLE, 0, 0, 0, 0),
            os.sched_getscheduler(0), *(line for line in open("/proc/self/status") if line.startswith("Cap"))]
before = settings()
for _ in range(3):
    gate()
    assert settings() == before, settings()
""")


def test_a_removed_file_that_two_ranks_share_is_named_though_their_children_have_it_too(job):
    assert "scratch (deleted) with another process" in refusal_of(job, """
file = os.open("scratch", os.O_RDWR | os.O_CREAT)
mpi.MPI_Barrier(WORLD)
fails(os.unlink, "scratch")
worker = Worker(lambda: [1])
""", ranks=2)


def test_so_is_one_that_another_rank_maps_after_the_first_checkpoint(job):
    start(job, """
file = os.memfd_create("table")
os.write(file, b"x")
owner, number = from_rank_0(os.getpid()), from_rank_0(file)
gate()
with open(f"/proc/{owner}/fd/{number}") as first:
    libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, first.fileno(), None)
gate()
""", ranks=2)
    checkpoint_at(job, 1)
    open_gate(job, 1)
    job.wait_for_output("^at gate 2")
    assert tocsin(job, "checkpoint").returncode != 0
    assert job.wait() == 1 and "shares /memfd:table" in job.stderr


FORBID_UNLINK = """
rules = ctypes.create_string_buffer(struct.pack("HBBI" * 4, 0x20, 0, 0, 0, 0x15, 0, 1, 87, 6, 0, 0, 0x50001, 6, 0, 0, 0x7fff0000))
sandbox = struct.pack("HP", 4, ctypes.addressof(rules))
"""


@pytest.mark.parametrize("call", ["prctl(22, 2, sandbox, 0, 0)", "syscall(317, 1, 0, sandbox)"], ids=["prctl", "seccomp"])
def test_a_rank_in_a_sandbox_of_its_own_is_refused(job, call):
    assert "runs in a sandbox" in refusal_of(job, f"{FORBID_UNLINK}assert libc.{call} == 0\n")


def test_a_sandbox_puts_checkpoints_off_until_its_last_process_has_ended(job):
    start(job, FORBID_UNLINK + """
assert libc.syscall(317, 1, 0, None) < 0  # Libraries probe the call like this.
reader, writer = os.pipe()
def leave_confined_child():
    yield
    assert libc.prctl(22, 2, sandbox, 0, 0) == 0
    subprocess.Popen("cat", stdin=reader)
Worker(leave_confined_child).finish()
gate()
os.close(writer)
gate()
""", flags=["--checkpoint-every", "200ms"])
    job.wait_for_output(r"cat\) that runs in a sandbox")
    open_gate(job, 1)
    roll_back_at(job, 2)
    assert job.wait() == 0


MEMORY = """
MIB = 2**20
def mebibytes_of(*pids):
    lines = [line.split() for pid in pids for line in open(f"/proc/{pid}/smaps_rollup")]
    return sum(int(line[1]) for line in lines if line[0] == "Pss:") / 1024
"""


@pytest.mark.parametrize("source, afterwards", [("-1", "pass"), ("-1", "table[:] = b'r' * len(table)"), ("-1", "table.close()"),
                                                ("file.fileno()", "pass")], ids=["kept", "rewritten", "freed", "of_a_file"])
def test_a_pool_shares_again_what_it_shared_and_no_more(job, source, afterwards):
    """The first worker has a worker and a command of its own."""
    start(job, MEMORY + f"""
file = open("zeros", "w+b")
file.truncate(64 * MIB)
table = mmap.mmap({source}, 64 * MIB, mmap.MAP_PRIVATE)
table.write(b"t" * len(table))
def work(index):
    if index == 1:
        inner, command = Worker(lambda: work(9)), subprocess.Popen("cat", stdin=subprocess.PIPE)
    table[index * MIB] = index
    table.madvise(mmap.MADV_DONTNEED, (10 + index) * MIB, 4096)
    yield
    expected = [index if piece == index else 0 if piece == 10 + index else ord("t") for piece in range(64)]
    assert list(table[::MIB]) == expected and set(table[8191::8192]) == {{ord("t")}}
    if index == 1:
        assert os.readlink(f"/proc/{{command.pid}}/exe").endswith("/cat")
        inner.finish(), command.communicate()
workers = [Worker(lambda: work(index)) for index in range(1, 5)]
{afterwards}
pids, own = [os.getpid(), *(worker.pid for worker in workers)], table.closed or table[::4096]
before = mebibytes_of(*pids)
for _ in range(2):
    gate()
    assert mebibytes_of(*pids) < before + 48 and own == (table.closed or table[::4096]), (before, mebibytes_of(*pids))
for worker in workers:
    worker.finish()
""", wrapper=["sh", "-c", '"$@" || exit', "sh"] if afterwards != "pass" else [])
    roll_back_at(job, 1, 2)
    assert job.wait() == 0


def test_a_pool_is_restored_within_the_address_space_that_each_process_had(job):
    if b"__asan_init" in tool("tocsin").read_bytes():
        pytest.skip("a sanitized mpiexec cannot start under `ulimit -v`")
    start(job, """
def allocate(filled):
    array = mmap.mmap(-1, 3 << 30, mmap.MAP_PRIVATE)
    array.write(b"x" * filled)
    return array
def work():
    array = allocate(1 << 20)
    yield
    assert array[0] == ord("x")
worker = Worker(work)
array = allocate(0)
gate()
worker.finish()
""", under=["prlimit", f"--as={5 << 30}"])
    roll_back_at(job, 1)
    assert job.wait() == 0


def test_memory_that_was_only_read_takes_no_room_after_a_rollback(job):
    start(job, MEMORY + """
table = mmap.mmap(-1, 128 * MIB, mmap.MAP_PRIVATE)
table.madvise(mmap.MADV_NOHUGEPAGE)
table[MIB] = 1
assert sum(table[::4096]) == 1
gate()
assert mebibytes_of(os.getpid()) < 64 and sum(table[::4096]) == 1
""")
    roll_back_at(job, 1)
    assert job.wait() == 0


@pytest.mark.skipif(len(Path("/proc/swaps").read_text().splitlines()) > 1, reason="holes cannot be told from pages in swap")
def test_shared_memory_that_is_only_reserved_takes_no_room(job):
    run_through_checkpoint_and_rollbacks(job, MEMORY + """
table = mmap.mmap(-1, 256 * MIB)
def touch():
    table[MIB] = 1
    yield
Worker(touch).finish()
for _ in range(3):
    gate()
    assert mebibytes_of(os.getpid()) < 64
assert table[MIB] == 1
""")


def test_a_private_view_of_an_open_file_without_a_name_still_shows_that_file(job):
    run_through_checkpoint_and_rollbacks(job, """
file = os.open(".", os.O_TMPFILE | os.O_RDWR)
os.write(file, b"f" * 8192)
view = mmap.mmap(file, 8192, mmap.MAP_PRIVATE)
for _ in range(3):
    view[0] = ord("v")
    gate()
    assert view[::4096] == b"vf"
    view.madvise(mmap.MADV_DONTNEED)
    assert view[::4096] == b"ff"
""")


def test_an_epoll_set_keeps_its_members_whatever_has_their_numbers_now(job):
    run_through_checkpoint_and_rollbacks(job, """
members, pipes = select.epoll(), [os.pipe(), os.pipe()]
for reader, _ in pipes:
    members.register(reader, select.EPOLLIN)
def put_ready_file_at(number):
    os.dup2(os.eventfd(1), number)
worker = Worker(lambda: [put_ready_file_at(pipes[0][0])])
readers = [pipes[0][0], os.dup(pipes[1][0])]
put_ready_file_at(pipes[1][0])
for _ in range(3):
    gate()
    for reader, (number, writer) in zip(readers, pipes):
        os.write(writer, b".")
        assert members.poll(0) == [(number, select.EPOLLIN)]
        os.read(reader, 1)
assert os.eventfd_read(pipes[1][0]) == 1
worker.finish()
""")


def test_a_worker_keeps_a_window_of_which_a_part_is_advised(job):
    run_through_checkpoint_and_rollbacks(job, """
base, window = ctypes.c_void_p(), ctypes.c_int()
mpi.MPI_Win_allocate_shared(ctypes.c_long(65536), 1, 0x1c000000, WORLD, ctypes.byref(base), ctypes.byref(window))
assert libc.madvise(ctypes.c_long(base.value + 16384 & -4096), 4096, mmap.MADV_DONTDUMP) == 0
field = (ctypes.c_ubyte * 65536).from_address(base.value)
def fill():
    for step in range(4):
        yield ctypes.memset(field, step, len(field))
worker = Worker(fill)
for step in range(1, 4):
    gate()
    worker.step()
    assert set(field) == {step}
worker.finish()
""")


def test_ranks_go_on_sharing_the_offset_of_their_hundredth_inherited_file(job):
    command = model(job.folder, "os.write(110, b'a'), gate(), os.write(110, b'b')")
    opening = 'for count in {0..100}; do exec {number}>"file$count"; done; exec "$@"'
    roll_back_at(job.start(*command, ranks=2, flags=ON_DEMAND, under=["bash", "-c", opening, "bash"]), 1)
    assert job.wait() == 0 and (job.folder / "file100").read_text() == "aabb"
