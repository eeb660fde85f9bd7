"""A job of recovery.h waits for silent nodes if `tocsin_restore` would fail without them (promise 25)."""

import signal

import pytest
from recovering import checkpoints, confirmed, finish, latest_restore, wait_for_checkpoint, wait_until_running_without
from storing import matching, thread_held

NODES = 7
RACK = [1, 3, 5]  # Node 1 and both copies of its shard.
REST = [node for node in range(NODES) if node not in RACK]


def start(job, new_network, **options):
    network = new_network(NODES)
    job.start_nodes(*checkpoints(**options), ranks=NODES, nodes=NODES, network=network, flags=["--outage-timeout", "1h"])
    return network


def test_a_cut_in_the_midst_of_checkpoints_costs_no_node(job, new_network):
    network = start(job, new_network)
    wait_for_checkpoint(job)
    network.partition(RACK, REST)
    job.wait_for_output("to answer or to join again")
    network.heal()
    wait_for_checkpoint(job)
    assert finish(job, NODES)["recoveries"] == 0 and not job.events("eviction")


@pytest.mark.parametrize("is_newest_on_disk", [True, False])
def test_a_shared_folder_serves_only_with_the_newest_version(job, new_network, tmp_path, is_newest_on_disk):
    network = start(job, new_network, folder=tmp_path / "saved", hold=15, last=10 if is_newest_on_disk else 20)
    job.wait_until(lambda: confirmed(job, "on_disk"), "the first flush")
    if is_newest_on_disk:
        (job.folder / "go").touch()
        network.partition(RACK, REST)
        assert {record["version"] for record in wait_until_running_without(job, *RACK).values()} == {10}
        network.heal()
        for node in RACK:  # Once the job has ended, nobody can tell them of their eviction.
            job.wait_for_exit(job.launchers[node])
    else:
        with thread_held(job.agent_pid(1), "checkpoint-disk"):
            (job.folder / "go").touch()
            job.wait_until(lambda: 20 in confirmed(job), "the second version")
            network.partition(RACK, REST)
        job.wait_for_output("to answer or to join again")
        network.heal()
    assert bool(finish(job, NODES)["recoveries"]) == is_newest_on_disk


def test_nodes_that_get_sigterm_without_a_majority_write_their_parts(job, new_network, tmp_path):
    network = start(job, new_network, folder=tmp_path / "saved", hold=15, last=20)
    job.wait_until(lambda: confirmed(job, "on_disk"), "the first flush")
    with thread_held(job.agent_pid(1), "checkpoint-disk"):
        (job.folder / "go").touch()
        job.wait_until(lambda: 20 in confirmed(job), "the second version")
        network.partition(RACK, REST[:2], REST[2:])
    for launcher in job.launchers:
        launcher.send_signal(signal.SIGTERM)
    job.wait()
    assert {launcher.returncode for launcher in job.launchers} == {128 + signal.SIGTERM}
    assert confirmed(job, "on_disk") == [10] and matching(tmp_path, "saved/version-20.*/salvaged")

    job.launchers.clear()
    start(job, new_network, folder=tmp_path / "saved", last=20)
    assert {record["version"] for record in latest_restore(job).values()} == {20}
    finish(job, NODES)
