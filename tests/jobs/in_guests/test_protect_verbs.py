"""--protect over libfabric's verbs provider, on the kernel's soft-RoCE."""

import pytest
from harness import HANG_LIMIT, tool
from protecting import ORDINARY, await_rollback, finish, needs_images, pid_of

pytestmark = needs_images

SAVED = 85
# Checkpoints are taken only on demand, so that each step of a test knows which endpoints carry its messages.
ON_DEMAND = ["--transport", "libfabric", "--protect", "--checkpoint-every", "1h"]


@pytest.fixture(autouse=True)
def verbs(monkeypatch, full):
    if not full:
        pytest.skip("it takes minutes, and on an overloaded machine a guest stalls until it is evicted: pass --full")
    monkeypatch.setenv("FI_PROVIDER", "verbs")


def start(job, guests, *flags):
    job.start_nodes(ORDINARY, "messages", ranks=3, nodes=3, network=guests, flags=[*ON_DEMAND, *flags])


def tocsin(guests, words):
    guests.run(0, f"{tool('tocsin')} {words} --timeout {HANG_LIMIT}s")


def await_rdma(job, guests, *nodes):
    """Waits until each of these nodes' cards has received more than probes could account for."""
    def counts():
        return guests.count_rdma_messages(*nodes)

    before = counts()
    job.wait_until(lambda: all(new > old + 100 for old, new in zip(before, counts())), "messages by RDMA")


def await_connections(job, guests, *nodes):
    """Waits until every two ranks are connected by RDMA. A card's count would not tell of each rank on its host."""
    def count_ends():
        return "".join(guests.run_on_each(nodes, "rdma resource show cm_id")).count("qp-type RC state CONNECT ")

    job.wait_until(lambda: count_ends() == 6, "both ends of three connections")


def await_restore(job, fault):
    def restores():
        return [event for event in job.events("checkpoint") if event["state"] == "restored"]

    before = len(restores())
    assert await_rollback(job, fault)["version"] > 0
    job.wait_until(lambda: len(restores()) > before, "the restore")


def test_rdma_goes_on_after_a_checkpoint_and_the_loss_of_a_node(job, new_guests):
    """Two ranks are restored where they were, and one on a host with another card of the same name."""
    guests = new_guests(3).start_rdma()
    start(job, guests)
    job.wait_for_output("^running", count=3)
    await_rdma(job, guests, 0, 1, 2)
    tocsin(guests, "checkpoint")
    await_rdma(job, guests, 0, 1, 2)
    await_restore(job, lambda: guests.power_off(2))
    await_rdma(job, guests, 0, 1)
    await_connections(job, guests, 0, 1)
    finish(job, 3)
    assert not job.events("death")


def test_rdma_goes_on_after_kills_a_drain_and_a_resume(job, new_guests):
    guests = new_guests(3).start_rdma()
    on_disk = ["--checkpoint-dir", guests.folder / "saved"]
    start(job, guests, *on_disk)
    for rank in (0, 2, 1):
        await_rdma(job, guests, 0, 1, 2)
        tocsin(guests, "checkpoint")
        await_restore(job, lambda: guests.run(rank, f"kill -KILL {pid_of(job, rank)}"))
    await_rdma(job, guests, 0, 1, 2)
    await_restore(job, lambda: tocsin(guests, "drain 2"))
    await_rdma(job, guests, 0, 1)
    await_connections(job, guests, 0, 1)
    tocsin(guests, "checkpoint --stop")
    assert job.wait() == SAVED and len(job.events("death")) == 3

    guests.power_off(*guests.nodes)
    guests.boot(*guests.nodes)
    (job.folder / "events.jsonl").unlink()
    job.launchers.clear()
    start(job, guests.start_rdma(), *on_disk)
    job.wait_for_output("resuming from checkpoint")
    await_rdma(job, guests, 0, 1, 2)
    finish(job, 3)
