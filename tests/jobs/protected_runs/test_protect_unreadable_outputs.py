"""An output that the user cannot read has no checksum, so a resume goes by its size and its time."""

import os

import pytest
from protecting import needs_images
from test_protect_resuming import ON_DISK, STEPS, go_on, kill_all, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = needs_images
ONLY_BY_TIME = pytest.mark.xfail(strict=True, reason="the file has no checksum, and the job's own undo moves its ctime too")


@pytest.mark.parametrize("is_edited", [pytest.param(True, marks=ONLY_BY_TIME), False], ids=["edited", "undisturbed"])
def test_an_edit_that_keeps_the_size_and_the_time_is_not_accepted(next_run, is_edited):
    def start(*flags):
        return next_run().start(STEPS, "0+table", "0=dt=1", "0:chmod 200 table", "@a", "0=end", flags=[*ON_DISK, *flags])

    stop_at(job := start(), "a")
    table = job.folder / "table"
    if is_edited:
        old = table.stat()
        with open(os.open(table, os.O_WRONLY), "w") as file:
            file.write("dt=2")
        os.utime(table, ns=(old.st_atime_ns, old.st_mtime_ns))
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
