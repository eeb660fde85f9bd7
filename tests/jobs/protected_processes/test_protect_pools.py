"""`mpiexec --protect` on Python programs with locks, shared memory and worker processes."""

import os
import re
import signal
import subprocess
import sys

import pytest
from harness import BUILD, processes
from protecting import PROTECT, await_fresh_checkpoint, await_rollback, kill_nodes, kill_rank, needs_images, pid_of

pytestmark = needs_images

# A scenario defines `main`, which passes `run_steps` a function that checks its own results.
FRAME = """
import ctypes, mmap, multiprocessing, os, select, sys, time
WORLD, INT, INFO_NULL, TYPE_SHARED = 0x44000000, 0x4c000405, 0x1c000000, 1

def run_steps(work):
    work(1)
    print("ready", flush=True)
    step, stop = 1, ctypes.c_int()
    while not stop.value:
        step += 1
        work(step)
        time.sleep(0.002)
        stop.value = os.path.exists("stop")
        mpi.MPI_Bcast(ctypes.byref(stop), 1, INT, 0, WORLD)
    work(step + 1)
    mpi.MPI_Finalize()
{}
if __name__ == "__main__":
    mpi = ctypes.CDLL(sys.argv[1])
    main(lambda: mpi.MPI_Init(None, None) or mpi.MPI_Barrier(WORLD))
"""

LOCKS = """
def main(init):
    lock, semaphore, counter = multiprocessing.RLock(), multiprocessing.Semaphore(0), multiprocessing.Value("q", 0)
    init()
    def work(step):
        with lock:
            semaphore.release()
            counter.value += 1
            assert semaphore.get_value() == counter.value == step
    run_steps(work)
"""

POOL = """
def adopt(shared):
    global counter
    counter = shared

def square(number):
    with counter.get_lock():
        counter.value += 1
    return sum(number for _ in range(number))

def main(init):
    context = multiprocessing.get_context("{method}")
    total = context.Value("q", 0)
    {before}
    with context.Pool({size}, adopt, [total], {tasks}) as pool:
        {after}
        def work(step):
            numbers = range(5000 + step, 5008 + step)
            assert pool.map(square, numbers) == [number * number for number in numbers]
            assert total.value == 8 * step
        run_steps(work)
"""

# The child never makes a system call, and answers through a window of MPI's.
SPINNING_CHILD = """
def main(init):
    init()
    base, window, node = ctypes.c_void_p(), ctypes.c_int(), ctypes.c_int()
    mpi.MPI_Comm_split_type(WORLD, TYPE_SHARED, 0, INFO_NULL, ctypes.byref(node))
    mpi.MPI_Win_allocate_shared(ctypes.c_long(8), 8, INFO_NULL, node, ctypes.byref(base), ctypes.byref(window))
    question, answer = ctypes.c_long.from_buffer(mmap.mmap(-1, 8)), ctypes.c_long.from_address(base.value)
    answer.value = 0
    child = os.fork()
    while child == 0:
        answer.value = question.value
    def work(step):
        assert answer.value == step - 1
        question.value = step
        while answer.value != step:
            time.sleep(0.001)
            assert os.waitpid(child, os.WNOHANG)[0] == 0
    run_steps(work)
    os.kill(child, 9)
"""

EVENTFD = """
def main(init):
    init()
    question, answer = os.eventfd(0), os.eventfd(0)
    child = os.fork()
    while child == 0:
        os.eventfd_write(answer, 2 * os.eventfd_read(question))
    def work(step):
        os.eventfd_write(question, step)
        assert os.eventfd_read(answer) == 2 * step
    run_steps(work)
    os.kill(child, 9)
"""

# The child's answer waits in the socket between two steps.
SOCKET_PAIR = """
def double(end):
    while True:
        end.send(2 * end.recv())

def main(init):
    init()
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=double, args=[theirs], daemon=True).start()
    ours.send(1)
    def work(step):
        assert ours.recv() == 2 * step
        ours.send(step + 1)
    run_steps(work)
"""


