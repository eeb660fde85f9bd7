"""Promises 3 and 15: bytes that a network corrupts behind TCP's own checksum never reach the program."""

import pytest
from harness import Load, program

# Only where tests/programs/marked_traffic.cpp has its data. libfabric's TCP provider does not check
# its own headers, and crashes at a corrupt one.
IN_PROGRAM_DATA = "@ih,3968,64 & 0xf0f0f0f0f0f0f0f0 == 0xa0a0a0a0a0a0a0a0"


def start_ring(job, network, *flags):
    job.start_nodes(program("marked_traffic"), "ring", ranks=3, nodes=3, network=network, flags=flags)
    job.wait_for_output("^running$")


def finish_ring(job):
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert len(job.records("passed")) == 3 and not job.events("eviction")


def test_without_checksums_the_program_gets_wrong_data(job, new_network):
    network = new_network(3)
    start_ring(job, network, "--transport", "tcp", "--checksums", "off")
    network.corrupt(IN_PROGRAM_DATA)
    job.wait_for_output("^wrong ")
    finish_ring(job)


@pytest.mark.parametrize("transport", ["tcp", "libfabric"])
def test_occasional_corruption_is_logged_and_costs_only_time(job, new_network, monkeypatch, full, transport):
    monkeypatch.setenv("FI_PROVIDER", "tcp")
    network = new_network(3)
    start_ring(job, network, "--transport", transport)
    network.corrupt(f"{IN_PROGRAM_DATA} numgen random mod 20 == 0")

    def each_node_has_caught(count):
        nodes = [event["node"] for event in job.events("corruption") if event["transport"] == transport]
        return all(nodes.count(node) >= count for node in network.nodes)

    for count in range(5, 340 if full else 10, 5):
        job.wait_until(lambda: each_node_has_caught(count), "corrupt records")
    finish_ring(job)
    assert job.records("wrong") == []
    assert job.stderr.count("corrupt") == len(network.nodes)


def test_corrupt_headers_cost_only_time(job, new_network):
    network = new_network(3)
    start_ring(job, network, "--transport", "tcp")
    # A packet mostly begins with a record, whose size is at this offset.
    network.corrupt("numgen random mod 100 == 0", offset=4)
    job.wait_until(lambda: len(job.events("corruption")) >= 30, "corrupt records")
    finish_ring(job)
    assert job.records("wrong") == []


def test_a_port_that_keeps_corrupting_costs_its_own_node(job, new_network):
    load = Load(job, new_network(5), flags=["--transport", "tcp", "--pause-tolerance", "1s"])
    load.network.corrupt(node=0)
    load.expect_fenced(0)
    assert "its network port corrupted" in job.launchers[0].errors.read_text()
    load.finish(lost=[0])
