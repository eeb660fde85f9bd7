"""The same command on every machine. The machines here are loopback addresses."""

import os
import signal
import socket

import pytest
from harness import program, tool


def statuses(job):
    job.wait()
    return [launcher.returncode for launcher in job.launchers]


def test_each_machine_prints_its_own_ranks(job):
    job.plan("sh", "-c", "echo $TOCSIN_RANK", ranks=12, nodes=3, flags=["--local-nodes", 2])
    launchers = {node: job.start_node(node) for node in (2, 0, 1)}
    assert statuses(job) == [0, 0, 0]
    for node, launcher in launchers.items():
        assert sorted(map(int, launcher.output.read_text().split())) == [4 * node + k for k in range(4)]


def test_a_deep_tree_forms_from_its_leaves_under_loss(job, new_network):
    network = new_network(40)
    network.lose(10)
    job.plan("true", ranks=40, nodes=40, network=network)
    for node in reversed(range(40)):
        job.start_node(node)
    assert statuses(job) == [0] * 40


def test_a_node_that_dies_before_passing_on_the_start_strands_nobody(job, new_network):
    network = new_network(40)
    job.plan(program("load"), ranks=40, nodes=40, network=network)
    launchers = {node: job.start_node(node) for node in range(40) if node != 20}
    job.wait_for_output(r"waiting for [\d.]+ \(node 20\)$", count=39)
    network.drop([1], range(33, 40))  # Its children in the tree.
    launchers[20] = job.start_node(20)
    job.wait_until(lambda: any(event["node"] == 1 for event in job.events("agent_start")), "the start")
    job.kill_nodes(1)
    del launchers[1]

    job.wait_for_output("^running .* size=39 ", count=39)
    (job.folder / "stop").touch()
    job.wait()
    assert [launcher.returncode for launcher in launchers.values()] == [0] * 39


def test_jobs_follow_each_other_on_one_port_with_one_key(job):
    job.plan("true", ranks=4, nodes=4)
    for node in range(4):
        job.launch("sh", "-c", 'for run in 1 2 3 4 5; do "$@" || exit; done', "sh", tool("mpiexec"),
                   "--hosts", ",".join(job.hosts), "--node-index", node, "--key-file", "key", "true")
    assert statuses(job) == [0] * 4


def test_nodes_say_whom_they_wait_for_and_may_be_restarted_meanwhile(job):
    job.plan("true", ranks=4, nodes=4)
    first_launcher = job.start_node(0)
    job.start_node(1)
    job.start_node(3)
    job.wait_for_output(rf"still waiting for {job.hosts[2]} \(node 2\)$", count=3)
    first_launcher.send_signal(signal.SIGINT)
    job.wait_for_exit(first_launcher)
    job.start_node(0)
    job.start_node(2)
    assert statuses(job) == [-signal.SIGINT, 0, 0, 0, 0]


def test_the_wait_has_an_end(job):
    job.plan("true", ranks=2, nodes=2, flags=["--start-timeout", "500ms"]).start_node(1)
    assert job.wait() == 1
    assert f"gave up waiting for {job.hosts[0]} (node 0)" in job.stderr


def test_a_wrong_key_is_named_and_keeps_out_only_its_holder(job):
    job.plan("echo", "ran", ranks=2, nodes=2).start_node(0)
    impostor = job.start_node(1, flags=["--key-file", job.make_key("other")])
    assert job.wait_for_exit(impostor) == 1
    assert all("different key" in launcher.errors.read_text() for launcher in job.launchers)
    assert job.stdout == ""
    job.start_node(1)
    assert statuses(job) == [0, 1, 0]


@pytest.mark.parametrize("flag, value, message", [
    ("-n", 6, "-n is"),
    ("--pause-tolerance", "5s", "--pause-tolerance is"),
])
def test_every_node_names_a_difference_in_the_flags(job, flag, value, message):
    job.plan("true", ranks=3, nodes=3)
    job.start_node(0)
    job.start_node(1)
    job.wait_for_output(r"waiting for [\d.]+ \(node 2\)$", count=2)
    job.start_node(2, flags=[flag, value])
    assert statuses(job) == [1, 1, 1]
    assert job.stderr.count(f"the nodes disagree: {message}") == 3


def test_builds_of_one_version_that_speak_different_protocols_refuse_each_other(job):
    other = job.folder / "bin" / "mpiexec"
    other.parent.mkdir()
    other.write_bytes(tool("mpiexec").read_bytes().replace(b"{}, protocol {}", b"{},protocol 9{}"))
    other.chmod(0o700)
    job.plan("true", ranks=2, nodes=2).start_node(0)
    job.start_node(1, prefix=["sh", "-c", 'until [ $1 = --node-index ]; do shift; done; exec "$0" "$@"', str(other)])
    assert statuses(job) == [1, 1]
    assert job.stderr.count("the nodes disagree: the version is") == 2


def test_an_unknown_host_is_named(job, new_network):
    job.plan("true", ranks=1, nodes=1, network=new_network(1))
    job.start_node(0, flags=["--hosts", "localhost,no-such-host.invalid"])
    assert job.wait() == 1
    assert "unknown host no-such-host.invalid" in job.stderr


def test_garbage_does_not_disturb_the_start(job):
    job.plan("true", ranks=2, nodes=2).start_node(0)
    job.wait_for_output("still waiting")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((job.hosts[1], 7470))
        for size in range(0, 3000, 3):
            sender.sendto(b"\0" * (size % 2) + os.urandom(size), (job.hosts[0], 7470))
    job.start_node(1)
    assert statuses(job) == [0, 0]


def test_an_interrupt_on_one_machine_ends_the_job_on_all(job):
    job.start_nodes(program("load"), ranks=8, nodes=4)
    job.wait_for_output("^running", count=8)
    job.launchers[2].send_signal(signal.SIGINT)
    assert statuses(job) == [128 + signal.SIGINT] * 4


def test_a_machine_leaves_with_all_its_local_nodes(job):
    job.start_nodes(program("load"), ranks=8, nodes=2, flags=["--local-nodes", 2])
    job.wait_for_output("^running", count=8)
    job.launchers[0].send_signal(signal.SIGTERM)
    job.wait_for_output("^running .* size=4 ", count=4)
    (job.folder / "stop").touch()
    assert statuses(job)[1] == 0
