"""What has been confirmed can be restored, under the limits that it ran with."""

import os
from pathlib import Path

import pytest
from gating import checkpoint_at, model, open_gate, roll_back_at, start
from harness import BUILD, program, users
from protecting import ORDINARY, check_files, finish, kill_rank, needs_images, tocsin

pytestmark = needs_images

RESTORING = program("restoring")
PIPES_ALLOWED = int(Path("/proc/sys/fs/pipe-user-pages-soft").read_text()) // 16

needs_allowance = pytest.mark.skipif(not (0 < PIPES_ALLOWED <= 4096 and users.can_reach(BUILD)), reason="needs a user of its own, with few pipes")


def roll_back_once(job, *command, ranks=1, **options):
    job.start(*command, ranks=ranks, flags=["--protect", "--checkpoint-every", "1h"], **options)
    job.wait_for_output("^ready", count=ranks)
    assert tocsin(job, "checkpoint").returncode == 0
    assert kill_rank(job, 0)["version"] > 0
    finish(job, ranks)


def test_an_image_need_not_fit_beside_the_new_process(job):
    roll_back_once(job, "prlimit", f"--as={200 << 20}:{1 << 30}", f"--stack={8 << 20}", RESTORING, "raised_limit")


def test_a_low_stack_limit_binds_only_the_ranks(job):
    job.start(ORDINARY, "files", ranks=2, nodes=2, flags=["--protect", "--checkpoint-dir", "saved"],
              under=["prlimit", f"--stack={64 << 10}"])
    job.wait_for_output("^running", count=2)
    assert tocsin(job, "checkpoint").returncode == 0
    assert kill_rank(job, 0)["version"] > 0
    check_files(job, 2, finish(job, 2))


def test_allocations_that_together_exceed_the_hosts_memory_come_back(job):
    roll_back_once(job, RESTORING, "generous_bounds")


@pytest.mark.usefixtures("as_lone_user")
def test_a_rank_that_uses_nearly_all_of_its_descriptors_comes_back(job):
    roll_back_once(job, RESTORING, "many_files", under=["prlimit", "--nofile=256"])


@pytest.mark.parametrize("wrapper", [[], ["sh", "-c", '"$@" || exit', "sh"]], ids=["plain", "wrapped"])
@pytest.mark.usefixtures("as_lone_user")
def test_a_rank_that_has_run_out_of_descriptors_comes_back(job, wrapper):
    roll_back_once(job, *wrapper, RESTORING, "all_descriptors", under=["prlimit", "--nofile=256"])


def test_an_open_file_whose_mode_forbids_writing_comes_back(job):
    unprivileged = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"] if os.geteuid() == 0 else []
    roll_back_once(job, RESTORING, "read_only_output", ranks=8, under=unprivileged)
    result = job.folder / "result"
    assert (result.read_text(), result.stat().st_mode & 0o777) == ("r" * 8, 0o444)


def test_a_restored_thread_can_lock_a_robust_mutex(job):
    roll_back_once(job, RESTORING, "robust_mutex")


def test_a_thread_keeps_its_files_in_proc_its_timers_and_its_barriers(job):
    roll_back_once(job, RESTORING, "thread_state")


@needs_allowance
@pytest.mark.usefixtures("as_lone_user")
def test_pipes_come_back_though_the_user_has_too_many_for_any_to_grow(job):
    ranks = 8
    start(job, f"""
empty, stream, packets, text = os.pipe(), os.pipe(), os.pipe2(os.O_DIRECT), os.urandom(20_000)
mpi.MPI_Barrier(WORLD)
idle = [os.pipe() for _ in range({PIPES_ALLOWED // ranks + 20})]
worker = Worker(lambda: iter([1]))
mpi.MPI_Barrier(WORLD)
assert fcntl.fcntl(os.pipe()[0], fcntl.F_GETPIPE_SZ) < 20_000
for _ in range(3):
    os.write(stream[1], text)
    for size in range(1, 6): os.write(packets[1], text[:size])
    gate()
    assert os.read(stream[0], 99_999) == text and [len(os.read(packets[0], 99)) for _ in range(5)] == [1, 2, 3, 4, 5]
    assert not select.select([stream[0], packets[0]], [], [], 0)[0]
worker.finish()
""", ranks=ranks, under=["prlimit", "--nofile=9000"])
    checkpoint_at(job, 1)
    open_gate(job, 1)
    roll_back_at(job, 2, 3)
    assert job.wait() == 0


@needs_allowance
@pytest.mark.usefixtures("as_lone_user")
def test_an_empty_pipe_gets_its_size_back_though_the_user_has_too_many(job):
    start(job, f"""
first, *idle = [os.pipe() for _ in range({PIPES_ALLOWED + 20})]
gate()
assert fcntl.fcntl(first[0], fcntl.F_GETPIPE_SZ) == 65_536
""", under=["prlimit", "--nofile=9000"])
    roll_back_at(job, 1)
    assert job.wait() == 0


@pytest.mark.parametrize("limit", [448, 1024])
@pytest.mark.usefixtures("as_lone_user")
def test_a_lost_nodes_ranks_go_only_to_a_host_with_the_descriptors_for_them(job, limit):
    flags = ["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved", "--outage-timeout", "5s"]
    job.start(ORDINARY, "messages", ranks=3 * 26, nodes=3, flags=flags, under=["prlimit", f"--nofile={limit}"])
    job.wait_for_output("^running", count=3 * 26)
    assert tocsin(job, "checkpoint").returncode == 0
    job.kill_nodes(1)
    if limit == 448:
        assert job.wait() == 85 and "no host had the file descriptors" in job.stderr
    else:
        job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the rollback")
        finish(job, 3 * 26)
    assert ("too few file descriptors to take over" in job.stderr) == (limit == 448)


def test_a_working_folder_with_too_long_a_path_is_refused_at_once(job):
    descend = 'for level in $(seq 21); do mkdir "$0" && cd -P "$0"; done; exec "$@"'
    job.start("true", ranks=1, flags=["--protect"], under=["bash", "-c", descend, "x" * 200])
    assert job.wait() != 0 and "the working folder's path has over 4,095 bytes" in job.stderr


# Known issue (ends): A rank keeps a descriptor for each peer, so one that hears from more ranks than `ulimit -Hn` allows ends the job.
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
@pytest.mark.usefixtures("as_lone_user")
def test_a_rank_should_hear_from_more_peers_than_it_has_descriptors(job):
    scenario = """
rank, value = ctypes.c_int(), ctypes.c_int()
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
if rank.value > 0: mpi.MPI_Send(ctypes.byref(value), 1, INT, 0, 0, WORLD)
for peer in range(1, 40 * (rank.value == 0)): mpi.MPI_Recv(ctypes.byref(value), 1, INT, peer, 0, WORLD, ctypes.c_void_p(1))
"""
    job.start("prlimit", "--nofile=32", *model(job.folder, scenario), ranks=40, nodes=10)
    assert job.wait() == 0
