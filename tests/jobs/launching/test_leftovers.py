"""Promise 14: no process, shared memory or temporary file outlives a job, however it ends."""

import os
import signal
import subprocess
import time

import pytest
from harness import HANG_LIMIT, processes, program, tool
from protecting import needs_images

RANK_FAILURE = program("rank_failure")
# One grandchild stays in the rank's process group; the other makes a session of its own.
START_GRANDCHILDREN = 'sleep 1000 & setsid sleep 1000 & exec "$@"'


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("how, status", [("never", 0), ("kill", 137), ("abort", 7)])
def test_grandchildren_end_with_the_job(run, nodes, how, status):
    job = run("sh", "-c", START_GRANDCHILDREN, "wrapper", RANK_FAILURE, "wait", 1, "after_init", how,
              ranks=4, nodes=nodes)
    assert job.status == status


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("wrapper", ['sleep 1000 & "$@"; true', 'setsid -w "$@"; true'])
def test_killing_the_launcher_kills_wrapped_ranks_that_never_call_mpi_again(job, nodes, wrapper):
    job.start("sh", "-c", wrapper, "wrapper", RANK_FAILURE, "compute", 0, "after_init", "never",
              ranks=4, nodes=nodes)
    job.wait_for_output("^running", count=4)
    job.launchers[0].kill()
    assert job.wait() == -signal.SIGKILL


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("victim", ["launcher", "launcher of frozen nodes", "agents"])
def test_a_kill_does_not_spare_a_daemon_that_left_the_ranks_group(job, nodes, victim):
    job.start("sh", "-c", """sleep 1000 & setsid sh -c 'echo daemon pid=$$; exec sleep 1000' & exec "$@" """,
              "wrapper", RANK_FAILURE, "compute", 0, "after_init", "never", ranks=2, nodes=nodes)
    job.wait_for_output("^(running|daemon)", count=4)
    if "frozen" in victim:
        job.freeze_nodes(*range(nodes))
    if victim == "agents":
        job.kill_agents(*range(nodes))
    else:
        job.launchers[0].kill()
    assert job.wait() == (128 + signal.SIGKILL if victim == "agents" else -signal.SIGKILL)


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("wrapper", ['exec "$@"', '"$@"; true', 'setsid -w "$@"; true'])
def test_with_nobody_left_to_clear_up_only_such_a_daemon_is_spared(job, nodes, wrapper):
    # The one exception, which docs/promises.md states. The kernel must kill all other processes.
    job.start("sh", "-c", f"sleep 1000 & setsid sh -c 'echo daemon pid=$$; exec sleep 1000' & {wrapper}",
              "wrapper", RANK_FAILURE, "compute", 0, "after_init", "never", ranks=4, nodes=nodes)
    job.wait_for_output("^(running|daemon)", count=8)
    daemons = {record["pid"] for record in job.records("daemon")}
    runtime_pids = [job.launchers[0].pid, *map(job.agent_pid, range(nodes))]
    processes.send(runtime_pids, signal.SIGSTOP)
    processes.send(reversed(runtime_pids), signal.SIGKILL)
    deadline = time.monotonic() + HANG_LIMIT
    while left := set(job.pids()) - daemons:
        assert time.monotonic() < deadline, f"processes were left behind: {left}"
        time.sleep(0.02)


def test_a_rank_in_its_own_session_ends_with_an_agent_that_has_not_heard_from_it(job):
    job.start("sh", "-c", 'echo waiting; until [ -e go ]; do sleep 0.02; done; setsid -w "$@"; true', "wrapper",
              RANK_FAILURE, "compute", 0, "after_init", "never", ranks=1)
    job.wait_for_output("^waiting")
    runtime_pids = [job.launchers[0].pid, job.agent_pid(0)]
    processes.send(runtime_pids, signal.SIGSTOP)
    (job.folder / "go").touch()
    job.wait_until(lambda: any("tocsin-board" in processes.read(pid, "maps") for pid in set(job.pids()) - set(runtime_pids)),
                   "the rank to reach MPI_Init")
    processes.send(reversed(runtime_pids), signal.SIGKILL)
    deadline = time.monotonic() + HANG_LIMIT
    while left := job.pids():
        assert time.monotonic() < deadline, f"processes were left behind: {left}"
        time.sleep(0.02)


