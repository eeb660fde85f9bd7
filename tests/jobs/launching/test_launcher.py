"""mpiexec as a command: its output, input, signals, exit status and usage errors."""

import os
import resource
import signal
import socket
import subprocess
import time
from collections import Counter

import pytest
from harness import Load, program, tool

SHAPES = pytest.mark.parametrize("nodes", [1, 4])


def shell(script):
    return "sh", "-c", script


@pytest.mark.parametrize("command", [["mpiexec"], ["mpirun"], ["tocsin", "run"]])
def test_three_names_are_one_command(job, command):
    job.launch(tool(command[0]), *command[1:], "-np", 3, "echo", "hello")
    assert job.wait() == 0
    assert (job.stdout, job.stderr) == ("hello\n" * 3, "")


@SHAPES
def test_lines_arrive_whole_and_in_order(run, nodes):
    # Longer than a pipe writes at once, and printed in two halves.
    job = run(*shell('for i in $(seq 50); do printf "$TOCSIN_RANK $i %09000d" 0; echo " end"; done; '
                     "echo $TOCSIN_RANK >&2"), ranks=8, nodes=nodes)
    assert job.status == 0
    for rank in range(8):
        own = [line for line in job.stdout.splitlines() if line.startswith(f"{rank} ")]
        assert own == [f"{rank} {i} {0:09000} end" for i in range(1, 51)]
    assert sorted(job.stderr.split()) == [str(rank) for rank in range(8)]


def test_binary_output_is_passed_on_unchanged(job):
    content = os.urandom(100_000) + bytes(3 << 20)
    (job.folder / "content").write_bytes(content)
    assert job.start("cat", "content", nodes=2).wait() == 0
    assert job.launchers[0].output.read_bytes() == content


@SHAPES
def test_input_goes_to_rank_zero_alone(job, nodes):
    job.start(*shell('sed "s/^/$TOCSIN_RANK /"'), ranks=8, nodes=nodes, stdin=subprocess.PIPE)
    job.launchers[0].communicate(b"one\ntwo\n")
    assert job.wait() == 0
    assert job.stdout == "0 one\n0 two\n"


def test_output_that_nobody_reads_does_not_stall_the_agents(job):
    job.start(*shell("head -c 4000000 /dev/zero | tr '\\0' '\\n'"), ranks=4, nodes=4,
              flags=["--stall-timeout", "3s"], stdout=subprocess.PIPE)
    with pytest.raises(subprocess.TimeoutExpired):
        job.launchers[0].wait(timeout=8)
    assert len(job.launchers[0].stdout.read()) == 16_000_000
    assert job.wait() == 0
    assert job.events("eviction") == []


@SHAPES
def test_a_job_ends_when_its_reader_does(job, nodes):
    job.start("yes", ranks=4, nodes=nodes, stdout=subprocess.PIPE)
    assert job.launchers[0].stdout.readline() == b"y\n"
    job.launchers[0].stdout.close()
    assert job.wait() == 128 + signal.SIGPIPE


def test_ranks_get_the_environment_and_the_folder(job):
    job.start(*shell("echo $A $B $C $PWD"), flags=["-x", "B=b", "-genv", "C", "c", "-wdir", "/usr"],
              env={"A": "a", "B": "inherited"})
    assert job.wait() == 0
    assert job.stdout == "a b c /usr\n"


@pytest.mark.parametrize("flags, folder", [([], "/usr"), (["-x", "PWD=/given"], "/given")], ids=["inherited", "-x"])
def test_pwd_names_the_folder_of_wdir_for_a_program_that_is_no_shell(job, flags, folder):
    job.start("printenv", "PWD", flags=[*flags, "--wdir", "/usr"], env={"PWD": str(job.folder)})
    assert (job.wait(), job.stdout) == (0, folder + "\n")


@SHAPES
@pytest.mark.parametrize("ending, status", [("exit 7", 7), ("kill -SEGV $$", 128 + signal.SIGSEGV)])
def test_the_status_is_that_of_the_failure(run, nodes, ending, status):
    assert run(*shell(f"[ $TOCSIN_RANK != 5 ] || {ending}"), ranks=8, nodes=nodes).status == status


