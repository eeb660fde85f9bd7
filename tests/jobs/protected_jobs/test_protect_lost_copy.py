"""A job's only copy is lost if the OOM killer strikes three nodes while it is being made (journal/limits.md). SIGKILL stands in for that."""

import signal

import pytest
from harness import processes
from protected_jobs.test_protect_one_copy import FILLS, NODES, RANKS, before_the_copy, go_on_to_the_end, needs_root, start
from protecting import kill_rank, needs_images, pid_of
from recovering import confirmed
from storing import ON_DEMAND, WITH_SHOWN_MEMORY, checkpoint, go_to_stage, keepers, show_spare

pytestmark = [needs_images, needs_root]


def start_after(job, preparation):
    (job.folder / "model").write_text(f'#!/bin/sh\n{preparation}\nexec {FILLS} "$@"\n')
    (job.folder / "model").chmod(0o755)
    show_spare(job, 500)
    start(job, WITH_SHOWN_MEMORY, "./model")


def kill_ranks_and_keepers(job, keeper_count, preparation=":", meanwhile=lambda: None):
    start_after(job, preparation)
    with before_the_copy(job):
        meanwhile()
        processes.send([*keepers(job)[:keeper_count], *(pid_of(job, rank) for rank in range(RANKS))], signal.SIGKILL)


def test_the_copy_outlives_two_keepers(job):
    kill_ranks_and_keepers(job, 2)
    go_on_to_the_end(job)
    assert confirmed(job, "restored") == [2]


def test_a_job_that_has_lost_it_says_so_and_begins_again_with_its_files(job):
    kill_ranks_and_keepers(job, 3, "echo began >>log")
    job.wait_for_output("^holding stage=0", count=2)
    assert 0 in {event["version"] for event in job.events("rollback")}
    checkpoint(job)
    assert kill_rank(job, 0)["version"] > 0
    go_on_to_the_end(job)
    assert job.stderr.count("is lost, so the job begins again") == 1 and (job.folder / "log").read_text() == "began\n" * RANKS


def test_it_ends_if_the_way_to_its_start_would_have_taken_much_room(job):
    (job.folder / "large").write_bytes(b"x" * (20 << 20))
    kill_ranks_and_keepers(job, 3, '[ "$TOCSIN_RANK" != 0 ] || rm large')
    assert job.wait() == 1 and "checkpoint 2 is lost" in job.stderr and "begins again" not in job.stderr


# Known issue (ends): A job that loses its [one copy](docs/sizing.md#one-copy) ends, and does not begin again, if an earlier
# checkpoint had two copies or it has taken many.
@pytest.mark.xfail(strict=True, reason="the records from the start go once a checkpoint has had two copies")
def test_it_begins_again_though_its_first_checkpoint_had_two_copies(job):
    job.start_nodes(FILLS, job.folder, 4, 24, ranks=RANKS, nodes=NODES,
                    flags=[*ON_DEMAND, "--spare-nodes", NODES - RANKS, "--checkpoint-memory", "52M", "--checkpoint-spill", "none"])
    for stage in 0, 1:
        go_to_stage(job, stage)
        checkpoint(job)
    checkpoint(job)
    job.kill_nodes(1, 2, 3)
    job.wait_until(lambda: "is lost" in job.stderr, "the loss")
    assert "begins again" in job.stderr


def test_it_keeps_its_results_if_an_input_that_it_would_read_again_has_gone(job):
    (job.folder / "input").write_text("tide\n")
    kill_ranks_and_keepers(job, 3, "cat input >>log", meanwhile=(job.folder / "input").unlink)
    assert job.wait() == 1 and "input since the job read it" in job.stderr
    assert (job.folder / "log").read_text() == "tide\n" * RANKS


@pytest.mark.parametrize("has_gone", [True, False], ids=["gone", "still there"])
def test_an_input_that_only_a_lost_node_had_read_is_checked_after_an_earlier_rollback(job, has_gone):
    (job.folder / "input").write_text("tide\n")
    start_after(job, '[ "$TOCSIN_RANK" != 3 ] || cat input >>log')
    kill_rank(job, 0)
    job.wait_for_output("^holding stage=1", count=2)
    with before_the_copy(job):
        if has_gone:
            (job.folder / "input").unlink()
        job.kill_nodes(1, 2, 3)
    if has_gone:
        job.wait_until(lambda: "input since the job read it" in job.stderr or job.stdout.count("holding stage=0") > 1, "the verdict")
        assert "input since the job read it" in job.stderr and job.wait_for_exit(job.launchers[0]) == 1
    else:
        job.wait_for_output("^holding stage=0", count=2)
    job.wait_until(lambda: (job.folder / "log").exists() and (job.folder / "log").read_text() == "tide\n", "the result")
