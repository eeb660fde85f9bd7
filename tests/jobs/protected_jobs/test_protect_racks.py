"""Hosts that fail together: neighbours in the host list, and named racks (promise 26)."""

import re

from harness import program
from joining import Hosts
from protecting import await_rollback, needs_images, tocsin
from storing import ON_DEMAND, checkpoint

pytestmark = needs_images


def start(job, racks, flags=(), mebibytes=5):
    """`racks` has each host's, or None. Each rank holds enough for its checkpoints to have parity, and not copies."""
    job.plan(program("fills_memory"), job.folder, mebibytes, ranks=len(racks), nodes=len(racks), racks=racks, flags=[*ON_DEMAND, *flags])
    for node in range(len(racks)):
        job.start_node(node)
    job.wait_for_output("^holding")
    return Hosts(job)


def reboot(job, hosts, host):
    checkpoint(job)
    await_rollback(job, lambda: hosts.lose(host))
    await_rollback(job, lambda: hosts.bring_back(host))


def survive_loss_of(job, lost):
    """The job goes back to its newest checkpoint, and the program finds every word of its memory right."""
    newest = int(re.search(r"Checkpoint (\d+) is in memory", tocsin(job, "checkpoint").stdout)[1])
    job.freeze_nodes(*lost)
    assert await_rollback(job, lambda: job.kill_nodes(*lost))["version"] == newest
    (job.folder / "stop").touch()
    job.wait()
    assert {launcher.returncode for launcher in job.launchers if launcher.returncode >= 0} == {0}


def test_a_fifth_of_the_host_list_may_be_lost_after_hosts_have_come_back(job):
    hosts = start(job, [None] * 20)
    for host in (1, 10):
        reboot(job, hosts, host)
    checkpoint(job)
    assert "can lose any 2 hosts, or 4 in a row of the host list\n" in tocsin(job, "status").stdout
    survive_loss_of(job, [0, 1, 2, 3])
