"""`mpiexec --hosts` without an index, against a real sshd on each host."""

import hashlib
import os
import re
import signal
import subprocess
import time

import pytest
from harness import processes, program, tool

EVERY_HOST = ["--hosts", "h[0-3]"]


@pytest.fixture
def site(new_site):
    return new_site(4).start_sshd()


def finish(site, job):
    """Returns the launcher's status, once nothing is left on any host."""
    job.wait_for_exit(job.launchers[0])
    site.wait_until_clean()
    return job.wait()


def start_load(site, job, *flags, **options):
    launcher = site.launch(job, "mpiexec", *EVERY_HOST, "-n", 8, "--events", "events.jsonl", *flags,
                           program("load"), **options)
    job.wait_for_output("^running", count=8)
    return launcher


def test_ranks_run_in_blocks_with_the_launchers_folder_environment_and_arguments(site, job):
    (site.home / ".bashrc").write_text("echo Welcome; printf 'to the cluster'")
    (job.folder / "hosts").write_text("h0\nh[1-3]\n")
    awkward = "it's \"$HOME\" *\n;"
    script = ('[ "$1" = "$AWKWARD" ] && '
              'echo rank n=$TOCSIN_RANK host=$(hostname) folder=$(pwd) x=$X display=$DISPLAY')
    site.launch(job, "mpiexec", "--hostfile", "hosts", "-n", 8, "-x", "X=set", "sh", "-c", script, "-",
                awkward, env={"AWKWARD": awkward, "DISPLAY": ":0"})
    assert finish(site, job) == 0
    assert sorted(job.records("rank"), key=lambda record: record["n"]) == [
        {"n": n, "host": f"h{n // 2}", "folder": str(job.folder), "x": "set", "display": ""} for n in range(8)]
    assert job.stderr == "" and "Welcome" not in job.stdout


def test_lines_arrive_whole_and_are_kept_on_each_node(site, job):
    script = 'line=$(printf "%05000d" 0 | tr 0 $TOCSIN_RANK); yes $line | head -n 300; echo bad >&2'
    site.launch(job, "mpiexec", *EVERY_HOST, "-n", 8, "--local-nodes", 2, "--output-dir", "logs", "sh", "-c", script)
    assert finish(site, job) == 0
    assert sorted(job.stdout.splitlines()) == [str(rank) * 5000 for rank in range(8) for _ in range(300)]
    assert job.stderr == "bad\n" * 8
    for node in range(8):
        assert (job.folder / f"logs/node-{node}.out").read_text() == (str(node) * 5000 + "\n") * 300
        assert (job.folder / f"logs/node-{node}.err").read_text() == "bad\n"


def test_rank_0_alone_reads_the_input(site, job):
    data = os.urandom(3 << 20)
    (job.folder / "input").write_bytes(data)
    with (job.folder / "input").open() as file:
        site.launch(job, "mpiexec", *EVERY_HOST, "sh", "-c", "echo $TOCSIN_RANK $(sha1sum)", stdin=file)
    assert finish(site, job) == 0
    sums = [hashlib.sha1(data if rank == 0 else b"").hexdigest() for rank in range(4)]
    assert sorted(job.stdout.splitlines()) == [f"{rank} {sums[rank]} -" for rank in range(4)]


def test_a_pause_of_the_launcher_drops_no_input(site, job):
    """A block that does not fit leaves the launcher in the midst of a write, which the pause cuts short."""
    def is_writing():
        return any(processes.read(launcher.pid, f"task/{thread}/syscall").startswith("1 ") for thread in os.listdir(f"/proc/{launcher.pid}/task"))

    script = "[ $TOCSIN_RANK != 0 ] || { echo waiting; until [ -e go ]; do sleep 0.05; done; wc -c; }"
    launcher = site.launch(job, "mpiexec", *EVERY_HOST, "sh", "-c", script, stdin=subprocess.PIPE, bufsize=0)
    job.wait_for_output("^waiting")
    size = 0
    os.set_blocking(launcher.stdin.fileno(), False)
    while not is_writing():
        size += launcher.stdin.write(bytes(40000)) or 0
        time.sleep(0.05)
    processes.strike(launcher.pid, signal.SIGSTOP)
    os.waitpid(launcher.pid, os.WUNTRACED)
    launcher.send_signal(signal.SIGCONT)
    launcher.stdin.close()
    (job.folder / "go").touch()
    assert finish(site, job) == 0 and job.stdout == f"waiting\n{size}\n"


