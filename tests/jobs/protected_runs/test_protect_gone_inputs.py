"""A rollback never lets the job compute again without a file that was there at the checkpoint, and that it has read since."""

import os
import signal

import pytest
from protecting import kill_rank, needs_images, pid_of
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, go_on, kill_all, save_at
from test_protect_resuming import next_run  # noqa: F401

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


def test_nor_if_its_reader_has_seen_another_node_add_to_it(job):
    start(job, "0:echo 1 > day1", "1:cat day1", "0:echo 2 >> day1", "@a", "1:cat day? > month || true", "@b")
    go_on(job, "a", to="b")
    (job.folder / "day1").unlink()
    os.kill(pid_of(job, 1), signal.SIGKILL)
    (job.folder / "b").touch()
    assert job.wait_for_exit(job.launchers[0]) == 1 and (job.folder / "month").read_text() == "1\n2\n"


class ResultChanged(Exception):
    pass


# Known issue (wrong): If you take away older outputs that the job has used since its checkpoint, it can make a result anew without
# them, with status 0: after a resume, which only names them as gone, or after a rollback if it had only listed them.
# Take a checkpoint first.
@pytest.mark.xfail(raises=ResultChanged, strict=True, reason="a known issue")
@pytest.mark.parametrize("use, resumes", [("cat day?", True), ("echo day?", False)], ids=["read", "listed"])
def test_nor_after_a_resume_or_if_it_has_only_listed_them(next_run, use, resumes):
    def run():
        return next_run().start(STEPS, "0:echo 1 > day1; echo 2 > day2", "@a", f"0:{use} > month", "@b", flags=ON_DISK)

    job = run()
    save_at(job, "a")
    go_on(job, "a", to="b")
    result = (job.folder / "month").read_text()
    (job.folder / "day1").unlink()
    if resumes:
        kill_all(job)
        job = run()
    else:
        kill_rank(job, 0)
    (job.folder / "b").touch()
    if job.wait() == 0 and (job.folder / "month").read_text() != result:
        raise ResultChanged()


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
