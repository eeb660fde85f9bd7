"""What the tests of `mpiexec --protect` share."""

import contextlib
import fcntl
import os
import signal
import subprocess
import time

import pytest
from harness import HANG_LIMIT, SANITIZED, program, tool
from harness.processes import text_of

ORDINARY = program("ordinary")
PROTECT = ["--protect", "--checkpoint-every", "200ms"]

needs_images = pytest.mark.skipif(SANITIZED, reason="a process under a sanitizer cannot be saved")


class Gate:
    """Holds restores up. A program behind `wrapper` has a shared lock, which a restore has to take again."""

    def __init__(self, path):
        self._path = path
        path.touch()
        self.wrapper = ["sh", "-c", f'exec 9<{path}; flock --shared 9; exec "$@"', "sh"]

    @contextlib.contextmanager
    def closed(self):
        """A job that runs has the lock, so this takes one on a new file of that name. Take no checkpoint meanwhile."""
        self._path.unlink()
        with self._path.open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield


def generation(job):
    return max((event["attempt"] for event in job.events("rollback")), default=0)


def await_checkpoint(job):
    """Waits until a checkpoint that this generation has taken is confirmed, and returns its number."""
    def newest():
        events = job.events()
        rollback = max((event for event in events if event["event"] == "rollback"),
                       key=lambda event: event["attempt"], default={"time_ns": 0, "version": 0})
        return max((event["version"] for event in events
                    if event.get("state") == "saved" and event["time_ns"] > rollback["time_ns"]
                    and event["version"] > rollback["version"]), default=0)

    return job.wait_until(newest, "a checkpoint")


def await_fresh_checkpoint(job):
    """The same, for a checkpoint that is taken after this call."""
    called = time.time_ns()

    def taken_since():
        return [event["version"] for event in job.events("checkpoint")
                if event["state"] == "saved" and event["parked_ns"] > called]

    return job.wait_until(taken_since, "a fresh checkpoint")[-1]


def pid_of(job, rank):
    """The process that the newest generation has started for `rank`."""
    def newest():
        wanted = str(generation(job))
        return [event["pid"] for event in job.events("start")
                if event.get("rank") == rank and event["process"].split(".")[1] == wanted]

    return job.wait_until(newest, f"rank {rank} to start")[-1]


def await_rollback(job, fault):
    """Calls `fault`, and returns the event of the rollback that follows."""
    before = generation(job)
    fault()
    job.wait_until(lambda: generation(job) > before, "a rollback")
    return next(event for event in job.events("rollback") if event["attempt"] > before)


def kill_rank(job, rank, number=signal.SIGKILL):
    return await_rollback(job, lambda: os.kill(pid_of(job, rank), number))


def kill_nodes(job, *nodes):
    return await_rollback(job, lambda: job.kill_nodes(*nodes))


def kill_after_checkpoints(job, ranks):
    """Kills each of `ranks` in turn, and checks that no rollback goes back further than it must."""
    for rank in ranks:
        confirmed = await_checkpoint(job)
        assert kill_rank(job, rank)["version"] >= confirmed


def tocsin(job, *words):
    """Runs a command on this job, and on no other test's."""
    identity = job.wait_until(lambda: job.events("agent_start"), "the job to form")[0]["job"]
    return subprocess.run([tool("tocsin"), *map(str, words), "--job", identity, "--timeout", f"{HANG_LIMIT}s"],
                          capture_output=True, text=True, timeout=HANG_LIMIT)


def finish(job, ranks):
    """Lets `ordinary` end, and returns how many steps it took."""
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert {record["rank"] for record in job.records("passed")} == set(range(ranks))
    assert "wrong at" not in job.stdout
    finished = job.records("finished")
    return finished[-1]["steps"] if finished else 0


def check_files(job, ranks, steps):
    """The files of `ordinary files` are those of a run without faults."""
    for rank in range(ranks):
        assert text_of(job.folder / f"steps.{rank}").split() == [str(step) for step in range(steps)]
    assert int(text_of(job.folder / "count") or 0) == steps