def test_the_input_that_nohup_gives_is_empty(site, job):
    with open(os.devnull, "w") as unreadable:
        site.launch(job, "mpiexec", *EVERY_HOST, "cat", stdin=unreadable)
    assert finish(site, job) == 0 and job.stdout == ""


def test_the_status_is_that_of_the_rank_that_failed(site, job):
    site.launch(job, "mpiexec", *EVERY_HOST, "sh", "-c", "exit $((TOCSIN_RANK == 2 ? 42 : 0))")
    assert finish(site, job) == 42


def test_the_job_ends_when_its_output_has_no_reader(site, job):
    site.launch(job, "sh", "-c", "mpiexec --hosts h0,h1 yes | head -n 1")
    assert finish(site, job) == 0
    assert job.stdout == "y\n"


def test_a_reader_that_is_slow_for_longer_than_a_lost_launcher_is_waited_for_loses_nothing(site, job):
    site.launch(job, "sh", "-c", "mpiexec --hosts h0,h1,h0 --port 7000 seq 2000000 | (sleep 13; wc -l)")
    assert finish(site, job) == 0
    assert (job.stdout, job.stderr) == ("6000000\n", "")


def test_the_key_is_in_no_command_line_or_environment(site, job):
    key = os.urandom(16).hex()
    (job.folder / job.make_key("key")).write_text(key)
    start_load(site, job, "--key-file", "key")
    for pid in site.pids(*site.network.nodes):
        assert key not in processes.read(pid, "cmdline") + processes.read(pid, "environ")
    (job.folder / "stop").touch()
    assert finish(site, job) == 0


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_ends_the_job_even_behind_input_that_nobody_reads(site, job, number):
    with open("/dev/zero") as endless:
        start_load(site, job, stdin=endless).send_signal(number)
    assert finish(site, job) == 128 + number


def test_the_job_outlives_a_host_and_the_launcher_does_not_wait_for_it(site, job):
    start_load(site, job)
    site.power_off(0)
    job.wait_for_output("^running.* size=6", count=6)
    (job.folder / "stop").touch()
    assert finish(site, job) == 0
    assert len(job.records("done")) == 6


@pytest.mark.parametrize("loss", ["power", "SIGKILL", "SIGHUP"])
def test_the_job_outlives_its_launcher_however_much_it_prints(site, job, loss):
    script = "echo waiting; until [ -e go ]; do sleep 0.05; done; seq 2000000; echo finished"
    launcher = site.launch(job, "mpiexec", *EVERY_HOST, "--output-dir", "logs", "sh", "-c", script)
    job.wait_for_output("^waiting", count=4)
    if loss == "power":
        site.power_off(site.login)
    else:
        launcher.send_signal(getattr(signal, loss))
    job.wait_for_exit(launcher)
    (job.folder / "go").touch()
    site.wait_until_clean()
    whole = "waiting\n" + subprocess.check_output(["seq", "2000000"], text=True) + "finished\n"
    assert all((job.folder / f"logs/node-{node}.out").read_text() == whole for node in range(4))


def test_the_job_outlives_a_launcher_on_one_of_its_own_hosts(site, job):
    start_load(site, job, "--output-dir", "logs", node=0)
    assert "Accepted" not in processes.text_of(site.folder / "h0.log"), "it logged in to itself"
    site.power_off(0)

    def count(pattern):
        return len(re.findall(pattern, "".join(map(processes.text_of, job.folder.glob("logs/*.out")))))

    site.wait_until(lambda: count("running.* size=6") == 6, "the job to go on")
    (job.folder / "stop").touch()
    site.wait_until_clean()
    assert count("done ") == 6
    assert [event["status"] for event in job.events("agent_end")] == [0, 0, 0]


def test_two_jobs_share_the_hosts(site, new_job):
    jobs = [new_job(), new_job()]
    for job in jobs:
        start_load(site, job)
    for job in jobs:
        (job.folder / "stop").touch()
        assert job.wait_for_exit(job.launchers[0]) == 0


