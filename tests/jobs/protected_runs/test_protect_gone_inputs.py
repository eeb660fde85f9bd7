"""A rollback never lets the job compute again without a file that was there at the checkpoint, and that it has read since."""

import os
import signal

import pytest
from protecting import kill_rank, needs_images, pid_of
from test_protect_resuming import ON_DEMAND, STEPS, go_on, save_at

pytestmark = needs_images


def start(job, *steps):
    job.start_nodes(STEPS, *steps, ranks=2, nodes=3, flags=[*ON_DEMAND, "--spare-nodes", 1])
    save_at(job, "a")


@pytest.mark.parametrize("loses_node", [False, True], ids=["rank", "node"])
def test_a_result_is_not_made_anew_from_fewer_files(job, loses_node):
    start(job, "0:echo 1 > day1; echo 2 > day2", "@a", "1:cat day? > month", "@b")
    go_on(job, "a", to="b")
    (job.folder / "day1").rename(job.folder / "archived")
    job.kill_nodes(1) if loses_node else os.kill(pid_of(job, 1), signal.SIGKILL)
    (job.folder / "b").touch()
    assert job.wait_for_exit(job.launchers[0]) == 1
    assert f"somebody else has removed {job.folder}/day1" in job.stderr and (job.folder / "month").read_text() == "1\n2\n"


def test_a_file_that_came_and_went_since_the_checkpoint_is_not_missed(job):
    start(job, "@a", "1:cat orders > seen || true", "@b")
    (job.folder / "orders").write_text("report\n")
    go_on(job, "a", to="b")
    (job.folder / "orders").unlink()
    kill_rank(job, 1)
    (job.folder / "b").touch()
    assert job.wait() == 0


def test_nor_is_one_that_the_job_has_removed_itself(job):
    start(job, "0:echo 1 > day1", "@a", "1:cat day1 > month", "0:rm day1", "@b")
    go_on(job, "a", to="b")
    kill_rank(job, 1)
    (job.folder / "b").touch()
    assert job.wait() == 0 and (job.folder / "month").read_text() == "1\n"
