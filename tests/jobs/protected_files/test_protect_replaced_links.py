"""A link that the job has itself replaced is not taken for an input that somebody else has changed."""

from gating import ON_DEMAND
from harness import program
from protecting import kill_rank, needs_images, tocsin

pytestmark = needs_images


def test_not_even_if_the_job_reads_its_old_target_after_a_checkpoint(job):
    (job.folder / "input").write_text("input")
    (job.folder / "link").symlink_to("input")
    job.start(program("file_steps"), "0:readlink link; rm link; echo other >link", "@a", f"0:cat {job.folder}/input", "@b",
              ranks=1, flags=ON_DEMAND)
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    job.wait_for_output("at b")
    kill_rank(job, 0)
    (job.folder / "b").touch()
    assert job.wait() == 0
