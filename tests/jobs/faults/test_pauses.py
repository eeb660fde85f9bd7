"""A pause is not a death: none of these may cause an error, a revoke or an eviction."""

import os
import signal
import time

import pytest
from harness import Load, processes

SETS = {"one": [0], "half": range(0, 16, 2), "all": range(16)}


@pytest.mark.parametrize("nodes", SETS.values(), ids=SETS)
def test_nodes_pause_for_three_seconds_twice(job, nodes):
    load = Load(job)
    for _ in range(2):
        job.pause_nodes(*nodes, seconds=3)
        load.run_for(1)
    load.finish()


@pytest.mark.parametrize("nodes", SETS.values(), ids=SETS)
def test_nodes_are_cut_off_for_three_seconds_twice(job, new_network, nodes):
    load = Load(job, new_network(16))
    for _ in range(2):
        load.network.isolate(*nodes, seconds=3)
        load.run_for(3 + 1)
    assert load.network.packets_harmed() > 0
    load.finish()


def test_a_cable_is_out_for_a_moment(job, new_network):
    load = Load(job, new_network(16))
    load.network.unplug(3)
    load.run_for(2.5)
    load.network.plug_in(3)
    load.finish()


def test_a_firewall_rejects_a_node_for_a_moment(job, new_network):
    load = Load(job, new_network(16))
    load.network.reject(3)
    load.run_for(1.5)
    load.network.end_losses()
    assert load.network.packets_harmed() > 0
    load.finish()


@pytest.mark.parametrize("nodes", [2, 16])
def test_a_firewall_answers_just_as_a_dead_node_would(job, new_network, nodes):
    load = Load(job, new_network(nodes))

    def cut_and_heal():
        earlier = len(job.events("suspicion"))
        load.network.reject(1, resets=True)
        load.run_for(2.5)  # Less than the tolerance, since this cut is ended by hand.
        load.network.end_losses()
        promised = time.monotonic() + 1
        load.wait_for_progress()

        # Data can flow again before a heartbeat has, and two cuts would then be one of 5 s.
        def may_cut_again():
            cleared = len(job.events("suspicion_cleared"))
            return earlier < cleared == len(job.events("suspicion")) or time.monotonic() >= promised

        job.wait_until(may_cut_again, "the nodes to hear each other, or the second that promise 6 allows")

    cut_and_heal()
    cut_and_heal()
    assert load.network.packets_harmed() > 0
    load.finish()


def test_ranks_pause_while_their_agents_run(job):
    load = Load(job)
    pids = [job.rank_pid(rank) for rank in range(0, 32, 3)]
    processes.send(pids, signal.SIGSTOP)
    load.run_for(3)
    processes.send(pids, signal.SIGCONT)
    load.finish()


def test_all_share_one_busy_core_and_the_agents_have_no_priority(job):
    load = Load(job)
    hogs = [job.launch("timeout", 15, "sh", "-c", "while :; do :; done") for _ in range(8)]
    job.wait_until(lambda: all(processes.children(hog.pid) for hog in hogs), "the hogs to start")
    core = max(os.sched_getaffinity(0))
    for pid in job.pids():
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            os.sched_setaffinity(thread, [core])
            os.sched_setscheduler(thread, os.SCHED_OTHER, os.sched_param(0))
    for hog in hogs:
        job.wait_for_exit(hog)
    load.finish()


def test_a_tenth_of_all_packets_are_lost(job, new_network):
    load = Load(job, new_network(16))
    load.network.lose(10)
    load.run_for(15)
    assert load.network.packets_harmed() > 100
    load.finish()


def test_every_packet_is_late_and_out_of_order(job, new_network):
    load = Load(job, new_network(16))
    load.network.delay(100, jitter=100)
    load.run_for(10)
    load.finish()


def test_the_whole_network_is_out_for_twenty_seconds(job, new_network):
    load = Load(job, new_network(16))
    load.network.isolate(*load.nodes, seconds=20)
    load.run_for(20)
    load.finish()
