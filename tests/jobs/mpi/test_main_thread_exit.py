"""A rank lives on when its main thread has left by pthread_exit, and ends with its last thread."""

import os
import signal

import pytest
from harness import program
from protecting import PROTECT, finish, kill_after_checkpoints, needs_images, pid_of

PROGRAM = program("main_thread_exit")
either_thread = pytest.mark.parametrize("initializer", ["main", "worker"])


@either_thread
def test_a_job_finishes(job, initializer):
    job.start(PROGRAM, initializer, ranks=4, nodes=2)
    job.wait_for_output("^ready", count=4)
    finish(job, 4)


def test_a_job_finishes_behind_a_wrapper(job):
    job.start("sh", "-c", '"$@"; exit $?', "wrapper", PROGRAM, "main", ranks=2)
    job.wait_for_output("^ready", count=2)
    finish(job, 2)


def test_a_later_death_is_still_seen(job):
    job.start(PROGRAM, "main", ranks=1)
    job.wait_for_output("^ready")
    os.kill(pid_of(job, 0), signal.SIGKILL)
    assert job.wait() == 128 + signal.SIGKILL


@needs_images
@either_thread
def test_a_protected_job_goes_back(job, initializer):
    job.start(PROGRAM, initializer, ranks=2, flags=PROTECT)
    job.wait_for_output("^ready", count=2)
    kill_after_checkpoints(job, [0, 1])
    finish(job, 2)
