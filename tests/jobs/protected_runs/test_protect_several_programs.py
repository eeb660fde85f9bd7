"""Several programs on uneven slots, through a rollback and a resume."""

from coupling import coupled, finish_coupled, kill_agent
from harness import tool
from protecting import PROTECT, await_checkpoint, await_rollback, needs_images, tocsin

pytestmark = needs_images


def start(job, slots):
    hosts = ",".join(f"127.0.0.{node + 1}:{count}" for node, count in enumerate(slots))
    return job.launch(tool("mpiexec"), "--hosts", hosts, "--spare-nodes", 1, *PROTECT, "--checkpoint-dir", "saved", *coupled(job))


def test_they_outlive_a_node_and_a_stop(job):
    first = start(job, [1, 3, 3])
    job.wait_for_output("^running", count=4)
    await_checkpoint(job)
    await_rollback(job, lambda: kill_agent(job, 1))
    await_checkpoint(job)
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    assert job.wait_for_exit(first) == 85

    (job.folder / "events.jsonl").unlink()
    fewer_nodes = start(job, [4, 3])  # The spare has to take a block.
    await_checkpoint(job)
    assert {event["rank"]: event["node"] for event in job.events("start")} == {0: 0, 1: 1, 2: 1, 3: 1}
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    assert job.wait_for_exit(fewer_nodes) == 85

    job.launchers.clear()
    (job.folder / "events.jsonl").unlink()
    start(job, [2, 1, 1, 3])  # A scheduler may spread the same ranks differently.
    job.wait_until(lambda: any(event.get("state") == "restored" for event in job.events()), "the resume")
    finish_coupled(job)
    assert not job.records("running")
    assert {event["rank"]: event["node"] for event in job.events("start")} == {0: 0, 1: 1, 2: 1, 3: 1}
