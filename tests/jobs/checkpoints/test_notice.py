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


def await_restart(job, count):
    return job.wait_until(lambda: len(later := job.records("restored")) == 4 * (count + 1) and later[-4:], "the ranks to start again")


@pytest.mark.parametrize("kills_ranks", [False, True], ids=["notice", "shutdown"])
def test_that_start_does_not_count_as_a_restart(job, kills_ranks):
    job.start_nodes(*checkpoints(), ranks=4, nodes=4, flags=["--spare-nodes", 2, "--max-restarts", 1])
    version = wait_for_checkpoint(job)
    ranks = [event["pid"] for event in job.events("start")]
    agents = [job.agent_pid(node) for node in (0, 1)]
    processes.send(ranks, signal.SIGSTOP)  # So that none outlives the others, and starts a replacement.
    processes.send(agents, signal.SIGTERM)
    job.wait_until(lambda: not any("ShdPnd:\t0000000000004000" in processes.read(pid, "status") for pid in agents), "the notice")
    processes.send(ranks if kills_ranks else [], signal.SIGKILL)
    assert {job.wait_for_exit(job.launchers[node]) for node in (0, 1)} == {128 + signal.SIGTERM}
    assert all(record["version"] >= version and record["node"] > 1 for record in await_restart(job, 1))
    kill_together([event["pid"] for event in job.events("start")[-4:]])
    await_restart(job, 2)
    finish(job, 4)
    assert "since none is left" in job.stderr and "restart 1 of at most 1" in job.stderr


def kill_together(pids):
    for number in signal.SIGSTOP, signal.SIGKILL:
        processes.send(pids, number)


def test_it_rewinds_an_inherited_file_without_the_flag(job):
    (job.folder / "input").write_text("first\n" + "later\n" * 9)
    job.plan("sh", "-c", 'read line <&3; echo "read $line"; exec "$@"', "sh", *checkpoints(), ranks=2, nodes=3, flags=["--spare-nodes", 1])
    for node in range(3):
        job.start_node(node, prefix=["sh", "-c", 'exec "$@" 3<input', "sh"])
    wait_for_checkpoint(job)
    processes.send([job.agent_pid(1)], signal.SIGTERM)
    assert job.wait_for_exit(job.launchers[1]) == 128 + signal.SIGTERM
    wait_until_running_without(job, 1)
    kill_together([pid for pid in job.pids() if processes.read(pid, "comm") == "checkpoints\n"])
    job.wait_until(lambda: "since none is left" in job.stderr, "the restart")
    job.wait_until(lambda: len(job.records("restored")) == 6, "the ranks to start again")
    finish(job, 2)
    assert processes.text_of(job.launchers[0].output).count("read first") == 2


def test_a_crash_beside_a_notice_fails_no_job(job):
    job.start_nodes(*checkpoints(), ranks=2, nodes=4, flags=["--spare-nodes", 2])
    wait_for_checkpoint(job)
    victim = job.agent_pid(1)
    processes.send([job.agent_pid(0)], signal.SIGTERM)
    processes.send([victim], signal.SIGKILL)
    assert job.wait_for_exit(job.launchers[0]) == 128 + signal.SIGTERM
    wait_until_running_without(job, 0, 1)
    finish(job, 2)
    assert [job.wait_for_exit(launcher) for launcher in job.launchers[2:]] == [0, 0]
