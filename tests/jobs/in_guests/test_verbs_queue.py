"""The size of a rank's queues on libfabric's verbs provider and the kernel's soft-RoCE."""

import re

from harness.job import BUILD

TRANSMITS_MAX = 2048


def run_fan(guests, ranks, peers, settings=""):
    """Returns the counts that tests/transport/fabric/many_peers.cpp prints."""
    text = guests.run(0, f"ulimit -n 4096; FI_PROVIDER=verbs {settings} {BUILD}/tests/fabric-peers {ranks} {peers}")
    print(text)
    counts = {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", text)}
    return counts | {"queue_entries": max(map(int, re.findall(r"cqe (\d+) .* pid ", text)))}


def test_a_ranks_queue_is_the_same_in_any_large_job_and_serves_more_peers_than_it_was_sized_for(new_guests):
    guests = new_guests(1).start_rdma()
    small, large = (run_fan(guests, ranks, 2) for ranks in (64, 38_400))
    assert small["failed"] == large["failed"] == 0
    assert large["queue_entries"] == small["queue_entries"] < 8192
    assert large["resident_kib"] <= 1.01 * small["resident_kib"]

    # Small buffers let the guest hold so many endpoints. Their send queues have room for 8,960 operations.
    many = run_fan(guests, 38_400, 70, "FI_OFI_RXM_BUFFER_SIZE=512")
    assert many["failed"] == 0 and many["queue_entries"] == small["queue_entries"]
    assert TRANSMITS_MAX < many["burst"] <= 2 * TRANSMITS_MAX