def test_a_job_makes_no_file_that_could_be_left(job, tmp_path):
    job.start(program("restartable"), 0, ranks=4, nodes=2, env={"TMPDIR": str(tmp_path / "absent")})
    job.wait_for_output("^running", count=4)
    for pid in job.pids():
        shared = [line for line in processes.read(pid, "maps").splitlines() if " rw-s " in line]
        assert all(line.endswith("(deleted)") for line in shared)
    (job.folder / "stop").touch()
    assert job.wait() == 0


def test_ranks_inherit_neither_priority_nor_blocked_signals(run):
    job = run("sh", "-c", "exec cat /proc/self/status /proc/self/stat")
    assert "SigBlk:\t0000000000000000" in job.stdout
    policy = int(job.stdout.splitlines()[-1].rpartition(")")[2].split()[38])
    assert policy == os.sched_getscheduler(0)


def test_ranks_keep_the_niceness_of_the_command(run):
    job = run("nice", preexec_fn=lambda: os.nice(3))
    assert int(job.stdout) == min(os.nice(0) + 3, 19)


def hidden_files(job):
    return [path.name for path in job.folder.glob(".tocsin*")]


@needs_images
@pytest.mark.parametrize("victim", ["tracer", "agent", "launcher"])
def test_a_kill_leaves_no_undo_records(job, victim):
    (job.folder / "large").touch()
    nodes = 3 if victim == "launcher" else 1
    job.start("sh", "-c", "rm large; echo running; sleep 1000", nodes=nodes, flags=["--protect", "--spare-nodes", nodes - 1])
    job.wait_for_output("^running")
    if victim == "launcher":
        job.kill_agents(2)
        job.wait_until(lambda: job.events("eviction"), "the loss of a spare")
        job.launchers[0].kill()
    else:
        name = "tocsin-tracer" if victim == "tracer" else ""
        os.kill(next(pid for pid in processes.family(job.agent_pid(0)) if name in processes.read(pid, "comm")), signal.SIGKILL)
    assert job.wait() != 0 and not hidden_files(job)


@needs_images
@pytest.mark.parametrize("has_index", [False, True])
def test_a_node_that_cannot_start_leaves_no_undo_records(job, has_index):
    limit = ["prlimit", "--fsize=1000000"]  # Too little for its board.
    if has_index:
        job.plan("true", ranks=2, nodes=1, flags=["--protect"]).start_node(0, prefix=limit)
    else:
        job.start("true", ranks=2, flags=["--protect"], under=limit)
    assert job.wait() != 0 and not hidden_files(job)


ABORTS_WITH_A_FILE_OPEN = """
#include <mpi.h>
int main(void) {
  MPI_File file;
  MPI_Init(0, 0);
  MPI_File_open(MPI_COMM_WORLD, "records", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Abort(MPI_COMM_WORLD, 3);
}"""


def test_an_abort_leaves_no_file_of_a_shared_pointer(job):
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", "aborts"], input=ABORTS_WITH_A_FILE_OPEN, text=True, cwd=job.folder, check=True)
    assert job.start("./aborts", ranks=2, nodes=2).wait() == 3
    assert (job.folder / "records").read_text() == "xx" and not hidden_files(job)


@pytest.mark.parametrize("name", ["INT", "TERM"])
@pytest.mark.parametrize("is_handled", [True, False])
def test_a_program_without_a_launcher_decides_what_a_signal_to_its_group_means(job, name, is_handled):
    number = signal.Signals["SIG" + name]
    handling = f"--ignore-signal={name}" if is_handled else f"--default-signal={name}"
    job.launch("env", handling, program("file_steps"), "@a", "0:sleep 0.5", "@b")
    job.wait_for_output("^at a")
    os.killpg(job.launchers[0].pid, number)
    for gate in "ab":
        (job.folder / gate).touch()
    assert job.wait_for_exit(job.launchers[0]) == (0 if is_handled else -number)
    deadline = time.monotonic() + HANG_LIMIT
    while job.pids():  # The agent ends only when it has seen the program end.
        assert time.monotonic() < deadline, "the agent was left behind"
        time.sleep(0.02)
