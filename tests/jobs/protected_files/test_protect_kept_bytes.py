"""What a rollback cannot prove to be the job's is kept and named. A job that nobody disturbed leaves nothing kept."""

import os
import signal
import sys
from pathlib import Path

import pytest
from harness import processes, program
from protecting import await_rollback, kill_nodes, kill_rank, needs_images, tocsin

pytestmark = needs_images

STEPS = program("file_steps")
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
STORE = f"{sys.executable} -c 'import mmap, os; mmap.mmap(os.open(\"table\", os.O_RDWR), 0)[:3] = b\"job\"'"


def save_and_go_on(job):
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    job.wait_for_output("^at b")


def left_by(job):
    """The entries that the job's end has named, which its messages must name too."""
    left = [event for event in job.events("kept") if event["state"] == "left"]
    assert all(event["place"] in job.stderr and event["path"] in job.stderr for event in left)
    return {event["path"]: Path(event["place"]).read_bytes() for event in left}


def is_tidy(job):
    return not [*job.folder.glob(".tocsin*"), *job.folder.glob("tocsin-kept*")]


@pytest.mark.parametrize("fault", [lambda job: kill_rank(job, 1), lambda job: kill_nodes(job, 1)], ids=["rank", "node"])
def test_a_log_of_timings_and_a_mapped_table_leave_nothing_kept(job, fault):
    (job.folder / "table").write_bytes(bytes(8192))
    job.start(STEPS, "@a", "1:date +%N >> log", "2:date +%N >> log", f"1:{STORE}", "@b", ranks=3, nodes=3, flags=ON_DEMAND)
    save_and_go_on(job)
    fault(job)
    (job.folder / "b").touch()
    assert job.wait() == 0 and len((job.folder / "log").read_text().split()) == 2
    assert left_by(job) == {} and is_tidy(job)


@pytest.mark.parametrize("discards", [False, True])
def test_an_edit_of_a_mapped_file_is_kept_unless_the_user_waives_that(job, discards):
    (job.folder / "table").write_bytes(bytes(8192))
    job.start(STEPS, "@a", f"0:{STORE}", "@b", flags=[*ON_DEMAND, *["--protect-discard"] * discards])
    save_and_go_on(job)
    with (job.folder / "table").open("r+b") as table:
        os.pwrite(table.fileno(), b"you", 4096)
    kill_rank(job, 0)
    (job.folder / "b").touch()
    assert job.wait() == 0 and (job.folder / "table").read_bytes() == b"job".ljust(8192, b"\0")
    assert [kept[4096:] for kept in left_by(job).values()] == ([] if discards else [b"you"])
    assert is_tidy(job) == discards


def test_a_late_write_to_a_file_that_a_copy_has_replaced_is_kept(job):
    table = job.folder / "table"
    table.write_bytes(bytes(4096))
    job.start(STEPS, "@a", "2*table", "2!", "@b", ranks=3, nodes=3, flags=[*ON_DEMAND, "--stall-timeout", "4s"])
    save_and_go_on(job)
    with table.open() as old:  # The undo sees no writer, as if that were on another host.
        await_rollback(job, lambda: job.freeze_nodes(2))
        job.wait_for_output("^at b", count=2)
        with open(f"/proc/self/fd/{old.fileno()}", "a") as theirs:
            theirs.write("theirs")
    job.thaw_nodes(2)
    (job.folder / "b").touch()
    assert job.wait() == 0 and left_by(job) == {str(table): b"\1".ljust(4096, b"\0") + b"theirs"}


def test_a_resume_that_is_refused_after_its_undo_has_kept_the_last_runs_result(new_job):
    def start(job):
        return job.start(STEPS, "0>log", "0=one", "@a", "0:rm log; echo 42 > result", "@b", flags=[*ON_DEMAND, "--checkpoint-dir", "saved"])

    first = start(new_job())
    first.wait_for_output("^at a")
    assert tocsin(first, "checkpoint").returncode == 0
    (first.folder / "twin").hardlink_to(first.folder / "log")
    os.truncate(first.folder / "log", 0)
    (first.folder / "a").touch()
    first.wait_for_output("^at b")
    processes.send(first.pids(), signal.SIGSTOP)
    first.close()

    second = new_job()
    second.folder = first.folder
    (first.folder / "events.jsonl").unlink()
    assert start(second).wait() == 1
    assert b"42\n" in (left_by(second).get(f"{first.folder}/result"), processes.text_of(first.folder / "result").encode())
