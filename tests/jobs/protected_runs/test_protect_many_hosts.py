"""What each host of a protected job is told does not grow with the job, and still reaches the host that needs it."""

from pathlib import Path

import pytest
from protecting import generation, kill_nodes, kill_rank, needs_images
from test_protect_own_disks import lasting_disks
from test_protect_resuming import ON_DEMAND, STEPS, needs_root
from test_protect_returning_hosts import shell, start

pytestmark = [needs_images, needs_root]

# Each host has two neighbors, so most hosts hear from any other only by a flood.
RING = [*ON_DEMAND, "--overlay-degree", 2]


def announcements(job):
    assert job.wait() == 0
    return max(event["announcements"] for event in job.events("counters"))


def test_hosts_that_share_no_folder_flood_no_more_at_the_start_of_a_larger_job(new_job):
    def count(size):
        job = new_job()
        with lasting_disks(job.folder, size) as disks:
            return announcements(start(job, disks, "0:true", flags=[*RING, "--wdir", job.folder / "own"]))

    assert count(12) < count(3) + 4


def test_several_programs_flood_no_more_in_a_larger_job(new_job):
    def count(size):
        job = new_job()
        (job.folder / "other").write_bytes(Path(STEPS).read_bytes() + b"another build")
        (job.folder / "other").chmod(0o755)
        return announcements(job.start(STEPS, "0:true", ":", "-n", size - 1, "./other", "0:true", ranks=1, nodes=size, flags=RING))

    assert count(12) < count(3) + 4


def lose(job, node):
    kill_nodes(job, node)


def exclude(job, node):
    while not any(event["node"] == node for event in job.events("exclusion")):
        job.wait_for_output("^at ", count=generation(job) + 1)
        kill_rank(job, node)


@pytest.mark.parametrize("move", [lose, exclude])
def test_a_distant_heir_learns_what_a_host_had_on_its_disk(job, move):
    """An heir may happen to be the host's neighbor, so two ranks move."""
    with lasting_disks(job.folder, 10) as disks:
        for disk in disks:
            shell(disk, "echo same > own/part")
        start(job, disks, f"@{job.folder}/a", *(f"{rank}:echo read $(cat part)" for rank in (1, 2)), flags=[*RING, "--wdir", job.folder / "own"], spares=2)
        for node in (1, 2):
            job.wait_for_output("^at ", count=generation(job) + 1)
            move(job, node)
        (job.folder / "a").touch()
        assert job.wait() == 0 and job.stdout.count("read same") == 2
        assert {event["node"] for event in job.events("start")} >= {8, 9}
