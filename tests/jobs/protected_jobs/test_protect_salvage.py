"""Nodes that exit for want of a majority first write what they hold of the newest checkpoint."""

import re

import pytest
from harness import FENCED_STATUS
from harness.disks import LoopDisk
from protecting import ORDINARY, check_files, finish, needs_images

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