@SHAPES
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_a_signal_ends_the_job_and_leaves_nothing(job, nodes, number):
    Load(job, nodes=nodes)
    job.launchers[0].send_signal(number)
    assert job.wait() == (-number if number == signal.SIGKILL else 128 + number)


def test_an_interrupt_ends_nodes_that_are_frozen(job):
    Load(job, nodes=4)
    job.freeze_nodes(0, 1, 2)
    job.launchers[0].send_signal(signal.SIGINT)
    assert job.wait() == 128 + signal.SIGINT


@SHAPES
def test_what_ranks_leave_running_is_ended(run, nodes):
    assert run(*shell("setsid sleep 1000 & echo"), ranks=4, nodes=nodes).status == 0


def test_what_a_dead_node_left_running_is_ended(job):
    job.start(*shell("setsid sleep 1000 & echo ready; wait"), ranks=4, nodes=4)
    job.wait_for_output("ready", count=4)
    victims = set(job.node_pids(1))
    assert len(victims) == 3
    os.kill(job.agent_pid(1), signal.SIGKILL)
    job.wait_until(lambda: victims.isdisjoint(job.pids()), "the node's processes to go")
    # The others have not called MPI_Init, so they may yet choose to survive this.
    job.launchers[0].terminate()
    assert job.wait() != 0


@pytest.mark.usefixtures("either_loss")
def test_a_lost_node_fails_a_job_that_never_chose_to_handle_it(job):
    job.start(*shell("echo ready; until test -e stop; do sleep 0.05; done"), ranks=4, nodes=4)
    job.wait_for_output("ready", count=4)
    job.kill_nodes(1)
    job.wait_until(lambda: job.events("eviction"), "the eviction")
    (job.folder / "stop").touch()
    assert job.wait() == 1


def test_many_jobs_run_at_once(new_job):
    jobs = [new_job() for _ in range(12)]
    for job in jobs:
        (job.folder / "stop").touch()
        job.start(program("load"), ranks=4, nodes=4)
    assert Counter(job.wait() for job in jobs) == {0: 12}


@pytest.mark.parametrize("arguments, message", [
    (["./nothing"], "cannot run ./nothing: no such program"),
    (["/etc/passwd"], "chmod +x"),
    (["--local-node", "2", "true"], "Did you mean --local-nodes?"),
    (["--hostfile", "nothing", "true"], "cannot open nothing"),
    (["--events", "no/such/folder", "true"], "cannot write events"),
    (["--key-file", "/etc/passwd", "true"], "chmod 600"),
    (["--key-file", "short", "true"], "holds 5 bytes"),
    (["--hosts", "localhost", "--node-index", 0, "--interface", "lo", "true"], "--interface"),
])
def test_a_mistake_is_named_once(job, arguments, message):
    (job.folder / job.make_key("short")).write_text("short")
    job.launch(tool("mpiexec"), "-n", 4, "--local-nodes", 2, *arguments)
    assert job.wait() == 1
    assert job.stderr.startswith("mpiexec: ") and job.stderr.count(message) == 1


def test_a_port_in_use_is_named(job):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        assert job.start("true", flags=["--port", port]).wait() == 1
    assert f"port {port} is in use" in job.stderr


@pytest.mark.parametrize("kind", [socket.SOCK_STREAM, socket.SOCK_DGRAM], ids=["tcp", "udp"])
def test_a_node_waits_for_a_port_that_its_last_agent_still_holds(job, new_network, kind):
    network = new_network(1)
    with network.socket(0, socket.AF_INET, kind) as old_agent:
        old_agent.bind((network.addresses[0], 7470))
        job.start_nodes("true", ranks=1, nodes=1, network=network)
        time.sleep(0.5)  # How long the fault lasts.
    assert job.wait() == 0


@pytest.mark.parametrize("ranks, nodes", [(100, 1), (100, 100), (200, 2)])
@pytest.mark.usefixtures("as_lone_user")
def test_too_few_descriptors_are_named(job, ranks, nodes):
    job.start(program("load"), ranks=ranks, nodes=nodes,
              preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64)))
    assert job.wait() != 0
    assert "ulimit -n" in job.stderr


def test_the_help_has_examples(job):
    job.launch(tool("mpirun"), "--help")
    assert job.wait() == 0
    assert "--pause-tolerance" in job.stdout and "mpirun -n 64" in job.stdout
