"""A machine that joins a protected job is a spare, and takes over ranks that share a host."""

import json

import pytest
from harness import tool
from joining import Hosts, await_newcomer, await_ranks_on
from protecting import (
    ORDINARY,
    PROTECT,
    await_checkpoint,
    await_fresh_checkpoint,
    check_files,
    finish,
    needs_images,
    tocsin,
)

pytestmark = needs_images


@pytest.mark.parametrize("storage", [[], ["--checkpoint-dir", "saved"]], ids=["memory", "disk"])
def test_every_host_is_replaced_in_turn(job, storage):
    hosts = Hosts(job.start_nodes(ORDINARY, "files", ranks=6, nodes=3, flags=[*PROTECT, *storage]))
    await_checkpoint(job)
    for host in range(3):
        hosts.lose(host)
        await_fresh_checkpoint(job)
        assert hosts.bring_back(host) == 3 + host
        await_ranks_on(job, hosts.nodes)
    assert job.stderr.count("and no work is lost") == 3
    assert json.loads(tocsin(job, "status", "--json").stdout)
    del job.launchers[:3]
    check_files(job, 6, finish(job, 6))
    assert [launcher.returncode for launcher in job.launchers] == [0, 0, 0]
    assert not list(job.folder.glob(".tocsin*"))


def test_a_host_that_is_back_before_its_eviction_gets_a_new_seat(job):
    hosts = Hosts(job.start_nodes(ORDINARY, "files", ranks=3, nodes=3, flags=PROTECT))
    await_checkpoint(job)
    job.kill_nodes(2)
    assert hosts.bring_back(2) == 3
    await_ranks_on(job, [0, 1, 3])
    check_files(job, 3, finish(job, 3))


def test_a_machine_that_was_never_listed_is_a_spare_until_a_drain(job):
    job.start_nodes(ORDINARY, "files", ranks=4, nodes=2, flags=PROTECT)
    await_checkpoint(job)
    words = job.launchers[0].args[3:]  # Those after --node-index.
    assert await_newcomer(job, lambda: job.launch(tool("mpiexec"), "--join", *words)) == 2
    await_fresh_checkpoint(job)
    assert not job.events("rollback")
    assert tocsin(job, "drain", job.hosts[1]).returncode == 0
    await_ranks_on(job, [0, 2])
    check_files(job, 4, finish(job, 4))
