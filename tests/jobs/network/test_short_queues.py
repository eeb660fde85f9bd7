"""A test of a path must not cause the loss that it measures."""

import json

from harness import program
from harness.network import execute


def test_the_agents_tests_of_tcp_overflow_no_short_queue(job, new_network):
    network = new_network(2)
    job.start_nodes(program("ticker"), ranks=2, nodes=2, network=network, flags=["--pause-tolerance", "1s"])
    job.wait_for_output("^running", count=2)
    execute(*network.enter_router(), *"tc qdisc add dev port0 root tbf rate 8mbit burst 3100 limit 5000".split())

    def queue():
        return json.loads(execute(*network.enter_router(), *"tc -json -stats qdisc show dev port0".split()))[0]

    # Every 3 s each node tests the path, which brings 20 kB through that queue.
    job.wait_until(lambda: queue()["bytes"] > 40_000, "a few tests")
    assert queue()["drops"] == 0
    (job.folder / "stop").touch()
    assert job.wait() == 0