def pool(method="fork", size=3, tasks=None, is_before_init=False):
    before, after = ("pass", "init()") if is_before_init else ("init()", "pass")
    return POOL.format(method=method, size=size, tasks=tasks, before=before, after=after)


SCENARIOS = {"locks": LOCKS, "pool": pool(), "pool_before_init": pool(is_before_init=True), "spawned_pool": pool("spawn"),
             "changing_workers": pool(tasks=50), "spinning_child": SPINNING_CHILD, "eventfd": EVENTFD, "socket_pair": SOCKET_PAIR}


def start(job, scenario, ranks=4):
    (job.folder / "model.py").write_text(FRAME.format(scenario))
    job.start(sys.executable, "-B", "model.py", BUILD / "lib/libmpi.so.12", ranks=ranks, nodes=3,
              flags=[*PROTECT, "--spare-nodes", 1])
    job.wait_until(lambda: job.stdout.count("ready") == ranks, "the first steps")


def stop(job):
    await_fresh_checkpoint(job)
    (job.folder / "stop").touch()
    assert job.wait() == 0
    # A worker may find its pipe broken in the moment between its rank's death and its own.
    assert set(re.findall(r"^\w+Error\b", job.stderr, re.M)) <= {"BrokenPipeError"}


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_a_rank_goes_back_with_its_workers_and_what_they_share(job, scenario):
    start(job, SCENARIOS[scenario])
    for fault in (lambda: kill_rank(job, 2), lambda: kill_nodes(job, 0)):
        saved = await_fresh_checkpoint(job)
        assert fault()["version"] >= saved
    stop(job)


def test_the_death_of_one_of_many_workers_is_a_fault_of_the_job(job):
    start(job, pool(size=66), ranks=1)
    saved = await_fresh_checkpoint(job)
    worker = processes.children(pid_of(job, 0))[0]
    assert await_rollback(job, lambda: os.kill(worker, signal.SIGKILL))["version"] >= saved
    stop(job)


def test_memory_that_two_ranks_share_without_a_name_ends_the_job(job):
    start(job, """
def main(init):
    init()
    file, pid, libc = os.memfd_create("table"), ctypes.c_int(os.getpid()), ctypes.CDLL(None)
    os.dup2(file, 200)
    os.ftruncate(file, 4096)
    mpi.MPI_Bcast(ctypes.byref(pid), 1, INT, 0, WORLD)
    with open(f"/proc/{pid.value}/fd/200", "r+b") as first:
        libc.mmap(None, 4096, mmap.PROT_WRITE, mmap.MAP_SHARED, first.fileno(), None)
    mpi.MPI_Barrier(WORLD)
    os.close(file), os.close(200)
    run_steps(lambda step: None)
""")
    assert job.wait() == 1
    assert "shares the memory of /memfd:table (deleted) with a process outside its rank" in job.stderr


COMMAND = r"""#include <stdio.h>
#include <sys/socket.h>
int main(void) {
  socket(AF_INET, SOCK_STREAM, 0);
  puts("in command"), fflush(stdout);
  getchar();
}"""


@pytest.mark.parametrize("flags, obstacle", [([], "has a socket"), (["-static"], "cannot load")], ids=["socket", "static"])
def test_a_long_command_that_cannot_be_saved_only_puts_checkpoints_off(job, flags, obstacle):
    subprocess.run(["cc", *flags, "-x", "c", "-", "-o", job.folder / "command"], input=COMMAND, text=True, check=True)
    start(job, """
def main(init):
    command = os.popen("exec ./command", "w")
    # The job names the first obstacle that it meets, and a command that is still starting is another.
    while "(command) S" not in open(f"/proc/{command._proc.pid}/stat").read():
        time.sleep(0.01)
    init()
    run_steps(lambda step: os.path.exists("done") and command.close())
""", ranks=1)
    job.wait_until(lambda: obstacle in job.stderr, "the job to say what it waits for")
    (job.folder / "done").touch()
    stop(job)
