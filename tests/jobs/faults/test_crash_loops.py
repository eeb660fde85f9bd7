"""A program that always fails in the same way ends the job, and one that makes progress does not."""

import signal

import pytest
from harness import SANITIZED, program
from protecting import ORDINARY, PROTECT, await_checkpoint, finish, kill_rank, needs_images

CRASH_LOOPS = program("crash_loops")


def test_checkpoints_count_as_progress_whatever_their_labels(run):
    job = run(CRASH_LOOPS, "progresses_under_one_label", ranks=2)
    assert job.status == 0 and len(job.events("death")) == 60


def test_a_program_that_keeps_its_own_checkpoints_may_crash_at_a_steady_rate(job):
    job.start(program("saves_itself"), ranks=2)
    assert job.wait(limit=300) == 0 and len(job.events("death")) > 100


@pytest.mark.parametrize("name", ["crashes_before_its_restore", "saves_and_crashes_in_place"])
def test_a_rank_that_always_crashes_at_one_point_ends_the_job(job, name):
    job.start(CRASH_LOOPS, name, ranks=4, nodes=2)
    job.wait_until(lambda: not job.running() or len(job.events("death")) > 200, "the end")
    assert not job.running() and job.wait() == 128 + signal.SIGBUS
    assert "crashed 50 times at the same point" in job.stderr


@needs_images
@pytest.mark.parametrize("nodes", [1, 4])
def test_a_spawned_process_that_always_crashes_ends_a_protected_job(job, nodes):
    job.start(CRASH_LOOPS, "spawns_a_child_that_crashes", nodes=nodes, flags=["--protect", "--checkpoint-every", "1h"])
    job.wait_until(lambda: not job.running() or len(job.events("death")) > 100, "the end")
    assert not job.running() and job.wait() == 128 + signal.SIGBUS
    assert "spawned processes have crashed 5 times" in job.stderr


@needs_images
def test_ranks_that_are_killed_in_turn_after_mpi_finalize_end_a_protected_job(job):
    """Each outlives the other's death, so neither is ever killed twice in a row."""
    script = '[ $((TOCSIN_ATTEMPT % 2)) != $TOCSIN_RANK ] || exec "$@" kill; exec "$@" pause'
    job.start("sh", "-c", script, "sh", program("ends_late"), ranks=2, flags=["--protect", "--checkpoint-every", "1h"])
    assert job.wait(limit=400) == 128 + signal.SIGKILL and "it has recovered" in job.stderr


@needs_images
@pytest.mark.parametrize("ranks, victims", [(2, [0, 1] * 6), (3, [0, 1, 2] * 4)], ids=["even", "uneven"])
def test_kills_that_fall_evenly_on_the_ranks_exclude_no_node_beside_spares(job, ranks, victims):
    job.start(ORDINARY, "counts_aloud", ranks=ranks, nodes=6, flags=[*PROTECT, "--spare-nodes", 4])
    for rank in victims:
        await_checkpoint(job)
        kill_rank(job, rank)
    finish(job, ranks)
    assert not job.events("exclusion")


@pytest.mark.skipif(SANITIZED, reason="the sanitizers need descriptors of their own")
@pytest.mark.parametrize("call", ["barrier", "checkpoint"])
def test_a_rank_that_runs_out_of_descriptors_is_replaced(run, call):
    job = run(CRASH_LOOPS, "leaks_descriptors", call, ranks=3, nodes=4, flags=["--spare-nodes", 1])
    assert job.status == 0 and "rank 1 cannot recover" in job.stderr
    assert [event["rank"] for event in job.events("death")] == [1]
