"""A checkpoint server that runs out of a resource reports it, and at most its own node is lost."""

import re
import resource

import pytest
from recovering import checkpoints, confirmed, finish, wait_for_checkpoint, wait_until_running_without

ERR_SYSTEM = -6


@pytest.mark.usefixtures("as_lone_user")
def test_a_node_whose_checkpoint_server_is_out_of_descriptors_leaves_and_says_why(job):
    job.start(*checkpoints(policy="shrink"), ranks=6, nodes=3)
    wait_for_checkpoint(job)
    resource.prlimit(job.agent_pid(1), resource.RLIMIT_NOFILE, (8, 8))
    job.wait_for_output("has left the job: .*Too many open files\n.*ulimit -n")
    wait_until_running_without(job, 1)
    finish(job, 4)
    assert {event["cause"] for event in job.events("eviction")} == {"it left the job"}


def test_checkpoints_that_a_node_cannot_take_do_not_pile_up_in_silence(job):
    job.plan(*checkpoints(blocks=2, words=100_000), ranks=6, nodes=3)  # Only node 0 has much to save.
    for node in range(3):
        job.start_node(node, flags=["--checkpoint-memory", "100K", "--checkpoint-spill", "none"] if node == 1 else [])
    assert job.wait() == 3
    assert [record["result"] for record in job.records("done")] == [ERR_SYSTEM] * 6
    assert "the last 3 checkpoints could not be copied: node 1 has no room for" in job.stderr


def test_a_limit_that_is_lowered_later_is_reported_at_the_next_checkpoint(job):
    job.start(*checkpoints(hold=12), ranks=6, nodes=3)
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    resource.prlimit(job.agent_pid(1), resource.RLIMIT_FSIZE, (1, 1))
    (job.folder / "go").touch()
    assert job.wait() == 3
    assert [record["result"] for record in job.records("done")] == [ERR_SYSTEM] * 6
    assert re.search("checkpoint 20 cannot be saved, .*: node 1 has no room .*ulimit -f", job.stderr)
