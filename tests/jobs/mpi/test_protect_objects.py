"""A checkpoint may fall between any two steps of a call that makes or frees an object."""

from harness import program
from protecting import finish, kill_rank, needs_images, tocsin


@needs_images
def test_objects_work_after_restores_amid_their_making(job, full):
    job.start(program("object_churn"), "until_stopped", ranks=4, nodes=2,
              flags=["--protect", "--checkpoint-every", "1h", "--max-restarts", 10000])
    for count in range(150 if full else 30):
        assert tocsin(job, "checkpoint").returncode == 0
        assert kill_rank(job, count % 4)["version"] > count
    finish(job, ranks=4)
