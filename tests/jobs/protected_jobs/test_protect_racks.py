"""Hosts that fail together: neighbours in the host list, and named racks (promise 26)."""

import re

import pytest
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


def survive_loss_of(job, lost, status=""):
    """The job goes back to its newest checkpoint, and the program finds every word of its memory right."""
    newest = int(re.search(r"Checkpoint (\d+) is in memory", tocsin(job, "checkpoint").stdout)[1])
    assert status in tocsin(job, "status").stdout
    job.freeze_nodes(*lost)
    assert await_rollback(job, lambda: job.kill_nodes(*lost))["version"] == newest
    (job.folder / "stop").touch()
    job.wait()
    assert {launcher.returncode for launcher in job.launchers if launcher.returncode >= 0} == {0}


def test_a_fifth_of_the_host_list_may_be_lost_after_hosts_have_come_back(job):
    hosts = start(job, [None] * 20)
    for host in (1, 10):
        reboot(job, hosts, host)
    survive_loss_of(job, [0, 1, 2, 3], status="can lose any 2 hosts, or 4 in a row of the host list\n")


@pytest.mark.parametrize("racks", ["aaaabbbbcccc", "abcabcabcabc", "aaaaabbbbbcc", "aaabbbb"], ids=str)
def test_a_named_rack_may_be_lost(job, racks):
    start(job, list(racks))
    survive_loss_of(job, [host for host, rack in enumerate(racks) if rack == "a"])
    assert not job.events("rack_warning")


def test_so_it_may_after_hosts_have_come_back(job):
    hosts = start(job, list("aaaabbbbcccc"))
    for host in (1, 6):
        reboot(job, hosts, host)
    survive_loss_of(job, [0, 1, 2, 3])


def test_a_job_without_room_for_that_says_so_at_its_first_checkpoint(job):
    start(job, list("aaaaaabbbbbb"), ["--checkpoint-memory", "70M", "--checkpoint-spill", "none"], mebibytes=16)
    checkpoint(job)
    job.wait_for_output("checkpoint 1 would not survive the loss of a rack")
    survive_loss_of(job, [0, 1])
    assert job.stderr.count("would not survive") == 1
