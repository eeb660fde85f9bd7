"""The hosts of a protected job do not all hear at once that they may start their ranks."""

import pytest
from harness import program
from protecting import needs_images

pytestmark = needs_images


@pytest.mark.parametrize("act, children", [("send", 0), ("spawn", 3)])
def test_a_rank_reaches_a_host_that_has_yet_to_start_its_own(job, new_network, act, children):
    network = new_network(3)
    # Node 0 decides, so only its word is late.
    network.delay(400, only=f"from {network.addresses[0]} to {network.addresses[2]} ipproto udp")
    job.start_nodes(program("head_start"), act, ranks=3, nodes=3, network=network, flags=["--protect"])
    assert job.wait() == 0
    assert (len(job.records("passed")), len(job.records("child"))) == (3, children)
    assert not job.events("rollback")
