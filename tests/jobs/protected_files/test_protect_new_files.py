"""A busy rank's writes to a file that it has just made do not stop, and are undone and proved like any other."""

import os
import re
from pathlib import Path

import pytest
from harness import program
from protecting import await_fresh_checkpoint, kill_nodes, kill_rank, needs_images, pid_of

pytestmark = needs_images

NEW_FILES = program("new_files")
TIERS = pytest.mark.parametrize("flags", [[], ["--checkpoint-dir", "saved"]], ids=["in memory", "on disk"])
NEVER = ["--protect", "--checkpoint-every", "1h"]


def check_files(job, ranks):
    steps = int(job.records("done")[-1]["steps"])
    files = list(job.folder.glob("[0-9]*.*/*"))
    assert len(files) == ranks * steps * 8
    for file in files:
        pattern = "".join(rf"x{{{int(file.name) * 1100}}} {count} [0-9.]+\n" for count in range(5))
        assert re.fullmatch(pattern, file.read_text()), file


@TIERS
def test_writes_to_new_files_and_to_standard_output_do_not_stop(job, flags):
    job.start(NEW_FILES, 50, flags=[*NEVER, *flags])
    assert job.wait() == 0
    check_files(job, 1)
    assert int(job.records("done")[-1]["waits"]) < (1000 if takes_pipe_writes_at_once() else 5000)  # Of 11,760.


def takes_pipe_writes_at_once():
    reader, writer = os.pipe()
    with open(reader), open(writer, "w"):
        try:
            return os.pwritev(writer, [b"x"], -1, os.RWF_NOWAIT) == 1
        except OSError:
            return False


@TIERS
def test_new_files_come_through_kills_and_leave_nothing_kept(job, flags):
    job.start(NEW_FILES, ranks=3, nodes=3, flags=["--protect", "--checkpoint-every", "300ms", *flags])
    for fault in (lambda: kill_rank(job, 1), lambda: kill_nodes(job, 2)):
        await_fresh_checkpoint(job)
        count = len(list(job.folder.glob("1.*/7")))
        job.wait_until(lambda count=count: len(list(job.folder.glob("1.*/7"))) > count + 2, "more steps")
        fault()
    (job.folder / "stop").touch()
    assert job.wait() == 0 and not list(job.folder.glob("tocsin-kept-*"))
    check_files(job, 3)


def test_an_edit_that_the_next_write_goes_over_is_not_lost(job):
    last = job.folder / "last"
    job.start(NEW_FILES, 2, "edited", flags=NEVER)
    job.wait_for_output("^half")
    with last.open("a") as file:
        file.write("somebody's note")
    (job.folder / "go").touch()
    job.wait_until(lambda: last.stat().st_size == 2 * 8192, "the second half")
    job.kill_rank(0)
    assert job.wait() != 0 and "somebody else has changed" in job.stderr


def test_the_lanes_lie_where_the_program_cannot_have_left_a_hole(job):
    job.start(NEW_FILES, 2, "edited", flags=NEVER)
    job.wait_for_output("^half")
    maps = Path(f"/proc/{pid_of(job, 0)}/maps").read_text()
    assert set(re.findall(r"^(\w{4}).*lane", maps, re.MULTILINE)) == {"3a7e"}
