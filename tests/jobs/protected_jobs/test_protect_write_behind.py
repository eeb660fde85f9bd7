"""A full node writes its old checkpoint to disk between two, so that its ranks need not hold the new one."""

import os
import signal
import time
from contextlib import contextmanager

import pytest
from protected_jobs.test_protect_overflow import RANKS, Model, has_troubles
from protecting import finish, kill_nodes, needs_images, pid_of
from recovering import confirmed
from storing import begin_checkpoint, thread_held, tiers

pytestmark = needs_images

FIELDS = "r" * 13
HOSTS = range(4)
SPARE = 5
LONG_HOLD = 2.1


@contextmanager
def waiting_for_parity(model):
    """All ranks have saved a new version, and a spare does not take its parity."""
    job = model.job
    model.step(FIELDS)
    before = len(job.events("phase"))
    with thread_held(job.agent_pid(SPARE), "parity"):
        command = begin_checkpoint(job)
        job.wait_until(lambda: {event["node"] for event in job.events("phase")[before:] if event["name"] == "published"} >= set(HOSTS),
                       "the images")
        yield command


def await_written_behind(job, version):
    def written():
        return {event["node"]: event["bytes"] for event in job.events("checkpoint")
                if (event["state"], event["version"]) == ("written_behind", version)}
    job.wait_until(lambda: set(written()) == set(HOSTS) and version in confirmed(job, "on_disk"), "the copies")
    assert min(written().values()) > 0


def after_a_long_hold(job):
    model = Model(job, "305M")
    model.save(FIELDS)
    with waiting_for_parity(model) as command:
        time.sleep(LONG_HOLD)
    assert job.wait_for_exit(command) == 0
    await_written_behind(job, 2)
    return model


def test_the_ranks_run_on_while_the_next_version_gets_its_parity(job):
    model = after_a_long_hold(job)
    with waiting_for_parity(model) as command:
        model.step(FIELDS)
        assert max(confirmed(job)) == 2
    assert job.wait_for_exit(command) == 0
    await_written_behind(job, 3)
    assert model.save(FIELDS) == 4
    assert tiers(job) == ["one_copy", "written_behind"] and not has_troubles(job)
    assert kill_nodes(job, 0, 3)["version"] == 4
    finish(job, RANKS)


@pytest.mark.parametrize("lost_nodes", [[], [1, 2]], ids=["a rank", "two nodes"])
def test_a_fault_before_that_restores_the_old_version_from_its_copies(job, lost_nodes):
    model = after_a_long_hold(job)
    for version in job.folder.glob("saved/version-*"):
        version.rename(job.folder / version.name)
    with waiting_for_parity(model):
        job.kill_nodes(*lost_nodes) if lost_nodes else os.kill(pid_of(job, 0), signal.SIGKILL)
        job.wait_until(lambda: job.events("rollback"), "the rollback")
    assert job.wait_until(lambda: confirmed(job, "restored"), "the restore") == [2]
    assert tiers(job) == ["one_copy", "written_behind"] and not confirmed(job, "bad_copy")
    finish(job, RANKS)
