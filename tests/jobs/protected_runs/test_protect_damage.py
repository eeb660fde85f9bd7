"""A protected job whose checkpoint is damaged in memory beyond repair goes back to the one on disk (promise 12)."""

import contextlib
import os
import re

import pytest
from protecting import ORDINARY, check_files, finish, kill_rank, needs_images, tocsin

pytestmark = needs_images


def damage_buffers(agent):
    for entry in os.scandir(f"/proc/{agent}/fd"):
        with contextlib.suppress(FileNotFoundError):
            if "memfd:tocsin-checkpoint" not in os.readlink(entry) or entry.stat().st_size < 100_000:
                continue
            os.chmod(entry, 0o600)
            with open(entry, "r+b", buffering=0) as buffer:
                buffer.seek(50_000)
                buffer.write(os.urandom(8))


@pytest.mark.parametrize("nodes", [1, 5])
def test_all_nodes_turn_to_the_disk_each_time(job, nodes):
    job.start(ORDINARY, "files", ranks=10, nodes=nodes,
              flags=["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved"])
    job.wait_until(lambda: (job.folder / "count").exists(), "a step")
    for rank in 3, 8:
        command = tocsin(job, "checkpoint")
        assert command.returncode == 0
        newest = int(re.search(r"Checkpoint (\d+) is on disk", command.stdout)[1])
        job.wait_until(lambda: any(event["state"] == "on_disk" and event["version"] == newest
                                   for event in job.events("checkpoint")), "the disk")
        for node in range(nodes):
            damage_buffers(job.agent_pid(node))
        assert kill_rank(job, rank)["version"] == newest
    check_files(job, 10, finish(job, 10))
    assert any(event["state"] == "bad_copy" for event in job.events("checkpoint"))
