"""Promise 3: no lock is granted on what a dead holder may have left half written."""

import os
import signal

import pytest
from harness import processes, program

KINDS = ["exclusive", "shared", "all"]


def test_locks_exclude_what_they_should(run_scenario):
    run_scenario("windows", "locks_exclude_what_they_should", ranks=6, nodes=1)


@pytest.mark.parametrize("held, wanted", [
    (held, wanted) for held in KINDS for wanted in KINDS if "exclusive" in (held, wanted)])
def test_a_dead_holders_lock_is_not_granted_before_its_death_is_reported(job, held, wanted):
    job.start(program("windows"), "holder_dies_unreported", KINDS.index(held), KINDS.index(wanted),
              ranks=4, flags=["--pause-tolerance", "5m", "--stall-timeout", "never"])
    job.wait_for_output("^ready", count=4)
    agent, holder = job.agent_pid(0), job.rank_pid(0)
    processes.strike(agent, signal.SIGSTOP)
    job.wait_until(lambda: processes.state(agent) == "T", "the agent to stop")
    os.kill(holder, signal.SIGKILL)
    job.wait_until(lambda: processes.state(holder) == "Z", "the kernel to free all that the holder had")
    (job.folder / "killed").touch()
    job.wait_until(lambda: len(list(job.folder.glob("tried.*"))) == 3, "the others to try")
    os.kill(agent, signal.SIGCONT)
    assert job.wait() == 0 and len(job.records("passed")) == 3


def test_a_rank_that_polls_a_shared_window_hears_of_a_death(run_scenario):
    run_scenario("windows", "setter_of_a_flag_dies", ranks=2, nodes=1, deaths=1)
