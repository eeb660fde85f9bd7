"""`tocsin status`, asked of real jobs."""

import json
import re
import signal
import socket
import subprocess
import threading
from pathlib import Path

import pytest
from harness import HANG_LIMIT, HAS_ROOT, processes, program, tool
from prometheus_client.parser import text_string_to_metric_families

HANGS = program("hangs")
LONG_TIMEOUT = ["--timeout", f"{HANG_LIMIT}s"]
NO_STALL_TIMEOUT = ["--stall-timeout", "never"]


def ask(job, *flags, folder=None):
    """Other tests' jobs run at the same time, and the working directory selects this one."""
    return subprocess.run([tool("tocsin"), "status", *map(str, flags)], cwd=folder or job.folder,
                          capture_output=True, text=True, timeout=HANG_LIMIT)


def status_when(job, condition, *flags):
    def look():
        answer = ask(job, "--json", *flags)
        if answer.returncode != 0:
            return None
        status = json.loads(answer.stdout)
        return str(job.folder) in status["command"] and condition(status) and status

    return job.wait_until(look, "the status to show it")


def start(job, way, straggler=-1, ranks=8, nodes=4, flags=()):
    """The folder is on the command line only to mark the job."""
    job.start(HANGS, way, straggler, job.folder, ranks=ranks, nodes=nodes, flags=flags)
    job.wait_for_output("^running", count=ranks)
    return job


def start_on_hosts(job, nodes=3):
    job.start_nodes(HANGS, "idle", -1, job.folder, ranks=nodes, nodes=nodes)
    job.wait_for_output("^running", count=nodes)


def finish(job):
    (job.folder / "go").touch()
    assert job.wait() == 0


def states(status):
    return [node["state"] for node in status["nodes"]]


def all_healthy(status):
    return set(states(status)) == {"healthy"}


def waiting(count):
    return lambda status: status["waiting"] and len(status["waiting"]["ranks"]) == count


def discovery_sockets(status):
    return set(re.findall(rf"@(tocsin\.\d+\.{status['job']}\.\w+)", Path("/proc/net/unix").read_text()))


def test_a_healthy_job_says_so_and_leaves_no_socket(job):
    status = status_when(start(job, "idle"), all_healthy)
    assert (status["dead_ranks"], status["waiting"], status["live_processes"]) == ([], None, 8)
    assert [node["ranks"] for node in status["nodes"]] == [[0, 1], [2, 3], [4, 5], [6, 7]]
    assert len(discovery_sockets(status)) == 4
    finish(job)
    assert discovery_sockets(status) == set()


def test_a_program_without_a_launcher_is_found(job):
    job.launch(HANGS, "idle", -1, job.folder)
    assert status_when(job, all_healthy)["rank_count"] == 1


def test_a_job_over_ssh_is_found_on_the_login_machine_and_on_its_hosts(new_site, job):
    site = new_site(3).start_sshd()
    site.launch(job, "mpiexec", "--hosts", "h[0-2]", HANGS, "idle")
    job.wait_for_output("^running", count=3)
    for node in (None, 1):
        asking = site.launch(job, "tocsin", "status", "--json", *LONG_TIMEOUT, node=node)
        assert job.wait_for_exit(asking) == 0
        assert json.loads(asking.output.read_text())["live_processes"] == 3


@pytest.mark.usefixtures("either_loss")
def test_the_dead_are_listed_with_their_causes(job):
    start(job, "idle")
    job.kill_rank(5)
    job.kill_nodes(0)
    status = status_when(job, lambda s: [d["cause"] for d in s["deaths"]] == [
        "went with the node", "went with the node", "was killed by SIGKILL"])
    assert status["dead_ranks"] == [0, 1, 5]
    assert (status["nodes"][0]["state"], status["nodes"][0]["why"]) == ("evicted", "its agent is gone")
    assert re.search(r"rank 5 on \S+ was killed by SIGKILL", ask(job, "--job", status["job"], *LONG_TIMEOUT).stdout)


@pytest.mark.parametrize("way, kind", [
    ("allreduce", "collective"), ("barrier", "collective"), ("send", "send"), ("agree", "other")])
