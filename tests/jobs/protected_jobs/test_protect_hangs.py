"""A protected job that hangs says so, and keeps the last checkpoint from before."""

import signal
import subprocess

import pytest
from harness import program, tool
from harness.disks import LoopDisk
from protecting import PROTECT, await_checkpoint, await_fresh_checkpoint, needs_images, tocsin

pytestmark = needs_images

HANGS = program("stops_progressing")


def test_a_deadlock_is_saved_neither_on_demand_nor_at_sigterm(new_job):
    def start(job):
        flags = ["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved", "--progress-warning", "2s"]
        return job.start(HANGS, "deadlock", ranks=2, nodes=2, flags=flags)

    first = start(new_job())
    assert "Checkpoint 1 is on disk" in tocsin(first, "checkpoint").stdout
    (first.folder / "hang").touch()
    first.wait_for_output("looks like a deadlock")
    command = tocsin(first, "checkpoint")
    assert command.returncode == 1 and "all its ranks wait in MPI" in command.stderr
    first.launchers[0].send_signal(signal.SIGTERM)
    assert first.wait() == 1 and "could not be saved: all its ranks wait in MPI" in first.stderr

    (first.folder / "hang").rename(first.folder / "stop")
    second = new_job()
    second.folder = first.folder
    assert start(second).wait() == 0 and "resuming from checkpoint 1 " in second.stderr


def rewind(job):
    return subprocess.run([tool("tocsin"), "rewind", "saved"], cwd=job.folder, capture_output=True, text=True)


def start_in(folder, job, mode, *flags):
    job.folder = folder or job.folder
    return job.start(HANGS, mode, ranks=2, nodes=2, flags=["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved", *flags])


def save(job, times=1):
    for _ in range(times):
        assert "is on disk" in tocsin(job, "checkpoint").stdout


@pytest.mark.parametrize("mode", ["polls", "polls-alone"])
def test_a_checkpoint_from_before_a_polling_hang_outlasts_later_ones_and_a_resume(new_job, mode):
    """In `polls-alone`, the other rank goes on with collectives of its own."""
    first = start_in(None, new_job(), mode)
    save(first, 3)
    (first.folder / "hang").touch()
    first.wait_for_output("polling")
    save(first, 5)
    assert tocsin(first, "checkpoint", "--stop").returncode == 0 and first.wait() == 85

    second = start_in(first.folder, new_job(), mode)
    second.wait_for_output("resuming from checkpoint 9 ")
    save(second, 3)
    assert tocsin(second, "checkpoint", "--stop").returncode == 0 and second.wait() == 85
    kept = sorted(int(path.name.split(".")[0].removeprefix("version-")) for path in first.folder.glob("saved/version-*"))
    assert kept[0] <= 3 and len(kept) <= 4

    for label in kept:
        assert label <= 3 or rewind(first).returncode == 0
    (first.folder / "hang").rename(first.folder / "stop")
    assert start_in(first.folder, new_job(), mode).wait() == 0
    assert not (first.folder / "complaint").exists()


def test_rewind_refuses_a_running_job_and_the_only_checkpoint(job):
    assert "there is no folder saved" in rewind(job).stderr
    save(start_in(None, job, "polls"))
    assert "held by a job that is running" in rewind(job).stderr
    job.launchers[0].send_signal(signal.SIGINT)
    job.wait()
    refusal = rewind(job)
    assert refusal.returncode == 1 and "no checkpoint older than 1" in refusal.stderr


def test_periodic_checkpoints_stop_at_a_deadlock_and_do_not_hide_it(job):
    job.start(HANGS, "deadlock", ranks=2, nodes=2, flags=[*PROTECT, "--progress-warning", "3s"])
    await_checkpoint(job)
    (job.folder / "hang").touch()
    job.wait_for_output("looks like a deadlock")
    job.wait_for_output("any rank to get on")
    warned = min(event["time_ns"] for event in job.events("wait") if "deadlock" in str(event))
    assert all(event["parked_ns"] < warned for event in job.events("checkpoint") if event["state"] == "saved")


def test_checkpoints_do_not_hide_a_rank_that_stays_outside_mpi(job):
    (job.folder / "hang").touch()
    job.start(HANGS, "outside", ranks=2, nodes=2, flags=[*PROTECT, "--progress-warning", "5s"])
    job.wait_for_output("rank 1 .* outside MPI")
    await_fresh_checkpoint(job)


def test_a_thread_that_computes_beside_one_that_sleeps_in_mpi_is_saved(job):
    job.start(HANGS, "listens", ranks=2, nodes=2, flags=PROTECT)
    for _ in range(3):
        await_fresh_checkpoint(job)
    (job.folder / "stop").touch()
    assert job.wait() == 0


def test_a_job_that_has_to_end_first_writes_its_newest_checkpoint(job):
    """Twenty times the length of a flush passes before the next, so the disk falls behind."""
    def newest(state):
        return max((event["version"] for event in job.events("checkpoint") if event["state"] == state), default=0)

    with LoopDisk(job.folder / "disk") as disk:
        if not disk.is_mounted:
            pytest.skip("a loop mount needs root")
        job.start(HANGS, "aborts", ranks=2, nodes=2, flags=[*PROTECT, "--checkpoint-dir", disk.path / "saved"])
        job.wait_until(lambda: newest("on_disk"), "a flush")
        disk.freeze()
        frozen_at = newest("in_memory")
        job.wait_until(lambda: newest("in_memory") > frozen_at + 10, "a slow flush")
        disk.thaw()
        confirmed = newest("in_memory")
        (job.folder / "hang").touch()
        assert job.wait() == 3 and newest("on_disk") >= confirmed
