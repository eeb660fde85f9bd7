"""After a rollback one host may run two nodes' ranks, which it then links by connecting to itself."""

import re

from protecting import ORDINARY, PROTECT, await_checkpoint, finish, kill_nodes, needs_images

pytestmark = needs_images


def start(job, network, *flags):
    job.start_nodes(ORDINARY, "open_files", ranks=4, nodes=4, network=network, flags=[*PROTECT, *flags])
    await_checkpoint(job)


def test_a_host_need_not_reach_the_address_that_it_is_listed_under(job, new_network):
    network = new_network(4)
    network.put_behind_nat()
    start(job, network)
    kill_nodes(job, 1)
    await_checkpoint(job)
    finish(job, 4)


def test_a_host_that_cannot_connect_to_itself_leaves_the_job(job, new_network):
    network = new_network(4)
    start(job, network, "--outage-timeout", "12s")
    network.filter_input(0, "iifname lo drop")
    kill_nodes(job, 1)
    job.wait_until(lambda: "could not connect to its own port" in job.stderr, "node 0 to give up")
    assert re.search(r"waited \d+ s for a connection to its own port", job.stderr)
    job.wait_until(lambda: any(event["attempt"] > 1 for event in job.events("rollback")), "another rollback")
    await_checkpoint(job)
    (job.folder / "stop").touch()
    assert [job.wait_for_exit(job.launchers[node]) for node in (2, 3)] == [0, 0]
