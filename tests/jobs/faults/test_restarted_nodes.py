"""A node that a service manager starts again does not pass for its dead incarnation."""

import pytest
from harness import Load


@pytest.mark.parametrize("lost", [[0], [0, 1]])
def test_a_node_that_lost_power_is_evicted_though_its_command_runs_again(job, new_network, lost):
    network = new_network(5)
    load = Load(job, network, flags=["--stall-timeout", "never"])
    load.power_off(*lost)
    for node in lost:
        job.wait_for_exit(job.launchers[node])
    running = {node: job.start_node(node) for node in lost}
    network.discard_connections(*lost)
    network.heal()

    def restart_until_evicted():
        running.update({node: job.start_node(node) for node in lost if running[node].poll() is not None})
        return load.evicted() == lost

    job.wait_until(restart_until_evicted, "the eviction", limit=30)
    for launcher in running.values():
        job.wait_for_exit(launcher)  # It is told that the job is running without it.
    load.finish(lost=lost)
