"""--hang-timeout, --replace-slow, and what `tocsin status` says of a job that is held up."""

import json
import time

import pytest
from harness import program, tool
from protecting import PROTECT, generation, needs_images, tocsin
from storing import thread_held

HANGS = program("stops_progressing")
TIMEOUT = ["--hang-timeout", "2s"]


@pytest.mark.parametrize("mode, restarts", [("deadlock", 0), ("polls", 1), ("outside", 0)])
def test_a_hang_uses_up_the_restarts_and_ends_the_job(job, mode, restarts):
    (job.folder / "hang").touch()
    job.start(HANGS, mode, ranks=2, nodes=3, flags=[*TIMEOUT, "--spare-nodes", "1", "--max-restarts", restarts])
    assert job.wait() == 124 and "no rank has begun an MPI operation" in job.stderr
    assert len({event["attempt"] for event in job.events("restart")}) == restarts


@needs_images
def test_a_hang_is_rolled_back(job):
    job.start(HANGS, "deadlock", ranks=2, nodes=2, flags=["--protect", "--checkpoint-every", "1h", *TIMEOUT])
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "hang").touch()
    job.wait_for_output("stuck")
    (job.folder / "hang").rename(job.folder / "stop")
    assert job.wait() == 0 and "--hang-timeout" in job.events("rollback")[0]["cause"]


@needs_images
def test_a_hang_that_comes_back_after_every_rollback_ends_the_job(job):
    (job.folder / "hang").touch()
    job.start(HANGS, "polls", ranks=2, nodes=2, flags=[*PROTECT, *TIMEOUT])
    assert job.wait() == 124 and job.events("rollback")


@needs_images
def test_ranks_that_hold_up_the_job_are_named_and_moved_once(job):
    job.start(HANGS, "lags", ranks=3, nodes=5, flags=[*PROTECT, "--replace-slow", "--spare-nodes", "2", "--hang-timeout", "5s"])
    job.wait_for_output(r"node of rank 1, now node 3 .* leaves it there")
    job.wait_until(lambda: json.loads(tocsin(job, "status", "--json").stdout or "{}").get("slow_node", {}).get("node") == 3, "the status to name it")
    (job.folder / "stop").touch()
    assert job.wait() == 0 and "it was slow" in job.stderr and "--hang-timeout" not in job.stderr
    assert {event["subject"] for event in job.events("eviction")} == {1}


@needs_images
def test_a_host_that_holds_up_the_job_is_named_with_no_flag(job):
    job.start(HANGS, "lags", ranks=3, nodes=4, flags=["--protect", "--spare-nodes", 1])
    job.wait_for_output(r"node 1 .* holds up the job")
    (job.folder / "stop").touch()
    assert job.wait() == 0 and job.stderr.count("holds up the job") == 1


@needs_images
def test_a_slow_host_counts_against_the_goodput(job):
    job.start(HANGS, "lags", ranks=3, nodes=3, flags=["--protect"])
    assert tocsin(job, "checkpoint").returncode == 0
    job.wait_until(lambda: json.loads(tocsin(job, "status", "--json").stdout)["lost_to"]["slow_node"] > 0, "the status to count it")


@needs_images
def test_a_move_that_outlasts_the_hang_timeout_is_no_hang(job):
    job.start(HANGS, "outside", ranks=2, nodes=3, flags=["--protect", "--checkpoint-every", "1h", "--spare-nodes", 1, *TIMEOUT])
    assert tocsin(job, "checkpoint").returncode == 0
    with thread_held(job.agent_pid(2), "checkpoints"):
        drain = job.launch(tool("tocsin"), "drain", 1, "--job", job.events("agent_start")[0]["job"])
        time.sleep(4)
        assert generation(job) == 0
    assert job.wait_for_exit(drain) == 0
    (job.folder / "stop").touch()
    assert job.wait() == 0 and generation(job) == 1 and "--hang-timeout" not in job.stderr
