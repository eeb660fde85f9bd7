"""A protected job whose checkpoint is damaged in memory beyond repair goes back to the one on disk (promise 12)."""

import contextlib
import os
import re
import subprocess

import pytest
from harness import program, tool
from protecting import ORDINARY, check_files, finish, kill_rank, needs_images, tocsin
from storing import ON_DEMAND, checkpoint, damage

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


@pytest.mark.parametrize("cure, version", [("rewind", 1), ("repair", 2)])
def test_a_resume_that_is_refused_for_damage_names_the_whole_checkpoint_and_gives_up_neither(job, cure, version):
    def start():
        job.launchers.clear()
        job.start(ORDINARY, "files", ranks=3, nodes=3, flags=[*ON_DEMAND, "--checkpoint-dir", "saved"])

    start()
    checkpoint(job)
    checkpoint(job, "--stop")
    job.wait()
    parts = {part: part.read_bytes() for part in job.folder.glob("saved/version-2.*/part-*")}
    for part, whole in parts.items():
        part.write_bytes(whole[:len(whole) // 4])
    start()
    assert job.wait() == 1
    assert re.search(r"checkpoint 2 is lost.*\n *Checkpoint 1 is whole.*`tocsin rewind \S*saved`", job.stderr)

    if cure == "rewind":
        assert "from checkpoint 1," in subprocess.check_output([tool("tocsin"), "rewind", "saved"], cwd=job.folder, text=True)
    else:
        for part, whole in parts.items():
            part.write_bytes(whole)
    start()
    job.wait_for_output(f"resuming from checkpoint {version} ")
    check_files(job, 3, finish(job, 3))


# Each list has the places of the damage in one node's part, in MB, or is None if the part is gone. The last 5 MB are parity.
@pytest.mark.parametrize("places, is_mended", [
    ([[1.5], [4], [6.5]], True),
    ([[1.5, -0.5], [4, -1.5], [6.5, -2.5], [1.5, -3.5], [5.3, -4.5]], True),
    ([None, [1.5], [4], [6.5]], True),
    ([[offset / 8 for offset in range(20, 100)]] * 5, False),
], ids=["three", "all", "three and a missing one", "the same blocks"])
def test_parts_that_are_damaged_in_different_blocks_are_mended(job, places, is_mended):
    def start():
        job.launchers.clear()
        job.start(program("fills_memory"), job.folder, 8, ranks=5, nodes=5, flags=[*ON_DEMAND, "--checkpoint-dir", "saved"])

    start()
    job.wait_for_output("^holding")
    checkpoint(job, "--stop")
    job.wait()
    for node, offsets in enumerate(places):
        (part,) = job.folder.glob(f"saved/version-1.*/part-{node}")
        for offset in offsets or []:
            damage(part, int(offset * 1_000_000) % part.stat().st_size)
        if offsets is None:
            part.unlink()
    (job.folder / "stop").touch()
    start()
    if is_mended:
        assert job.wait() == 0 and len(job.records("passed")) == 5
    else:
        assert job.wait() == 1 and "checkpoint 1 is lost" in job.stderr
