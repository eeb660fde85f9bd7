"""An output that the user cannot read has no checksum, so a resume goes by its size and its time."""

import os

import pytest
from protecting import needs_images
from test_protect_resuming import ON_DISK, STEPS, go_on, kill_all, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = needs_images


def edit_unseen(path, text):
    old = path.stat()
    with open(os.open(path, os.O_WRONLY), "w") as file:
        file.write(text)
    os.utime(path, ns=(old.st_atime_ns, old.st_mtime_ns))


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
def test_an_edit_that_keeps_the_size_and_the_time_is_not_accepted(next_run, is_edited):
    def start(*flags):
        return next_run().start(STEPS, "0+table", "0=dt=1", "0:chmod 200 table", "@a", "0=end", flags=[*ON_DISK, *flags])

    stop_at(job := start(), "a")
    table = job.folder / "table"
    if is_edited:
        edit_unseen(table, "dt=2")
        assert (refused := start()).wait() == 1 and "table cannot be read" in refused.stderr and "--same-files" in refused.stderr
    assert start(*["--same-files", "table"] * is_edited).wait() == 0
    table.chmod(0o600)
    assert table.read_text() == f"dt={1 + is_edited}\nend\n"


def test_a_job_that_has_written_to_it_since_the_checkpoint_resumes_after_a_crash(next_run):
    def start():
        return next_run().start(STEPS, "0+log", "0=one", "0:chmod 200 log", "@a", "0=two", "@b", flags=ON_DISK)

    save_at(job := start(), "a")
    go_on(job, "a", "b")
    kill_all(job)
    (job.folder / "b").touch()
    assert (resumed := start()).wait() == 0 and "resuming" in resumed.stderr
    (job.folder / "log").chmod(0o600)
    assert (job.folder / "log").read_text() == "one\ntwo\n"


@pytest.mark.parametrize("edit", [None, "before the write", "after the crash"])
def test_the_jobs_own_writes_and_undos_neither_hide_an_edit_nor_pass_for_one(next_run, edit):
    def start():
        return next_run().start(STEPS, "0+log", "0=one", "0:chmod 200 log", "@a", "0=two", "@b", flags=ON_DISK)

    save_at(job := start(), "a")
    log = job.folder / "log"
    if edit == "before the write":
        edit_unseen(log, "ONE")
    go_on(job, "a", "b")
    kill_all(job)
    if edit == "after the crash":
        edit_unseen(log, "ONE")
    if edit:
        assert (refused := start()).wait() == 1 and "log cannot be read" in refused.stderr
        return
    (again := start()).wait_for_output("^at b")
    kill_all(again)
    (job.folder / "b").touch()
    assert start().wait() == 0


def test_a_closed_one_is_named_and_not_added_to(next_run):
    def start():
        return next_run().start(STEPS, "0:echo one > log; chmod 200 log", "@a", "0+log", flags=ON_DISK)

    stop_at(job := start(), "a")
    edit_unseen(job.folder / "log", "ONE")
    assert (resumed := start()).wait() == 1 and "have been changed (1)" in resumed.stderr and "log has been changed" in resumed.stderr
