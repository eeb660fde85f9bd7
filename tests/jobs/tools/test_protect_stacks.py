"""`tocsin stacks`, with and without --protect."""

import os
import re
import signal
import subprocess

import pytest
from harness import processes, tool
from harness.processes import text_of
from protecting import PROTECT, await_checkpoint, kill_rank, needs_images, pid_of, tocsin

MODEL = """#include <mpi.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <unistd.h>
void spin(void) { while (access("stop", F_OK)) for (volatile int turn = 0; turn < 1000000; ++turn); }
void doze(void) { while (access("stop", F_OK)) if (usleep(100000)) MPI_Abort(MPI_COMM_WORLD, 3); }
void meet(void) { MPI_Barrier(MPI_COMM_WORLD); }
int main(int argc, char** argv) {
  int rank;
  struct epoll_event event;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (argc > 1 && epoll_wait(epoll_create1(0), &event, 1, -1)) MPI_Abort(MPI_COMM_WORLD, 4);
  rank == 1 ? spin() : rank == 4 ? doze() : (void)0; meet();
  return MPI_Finalize();
}"""

TREE = r"""ranks 0-5:
  main at model.c:14
  rank 1:
    spin at model.c:5
(    .*\n)*  rank 4:
    doze at model.c:6
(    .*\n)*  ranks 0, 2-3, 5:
    meet at model.c:7
    MPI_Barrier
"""

SLEEPER = """#include <mpi.h>
#include <stdio.h>
#include <time.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  puts("asleep");
  fflush(stdout);
  clock_nanosleep(CLOCK_MONOTONIC, 0, &(struct timespec){3600}, NULL);
  return MPI_Abort(MPI_COMM_WORLD, 3);
}"""

TRANSFERRER = """#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/sendfile.h>
#include <unistd.h>
enum { SIZE = 16 << 20 };
char buffer[SIZE];
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int field = open("field", O_RDONLY), copy = creat("copy", 0600), noise = open("/dev/urandom", O_RDONLY);
  dprintf(1, "running\\n");
  for (; access("stop", F_OK); lseek(copy, 0, SEEK_SET)) if (CALL != SIZE) MPI_Abort(MPI_COMM_WORLD, 3);
  return MPI_Finalize();
}"""

RESTART_SYSCALL, CLOCK_NANOSLEEP = 219, 230


def start(job, *arguments, source=MODEL, **options):
    (job.folder / "model.c").write_text(source)
    subprocess.run([tool("mpicc"), "-g", "-O0", "-o", "model", "model.c"], cwd=job.folder, check=True)
    job.start(job.folder / "model", *arguments, **options)


def await_stacks(job, pattern, *flags):
    job.wait_until(lambda: re.fullmatch(pattern, tocsin(job, "stacks", *flags).stdout), "the stacks")


@pytest.mark.parametrize("flags", [[], pytest.param(PROTECT, marks=needs_images)], ids=["plain", "protected"])
def test_stacks_are_merged_and_the_job_goes_on(job, flags):
    start(job, ranks=6, nodes=2, flags=flags)
    for _ in range(5):
        await_stacks(job, TREE)
    await_stacks(job, r"(?s).*_start\n.*MPI_Barrier.*\n .*", "--full")
    if flags:
        await_checkpoint(job)
        kill_rank(job, 1)
        await_stacks(job, TREE)
    (job.folder / "stop").touch()
    assert job.wait() == 0


def test_a_stopped_rank_is_shown_and_stays_stopped(job):
    start(job, ranks=6, nodes=2, flags=["--stall-timeout", "never"])
    await_stacks(job, TREE)
    processes.strike(pid_of(job, 1), signal.SIGSTOP)
    await_stacks(job, TREE)
    job.wait_until(lambda: "stopped" in tocsin(job, "status").stdout, "the status to show the stop")
    os.kill(pid_of(job, 1), signal.SIGCONT)
    (job.folder / "stop").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("flags", [[], pytest.param(PROTECT, marks=needs_images)], ids=["plain", "protected"])
def test_a_rank_that_stops_as_a_call_returns_shows_its_whole_stack(job, flags):
    source = MODEL.replace("<stdio.h>", "<signal.h>").replace("void spin(void) {", "void spin(void) { kill(getpid(), SIGSTOP);")
    start(job, source=source, ranks=6, nodes=2, flags=[*flags, "--stall-timeout", "never"])
    job.wait_until(lambda: "stopped" in tocsin(job, "status").stdout, "the status to show the stop")
    for _ in range(3):
        await_stacks(job, TREE)
    assert "stopped" in tocsin(job, "status").stdout
    os.kill(pid_of(job, 1), signal.SIGCONT)
    (job.folder / "stop").touch()
    assert job.wait() == 0


def test_a_call_that_a_stop_would_cut_short_is_left_alone(job):
    start(job, "waits", ranks=1)
    call = f"/proc/{pid_of(job, 0)}/syscall"
    job.wait_until(lambda: re.match(r"232 \S+ \S+ 0x1 0xffffffff", text_of(call)), "the program's epoll_wait")
    for _ in range(3):
        assert "epoll_wait" in tocsin(job, "stacks").stdout
    assert not job.events("agent_end")


@needs_images
def test_a_sampled_sleep_goes_on_after_a_rollback(job):
    """After a sample, the kernel continues a sleep by restart_syscall, which a new process cannot make."""
    def is_in_call(number):
        assert not job.events("agent_end"), "the sleep has failed"
        return text_of(f"/proc/{pid_of(job, 0)}/syscall").startswith(f"{number} ")

    start(job, source=SLEEPER, ranks=1, flags=["--protect", "--checkpoint-every", "1h"])
    job.wait_for_output("^asleep")
    job.wait_until(lambda: is_in_call(CLOCK_NANOSLEEP), "the program's sleep")
    assert "clock_nanosleep" in tocsin(job, "stacks").stdout
    job.wait_until(lambda: is_in_call(RESTART_SYSCALL), "the kernel to continue the sleep")
    assert tocsin(job, "checkpoint").returncode == 0
    saved = await_checkpoint(job)
    assert kill_rank(job, 0)["version"] == saved
    job.wait_until(lambda: is_in_call(CLOCK_NANOSLEEP), "the restored rank to sleep on")


@pytest.mark.parametrize("flags", [[], pytest.param(["--protect"], marks=needs_images)], ids=["plain", "protected"])
@pytest.mark.parametrize("call", ["sendfile(copy, field, &(off_t){0}, SIZE)", "read(noise, buffer, SIZE)"], ids=["sendfile", "read"])
def test_a_call_that_is_running_is_not_cut_short(job, flags, call):
    (job.folder / "field").write_bytes(bytes(16 << 20))
    start(job, source=TRANSFERRER.replace("CALL", call), ranks=1, flags=flags)
    job.wait_for_output("^running")
    for _ in range(10):
        assert tocsin(job, "stacks").returncode == 0
    (job.folder / "stop").touch()
    assert job.wait() == 0
