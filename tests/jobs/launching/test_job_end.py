"""Promise 14: the exit status is accurate, and a failure is explained once.

Every wait for a job also checks that it left no process behind.
"""

import re
import signal
import subprocess

import pytest
from harness import HANG_LIMIT, processes, program

RANK_FAILURE = program("rank_failure")
LAYOUT = {"ranks": 8, "nodes": 4}
VICTIM = 5
# A wrapper that stays between the agent and the program, and passes on its status.
WRAPPER = ("sh", "-c", '"$@"; exit $?', "wrapper")


def the_message(job):
    assert job.stderr.count("mpiexec: ") == 1, job.stderr
    return job.stderr[job.stderr.index("mpiexec: "):]


@pytest.mark.parametrize("ranks, nodes", [(1, 1), (8, 4), (3, 5), (64, 32)])
def test_a_job_that_succeeds_says_nothing(run, ranks, nodes):
    job = run(RANK_FAILURE, "wait", 0, "after_init", "never", ranks=ranks, nodes=nodes)
    assert (job.status, job.stderr) == (0, "")
    assert len(job.records("running")) == ranks
    assert not job.events("eviction") and not job.events("death")


@pytest.mark.parametrize("survivors", ["wait", "compute"])
@pytest.mark.parametrize("when, how, status, cause", [
    ("before_init", "kill", 137, "was killed by SIGKILL"),
    ("before_init", "exit0", 1, "exited with status 0 before MPI_Init"),
    ("after_init", "segv", 139, "was killed by SIGSEGV"),
    ("after_init", "exit0", 1, "exited with status 0 without calling MPI_Finalize"),
    ("after_init", "exit3", 3, "exited with status 3 without calling MPI_Finalize"),
    ("in_finalize", "kill", 137, "was killed by SIGKILL"),
])
def test_a_crash_ends_the_job_with_one_message(run, survivors, when, how, status, cause):
    job = run(RANK_FAILURE, survivors, VICTIM, when, how, **LAYOUT)
    assert job.status == status
    assert re.match(rf"mpiexec: rank {VICTIM} \(pid \d+ on .*\) {cause}, .* into the run\n"
                    r"  The job stopped because .*\n(  .*\n)*  To survive a crash", the_message(job))


@pytest.mark.parametrize("when", ["before_init", "after_init", "in_finalize"])
@pytest.mark.parametrize("how", ["kill", "segv", "exit3"])
def test_a_death_that_the_program_handles_is_no_failure(run, when, how):
    job = run(RANK_FAILURE, "recover", VICTIM, when, how, **LAYOUT)
    assert (job.status, job.stderr) == (0, "")
    assert job.records("survivor") == [{"size": 7}] * 7
    assert [event["rank"] for event in job.events("death")] == [VICTIM]


@pytest.mark.parametrize("survivors, how, status", [
    ("wait", "exit3", 3), ("wait", "kill", 137), ("recover", "exit3", 3), ("recover", "kill", 137)])
def test_what_happens_after_finalize_counts_too(run, survivors, how, status):
    job = run(RANK_FAILURE, survivors, VICTIM, "after_finalize", how, **LAYOUT)
    assert job.status == status
    assert f"rank {VICTIM} " in the_message(job)


def test_a_death_that_was_handled_does_not_decide_the_status_of_a_later_failure(run):
    job = run("sh", "-c", '"$@" || exit; exit 9', "wrapper", RANK_FAILURE, "recover", VICTIM, "after_init", "kill",
              **LAYOUT)
    assert job.status == 9
    assert re.match(rf"mpiexec: rank {VICTIM} .* SIGKILL.*\n  The program went on.* status 9", the_message(job))


def test_a_handled_death_does_decide_the_status_if_nobody_gets_through_finalize(run):
    job = run(RANK_FAILURE, "give_up", VICTIM, "after_init", "kill", **LAYOUT)
    assert job.status == 137
    assert re.match(rf"mpiexec: rank {VICTIM} .* SIGKILL", the_message(job))


def test_a_job_with_no_survivor_has_failed_whatever_its_handler(run):
    job = run(RANK_FAILURE, "recover", 0, "after_init", "kill")
    assert job.status == 137
    assert "rank 0 " in the_message(job)


@pytest.mark.parametrize("survivors", ["wait", "compute", "recover"])
def test_abort_gives_its_code(run, survivors):
    job = run(RANK_FAILURE, survivors, VICTIM, "after_init", "abort", **LAYOUT)
    assert job.status == 7
    assert f"rank {VICTIM} called MPI_Abort" in the_message(job)
    assert not job.records("survivor")


def test_a_program_without_mpi_gives_its_status(run):
    job = run("sh", "-c", f'test "$TOCSIN_RANK" != {VICTIM} || exit 42', **LAYOUT)
    assert job.status == 42
    assert f"rank {VICTIM} " in the_message(job)


@pytest.mark.parametrize("how, status", [("kill", 137), ("segv", 139), ("exit3", 3)])
def test_a_crash_is_explained_through_a_wrapper(run, how, status):
    job = run(*WRAPPER, RANK_FAILURE, "wait", VICTIM, "after_init", how, **LAYOUT)
    assert job.status == status
    pid = int(re.match(rf"mpiexec: rank {VICTIM} \(pid (\d+)", the_message(job))[1])
    assert {"pid": pid} in job.records("running"), "it names the program, not the wrapper"


