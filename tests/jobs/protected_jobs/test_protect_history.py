"""A protected job resumes from the checkpoint that its files descend from, whatever other disks hold."""

import shutil
import signal

import pytest
from harness import processes
from protected_runs.test_protect_resuming import outgrow_aged_versions
from protecting import ORDINARY, check_files, finish, needs_images, tocsin

pytestmark = needs_images

SAVED = 85


@pytest.fixture
def start(new_job):
    """Starts the same command in the same folder, with one host for each of `disks`."""
    def start_on(disks):
        job = new_job()
        job.folder = new_job.jobs[0].folder
        (job.folder / "events.jsonl").unlink(missing_ok=True)
        job.plan(ORDINARY, "files", ranks=len(disks), nodes=len(disks), flags=["--protect", "--checkpoint-every", "1h"])
        for node, disk in enumerate(disks):
            job.start_node(node, flags=["--checkpoint-dir", f"disk-{disk}"])
        return job

    return start_on


def await_steps(job):
    def steps():
        return len(processes.text_of(job.folder / "steps.0").split())

    before = steps()
    job.wait_until(lambda: steps() > before + 10, "more steps")


def run_and_stop(job, checkpoints=0):
    job.wait_for_output("^running", count=len(job.launchers))
    for _ in range(checkpoints):
        await_steps(job)
        assert tocsin(job, "checkpoint").returncode == 0
    await_steps(job)
    processes.send([launcher.pid for launcher in job.launchers], signal.SIGTERM)
    assert job.wait() == SAVED
    return job.folder


def remove_output(folder):
    for file in [*folder.glob("steps.*"), folder / "count"]:
        file.unlink(missing_ok=True)


def test_the_disk_of_a_discarded_job_does_not_outrank_a_later_one(start):
    folder = run_and_stop(start("abc"), checkpoints=3)
    remove_output(folder)
    for disk in "ab":
        shutil.rmtree(folder / f"disk-{disk}")
    run_and_stop(start("abx"))

    job = start("abc")
    assert job.wait_for_output(r"resuming from checkpoint (\d+)") == ["1"]
    check_files(job, 3, finish(job, 3))


def test_too_few_of_the_disks_cannot_show_that_their_checkpoint_is_the_newest(start):
    run_and_stop(start("abcdef"))
    job = start("abcxyz")
    assert job.wait() == 1 and "may not be the newest" in job.stderr

    job = start("abcdyz")
    assert job.wait_for_output(r"resuming from checkpoint (\d+)") == ["1"]
    check_files(job, 6, finish(job, 6))


def test_two_runs_with_no_disk_in_common_are_not_mixed(start):
    remove_output(run_and_stop(start("abcde")))
    folder = run_and_stop(start("vwxyz"))
    names = {flush.name.split(".")[2] for flush in folder.glob("disk-*/version-*")}
    assert len(names) == 2, "their stamps differ"

    job = start("vbcde")  # The first run is whole here. The files are the second's, which is not, in any layout.
    assert job.wait() == 1 and "checkpoint 1 is lost" in job.stderr


def test_a_checkpoint_that_a_fresh_start_has_passed_is_not_restored_over_its_files(start):
    remove_output(run_and_stop(start("abc")))
    job = start("xyz")
    await_steps(job)
    job.close()

    job = start("xyc")
    assert job.wait() == 1 and "given up by a later run" in job.stderr
    assert list(job.folder.glob("disk-c/version-*/part-2"))


def test_a_run_on_old_disks_that_is_refused_voids_nothing(start):
    folder = run_and_stop(start("abc"))
    for disk in "abc":
        shutil.copytree(folder / f"disk-{disk}", folder / f"other-{disk}", symlinks=True)

    def swap(disks):
        for disk in disks:
            (folder / f"disk-{disk}").rename(folder / "aside")
            (folder / f"other-{disk}").rename(folder / f"disk-{disk}")
            (folder / "aside").rename(folder / f"other-{disk}")

    job = start("abc")
    for _ in range(3):  # By now the undo records of the first run's checkpoint are gone.
        await_steps(job)
        outgrow_aged_versions(folder)
        assert tocsin(job, "checkpoint").returncode == 0
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == SAVED

    swap("abc")
    job = start("abc")
    assert job.wait() == 1 and "no longer reach back" in job.stderr
    swap("bc")
    job = start("abc")
    check_files(job, 3, finish(job, 3))
