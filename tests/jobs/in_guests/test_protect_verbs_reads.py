"""Long messages by RDMA reads, on libfabric's verbs provider and the kernel's soft-RoCE."""

import re

import pytest
from harness import HANG_LIMIT, program, tool
from protecting import await_rollback, finish, needs_images, pid_of

LENGTH = 1280 << 10  # Of a message of tests/programs/rdma.cpp.
# A guest may stall for seconds on a busy machine, and no test here is about noticing a silent node.
FLAGS = ["--transport", "libfabric", "--pause-tolerance", "40s", "--stall-timeout", "never", "--outage-timeout", "5m"]


@pytest.fixture(autouse=True)
def verbs(monkeypatch):
    monkeypatch.setenv("FI_PROVIDER", "verbs")


def await_rounds_without_copies(job, guests, ranks, *nodes):
    """Waits for rounds in which every rank keeps only its receive buffer registered, and no card gets the messages that a copy takes."""
    def observe():
        counters = "/sys/class/infiniband/rxe0/ports/1/hw_counters"
        texts = guests.run_on_each(nodes, f"cat {counters}/rdma_recvs {counters}/rcvd_pkts; rdma resource show mr")
        regions = {(node, number) for node, text in zip(nodes, texts) for number in re.findall(rf"mrn (\d+) .*mrlen {LENGTH} ", text)}
        return regions, *(sum(int(text.split()[line]) for text in texts) for line in (0, 1))

    def has_no_copies():
        regions, messages, packets = observe()
        rounds = len(job.records("round"))
        job.wait_for_output("^round", count=rounds + 3)
        later_regions, later_messages, later_packets = observe()
        # A packet holds 1 KiB. Of three rounds, two began and ended in between. A copy would be a message for 16 packets.
        return (len(regions & later_regions) == ranks and
                later_packets - packets >= max(2 * ranks * LENGTH // 1024, 100 * (later_messages - messages)))

    job.wait_until(has_no_copies, "long messages by RDMA")


@needs_images
def test_reads_go_on_after_a_kill_and_the_loss_of_a_node(job, new_guests):
    guests = new_guests(3).start_rdma()
    job.start_nodes(program("rdma"), "reused_until_stopped", ranks=3, nodes=3, network=guests,
                    flags=[*FLAGS, "--protect", "--checkpoint-every", "1h"])
    await_rounds_without_copies(job, guests, 3, 0, 1, 2)
    guests.run(0, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
    assert await_rollback(job, lambda: guests.run(1, f"kill -KILL {pid_of(job, 1)}"))["version"] > 0
    await_rounds_without_copies(job, guests, 3, 0, 1, 2)
    [agent] = [event["pid"] for event in job.events("agent_start") if event["node"] == 2]
    assert await_rollback(job, lambda: guests.run(2, f"kill -KILL {agent}"))["version"] > 0
    await_rounds_without_copies(job, guests, 3, 0, 1)
    finish(job, 3)


@pytest.mark.parametrize("frozen", [0, 1], ids=["sender", "receiver"])
def test_a_peer_that_wakes_in_mid_transfer_touches_no_buffer_of_a_failed_call(job, new_guests, full, frozen):
    if not full:
        pytest.skip("it takes a minute: pass --full")
    guests = new_guests(2).start_rdma()
    job.start_nodes(program("rdma"), "revoked_midway", 1 - frozen, 256, ranks=2, nodes=2, network=guests,
                    flags=[*FLAGS, "--checksums", "off"])

    def proceed(step):
        job.wait_for_output(f"^awaiting {step}", count=2)
        before = guests.count_rdma_messages(0, 1)
        job.wait_until(lambda: all(new > old + 100 for old, new in zip(before, guests.count_rdma_messages(0, 1))), "messages by RDMA")
        (job.folder / step).touch()

    proceed("go")
    job.wait_for_output("^arriving")
    [connection] = re.findall(r"lqpn \d+ rqpn \d+ type RC state RTS", guests.run(1 - frozen, "rdma resource show qp"))
    guests.freeze(frozen)
    assert f"mrlen {256 << 20} " in guests.run(1 - frozen, "rdma resource show mr")
    (job.folder / "revoke").touch()
    job.wait_for_output("^marked")
    guests.thaw(frozen)
    job.wait_until(lambda: connection not in guests.run(1 - frozen, "rdma resource show qp"), "a refused read to end the connection")
    (job.folder / "resume").touch()
    proceed("check")
    assert job.wait() == 0 and len(job.records("passed")) == 2
