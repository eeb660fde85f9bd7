"""What a rollback takes of one node does not grow with the job."""

import resource

import pytest
from harness import processes
from protecting import ORDINARY, await_checkpoint, finish, kill_rank, needs_images

pytestmark = needs_images


@pytest.mark.usefixtures("as_lone_user")
def test_the_node_that_all_fetch_the_roster_from_keeps_few_connections(job):
    job.start(ORDINARY, "open_files", ranks=64, nodes=64, flags=["--protect", "--checkpoint-every", "1s"])
    await_checkpoint(job)
    resource.prlimit(job.agent_pid(0), resource.RLIMIT_NOFILE, (224, 224))
    kill_rank(job, 63)
    await_checkpoint(job)
    # Two for each other node would be 126, beside about 50 for all else.
    job.wait_until(lambda: processes.descriptor_count(job.agent_pid(0)) < 140, "few descriptors", limit=10)
    finish(job, 64)
    assert job.events("eviction") == []
