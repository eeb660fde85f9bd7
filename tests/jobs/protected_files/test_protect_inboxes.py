"""What the job has taken out of an ignored folder goes back there."""

from gating import ON_DEMAND
from harness import program
from protecting import kill_rank, needs_images, tocsin

pytestmark = needs_images


def test_so_does_a_file_that_one_node_has_copied_and_another_removed(job):
    (job.folder / "inbox").mkdir()
    (job.folder / "inbox/data").write_text("the only copy")
    job.start(program("file_steps"), "@a", "1:cp -r inbox/. .", "0:rm -f inbox/*", "@b", ranks=2, nodes=2,
              flags=[*ON_DEMAND, "--protect-ignore", "inbox"])
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    job.wait_for_output("^at b")
    kill_rank(job, 0)
    (job.folder / "b").touch()
    assert job.wait() == 0 and (job.folder / "data").read_text() == "the only copy"
