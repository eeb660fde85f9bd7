"""The shared file pointer is one value, whatever happens to the folder of its hidden file."""

import os
import subprocess
import threading

import pytest
from harness import program
from harness.users import PLAINLY
from protecting import kill_rank, needs_images, tocsin

PROGRAM = program("shared_pointer")
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]


@pytest.mark.parametrize("moved, log", [("results", "old/log"), ("results/log", "old")])
def test_the_pointer_is_found_after_a_rename(job, moved, log):
    (job.folder / "results").mkdir()
    job.start(PROGRAM, "appends_in_turn", ranks=3, nodes=2)
    job.wait_for_output("^at moved", count=3)
    (job.folder / moved).rename(job.folder / "old")
    (job.folder / "results").mkdir(exist_ok=True)
    (job.folder / "moved").touch()
    assert job.wait() == 0
    assert (job.folder / log).read_text() == "ab" and not list(job.folder.rglob(".tocsin-*"))


@pytest.mark.parametrize("flags", [[], pytest.param(ON_DEMAND, marks=needs_images)], ids=["plain", "restored"])
def test_a_pointer_that_cannot_be_found_does_not_begin_anew(job, flags):
    (job.folder / "results").mkdir()
    job.start(PROGRAM, "appends_in_turn", ranks=3, nodes=2, flags=flags)
    job.wait_for_output("^at moved", count=3)
    if flags:
        assert tocsin(job, "checkpoint").returncode == 0
        kill_rank(job, 1)
        assert tocsin(job, "checkpoint").returncode == 0
    subprocess.run("mv results old; mkdir results; mv old/log results; touch moved", shell=True, cwd=job.folder, check=True)
    assert job.wait() == 0
    # Only a protected job does not hold the folder open.
    assert ((job.folder / "results/log").read_text(), "refused" in job.stdout) == (("a", True) if flags else ("ab", False))


@needs_images
@pytest.mark.parametrize("scenario", ["reads_letters", "uses_a_scratch_folder"])
@pytest.mark.parametrize("gates", [["saved", "read"], ["saved", "read", "closed"]], ids=["open", "closed"])
def test_the_pointer_goes_back_in_an_ignored_folder(job, scenario, gates):
    (job.folder / "ignored").mkdir()
    (job.folder / "ignored/letters").write_text("abcdef")
    job.start(PROGRAM, scenario, ranks=2, nodes=2, flags=[*ON_DEMAND, "--protect-ignore", "ignored"])
    job.wait_for_output("^at saved", count=2)
    assert tocsin(job, "checkpoint").returncode == 0
    for gate, following in zip(gates, gates[1:]):
        (job.folder / gate).touch()
        job.wait_for_output(f"^at {following}", count=2)
    kill_rank(job, 1)
    for gate in ("read", "closed"):
        (job.folder / gate).touch()
    assert job.wait() == 0 and not list(job.folder.rglob(".tocsin-*"))


@needs_images
def test_the_pointer_is_found_in_a_folder_that_a_rollback_has_made_again(job):
    (job.folder / "results").mkdir()
    job.start(PROGRAM, "removes_its_folder", ranks=2, nodes=2, flags=ON_DEMAND)
    job.wait_for_output("^at saved", count=2)
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "saved").touch()
    job.wait_for_output("^at removed", count=2)
    kill_rank(job, 1)
    (job.folder / "removed").touch()
    assert job.wait() == 0 and (job.folder / "log").read_text() == "aa"


@needs_images
def test_a_link_in_a_new_folder_does_not_mislead_a_restored_rank(job):
    (job.folder / "results").mkdir()
    job.start(PROGRAM, "appends_in_turn", ranks=3, nodes=2, flags=ON_DEMAND)
    job.wait_for_output("^at moved", count=3)
    assert tocsin(job, "checkpoint").returncode == 0
    subprocess.run("mv results old; mkdir results; ln old/log results", shell=True, cwd=job.folder, check=True)
    assert tocsin(job, "checkpoint").returncode == 0
    kill_rank(job, 1)
    (job.folder / "moved").touch()
    assert job.wait() == 0 and (job.folder / "old/log").read_text() == "ab"


@needs_images
def test_a_rank_that_is_restored_into_a_new_folder_does_not_begin_the_pointer_anew(job):
    (job.folder / "results").mkdir()
    job.start(PROGRAM, "appends_in_turn", ranks=3, nodes=2, flags=ON_DEMAND)
    job.wait_for_output("^at moved", count=3)
    subprocess.run("mv results old; mkdir results; mv old/log results", shell=True, cwd=job.folder, check=True)
    assert tocsin(job, "checkpoint").returncode == 0
    kill_rank(job, 1)
    (job.folder / "moved").touch()
    assert job.wait() == 0
    assert (job.folder / "results/log").read_text() == "a" and "refused" in job.stdout


@needs_images
def test_a_rank_that_is_restored_inside_the_open_takes_the_same_lock_as_the_others(job):
    job.start(program("held_in_file_open"), "appends", ranks=2, nodes=2, flags=ON_DEMAND)
    job.wait_for_output("^held")
    threading.Timer(1, (job.folder / "go").touch).start()  # Nothing shows when rank 1 has been parked.
    assert tocsin(job, "checkpoint").returncode == 0
    kill_rank(job, 1)
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "append").touch()
    assert job.wait() == 0 and (job.folder / "log").read_text() == "aa"
    assert job.records("appended") == [{"locks": 0}] * 2


@pytest.mark.parametrize("flags", [[], pytest.param(ON_DEMAND, marks=needs_images)], ids=["plain", "protected"])
def test_ordered_reads_need_no_leave_to_write_in_the_folder(job, flags):
    (job.folder / "inputs").mkdir()
    (job.folder / "inputs/letters").write_text("abcdef")
    (job.folder / "inputs").chmod(0o555)
    job.start(PROGRAM, "reads_in_order", ranks=3, nodes=2, flags=flags, under=PLAINLY if os.geteuid() == 0 else ())
    assert job.wait() == 0 and len(job.records("passed")) == 3


def test_the_last_survivor_of_a_failed_close_removes_the_hidden_file(job):
    (job.folder / "scratch").mkdir()
    assert job.start(PROGRAM, "tidies_up_after_a_death", ranks=4, nodes=2).wait() == 0 and len(job.records("passed")) == 3


@pytest.mark.usefixtures("as_root")
@pytest.mark.parametrize("entry", ["ln -s ../closed/log own", "touch own/log && mount --bind closed/log own/log"], ids=["link", "mount"])
def test_ranks_that_share_a_file_but_no_folder_have_one_pointer(job, entry):
    (job.folder / "own").mkdir()
    (job.folder / "closed").mkdir()
    (job.folder / "closed/log").touch()
    close = "mount --bind closed/log closed/log && mount --rbind closed closed && mount -o remount,bind,ro closed"
    wrapper = ["unshare", "-m", "sh", "-c", f'{close} && mount -t tmpfs own own && {entry} && exec "$0" "$@"']
    (job.folder / "saved").touch()
    assert job.start(*wrapper, PROGRAM, "appends_by_a_link", ranks=4, nodes=2).wait() == 0
    log = (job.folder / "closed/log").read_text()
    assert (sorted(log[:8]), log[8:]) == (list("aabbccdd"), "abcd")
