"""What `--checkpoint-every auto` does once the job has seen a fault."""

import pytest
from joining import Hosts, await_ranks_on
from protecting import ORDINARY, check_files, finish, kill_after_checkpoints, kill_rank, needs_images, tocsin

pytestmark = needs_images


def saved(job):
    return [event for event in job.events("checkpoint") if event["state"] == "saved"]


def test_checkpoints_that_hold_the_ranks_can_be_gone_back_to(job):
    hosts = Hosts(job.start_nodes(ORDINARY, "files", ranks=6, nodes=3, flags=["--protect"]))
    job.wait_for_output("^running", count=6)
    kill_rank(job, 1)
    job.wait_until(lambda: any(event["held"] for event in saved(job)), "a hold")
    kill_after_checkpoints(job, [4])
    hosts.lose(0)
    hosts.bring_back(0)
    await_ranks_on(job, hosts.nodes)
    del job.launchers[0]  # It was killed.
    check_files(job, 6, finish(job, 6))


@pytest.mark.parametrize("past", ["a rank's kill", "the loss of all nodes", "no fault"])
def test_a_run_remembers_its_faults_when_it_resumes(new_job, past):
    def start(job):
        return job.start(ORDINARY, "files", ranks=2, nodes=3, flags=["--protect", "--checkpoint-dir", "saved", "--spare-nodes", 1])

    first = start(new_job())
    first.wait_for_output("^running", count=2)
    if past == "a rank's kill":
        kill_rank(first, 1)
    if past == "the loss of all nodes":
        assert "is on disk" in tocsin(first, "checkpoint").stdout
        first.close()
    else:
        assert tocsin(first, "checkpoint", "--stop").returncode == 0
        first.wait()

    job = new_job()
    job.folder = first.folder
    (job.folder / "events.jsonl").unlink()
    start(job).wait_for_output("resuming from checkpoint")
    # Only a run that knows of a fault holds its ranks, and the fifth checkpoint is the first that may.
    for _ in range(5):
        assert tocsin(job, "checkpoint").returncode == 0
    job.wait_until(lambda: len(saved(job)) >= 5, "the news of five checkpoints")
    assert any(event["held"] for event in saved(job)) == (past != "no fault")
    check_files(job, 2, finish(job, 2))