def test_only_so_many_logins_are_under_way_at_once(new_site, job):
    site = new_site(1)
    (job.folder / "ssh").write_text("#!/bin/sh\necho $$ >>logins\nexec sleep 1000\n")
    (job.folder / "ssh").chmod(0o700)
    site.launch(job, "mpiexec", "--hosts", "198.18.1.[1-100]", "--ssh", "./ssh", "--start-timeout", "5s", "true")
    assert finish(site, job) == 1
    assert len((job.folder / "logins").read_text().split()) == 32
    assert "gave up waiting for 198.18.1.1, " in job.stderr and "and 96 more" in job.stderr


def test_the_job_runs_on_the_interface_that_is_named(site, job):
    site.network.add_second_network()
    for host in site.hosts:
        site.network.block(host, "udp", 7470)
    start_load(site, job, "--interface", "eth1")
    (job.folder / "stop").touch()
    assert finish(site, job) == 0


def refuse_login(site):
    (site.home / ".ssh/config").write_text("Host h2\nPubkeyAuthentication no\n")


@pytest.mark.parametrize("harm, flags, message", [
    (lambda site: site.power_off(2), [], r"on h2, ssh failed:\n.*timed out\n  Check that the host is up"),
    (lambda site: site.kill(2), [], r"on h2, ssh failed:\n.*Connection refused"),
    (refuse_login, [], r"on h2, ssh failed:\n.*Permission denied.*\n.*ssh-copy-id"),
    (lambda site: site.network.block(2, "udp", 7470), [], "^mpiexec: UDP port 7470 is blocked between h2 and"),
    (lambda site: site.network.block(2, "tcp", 7470), [], "^mpiexec: TCP port 7470 is blocked between h2 and"),
    (lambda site: None, ["--port", 22], r"port 22 is in use on h\d"),
    (lambda site: None, ["--interface", "ib9"], "there is no interface ib9.*\n.*eth0"),
], ids=["dark", "no sshd", "refused", "udp", "tcp", "taken", "interface"])
def test_what_stands_in_the_way_is_named_and_no_rank_starts(site, job, harm, flags, message):
    harm(site)
    site.launch(job, tool("mpiexec"), *EVERY_HOST, *flags, "touch", "started")
    assert finish(site, job) == 1
    assert re.search(message, job.stderr)
    assert not (job.folder / "started").exists()


def test_the_launchers_default_transport_reaches_every_host(site, job):
    site.launch(job, "mpiexec", *EVERY_HOST, program("transfers"), "sizes",
                env={"TOCSIN_TRANSPORT": "libfabric", "FI_PROVIDER": "pigeon"})
    assert finish(site, job) != 0 and "FI_PROVIDER=pigeon" in job.stderr


def test_a_full_disk_at_the_launcher_fails_the_job(site, job):
    site.launch(job, "sh", "-c", "mpiexec --hosts h0,h1 echo result >/dev/full")
    assert finish(site, job) == 1 and "No space left on device" in job.stderr


@pytest.mark.parametrize("lines, status", [(1_000_000, 0), (4_000_000, 1)])
def test_a_stopped_launcher_gets_the_last_output_or_fails(site, job, lines, status):
    script = f"echo waiting; until [ -e go ]; do sleep 0.05; done; seq {lines}"
    launcher = site.launch(job, "mpiexec", "--hosts", "h0", "--events", "events.jsonl", "sh", "-c", script)
    job.wait_for_output("^waiting")
    processes.strike(launcher.pid, signal.SIGSTOP)
    (job.folder / "go").touch()
    job.wait_until(lambda: job.events("agent_end"), "the job to end")
    time.sleep(1)  # A proxy that does not wait is gone by then.
    launcher.send_signal(signal.SIGCONT)
    assert finish(site, job) == status
    assert job.stdout.count("\n") == lines + 1 if status == 0 else "may be missing" in job.stderr


def test_every_host_gets_the_launchers_umask_and_stack_limit(site, job):
    site.launch(job, "sh", "-c", 'umask 077; ulimit -S -s 65536; exec "$@"', "sh", "mpiexec", *EVERY_HOST, "sh", "-c", "echo $(umask) $(ulimit -s)")
    assert finish(site, job) == 0 and job.stdout == "0077 65536\n" * 4
