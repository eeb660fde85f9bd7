"""A faulty port costs only its own node, and every long wait for the network is reported."""

import json
import socket
import subprocess
import time

import pytest

from harness import FENCED_STATUS, HANG_LIMIT, Load, tool

QUICK = ["--pause-tolerance", "1s"]
RING = r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static char block[4 << 20];
int main(void) {
  int rank = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0;; ++step, usleep(50000)) {
    MPI_Sendrecv_replace(block, sizeof block, MPI_CHAR, (rank + 1) % 3, 0, (rank + 2) % 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (step == 0) puts("running"), fflush(stdout);
  }
}
"""


def link_waits(job):
    return [event for event in job.events("wait") if event["for"] == "link"]


@pytest.mark.parametrize("packets", ["ip protocol tcp", "meta length > 1200"], ids=["tcp", "large"])
def test_a_fault_of_the_whole_network_evicts_nobody_and_is_reported(job, new_network, packets):
    load = Load(job, new_network(8), flags=QUICK)
    load.network.drop_matching(packets)
    job.wait_until(lambda: link_waits(job), "a wait for a link")
    load.run_for(8)
    load.network.heal()
    load.finish()
    errors = "".join(launcher.errors.read_text() for launcher in job.launchers)
    assert "has waited" in errors
    waiting_nodes = [event["node"] for event in link_waits(job)]
    assert len(waiting_nodes) == len(set(waiting_nodes))


def test_a_wait_is_reported_though_other_programs_keep_the_hosts_busy(job, new_network):
    network = new_network(3)
    network.add_second_network()
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", "ring"], input=RING, text=True, cwd=job.folder, check=True)
    job.start_nodes("./ring", network=network, ranks=3, nodes=3)
    job.wait_for_output("^running", count=3)
    senders = [network.socket(node, socket.AF_INET, socket.SOCK_DGRAM) for node in range(3)]
    network.lose(30)

    def send_and_look():
        for node, sender in [*enumerate(senders)] * 20:
            sender.sendto(bytes(50_000), (f"198.19.1.{(node + 1) % 3 + 1}", 9))
            time.sleep(0.002)
        return link_waits(job)

    job.wait_until(send_and_look, "a wait for a link")


def test_the_job_goes_round_one_dead_path_in_sixteen(job, new_network):
    load = Load(job, new_network(16), flags=QUICK)
    load.network.drop_matching("jhash ip saddr . ip daddr . th sport . th dport mod 16 seed 0x1 == 0")
    load.run_for(15)
    load.wait_for_progress()
    assert load.network.packets_harmed() > 0
    load.finish()


@pytest.mark.parametrize("packets", ["ip protocol tcp", "meta length > 1200", "numgen random mod 100 < 25"],
                         ids=["tcp", "large", "lossy"])
def test_a_bad_port_costs_its_own_node_though_that_is_node_zero(job, new_network, packets):
    load = Load(job, new_network(6), flags=QUICK)
    load.network.drop_matching(packets, node=0)
    load.expect_fenced(0)
    assert "network port" in job.launchers[0].errors.read_text()
    load.finish(lost=[0])


def test_a_port_that_loses_only_some_of_its_large_packets_is_found(job, new_network):
    load = Load(job, new_network(5), flags=QUICK)
    load.network.drop_matching("meta length > 1400 numgen random mod 100 < 40", node=2)
    load.expect_fenced(2)
    load.finish(lost=[2])


def test_the_bad_port_of_an_idle_spare_is_found(job, new_network):
    load = Load(job, new_network(5), spares=1, flags=QUICK)
    load.network.drop_matching("meta length > 1200", node=4)
    load.expect_fenced(4)
    load.finish(lost=[4])


def test_a_network_that_stays_bad_ends_the_job_at_the_outage_timeout(job, new_network):
    load = Load(job, new_network(4), flags=[*QUICK, "--outage-timeout", "8s"])
    load.network.drop_matching("ip protocol tcp")
    job.wait()
    assert [launcher.returncode for launcher in job.launchers] == [FENCED_STATUS] * 4
    assert "--outage-timeout" in "".join(launcher.errors.read_text() for launcher in job.launchers)
    assert load.evicted() == []


def test_a_wait_for_a_majority_is_reported(job, new_network):
    load = Load(job, new_network(3), flags=QUICK)
    load.network.isolate(0, 1, 2)
    job.wait_until(lambda: len(job.events("wait")) == 3, "every node's wait")
    load.network.heal()
    load.finish()
    assert sorted((event["node"], event["for"]) for event in job.events("wait")) == [
        (node, "majority") for node in load.nodes]


def test_the_status_stops_naming_a_majority_that_has_come_back(job, new_network):
    load = Load(job, new_network(3), flags=QUICK)

    def waits_of_node_zero():
        """Asked on node 0's own host, because TCP does not pass between the hosts."""
        command = [*load.network.enter(0), tool("tocsin"), "status", "--json", "--timeout", "1s"]
        answer = subprocess.run(command, cwd=job.folder, capture_output=True, timeout=HANG_LIMIT)
        waits = json.loads(answer.stdout)["waits"] if answer.returncode == 0 else []
        return [wait["for"] for wait in waits if wait["node"] == 0]

    load.network.drop_matching("ip protocol tcp")
    job.wait_until(lambda: waits_of_node_zero() == ["link"], "a wait for a link")
    load.network.isolate(0, 1, 2, seconds=10)
    job.wait_until(lambda: waits_of_node_zero() == ["majority"], "a wait for a majority")
    job.wait_until(lambda: waits_of_node_zero() == ["link"], "only the wait for a link to remain")
    load.network.heal()
    load.finish()
    assert [event["for"] for event in job.events("wait") if event["node"] == 0] == ["link", "majority"]
