"""However a job ends, unless by SIGINT, its newest checkpoint first goes to disk (promise 22)."""

import os
import shutil
import signal
import time

import pytest
from harness import program, tool
from harness.power import PoweredDisk
from protecting import needs_images
from recovering import checkpoints, confirmed, latest_restore
from storing import thread_held


def agent_of(job, node):
    return job.wait_until(lambda: [event["pid"] for event in job.events("agent_start") if event["node"] == node], "the agent")[0]


def restored_by(job):
    return {record["version"] for record in job.records("restored")}


@pytest.mark.parametrize("how, status", [("finalize", 0), ("abort", 128 + signal.SIGINT)])
def test_a_program_may_end_right_after_it_has_saved(job, run, how, status):
    command = program("saves_and_ends"), job.folder / "saved", how
    assert job.start(*command, ranks=3, nodes=4, flags=["--spare-nodes", 1]).wait() == status
    assert restored_by(run(*command, ranks=3)) == {3}


@pytest.mark.parametrize("started", ["on one machine", "on each host", "by a launcher"])
def test_sigterm_waits_for_a_slow_last_flush(job, started):
    """A held disk makes the first flush slow, and twenty times its length passes before the next."""
    command = checkpoints(folder="saved", hold=5, last=20)
    if started == "by a launcher":
        (job.folder / "login").write_text('#!/bin/bash\nuntil [[ $1 == 127.* ]]; do shift; done\nexec sh -c "${*:2}"\n')
        (job.folder / "login").chmod(0o755)
        job.plan(ranks=2, nodes=2)
        job.launch(tool("mpiexec"), "-n", 2, "--hosts", ",".join(job.hosts), "--ssh", "./login", "--events", "events.jsonl", *command)
    else:
        (job.start if started == "on one machine" else job.start_nodes)(*command, ranks=2, nodes=2)
    latest_restore(job)
    with thread_held(agent_of(job, 1), "checkpoint-disk"):
        (job.folder / "go").touch()
        job.wait_until(lambda: 20 in confirmed(job), "the second version")
        time.sleep(1)
    job.wait_until(lambda: confirmed(job, "on_disk"), "the first flush")
    with thread_held(agent_of(job, 1), "checkpoint-disk"):
        for launcher in job.launchers:
            launcher.terminate()
        time.sleep(6)  # A signal otherwise leaves a node --pause-tolerance and 2 s.
        assert all(launcher.poll() is None for launcher in job.launchers)
    assert job.wait() == 128 + signal.SIGTERM and list(job.folder.glob("saved/version-20.*/committed"))


def test_the_last_flush_outlasts_a_frozen_node(job):
    job.start(*checkpoints(folder="saved", hold=5, last=20), ranks=3, nodes=3, flags=["--stall-timeout", "35s"])
    latest_restore(job)
    with thread_held(agent_of(job, 1), "checkpoint-disk"):
        (job.folder / "go").touch()
        job.wait_until(lambda: 20 in confirmed(job), "the second version")
        job.freeze_nodes(2)
    job.launchers[0].terminate()
    assert job.wait() == 128 + signal.SIGTERM and list(job.folder.glob("saved/version-20.*/committed"))


@needs_images
def test_a_protected_job_that_fails_amid_a_checkpoint_writes_the_newest(job):
    """The flush that the end asks for is held up until the next checkpoint has been committed."""
    job.start(program("stops_progressing"), "aborts", ranks=2, nodes=3,
              flags=["--protect", "--checkpoint-every", "300ms", "--checkpoint-dir", "saved", "--spare-nodes", 1])
    job.wait_until(lambda: confirmed(job, "on_disk"), "the first flush")
    with thread_held(agent_of(job, 1), "checkpoint-disk"):
        job.wait_until(lambda: max(confirmed(job)) > max(confirmed(job, "on_disk")) + 1, "the disk to fall behind")
        with thread_held(agent_of(job, 2), "checkpoints"):
            time.sleep(1.5)  # The next is taken, and cannot be committed.
            (job.folder / "hang").touch()
            job.wait_until(lambda: not any(os.path.exists(f"/proc/{event['pid']}") for event in job.events("start")), "the ranks to end")
            time.sleep(0.5)
        time.sleep(1)
        assert not job.events("agent_end")
    assert job.wait() == 3 and max(confirmed(job, "on_disk")) == max(confirmed(job))


def test_a_folder_that_was_just_copied_is_synced_before_its_version_is_confirmed(job, run, tmp_path):
    assert job.start(program("saves_and_ends"), tmp_path / "saved", "finalize", ranks=4, nodes=4).wait() == 0
    with PoweredDisk(tmp_path / "disk") as disk:
        disk.view.chmod(0o777)
        shutil.copytree(tmp_path / "saved", disk.view / "saved")
        assert run(program("saves_and_ends"), disk.folder / "saved", "finalize", ranks=4, nodes=4, under=disk.enter(tmp_path)).status == 0
        disk.cut_power()
        originals = sorted(tmp_path.glob("saved/version-*/part-*"))
        assert [part.stat().st_size for part in sorted(disk.view.glob("saved/version-*/part-*"))] == [part.stat().st_size for part in originals]
