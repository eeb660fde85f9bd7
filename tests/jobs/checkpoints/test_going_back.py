"""Once a job has gone back past a lost version, no later restore and no status names that version."""

import os
import signal

import pytest
from harness import processes, program
from recovering import confirmed

LOST = 4, 5, 6


def save(job, version, state):
    (job.folder / f"save.{version}").touch()
    job.wait_until(lambda: version in confirmed(job, state), f"version {version} to be {state}")


def await_restore(job, count):
    return job.wait_until(lambda: job.records("restored")[count - 1:], "a restore")[0]


@pytest.mark.parametrize("older", [1, -1], ids=["to an older version", "to the start"])
def test_each_restore_after_it_gives_the_same_version(job, older):
    saved = job.folder / "saved"
    job.start_nodes(program("restores_in_two_steps"), ranks=7, nodes=7)
    await_restore(job, 1)
    save(job, 1, "on_disk")
    if older == 1:
        saved.chmod(0o500)
        save(job, 2, "failed")
    else:
        for part in list(saved.glob("version-1.*/part-*"))[1:]:
            part.unlink()
    processes.send(job.node_pids(*LOST), signal.SIGSTOP)
    saved.chmod(0o700)
    job.kill_nodes(*LOST)
    restored = await_restore(job, 2)
    assert (restored["first"], restored["second"], restored["on_disk"]) == (older, older, older)

    saved.chmod(0o500)
    save(job, 3, "failed")
    os.kill(next(event["pid"] for event in job.events("start") if event["node"] == 1), signal.SIGKILL)
    restored = await_restore(job, 3)
    assert (restored["first"], restored["second"], restored["on_disk"]) == (3, 3, older)
    saved.chmod(0o700)
    (job.folder / "stop").touch()
    assert job.wait_for_exit(job.launchers[0]) == 0
