"""A protected job goes on without the hosts whose ports are bad."""

from harness import tool
from protecting import ORDINARY, await_checkpoint, check_files, needs_images

pytestmark = needs_images

FLAGS = ["--protect", "--pause-tolerance", "1s"]


def evictions(job):
    return {event["subject"]: event["cause"] for event in job.events("eviction")}


def finish_without(job, ranks, nodes):
    job.wait_until(lambda: len(evictions(job)) >= len(nodes) or job.launchers[0].poll() is not None, "the evictions")
    (job.folder / "stop").touch()
    assert job.wait_for_exit(job.launchers[0]) == 0 and sorted(evictions(job)) == nodes
    check_files(job, ranks, job.records("finished")[-1]["steps"])


def test_the_path_between_two_nodes_of_a_host_does_not_clear_its_port(job, new_network):
    network = new_network(4)
    job.start_nodes(ORDINARY, "files", network=network, ranks=8, nodes=4, flags=[*FLAGS, "--checkpoint-every", "1s", "--local-nodes", 2])
    await_checkpoint(job)
    network.drop_matching("ip protocol tcp", node=2)
    finish_without(job, 8, [4, 5])
    assert all("port" in cause for cause in evictions(job).values())


def test_the_hosts_with_all_copies_in_memory_go_if_the_shared_disk_has_the_checkpoint(job, new_network):
    network = new_network(9)
    job.start_nodes(ORDINARY, "files", network=network, ranks=9, nodes=9, flags=[*FLAGS, "--checkpoint-every", "1h", "--checkpoint-dir", "saved"])
    job.wait_until(lambda: job.events("start"), "the job to start")
    order = job.launch(*network.enter(0), tool("tocsin"), "checkpoint", "--hosts", job.hosts[0], "--key-file", "key")
    assert job.wait_for_exit(order) == 0
    for node in (1, 4, 7):
        network.drop_matching("ip protocol tcp", node=node)
    finish_without(job, 9, [1, 4, 7])
