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


class Refused(Exception):
    pass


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


# Known issue (refuses): One bad bit in each of three files of a parity group loses a stored checkpoint, even in different blocks.
# The refusal names an older one that is whole.
@pytest.mark.xfail(raises=Refused, strict=True, reason="a known issue: parity mends whole shards, and not single blocks")
def test_three_parts_that_are_damaged_in_different_blocks_are_mended(job):
    def start():
        job.launchers.clear()
        job.start(program("fills_memory"), job.folder, 8, ranks=5, nodes=5, flags=[*ON_DEMAND, "--checkpoint-dir", "saved"])

    start()
    job.wait_for_output("^holding")
    checkpoint(job, "--stop")
    job.wait()
    for node in range(3):
        (part,) = job.folder.glob(f"saved/version-1.*/part-{node}")
        damage(part, 1_500_000 + node * 2_500_000)
    (job.folder / "stop").touch()
    start()
    if job.wait() == 1 and "checkpoint 1 is lost" in job.stderr:
        raise Refused
    assert job.status == 0