def test_the_rank_that_holds_up_the_others_is_named(job, way, kind):
    status = status_when(start(job, way, straggler=5), waiting(7))
    assert status["waiting"]["for"] == [
        {"rank": 5, "node": 2, "pid": job.rank_pid(5), "state": "running"}]
    assert {rank["in"] for rank in status["waiting"]["ranks"]} == {kind}
    finish(job)


def test_a_rank_that_was_stopped_inside_mpi_is_not_taken_to_be_waiting(job):
    status_when(start(job, "agree", straggler=5, flags=NO_STALL_TIMEOUT), waiting(7))
    job.kill_rank(2, signal.SIGSTOP)
    status = status_when(job, waiting(6))
    assert {each["rank"]: each["state"] for each in status["waiting"]["for"]} == {
        2: "stopped", 5: "running"}


def test_a_deadlock_is_shown_as_a_cycle(job):
    status = status_when(start(job, "deadlock"), waiting(8))
    assert (status["waiting"]["for"], status["waiting"]["circle"]) == ([], [1, 2, 3])


def test_it_answers_although_nodes_are_frozen(job):
    start(job, "allreduce", straggler=0, ranks=10, nodes=5, flags=NO_STALL_TIMEOUT)
    job.freeze_nodes(0)
    status = status_when(job, lambda s: states(s) == ["frozen"] + ["healthy"] * 4 and waiting(8)(s))
    assert {(each["node"], each["state"]) for each in status["waiting"]["for"]} == {(0, "out_of_reach")}


def test_a_node_that_is_cut_off_is_suspected(job, new_network):
    network = new_network(3)
    job.start_nodes(HANGS, "idle", ranks=3, nodes=3, network=network, flags=["--pause-tolerance", "1h"])
    job.wait_for_output("^running", count=3)
    network.partition([0, 1], [2])

    def seen_from_node_0():
        answer = subprocess.run([*map(str, network.enter(0)), tool("tocsin"), "status", "--json"],
                                capture_output=True, timeout=HANG_LIMIT)
        return answer.returncode == 0 and states(json.loads(answer.stdout))

    job.wait_until(lambda: seen_from_node_0() == ["healthy", "healthy", "suspected"], "suspicion")


def test_checkpoints_and_replacements_show(job):
    job.start(tool("flood"), "--grid", "64x64", "--steps", 10**6, "--step-ms", 5,
              "--checkpoint-dir", job.folder, ranks=6, nodes=3)
    status_when(job, lambda s: s["checkpoint"]["in_memory"] and s["checkpoint"]["on_disk"])
    job.kill_rank(3)
    status = status_when(job, lambda s: s["deaths"] and s["deaths"][0]["replaced"])
    assert (status["dead_ranks"], status["live_processes"]) == ([3], 6)


def test_of_several_jobs_one_must_be_chosen(new_job, tmp_path):
    ids = [status_when(start(new_job(), "idle", ranks=1, nodes=1), bool)["job"] for _ in range(2)]
    answer = ask(None, "--timeout", "10s", folder=tmp_path)
    assert answer.returncode == 1 and "--job" in answer.stderr
    assert all(each[:8] in answer.stderr for each in ids)
    chosen = ask(None, "--json", *LONG_TIMEOUT, "--job", ids[1][:8], folder=tmp_path)
    assert json.loads(chosen.stdout)["job"] == ids[1]


@pytest.mark.skipif(not HAS_ROOT, reason="a network namespace needs root")
def test_another_job_is_not_taken_for_one_that_pauses(new_job):
    """The namespace hides the jobs of other tests."""
    paused, other = new_job(), new_job()
    paused.start(HANGS, "idle", -1, paused.folder, under=["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"],
                 flags=["--pause-tolerance", "5m", *NO_STALL_TIMEOUT]).wait_for_output("^running")
    beside = ["nsenter", "--net", "--target", str(paused.agent_pid(0))]
    other.start(HANGS, "idle", -1, other.folder, under=beside).wait_for_output("^running")

    def ask_in(job):
        return subprocess.run([*beside, tool("tocsin"), "status"], cwd=job.folder, capture_output=True, text=True, timeout=HANG_LIMIT)

    paused.freeze_nodes(0)
    other.wait_until(lambda: str(other.folder) in ask_in(other).stdout, "an answer in its own folder")
    answer = ask_in(paused)
    paused.thaw_nodes(0)
    assert (answer.returncode, answer.stdout) == (1, "")


