"""A job whose every rollback fails tries an older checkpoint by itself. It gives up the newest only for a reason (promise 22)."""

import itertools
import os
import signal

import pytest
from gating import checkpoint_at, open_gate
from protected_jobs.test_protect_aged_versions import MAY_HANG, NOTES_SIGNAL, ON_DISK, log_of, rewind_fully, save_a_hang, save_a_noted_signal, start
from protecting import kill_rank, needs_images, pid_of
from storing import checkpoint, matching

pytestmark = needs_images

# A mishap between gates 1 and 2 dooms the ranks' memory. A fault outside the job strikes at any gate.
MAY_FAIL = """
def checked_gate():
    gate()
    if os.path.exists("gates/fault") and os.environ["TOCSIN_RANK"] == "1":
        signal.signal(signal.SIGUSR2, signal.SIG_DFL), os.kill(os.getpid(), signal.SIGUSR2)
    mpi.MPI_Barrier(WORLD)
checked_gate()
is_doomed = from_rank_0(os.path.exists("gates/mishap"))
{work}
checked_gate()
while is_doomed:
    {doom}
log("end")
"""
ABORT = 'os.abort() if os.environ["TOCSIN_RANK"] == "1" else time.sleep(1)'


def versions_tried(job):
    return [version for version, _ in itertools.groupby(event["version"] for event in job.events("rollback") if event["node"] == 0)]


def save_twice(job, mishap):
    if mishap:
        (job.folder / "gates/mishap").touch()
    open_gate(job, 1)
    checkpoint_at(job, 2)
    checkpoint(job)
    (job.folder / "gates/mishap").unlink(missing_ok=True)


def resume(job, start_again):
    job.launchers.clear()
    (job.folder / "events.jsonl").unlink()
    start_again()
    return job.wait_for_output(r"resuming from checkpoint (\d+)")


def test_a_job_goes_back_with_its_files_to_before_a_noted_signal(job):
    start(job, NOTES_SIGNAL, *ON_DISK)
    save_a_noted_signal(job)
    job.wait_for_output("^at gate 3", count=2)
    assert versions_tried(job) == [5, 1] and "so the job tries checkpoint 1" in job.stderr
    # The job may take a checkpoint by itself, for the demands that the lost ones had answered.
    assert kill_rank(job, 0)["version"] in (1, 2)
    checkpoint(job)
    assert kill_rank(job, 0)["version"] in (2, 3)
    open_gate(job, 3)
    assert job.wait() == 0 and log_of(job) == ["one", "two"] and not matching(job.folder, "tocsin-kept-*")


@pytest.mark.parametrize("obstacle", ["edited result", "damaged checkpoint"])
def test_it_gives_up_nothing_if_it_cannot_go_back(job, obstacle):
    start_again = start(job, NOTES_SIGNAL.replace('gate(), log("one")', 'log("zero"), gate(), log("one")').replace(', log("two")', ""), *ON_DISK)
    os.kill(pid_of(job, 1), signal.SIGUSR2)
    open_gate(job, 1)
    checkpoint_at(job, 2)
    if obstacle == "edited result":
        (job.folder / "log").write_text("zero\nONE\n")
    else:
        for part in matching(job.folder, "saved/version-1.*/*-[01]"):
            os.truncate(part, 100)
    left = log_of(job)
    open_gate(job, 2)
    assert job.wait() == 128 + signal.SIGUSR2 and "could not go back to checkpoint 1" in job.stderr
    assert log_of(job) == left
    (job.folder / "gates/2").unlink()
    assert resume(job, start_again) == ["2"]
    checkpoint(job, "--stop")
    assert job.wait() == 85


def test_nor_does_it_go_back_over_an_edit_of_an_output_that_was_closed(job):
    def shell(command):
        return f"os.environ['TOCSIN_RANK'] == '0' and os.system('{command}')"

    start(job, NOTES_SIGNAL.replace('gate(), log("one")', f"{shell('echo zero >table')}, gate(), {shell('echo one >>table')}"), *ON_DISK)
    os.kill(pid_of(job, 1), signal.SIGUSR2)
    open_gate(job, 1)
    checkpoint_at(job, 2)
    (job.folder / "table").write_text("ZERO\none\n")
    open_gate(job, 2), open_gate(job, 3)
    assert job.wait() == 128 + signal.SIGUSR2 and "table has been changed" in job.stderr


@pytest.mark.parametrize("doom, flags", [(ABORT, []), ("pass", ["--hang-timeout", "2s"])], ids=["crash", "hang"])
def test_a_job_that_has_changed_no_file_tries_each_older_checkpoint(job, doom, flags):
    start(job, MAY_FAIL.format(work="", doom=doom), *ON_DISK, *flags)
    save_twice(job, mishap=True)
    open_gate(job, 2)
    assert job.wait() == 0 and versions_tried(job)[-3:] == [3, 2, 1] and log_of(job) == ["end"]


def test_so_does_one_that_has_resumed_from_a_doomed_checkpoint(job):
    start_again = start(job, MAY_FAIL.format(work="", doom=ABORT), *ON_DISK)
    save_twice(job, mishap=True)
    checkpoint(job, "--stop")
    assert job.wait() == 85
    open_gate(job, 2)
    assert resume(job, start_again) == ["4"]
    assert job.wait() == 0 and versions_tried(job)[-1] == 1 and log_of(job) == ["end"]


@pytest.mark.parametrize("work", ["", 'log("result")'], ids=["no file", "a result"])
def test_a_fault_outside_the_job_costs_no_result_and_no_checkpoint(job, work):
    start_again = start(job, MAY_FAIL.format(work=work, doom=ABORT), *ON_DISK)
    save_twice(job, mishap=False)
    (job.folder / "gates/fault").touch()
    open_gate(job, 2)
    assert job.wait() == 128 + signal.SIGUSR2 and versions_tried(job) == [3, 2, 1]
    assert not work or (log_of(job) == ["result"] and "that would undo its changes to" in job.stderr)
    (job.folder / "gates/fault").unlink()
    assert resume(job, start_again) == ["3"]
    assert job.wait() == 0 and log_of(job) == ["result"] * bool(work) + ["end"]


def test_the_user_can_go_back_where_the_job_would_not(job):
    start_again = start(job, MAY_FAIL.format(work='log("result")', doom=ABORT), *ON_DISK)
    save_twice(job, mishap=True)
    open_gate(job, 2)
    assert job.wait() == 128 + signal.SIGABRT and "`tocsin rewind`" in job.stderr
    rewind_fully(job)
    assert start_again().wait() == 0 and log_of(job) == ["result", "end"]


@pytest.mark.parametrize("flags", [[], ON_DISK], ids=["memory", "folder"])
def test_one_kill_of_ranks_that_spin_restores_the_newest_checkpoint(job, flags):
    """They might as well be computing (promise 12)."""
    start_again = start(job, MAY_HANG.format(step="time.sleep(0.001)"), *flags)
    save_a_hang(job)
    assert kill_rank(job, 0)["version"] == 5
    if not flags:
        return
    checkpoint(job, "--stop")
    assert job.wait() == 85
    rewind_fully(job)
    assert start_again().wait() == 0 and log_of(job) == ["well"]
