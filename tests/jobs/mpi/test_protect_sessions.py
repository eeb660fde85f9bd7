"""A program that has only sessions is protected like any other."""

from harness import program
from protecting import PROTECT, finish, kill_after_checkpoints, needs_images


@needs_images
def test_sessions_and_persistent_collectives_survive_kills(job):
    job.start(program("mpi4_calls"), "only_sessions", "repeats", ranks=4, nodes=2, flags=PROTECT)
    kill_after_checkpoints(job, [0, 3])
    finish(job, ranks=4)
