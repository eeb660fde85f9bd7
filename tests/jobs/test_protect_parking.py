"""Every rank is parked before any is saved, a dying one is never saved, and a healthy one cannot tell."""

import os

from harness import program
from protecting import finish, kill_rank, needs_images, tocsin

pytestmark = needs_images

PARKING = program("parking")
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]


def checkpoint(job):
    assert tocsin(job, "checkpoint").returncode == 0


def test_a_host_is_not_saved_while_another_still_writes(job):
    (job.folder / "counters").write_bytes(bytes(4096))
    job.start(PARKING, "late_writer", ranks=2, nodes=2, flags=ON_DEMAND)
    job.wait_for_output("^ready")
    (job.folder / "asked").touch()
    checkpoint(job)
    kill_rank(job, 0)
    finish(job, 2)


def test_ranks_that_poll_for_a_file_do_not_starve_its_writer(job):
    job.start(PARKING, "polling", ranks=96, flags=ON_DEMAND)
    assert job.wait() == 0


def test_links_that_wait_for_computing_ranks_do_not_prevent_a_checkpoint(job):
    # Without these capabilities, the limit applies to descriptors in flight too.
    unprivileged = ["setpriv", "--bounding-set=-sys_admin,-sys_resource"] if os.geteuid() == 0 else []
    job.start(PARKING, "late_half", ranks=64, flags=ON_DEMAND, under=[*unprivileged, "prlimit", "--nofile=2048"])
    job.wait_for_output("^ready", count=32)
    checkpoint(job)
    finish(job, 64)