def test_a_wrapped_program_is_named_even_if_it_is_gone_before_its_agent_hears_of_it(run):
    job = run("sh", "-c", 'kill -STOP $PPID; "$@"; status=$?; kill -CONT $PPID; exit $status', "wrapper",
              RANK_FAILURE, "wait", 0, "after_init", "kill",
              flags=["--pause-tolerance", "5m", "--stall-timeout", "never"])  # So that its lease lasts.
    assert job.status == 137
    assert f"rank 0 (pid {job.records('running')[0]['pid']} " in the_message(job)


def test_a_wrapper_that_lingers_hides_no_death(run):
    job = run("sh", "-c", '"$@"; sleep 1000', "wrapper", RANK_FAILURE, "wait", VICTIM, "after_init", "kill",
              **LAYOUT)
    assert job.status == 1
    assert f"rank {VICTIM} " in the_message(job)


@pytest.mark.parametrize("wrapper", [(), WRAPPER], ids=["bare", "wrapped"])
def test_a_rank_that_stays_stopped_is_killed(run, wrapper):
    job = run(*wrapper, RANK_FAILURE, "recover", VICTIM, "after_init", "stop",
              flags=["--pause-tolerance", "3s", "--stall-timeout", "6s"], **LAYOUT)
    assert job.status == 0
    assert job.records("survivor") == [{"size": 7}] * 7
    assert ["--stall-timeout" in event["cause"] for event in job.events("death")] == [True]


def test_a_rank_may_stay_stopped_for_the_pause_tolerance(run):
    job = run("sh", "-c", "(sleep 3; while kill -CONT $$ && ! test -e awake; do sleep 0.1; done) & kill -STOP $$; touch awake; wait",
              flags=["--pause-tolerance", "5m", "--stall-timeout", "1s"])
    assert job.status == 0


@pytest.mark.parametrize("wrapper", [(), WRAPPER], ids=["bare", "wrapped"])
@pytest.mark.parametrize("survivors, status", [("wait", 137), ("recover", 0)])
def test_a_rank_that_is_declared_dead_but_runs_on_is_killed(run, wrapper, survivors, status):
    job = run(*wrapper, RANK_FAILURE, survivors, VICTIM, "after_init", "exec", **LAYOUT)
    assert job.status == status
    assert ["as exec does" in event["cause"] for event in job.events("death")] == [True]


def test_an_interrupt_ends_what_a_rank_has_become_after_finalize(job):
    job.start(RANK_FAILURE, "wait", VICTIM, "after_finalize", "exec", **LAYOUT)
    job.wait_until(lambda: any(processes.read(pid, "comm") == "sleep\n" for pid in job.pids()), "exec")
    job.launchers[0].send_signal(signal.SIGINT)
    assert job.wait() == 130
    assert len(job.events("agent_end")) == 4, "no agent had to be killed"


@pytest.mark.parametrize("node", [0, 2])
@pytest.mark.usefixtures("either_loss")
def test_a_lost_node_ends_a_job_that_does_not_handle_it(job, node):
    job.start(RANK_FAILURE, "compute", 0, "after_init", "never", **LAYOUT)
    job.wait_for_output("^running", count=8)
    job.kill_nodes(node)
    assert job.wait() == 1
    assert re.match(rf"mpiexec: node {node} \(.*, with ranks {2 * node} to {2 * node + 1}\) was evicted",
                    the_message(job))


@pytest.mark.usefixtures("either_loss")
def test_a_lost_spare_is_no_failure(job):
    job.start(program("restartable"), 0, ranks=6, nodes=4, flags=["--spare-nodes", 1])
    job.wait_for_output("^running", count=6)
    assert {record["node"] for record in job.records("running")} == {0, 1, 2}
    job.kill_nodes(3)
    job.wait_until(lambda: len(job.events("eviction")) == 3, "the spare's eviction")
    (job.folder / "stop").touch()
    assert job.wait() == 0


def test_an_interrupt_does_not_wait_for_a_frozen_node(job):
    job.start(RANK_FAILURE, "compute", 0, "after_init", "never", flags=["--stall-timeout", "never"], **LAYOUT)
    job.wait_for_output("^running", count=8)
    job.freeze_nodes(0)
    job.launchers[0].send_signal(signal.SIGINT)
    assert job.wait() == 130
    assert "SIGINT" in the_message(job)


@pytest.mark.parametrize("how, status, explained", [("never", 0, False), ("exit3", 3, False),
                                                    ("abort", 7, True)])
def test_a_program_run_alone_takes_its_agent_with_it(job, how, status, explained):
    alone = job.launch(RANK_FAILURE, "wait", 0, "after_init", how, stderr=subprocess.PIPE, text=True)
    # The agent shares this pipe, which therefore ends only when the agent has.
    _, errors = alone.communicate(timeout=HANG_LIMIT)
    assert job.wait() == status
    assert ("MPI_Abort" in errors) if explained else errors == ""


def test_machines_that_were_started_apart_share_one_message_and_one_status(job):
    job.start_nodes(RANK_FAILURE, "wait", VICTIM, "after_init", "segv", **LAYOUT)
    job.wait()
    assert [launcher.returncode for launcher in job.launchers] == [139] * 4
    assert f"rank {VICTIM} " in the_message(job)


def test_a_failure_is_told_while_the_ranks_of_a_program_without_mpi_go_on(job):
    job.start("sh", "-c", f'test "$TOCSIN_RANK" != {VICTIM} || exit 42; '
              "until test -e go; do sleep 0.1; done; echo finished", **LAYOUT)
    job.wait_for_output(rf"^mpiexec: rank {VICTIM} .* status 42 .*\n  The other ranks go on")
    (job.folder / "go").touch()
    assert job.wait() == 42
    assert job.stdout.count("finished") == 7
    assert job.stderr.count("The other ranks go on") == 1
