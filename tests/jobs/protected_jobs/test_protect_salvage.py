"""Nodes that exit for want of a majority first write what they hold of the newest checkpoint."""

import re
import shutil
import signal
import subprocess

import pytest
from harness import FENCED_STATUS, processes, tool
from harness.disks import LoopDisk
from protecting import ORDINARY, check_files, finish, needs_images
from storing import ON_DEMAND, begin_checkpoint, checkpoint, thread_held

pytestmark = needs_images


def newest(job, state):
    return max((event["version"] for event in job.events("checkpoint") if event["state"] == state), default=0)


@pytest.fixture
def disk(job):
    with LoopDisk(job.folder / "disk") as mounted:
        if not mounted.is_mounted:
            pytest.skip("a loop mount needs root")
        yield mounted


def start(job, disk, network, nodes):
    job.start_nodes(ORDINARY, "files", ranks=nodes, nodes=nodes, network=network,
                    flags=["--protect", "--checkpoint-every", "200ms", "--checkpoint-dir", disk.path / "saved",
                           "--outage-timeout", "6s"])


def let_the_disk_fall_behind(job, disk):
    """Twenty times the length of a flush passes before the next."""
    job.wait_until(lambda: newest(job, "on_disk"), "a flush")
    disk.freeze()
    frozen_at = newest(job, "in_memory")
    job.wait_until(lambda: newest(job, "in_memory") > frozen_at + 10, "a slow flush")
    disk.thaw()
    thawed_at = newest(job, "in_memory")
    job.wait_until(lambda: newest(job, "saved") > thawed_at + 1, "a later checkpoint")


@pytest.mark.parametrize("nodes, sides", [(2, [[0], [1]]), (3, [[0], [1], [2]])], ids=["one of two is left", "all are apart"])
def test_a_job_without_a_majority_resumes_from_its_newest_checkpoint(job, new_network, disk, nodes, sides):
    network = new_network(nodes)
    start(job, disk, network, nodes)
    let_the_disk_fall_behind(job, disk)
    confirmed = newest(job, "saved") - 1  # The last may not be known to all.
    if nodes == 2:
        job.freeze_nodes(0)  # Or it would evict the other, and flush.
    network.partition(*sides)
    if nodes == 2:
        job.kill_nodes(0)
    assert job.wait_for_exit(job.launchers[1]) == FENCED_STATUS
    job.wait()

    network.heal()
    job.launchers.clear()
    start(job, disk, network, nodes)
    job.wait_for_output("resuming from")
    assert int(re.search(r"resuming from checkpoint (\d+)", job.stderr)[1]) >= confirmed
    check_files(job, nodes, finish(job, nodes))


def test_a_minority_adds_nothing_to_the_folder_of_a_job_that_has_finished_without_it(job, new_network, disk):
    network = new_network(3)
    start(job, disk, network, 3)
    let_the_disk_fall_behind(job, disk)
    network.partition([0, 1], [2])
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    check_files(job, 3, finish(job, 3))
    assert job.launchers[2].returncode == FENCED_STATUS and not list(disk.path.glob("saved/version-*"))


def start_three(job, folder):
    job.launchers.clear()
    for node in range(3):
        job.start_node(node, flags=["--checkpoint-dir", folder.replace("%", str(node))])


def salvage_on_node_0(job, folder, version):
    """The other two nodes are lost once that version is confirmed in memory. Their disks have yet to take it."""
    job.plan(ORDINARY, "files", ranks=3, nodes=3, flags=[*ON_DEMAND, "--outage-timeout", "6s"])
    start_three(job, folder)
    job.wait_until(lambda: len(list(job.folder.glob("saved*/.tocsin-start.*/node-*"))) == 3, "the record of the start")
    for _ in range(version - 1):
        checkpoint(job)
    others = job.node_pids(1, 2)
    with thread_held(job.agent_pid(1), "checkpoint-disk"), thread_held(job.agent_pid(2), "checkpoint-disk"):
        command = begin_checkpoint(job)
        job.wait_until(lambda: newest(job, "in_memory") == version, "the confirmation")
        processes.send(others, signal.SIGSTOP)
    job.kill_nodes(1, 2)
    command.kill()
    assert job.wait() == FENCED_STATUS and newest(job, "on_disk") == version - 1


@pytest.mark.parametrize("folder", ["saved", "saved.%"])
def test_a_checkpoint_is_salvaged_before_the_first_flush(job, folder):
    salvage_on_node_0(job, folder, 1)
    start_three(job, folder)
    job.wait_for_output("resuming from checkpoint 1 ")
    check_files(job, 3, finish(job, 3))
    assert not list(job.folder.glob("saved*/.tocsin-start.*"))


def test_such_a_checkpoint_is_not_passed_off_as_the_newest_without_the_other_disks(job):
    salvage_on_node_0(job, "saved.%", 1)
    shutil.rmtree(job.folder / "saved.1")
    start_three(job, "saved.%")
    assert job.wait() == 1 and "only 2 of that run's 3 nodes" in job.stderr
    for record in job.folder.glob("saved.*/.tocsin-start.*/written-*"):  # As the message advises.
        record.unlink()
    start_three(job, "saved.%")
    job.wait_for_output("resuming from checkpoint 1 ")
    check_files(job, 3, finish(job, 3))


def test_a_rewind_gives_up_only_the_salvaged_checkpoint(job):
    salvage_on_node_0(job, "saved", 2)
    assert "from checkpoint 1, in place of 2" in subprocess.check_output([tool("tocsin"), "rewind", "saved"], cwd=job.folder, text=True)
    start_three(job, "saved")
    job.wait_for_output("resuming from checkpoint 1 ")
    check_files(job, 3, finish(job, 3))
