"""A program whose wrapper exits first runs to its end, and its status is the job's."""

import signal
import subprocess
import sys
import time

import pytest
from harness import processes, program
from protecting import needs_images

PROGRAM = program("outlives_wrapper")
LEAVES = '"$0" "$1" $$ "$2" & until [ -e release.$$ ]; do sleep 0.02; done'
at_any_point = pytest.mark.parametrize("point", ["before_init", "after_init", "after_finalize"])


@at_any_point
@pytest.mark.parametrize("flags", [[], pytest.param(["--protect"], marks=needs_images)])
def test_it_finishes(run, point, flags):
    job = run("sh", "-c", LEAVES, PROGRAM, point, 0, ranks=2, nodes=2, flags=flags)
    assert (job.status, job.stdout) == (0, "result\n" * 2)


@pytest.mark.parametrize("has_own_session", [False, True])
@pytest.mark.parametrize("flags", [[], pytest.param(["--protect"], marks=needs_images)])
def test_it_joins_though_its_descriptors_were_closed(run, has_own_session, flags):
    late = 'while kill -0 $1 2>/dev/null; do sleep 0.02; done; "$0" never 0 0'
    wrapper = f"import os, subprocess, sys; subprocess.Popen([*sys.argv[1:], str(os.getpid())], start_new_session={has_own_session})"
    job = run(sys.executable, "-c", wrapper, "sh", "-c", late, PROGRAM, ranks=2, flags=flags)
    assert (job.status, job.stdout) == (0, "result\n" * 2)


@at_any_point
@pytest.mark.parametrize("end, status", [("kill", 137), (3, 3)])
def test_its_failure_is_the_jobs(run, point, end, status):
    assert run("sh", "-c", LEAVES, PROGRAM, point, end, ranks=2).status == status


def test_its_failure_counts_while_an_outer_wrapper_runs(run):
    # The pipe keeps the outer wrapper until the program has ended.
    outer = 'sh -c "$@" | cat; sleep 0.5'
    assert run("sh", "-c", outer, "outer", LEAVES, PROGRAM, "before_init", "kill").status == 137


@needs_images
def test_a_kill_behind_an_adopted_wrapper_is_rolled_back(run):
    script = """[ $TOCSIN_ATTEMPT = 0 ] && end=kill || end=0
        ("$0" after_finalize $$ $end; true) & until [ -e release.$$ ]; do sleep 0.02; done"""
    job = run("sh", "-c", script, PROGRAM, flags=["--protect", "--checkpoint-every", "1h"])
    assert job.status == 0 and len(job.events("rollback")) == 1


def test_its_crash_before_mpi_init_fails_the_job(run):
    crash = "while kill -0 $0 2>/dev/null; do sleep 0.02; done; ulimit -c 0; kill -SEGV $$"
    job = run("sh", "-c", 'sh -c "$0" $$ &', crash, ranks=2)
    assert job.status != 0 and "SIGSEGV" in job.stderr


def test_so_does_its_error(run):
    job = run("setsid", "--fork", "sh", "-c", "sleep 1; exit 3", ranks=2)
    assert job.status != 0 and "exited with status 3" in job.stderr


def test_so_does_a_kill_once_its_wrapper_has_gone(run):
    killed = "while kill -0 $0 2>/dev/null; do sleep 0.02; done; sleep 3; kill -9 $$"
    job = run("sh", "-c", 'setsid sh -c "$0" $$ &', killed)
    assert job.status != 0 and "SIGKILL" in job.stderr


@pytest.mark.parametrize("script", ["tail -f /dev/null & kill -9 $!", "timeout -s KILL 0.1 tail -f /dev/null; true"])
def test_a_script_may_kill_its_own_helper(run, script):
    assert run("sh", "-c", script, ranks=4).status == 0


def test_a_monitor_is_not_awaited_for_ever_in_place_of_a_program(run):
    script = '[ $TOCSIN_RANK = 1 ] || exec "$0" never 0 0; tail -f /dev/null &'
    job = run("sh", "-c", script, PROGRAM, ranks=2)
    assert job.status == 1 and "MPI_Init" in job.stderr


DAEMON = """#include <unistd.h>
int main(int count, char** words) { return daemon(1, 0) || execvp(words[1], words + 1); }"""


@pytest.mark.parametrize("way", ["setsid", "./daemonize"])
def test_a_daemon_dies_with_its_agent_and_mpiexec(job, way):
    """The agent has the daemon's report before it can answer the program."""
    subprocess.run(["cc", "-x", "c", "-", "-o", job.folder / "daemonize"], input=DAEMON.encode(), check=True)
    script = way + ' sh -c "echo \\$\\$ >daemon; exec sleep 999" & until [ -s daemon ]; do sleep 0.02; done; "$0" never 0 0; sleep 999'
    job.start("sh", "-c", script, PROGRAM).wait_for_output("^result")
    daemon, victims = int((job.folder / "daemon").read_text()), [job.launchers[0].pid, job.agent_pid(0)]
    processes.send(victims, signal.SIGSTOP)
    processes.send(victims, signal.SIGKILL)
    deadline = time.monotonic() + 60
    while not processes.is_gone(daemon):
        assert time.monotonic() < deadline, "the daemon lives on"
        time.sleep(0.01)
