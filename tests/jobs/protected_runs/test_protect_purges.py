"""A scratch file system loses its old files, and a long run has made those that a resume needs at its start."""

import os
import time

import pytest
from protecting import needs_images
from storing import checkpoint
from test_protect_given_inputs import MPIEXEC, SAVED, STEPS
from test_protect_resuming import ON_DISK, disk, needs_root, next_run, save_at  # noqa: F401

pytestmark = needs_images

COMMAND = [*MPIEXEC, STEPS, "0:echo once >>log", "@a"]


def start(job):
    """Returns the launcher, and the files in the checkpoint folder that date from the start."""
    launcher = job.launch(*COMMAND)
    job.wait_for_output("^at a")
    checkpoint(job)
    patterns = ".tocsin-job", ".tocsin-id.*", ".tocsin-wdir.*", ".tocsin-inherited.*", ".tocsin-runtime/*/*"
    return launcher, [path for pattern in patterns for path in job.folder.glob("saved/" + pattern) if path.is_file()]


def test_what_a_purge_has_removed_is_back_when_the_job_has_stopped(job):
    launcher, files = start(job)
    for path in files:
        path.unlink()
    launcher.terminate()
    assert job.wait_for_exit(launcher) == SAVED
    assert [path for path in files if not path.exists()] == []
    (job.folder / "a").touch()
    assert job.wait_for_exit(job.launch(*COMMAND)) == 0 and (job.folder / "log").read_text() == "once\n"


def test_a_saved_run_waits_in_the_queue_with_no_old_files(job):
    launcher, files = start(job)
    files += [next(job.folder.glob(f".tocsin-undo-*/{kind}.*")) for kind in ("name", "writer", "home")]
    yesterday = time.time() - 86400
    for path in sorted(files, key=lambda path: path.name == ".tocsin-job" or path.name.startswith("writer")):
        os.utime(path, (yesterday, yesterday))
    launcher.terminate()
    assert job.wait_for_exit(launcher) == SAVED
    assert [path for path in files if path.stat().st_mtime < yesterday + 1] == []


@pytest.fixture
def start_on_two_disks(next_run, disk):
    """The job writes outside the working folder's file system, and so has a journal there too."""
    top = next_run().folder
    return lambda: next_run().start(STEPS, f"0:echo once >>{disk.folder}/log", "@a", flags=ON_DISK, under=disk.enter(top))


def make_old(*folders, kinds):
    """Returns a function that lists which of those files of the folders' journals are still old."""
    files = [next(folder.glob(f".tocsin-undo-*/{kind}.*")) for kind in kinds for folder in folders]
    yesterday = time.time() - 86400
    for path in files:
        os.utime(path, (yesterday, yesterday), follow_symlinks=False)
    return lambda: [path for path in files if path.lstat().st_mtime < yesterday + 1]


@needs_root
def test_a_long_job_keeps_the_journal_of_another_file_system_young(start_on_two_disks, disk):
    job = start_on_two_disks()
    save_at(job, "a")
    still_old = make_old(disk.view, kinds=["writer", "place", "name"])
    checkpoint(job)
    job.wait_until(lambda: not still_old(), "the files to be touched")
    (job.folder / "a").touch()
    assert job.wait() == 0


@needs_root
def test_each_short_job_of_a_run_keeps_its_journals_young(start_on_two_disks, disk):
    job = start_on_two_disks()
    save_at(job, "a", "--stop")
    assert job.wait() == SAVED
    still_old = make_old(job.folder, disk.view, kinds=["name"])
    job = start_on_two_disks()
    job.wait_for_output("resuming from")
    job.wait_until(lambda: not still_old(), "the labels to be touched")
    (job.folder / "a").touch()
    assert job.wait() == 0 and (disk.view / "log").read_text() == "once\n"


def test_a_purged_label_is_named_with_a_cure(job):
    launcher, _ = start(job)
    launcher.terminate()
    assert job.wait_for_exit(launcher) == SAVED
    label = next(job.folder.glob(".tocsin-undo-*/name.*"))
    label.unlink()
    (job.folder / "a").touch()
    assert job.wait_for_exit(job.launch(*COMMAND)) != 0 and f"`touch {label}`" in job.stderr
    label.touch()
    assert job.wait_for_exit(job.launch(*COMMAND)) == 0 and (job.folder / "log").read_text() == "once\n"
