"""A broken link is mended while its ranks are outside MPI, and mending it takes no more descriptors."""

import signal

import pytest
from harness import SANITIZED, processes, program

TCP = ["--transport", "tcp"]


@pytest.mark.parametrize("fault, flags", [
    ("corruption", TCP), ("black hole", TCP), ("corruption", ["--transport", "libfabric"]),
    pytest.param("corruption", [*TCP, "--protect", "--checkpoint-every", "1000s"],
                 marks=pytest.mark.skipif(SANITIZED, reason="a process under a sanitizer cannot be saved"))])
def test_a_completed_send_arrives_though_its_sender_makes_no_further_call(job, new_network, monkeypatch, fault, flags):
    monkeypatch.setenv("FI_PROVIDER", "tcp")
    network = new_network(2)
    job.start_nodes(program("broken_links"), "sender_leaves_mpi", ranks=2, nodes=2, network=network, flags=flags)
    job.wait_for_output("^running", count=2)
    network.corrupt("meta length > 1400") if fault == "corruption" else network.black_hole_connections(0)
    (job.folder / "go").touch()
    job.wait_until(network.packets_harmed, "the fault")
    network.end_losses()
    assert job.wait() == 0
    assert len(job.records("passed")) == 2


def test_a_new_connection_takes_the_place_of_the_old_one(job):
    job.start(program("broken_links"), "reset_at_the_descriptor_limit", ranks=12, nodes=3, flags=TCP)
    assert job.wait() == 0
    assert len(job.records("reset")) == 8


def test_connections_do_not_pile_up_for_a_rank_that_takes_none(job):
    job.start(program("broken_links"), "resets_beside_a_stopped_rank", ranks=40, nodes=4,
              flags=[*TCP, "--stall-timeout", "never"])
    job.wait_for_output("^waiting", count=39)
    # Its ten ranks take about 80, and each of the 30 links may have a dial under way.
    assert processes.descriptor_count(job.agent_pid(0)) < 220
    job.kill_rank(0, signal.SIGCONT)
    assert job.wait() == 0
