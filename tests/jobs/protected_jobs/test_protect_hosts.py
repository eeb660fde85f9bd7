"""A protected rank that has moved to another kind of host still agrees with the others."""

from harness import program
from protecting import needs_images

pytestmark = needs_images


def test_ranks_that_count_their_cores_on_different_hosts_reduce_alike(job):
    job.start(program("late_collective"), ranks=4, flags=["--protect", "--checkpoint-every", "100ms"])
    job.wait_until(lambda: job.events("checkpoint"), "a checkpoint")
    (job.folder / "go").touch()
    assert job.wait() == 0
