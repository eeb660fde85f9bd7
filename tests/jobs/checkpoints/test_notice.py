"""Hosts of a job of tocsin/recovery.h hand their part of the checkpoint over at SIGTERM (promise 24)."""

import signal

import pytest
from harness import processes
from recovering import checkpoints, confirmed, finish, wait_for_checkpoint, wait_until_running_without


@pytest.mark.parametrize("leaving, options", [
    ([5, 6, 7], {"words": 100_000}),
    (range(1, 8), {}),
    (range(4), {"folder": "saved.%", "last": 10}),
], ids=["three of a parity group", "all but one", "own disks"])
def test_hosts_that_get_notice_together_take_no_checkpoint_with_them(job, leaving, options):
    job.start_nodes(*checkpoints(**options), ranks=8, nodes=8)
    job.wait_until(lambda: confirmed(job), "a checkpoint")
    version = confirmed(job)[-1]
    processes.send([job.agent_pid(node) for node in leaving], signal.SIGTERM)
    assert {job.wait_for_exit(job.launchers[node]) for node in leaving} == {128 + signal.SIGTERM}
    assert all(record["version"] >= version for record in wait_until_running_without(job, *leaving).values())
    assert min(event["time_ns"] for event in job.events("checkpoint") if event["state"] == "handed_over") < min(
        event["time_ns"] for event in job.events("eviction"))
    if "last" not in options:
        wait_for_checkpoint(job)
    finish(job, 8)


@pytest.mark.parametrize("waves", [1, 2])
def test_spares_go_on_from_the_checkpoint_if_all_hosts_with_ranks_get_notice(job, waves):
    job.start_nodes(*checkpoints(), ranks=4, nodes=2 + 2 * waves, flags=["--spare-nodes", 2 * waves])
    for wave in range(waves):
        version = wait_for_checkpoint(job)
        leaving = {record["node"] for record in job.records("restored")[-4:]}
        processes.send([job.agent_pid(node) for node in leaving], signal.SIGTERM)
        assert {job.wait_for_exit(job.launchers[node]) for node in leaving} == {128 + signal.SIGTERM}
        restored = job.wait_until(lambda: len(later := job.records("restored")) == 4 * (wave + 2) and later, "the ranks to start again")
        assert sum(record["version"] >= version for record in restored) == 4
    finish(job, 4)
    assert job.stderr.count("Starting all ranks again, since none is left") == waves
