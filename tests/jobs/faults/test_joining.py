"""`mpiexec --join`, in jobs that recover by themselves or are restarted."""

import socket
import time

import pytest
from harness import HANG_LIMIT
from harness.eavesdropper import PORT, Eavesdropper
from joining import Hosts, await_newcomer
from recovering import checkpoints, finish, wait_for_checkpoint, wait_until_running_without


def test_a_program_that_repairs_itself_uses_each_returning_host_as_a_spare(job):
    hosts = Hosts(job.start_nodes(*checkpoints(), ranks=3, nodes=4, flags=["--spare-nodes", 1]))
    spare = 3
    for host in range(4):
        wait_for_checkpoint(job)
        hosts.lose(host)
        ranks = wait_until_running_without(job, host)
        assert spare in {record["node"] for record in ranks.values()}
        spare = hosts.bring_back(host)
        wait_for_checkpoint(job)
    finish(job, 3)
    assert [launcher.returncode for launcher in job.launchers[4:]] == [0] * 4


def test_a_restart_deals_ranks_to_a_host_that_has_come_back(job):
    script = 'echo "began rank=$TOCSIN_RANK"; until [ -e stop ]; do sleep 0.05; done'
    hosts = Hosts(job.start_nodes("sh", "-c", script, ranks=1, nodes=3, flags=["--max-restarts", 1]))
    job.wait_for_output("^began")
    for spare in (1, 2):
        hosts.lose(spare)
        hosts.bring_back(spare)
    job.kill_rank(0)
    job.wait_for_output("^began", 2)
    (job.folder / "stop").touch()
    assert job.wait() == 0


@pytest.mark.parametrize(("flags", "error"), [
    (["--key-file", "other", "--start-timeout", "1s"], "gave up waiting for a running job to answer"),
    (["-n", 5], "-n is 5 on"),
    (["-x", "SCALE=2"], "the digest of -x,"),
    (["--wdir", ".."], "the digest of --wdir"),
])
def test_a_machine_with_another_key_or_command_is_not_let_in(job, flags, error):
    hosts = Hosts(job.start_nodes(*checkpoints(), ranks=2, nodes=3, flags=["--spare-nodes", 1]))
    wait_for_checkpoint(job)
    hosts.lose(2)
    job.make_key("other")
    refused = job.start_node(2, flags=["--join", *flags])
    assert job.wait_for_exit(refused) == 1
    assert error in refused.errors.read_text()
    assert not job.events("admission")
    finish(job, 2)


def test_a_request_to_join_that_is_replayed_admits_nobody(job, new_network):
    """Host 3 asks while node 2 is frozen, so it is not let in before it is ended."""
    network = new_network(4)
    job.start_nodes(*checkpoints(), ranks=2, nodes=4, flags=["--spare-nodes", 2, "--stall-timeout", "never"], network=network)
    hosts = Hosts(job)
    wait_for_checkpoint(job)
    hosts.lose(3)
    job.freeze_nodes(2)
    with Eavesdropper(network, 0) as recorded:
        applicant = job.start_node(3, flags=["--join"])
        job.wait_for_output("waiting for the job to let this machine in")
        job.kill_nodes(3)
        applicant.wait()
    time.sleep(2.5)  # A request counts as fresh for 2 s.
    job.thaw_nodes(2)
    wait_for_checkpoint(job)

    requests = [datagram for datagram in recorded.datagrams if datagram[0] == 0xff]
    assert requests
    with network.socket(3, socket.AF_INET, socket.SOCK_DGRAM) as outsider:
        outsider.settimeout(HANG_LIMIT)
        for _ in range(20):
            for request in requests[-3:]:
                outsider.sendto(request, (network.addresses[0], PORT))
                outsider.recv(2048)
            time.sleep(0.05)
    assert not job.events("admission")
    assert hosts.bring_back(3) == 4
    finish(job, 2)


def test_a_host_comes_back_with_a_value_that_was_each_hosts_own(job):
    job.plan(*checkpoints(), ranks=2, nodes=3, flags=["--spare-nodes", 1])
    for node in range(3):
        job.start_node(node, flags=["-x", f"DISK={node}"])
    wait_for_checkpoint(job)
    Hosts(job).lose(2)
    await_newcomer(job, lambda: job.start_node(2, flags=["--join", "-x", "DISK=2"]))
    finish(job, 2)


def test_newcomers_tell_a_restarted_host_that_the_job_runs_without_it(job):
    hosts = Hosts(job.start_nodes("sh", "-c", "echo began; sleep 1000", ranks=1, nodes=3, flags=["--max-restarts", 2]))
    job.wait_for_output("^began")
    for spare in (1, 2):
        hosts.lose(spare)
        hosts.bring_back(spare)
    job.kill_rank(0)  # The restart shows that both have caught up.
    job.wait_for_output("^began", 2)
    hosts.lose(0)
    restarted = job.start_node(0, flags=["--start-timeout", "60s"])
    assert job.wait_for_exit(restarted) == 1 and "says that the job is already running" in restarted.errors.read_text()


def test_a_machine_in_another_folder_is_not_let_in(job):
    hosts = Hosts(job.start_nodes(*checkpoints(), ranks=2, nodes=3, flags=["--spare-nodes", 1]))
    wait_for_checkpoint(job)
    hosts.lose(2)
    (job.folder / "home").mkdir()
    joiner = job.start_node(2, ["--join", "--key-file", "../key"], ["env", "-C", "home"])
    job.wait_until(lambda: joiner.poll() is not None or job.events("admission"), "a verdict")
    assert joiner.poll() == 1 and "the working folder" in joiner.errors.read_text()
