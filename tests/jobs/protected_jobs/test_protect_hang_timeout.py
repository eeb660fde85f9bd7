"""--hang-timeout must leave a job alone for as long as it makes progress."""

import signal
import subprocess
import time

import pytest
from harness import program, tool
from protecting import PROTECT, needs_images

TIMEOUT_SECONDS = 8


@pytest.mark.parametrize("flags", [[], pytest.param(PROTECT, marks=needs_images)], ids=["unprotected", "protected"])
def test_a_slow_job_outlasts_the_timeout(job, flags):
    """Rank 1 sleeps for a second in each step, and the others wait for it in MPI."""
    job.start(program("stops_progressing"), "lags", ranks=3, nodes=3, flags=[*flags, "--hang-timeout", f"{TIMEOUT_SECONDS}s"])
    job.wait_until(lambda: len(job.events("start")) == 3, "the ranks to start")
    time.sleep(1.5 * TIMEOUT_SECONDS)  # Nothing is to happen, so there is no condition to wait on.
    (job.folder / "stop").touch()
    assert job.wait() == 0 and "--hang-timeout" not in job.stderr
    assert not job.events("rollback")


def test_a_stopped_rank_has_the_stall_timeout(job):
    job.start(program("fills_memory"), job.folder, 1, ranks=3, nodes=3, flags=["--hang-timeout", f"{TIMEOUT_SECONDS}s", "--stall-timeout", "12s"])
    job.wait_for_output("^holding")
    job.kill_rank(1, signal.SIGSTOP)
    assert job.wait() not in (0, 124) and "--hang-timeout" not in job.stderr


QUIET_WORK = """#include <mpi.h>
#include <unistd.h>
int main(int count, char** words) {
  int *counter, one = 1;
  MPI_Session session;
  MPI_Win window;
  MPI_File file;
  if (*words[1] == 's') return MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session) || MPI_Session_finalize(&session) || sleep(6);
  MPI_Init(0, 0);
  MPI_Win_allocate(sizeof one, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &counter, &window);
  MPI_File_open(MPI_COMM_WORLD, "file", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_Win_lock_all(0, window);
  for (const double end = MPI_Wtime() + 6; MPI_Wtime() < end; usleep(10000))
    *words[1] == 'w' ? MPI_Accumulate(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, window) : MPI_File_write(file, &one, 1, MPI_INT, MPI_STATUS_IGNORE);
  return MPI_Win_unlock_all(window) || MPI_Win_free(&window) || MPI_File_close(&file) || MPI_Finalize();
}"""


def test_so_does_one_that_sends_no_messages(job):
    subprocess.run([tool("mpicc"), "-o", job.folder / "model", "-x", "c", "-", "-x", "none"], input=QUIET_WORK.encode(), check=True)
    launchers = [job.launch(tool("mpiexec"), "-n", 2, "--hang-timeout", "4s", "./model", kind) for kind in ("session", "window", "file")]
    assert [job.wait_for_exit(launcher) for launcher in launchers] == [0, 0, 0]