def test_of_two_jobs_of_one_folder_neither_is_taken_while_one_pauses(job):
    for _ in range(2):
        job.launch(tool("mpiexec"), "--pause-tolerance", "5m", *NO_STALL_TIMEOUT, HANGS, "idle", -1, job.folder)
    job.wait_for_output("^running", count=2)
    paused = processes.family(job.launchers[0].pid)
    processes.send(paused, signal.SIGSTOP)
    answer = ask(job)
    processes.send(paused, signal.SIGCONT)
    assert (answer.returncode, answer.stdout) == (1, "")


def test_the_key_opens_it_from_anywhere_and_another_key_does_not(job):
    start_on_hosts(job)
    status_when(job, all_healthy)
    status_when(job, all_healthy, "--key-file", "key")
    status_when(job, all_healthy, "--key-file", "key", "--hosts", job.hosts[2])
    job.kill_nodes(0)
    everywhere = ["--hosts", ",".join(job.hosts)]
    status_when(job, lambda s: s["dead_ranks"] == [0], "--key-file", "key", *everywhere)
    refused = ask(job, "--key-file", job.make_key("other"), *LONG_TIMEOUT, *everywhere)
    assert (refused.returncode, refused.stdout) == (1, "")
    assert "did not accept the key" in refused.stderr


def test_a_replayed_query_gets_no_status(job):
    start_on_hosts(job, nodes=1)
    recorded = []

    def pass_on(source, target, record):
        try:
            while data := source.recv(65536):
                record.append(data)
                if target:
                    target.sendall(data)
        except OSError:
            pass  # Each end hangs up with a reset.

    def tap(listener):
        caller, _ = listener.accept()
        listener.shutdown(socket.SHUT_RDWR)  # One exchange is enough.
        agent = socket.create_connection((job.hosts[0], 7470))
        threading.Thread(target=pass_on, args=(agent, caller, []), daemon=True).start()
        pass_on(caller, agent, recorded)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        tapping = threading.Thread(target=tap, args=(listener,))
        tapping.start()
        ask(job, "--key-file", "key", *LONG_TIMEOUT, "--hosts", "127.0.0.1", "--port", listener.getsockname()[1])
        tapping.join()
    assert len(b"".join(recorded)) > 64, "the tap should have heard a hello and a query"

    heard = []
    with socket.create_connection((job.hosts[0], 7470), timeout=HANG_LIMIT) as again:
        again.sendall(b"".join(recorded))
        pass_on(again, None, heard)
    assert len(b"".join(heard)) <= 4 + 16, "only a challenge"
    finish(job)


@pytest.mark.usefixtures("as_root")
def test_another_user_gets_no_discovery_info(job):
    (socket_name,) = discovery_sockets(status_when(start(job, "idle", ranks=1, nodes=1), bool))
    fetch = ("import socket; s = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET);"
             f"s.connect('\\0{socket_name}'); print(len(s.recv(65536)))")
    sizes = [int(subprocess.check_output(["/usr/bin/python3", "-c", fetch], user=user, cwd="/"))
             for user in (0, 65534)]
    assert sizes[0] > 0 and sizes[1] == 0


def test_a_watch_keeps_the_metrics_fresh_and_ends_with_the_job(job):
    job_id = status_when(start(job, "idle"), all_healthy)["job"]
    watch = job.launch(tool("tocsin"), "status", "--job", job_id, "--watch", "--interval", "50ms",
                       *LONG_TIMEOUT, "--prometheus", "-o", "metrics")
    job.wait_until((job.folder / "metrics").exists, "metrics")
    job.kill_rank(1)

    def metrics():
        families = text_string_to_metric_families((job.folder / "metrics").read_text())
        return {(s.name, s.labels.get("state")): s.value for f in families for s in f.samples}

    job.wait_until(lambda: metrics()["tocsin_dead_ranks", None] == 1, "the death to show")
    assert metrics()["tocsin_nodes", "healthy"] == 4
    finish(job)
    assert watch.returncode == 0
