"""Room that Tocsin takes on the program's disk does not cost a write that the program fails to check."""

import os

import pytest
from harness import program
from protecting import generation, needs_images, tocsin

pytestmark = [needs_images, pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")]


def start(job, *steps, flags=(), meanwhile="true"):
    """`disk` has 32 MiB. Once the job has succeeded, `result` is copied out of it."""
    script = f'''mkdir disk && mount -t tmpfs -o size=32m disk disk || exit
        {meanwhile} &
        "$@" && wait && cp disk/result .'''
    return job.start(program("file_steps"), *steps, flags=["--protect", "--checkpoint-every", "1h", *flags],
                     under=["unshare", "--mount", "sh", "-c", script, "sh"])


@pytest.mark.parametrize("is_ignored, has_checkpoint", [(True, True), (False, False)], ids=["ignored", "first flush"])
def test_a_write_is_made_again_after_a_flush_has_had_the_room(job, is_ignored, has_checkpoint):
    """The ballast stands in for a flush. It goes only once the tracer has had time to see the write fail."""
    ballast = """{ until test -e marks/open; do sleep 0.05; done; cat /dev/zero > disk/ballast 2> /dev/null
        touch marks/full; sleep 1; rm disk/ballast; }"""
    (job.folder / "marks").mkdir()
    start(job, "@a", "0:exec > disk/result; head -c 4096 /dev/zero; touch marks/open; until test -e marks/full; do sleep 0.05; done; seq 20000; true",
          flags=["--checkpoint-dir", "disk/saved", "--protect-ignore", "marks", *["--protect-ignore", "disk/result"] * is_ignored],
          meanwhile=ballast)
    job.wait_for_output("^at a")
    assert not has_checkpoint or tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 0
    assert len((job.folder / "result").read_text().split()) == 20000


def test_a_job_whose_undo_records_fill_the_disk_does_not_succeed(job):
    write = "head -c 20M /dev/zero > disk/result"
    start(job, f"0:{write}", "@a", f"0:rm disk/result; {write}; true")
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 1 and "KiB of it for a rollback" in job.stderr


def test_nor_does_one_whose_ignored_file_they_have_cut_short(job):
    start(job, "0:head -c 20M /dev/zero > disk/old", "@a", "0:rm disk/old; head -c 20M /dev/zero > disk/result; true",
          flags=["--protect-ignore", "disk/result"])
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 1 and "KiB of it for a rollback" in job.stderr


def test_a_reservation_that_is_too_large_causes_no_rollback(job):
    start(job, "0:! fallocate -l 1G disk/result", flags=["--checkpoint-dir", "saved"])
    assert job.wait() == 0 and generation(job) == 0
