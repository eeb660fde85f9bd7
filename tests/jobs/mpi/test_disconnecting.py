"""Spawned processes that have disconnected end by themselves, and the job no longer depends on them."""

import os
import time

import pytest
from harness import processes, program
from protecting import PROTECT, await_checkpoint, await_fresh_checkpoint, kill_nodes, kill_rank, needs_images

WORKERS = program("workers")


def await_exits(job, *nodes):
    """Waits until only ranks are left on these nodes."""
    def workers():
        pids = [pid for node in nodes for pid in processes.children(job.agent_pid(node))]
        return [pid for pid in pids if processes.variable(pid, "TOCSIN_RANK") in ("", None)]

    job.wait_until(lambda: not workers(), "the workers to exit")


def finish(job):
    (job.folder / "stop").touch()
    return job.wait()


@pytest.mark.parametrize("way", ["plain", "merged"])
def test_workers_exit_and_leave_no_descriptor_behind(job, way):
    job.start(WORKERS, 50, way, ranks=3, nodes=4)
    job.wait_for_output("^round number=49")
    await_exits(job, 0, 1, 2, 3)
    for pid in (job.agent_pid(3), job.rank_pid(0)):
        job.wait_until(lambda: len(os.listdir(f"/proc/{pid}/fd")) < 50, "the descriptors to be closed")
    assert finish(job) == 0 and not job.events("death") and not job.stderr


def test_workers_stay_while_a_parent_may_still_receive_from_them(job):
    job.start(WORKERS, 1, "kept", ranks=2, nodes=4)
    job.wait_for_output("^round")
    assert not list(job.folder.glob("result.*"))
    assert finish(job) == 0 and len(list(job.folder.glob("result.*"))) == 2


def test_a_node_whose_workers_have_finished_can_be_lost(job):
    job.start(WORKERS, 1, "plain", ranks=1, nodes=3)
    job.wait_for_output("^round")
    await_exits(job, 1, 2)
    time.sleep(3)  # Nothing shows when the other nodes have heard of that.
    job.kill_nodes(1)
    job.wait_until(lambda: job.events("eviction"), "the eviction")
    assert finish(job) == 0


@pytest.mark.parametrize("flags", [[], pytest.param(["--protect"], marks=needs_images)], ids=["plain", "protected"])
def test_a_worker_that_fails_after_it_has_left_fails_the_job(job, flags):
    job.start(WORKERS, 1, "failing", ranks=2, nodes=2, flags=flags)
    assert finish(job) == 3


@needs_images
def test_a_protected_job_is_saved_and_rolled_back_while_workers_come_and_go(job):
    job.start(WORKERS, 150, "merged", ranks=3, nodes=3, flags=["--protect", "--checkpoint-every", "20ms"])
    for rank in (0, 1, 2, 0, 1, 2):
        await_checkpoint(job)
        kill_rank(job, rank)
    assert finish(job) == 0 and len(list(job.folder.glob("result.*"))) == 300


@needs_images
@pytest.mark.parametrize("spares, workers", [(0, 1), (1, 3)], ids=["context_id", "home_node"])
def test_no_rollback_gives_a_new_worker_the_id_of_one_that_has_exited(job, spares, workers):
    job.start(program("two_batches"), workers, ranks=4, nodes=3, flags=[*PROTECT, "--spare-nodes", spares])
    job.wait_for_output("^batch")
    job.wait_until(lambda: all(processes.variable(pid, "TOCSIN_RANK") != "" for pid in job.pids()), "the worker to exit")
    await_fresh_checkpoint(job)
    kill_rank(job, 1)
    await_checkpoint(job)
    kill_nodes(job, 1)
    (job.folder / "go").touch()
    assert job.wait() == 0
    assert job.records("batch") == [{"sum": 5}, {"sum": 4 + workers}] and "SIGABRT" not in job.stderr


@needs_images
def test_a_helper_that_a_worker_has_left_holds_no_later_worker_for_ever(job):
    job.start(WORKERS, 50, "helped", flags=["--protect", "--checkpoint-every", "20ms"])
    job.wait_for_output("^round number=49")
    assert finish(job) == 0
