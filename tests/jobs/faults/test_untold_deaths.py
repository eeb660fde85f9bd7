"""A death is handled only if a survivor was told of it, or a restart made up for it."""

import signal
import subprocess
import time

import pytest
from harness import HAS_ROOT, SANITIZED, processes, program

UNTOLD = program("untold_deaths")


@pytest.mark.parametrize("nodes", [1, 4])
def test_hearing_of_one_death_does_not_excuse_another(run, nodes):
    job = run(UNTOLD, "one_of_two_is_told", ranks=4, nodes=nodes)
    assert job.status == 137
    assert job.stderr.startswith("mpiexec: rank 3 ") and "No survivor was told" in job.stderr


def test_a_restart_makes_up_for_such_a_death(run):
    job = run(UNTOLD, "one_of_two_is_told", ranks=4, nodes=2, flags=["--max-restarts", 1])
    assert job.status == 0 and job.events("restart")
    assert {record["rank"] for record in job.records("passed")} == {0, 1, 2, 3}


def test_the_loss_of_its_node_does_not_hide_it(job):
    job.start(UNTOLD, "a_node_is_lost_after_an_untold_death", ranks=4, nodes=2)
    job.wait_until(lambda: job.events("death"), "rank 3 to die")
    job.kill_nodes(1)
    assert job.wait() != 0 and "No survivor was told" in job.stderr


def test_a_node_with_only_spawned_processes_is_no_spare(job):
    job.start(UNTOLD, "a_worker_has_disconnected", ranks=1, nodes=2)
    job.wait_for_output("^working node=1")
    job.kill_nodes(1)
    assert job.wait() == 1 and "with spawned processes" in job.stderr


@pytest.mark.parametrize("how, status", [
    ("kill", 137), ("kill_at_exit", 137), ("return", 0), ("_exit", 0), ("exec", 0), ("error", 0)])
def test_a_wrapper_cannot_hide_a_kill_after_finalize(run, how, status):
    assert run("sh", "-c", '"$@"; true', "wrapper", program("ends_late"), how, ranks=4, nodes=2).status == status


AWAITS_OUTER_TRACER = ("read outer rest </proc/self/stat; "
                       "for try in $(seq 300); do grep -q 'TracerPid:.[1-9]' /proc/$outer/status && break; sleep 0.1; done")


@pytest.mark.skipif(not HAS_ROOT or SANITIZED, reason="needs root, and a sanitizer needs its own pid in /proc")
@pytest.mark.parametrize("how, status", [
    (["kill"], 137), (["return"], 0), (["exec"], 0), (["error"], 0), (["exec_script", f"{AWAITS_OUTER_TRACER}; kill -9 $$"], 137),
], ids=["kill", "return", "exec", "error", "kill after exec"])
@pytest.mark.usefixtures("as_root")
def test_nor_can_one_in_a_pid_namespace(run, how, status):
    contained = ["unshare", "--pid", "--fork", "sh", "-c", '"$@"; true', "wrapper"]
    assert run(*contained, program("ends_late"), *how, ranks=4, nodes=2).status == status


AWAITS_TRACER = "for try in $(seq 300); do grep -q 'TracerPid:.[1-9]' /proc/$$/status && break; sleep 0.1; done"


@pytest.mark.parametrize("end, status", [
    ("kill -9 $$", 137), ("kill $$", 143), ("exit 3", 0),
    ("trap 'echo caught' USR1; kill -USR1 $$; (until [ -e on ]; do sleep 0.2; kill -CONT $$; done) & kill -STOP $$; touch on; wait; echo went on", 0),
], ids=["kill", "term", "error", "signals"])
def test_nor_a_kill_of_what_the_program_has_then_executed(run, end, status):
    job = run("sh", "-c", '"$@"; true', "wrapper", program("ends_late"), "exec_script", f"{AWAITS_TRACER}; {end}")
    assert job.status == status and job.stdout == ("caught\nwent on\n" if "trap" in end else "")


def test_what_the_program_executes_is_traced_before_it_begins(job):
    """While the agent is stopped, the program must not get past the point at which it asks to be traced."""
    job.start("sh", "-c", '"$@"; true', "wrapper", program("ends_late"), "exec_later", "kill -9 $$")
    job.wait_for_output("^finalized")
    pid, agent = int(job.stdout.split()[1]), job.agent_pid(0)
    processes.send([agent], signal.SIGSTOP)
    (job.folder / "go").touch()
    job.wait_until(lambda: not (job.folder / "go").exists(), "the program to go on")
    job.wait_until(lambda: processes.state(pid) == "S", "the program to wait outside exec")
    processes.send([agent], signal.SIGCONT)
    assert job.wait() == 137


DEBUGGER = """
#include <signal.h>
#include <stddef.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
  if (fork() == 0) return ptrace(PTRACE_TRACEME, 0, NULL, NULL), execv(words[1], words + 1);
  for (int thread, status; (thread = waitpid(-1, &status, __WALL)) > 0;) {
    const long stop = WSTOPSIG(status);
    ptrace(PTRACE_SETOPTIONS, thread, NULL, (long)PTRACE_O_TRACECLONE);
    ptrace(PTRACE_CONT, thread, NULL, stop == SIGTRAP || stop == SIGSTOP ? 0 : stop);
  }
}
"""


@pytest.mark.skipif(SANITIZED, reason="the leak checker cannot run in a debugger")
@pytest.mark.parametrize("how, status", [("kill", 1), ("kill_at_exit", 1), ("exec", 1), ("return", 0), ("_exit", 0), ("error", 0)])
def test_a_program_that_cannot_be_traced_succeeds_only_if_it_is_seen_to_exit(job, how, status):
    subprocess.run(["cc", "-x", "c", "-", "-o", job.folder / "debugger"], input=DEBUGGER.encode(), check=True)
    assert job.start("./debugger", program("ends_late"), how, ranks=2).wait() == status
    assert ("may have been killed" in job.stderr) == (status != 0)


SLOW_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= 3600;
  return result;
}
"""


@pytest.mark.skipif(SANITIZED, reason="the sanitizer's library must be loaded first")
def test_a_slow_clock_does_not_make_a_later_death_the_first(job):
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", job.folder / "slow.so"], input=SLOW_CLOCK.encode(), check=True)
    job.plan(program("dies_in_turn"), ranks=2, nodes=2)
    job.start_node(0)
    job.start_node(1, env={"LD_PRELOAD": str(job.folder / "slow.so")})
    job.wait_until(lambda: job.events("death"), "rank 0 to die")
    time.sleep(2)  # Nothing shows when the report has reached the other node.
    (job.folder / "go").touch()
    assert job.wait() == 137
