"""Rank 0 gets all of the job's standard input once, or the job fails and says so."""

import fcntl
import os
import signal
import subprocess
import termios
import time

import pytest
from harness import SANITIZED, processes, program, tool

SUMS = program("sums_input")
PROTECT = ["--protect", "--checkpoint-every", "100ms", "--protect-ignore", "marks"]
MISSING = "needs more of its standard input"
protected = pytest.mark.skipif(SANITIZED, reason="a process under a sanitizer cannot be saved")


def numbers(count):
    return subprocess.Popen(["seq", str(count)], stdout=subprocess.PIPE).stdout


def go_on(job):
    (job.folder / "marks").mkdir(exist_ok=True)
    (job.folder / "marks/go").touch()


def wait_for_a_later_checkpoint(job):
    job.wait_for_output("^waiting")
    now = time.time_ns()
    job.wait_until(lambda: any(event.get("parked_ns", 0) > now for event in job.events("checkpoint")), "a checkpoint")


@pytest.mark.parametrize("kind", ["file", "pipe"])
def test_a_restart_reads_it_from_the_start(job, kind):
    (job.folder / "input").write_bytes(numbers(1000).read())
    with open(job.folder / "input") if kind == "file" else numbers(1000) as source:
        job.start(SUMS, ranks=2, nodes=2, flags=["--max-restarts", 1], stdin=source)
    job.wait_for_output("^waiting")
    job.kill_nodes(0)
    job.wait_for_output("^waiting", count=2)
    go_on(job)
    assert job.wait() == 0 and "sum 500500" in job.stdout


def test_a_replacement_for_rank_0_reads_it_from_the_start(job):
    script = '[ "$TOCSIN_RANK" != 0 ] || echo "input lines=$(wc -l)"; exec "$@"'
    job.start("sh", "-c", script, "wrapper", program("checkpoints"), "stop=stop", ranks=2, nodes=2, stdin=numbers(1000))
    job.wait_for_output("^restored", count=2)
    job.kill_rank(0)
    job.wait_for_output("^restored.* recoveries=1", count=2)
    (job.folder / "stop").touch()
    assert job.wait() == 0 and job.records("input") == [{"lines": 1000}] * 2


def test_a_job_that_reads_none_leaves_it_to_a_loop_around_mpiexec(job):
    job.launch("sh", "-c", f"seq 3 | while read case; do {tool('mpiexec')} -n 2 sh -c 'sleep 0.1; echo $0' $case; done")
    assert job.wait() == 0 and job.stdout.split() == list("112233")


@protected
def test_a_rank_that_has_opened_it_by_name_reads_on_after_a_rollback(job):
    job.start(SUMS, 10_000, flags=PROTECT, stdin=numbers(10_000))
    wait_for_a_later_checkpoint(job)
    job.kill_rank(0)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    go_on(job)
    assert job.wait() == 0 and "sum 50005000" in job.stdout


@pytest.mark.parametrize("flags", [["--max-restarts", 1], pytest.param(PROTECT, marks=protected)], ids=["restart", "rollback"])
@pytest.mark.parametrize("others", [0, 100_000])
def test_another_host_needs_the_same_input(job, flags, others):
    job.plan(SUMS, ranks=3, nodes=3, flags=flags)
    for node in range(3):
        job.start_node(node, stdin=numbers(others if node else 100_000))
    wait_for_a_later_checkpoint(job) if flags is PROTECT else job.wait_for_output("^waiting")
    job.kill_nodes(0)
    go_on(job)
    job.wait()
    status = job.launchers[1].returncode
    assert (status, "sum 5000050000" in job.stdout, MISSING in job.stderr) == ((0, True, False) if others else (1, False, True))


@protected
def test_a_job_that_resumes_with_less_input_than_it_had_read_says_so(job, new_job):
    flags = [*PROTECT, "--checkpoint-dir", job.folder / "saved"]
    command = ["sh", "-c", f"head -c 300000 >/dev/null; exec {SUMS}"]
    job.start(*command, flags=flags, stdin=numbers(100_000))
    wait_for_a_later_checkpoint(job)
    job.launchers[0].send_signal(signal.SIGTERM)
    assert job.wait() == 85
    go_on(job)
    resumed = new_job()
    resumed.folder = job.folder
    resumed.start(*command, flags=flags, stdin=numbers(40_000))
    assert resumed.wait() == 1 and "standard input" in resumed.stderr


def test_the_loss_of_the_launcher_is_not_the_end_of_the_input(new_site, job):
    site = new_site(2).start_sshd()
    launcher = site.launch(job, "mpiexec", "--hosts", "h0,h1", "--events", "events.jsonl", SUMS, stdin=subprocess.PIPE)
    launcher.stdin.write(numbers(200).read())
    launcher.stdin.flush()
    job.wait_for_output("^waiting")
    launcher.send_signal(signal.SIGKILL)
    job.wait_for_exit(launcher)
    go_on(job)
    site.wait_until_clean()
    ends = job.events("agent_end")
    assert [end["status"] for end in ends] == [1, 1] and MISSING in ends[0]["cause"]


def test_the_wait_for_a_silent_launchers_input_is_named_and_ends(new_site, job):
    site = new_site(2).start_sshd()
    launcher = site.launch(job, "mpiexec", "--hosts", "h0,h1", "--events", "events.jsonl", "--outage-timeout", "15s", SUMS,
                           stdin=subprocess.PIPE)
    launcher.stdin.write(numbers(200).read())
    launcher.stdin.flush()
    job.wait_for_output("^waiting")
    site.network.isolate(site.login)
    go_on(job)
    job.wait_until(lambda: len(job.events("agent_end")) == 2, "the end")
    assert all(end["status"] == 1 and MISSING in end["cause"] for end in job.events("agent_end"))
    assert any("the launcher" in str(event) for event in job.events("wait"))


def test_a_launcher_that_was_stopped_while_no_input_was_needed_gives_the_rest(new_site, job):
    launcher = new_site(2).start_sshd().launch(
        job, "mpiexec", "--hosts", "h0,h1", "--events", "events.jsonl", "--outage-timeout", "8s", SUMS, stdin=subprocess.PIPE)
    launcher.stdin.write(numbers(100).read())
    launcher.stdin.flush()
    job.wait_for_output("^waiting")
    processes.strike(launcher.pid, signal.SIGSTOP)
    job.wait_until(lambda: job.events("wait"), "the silence to be noticed")
    time.sleep(11)
    launcher.send_signal(signal.SIGCONT)
    launcher.stdin.write(b"7\n")
    launcher.stdin.close()
    time.sleep(5)  # Nothing shows that the host has heard from it again.
    go_on(job)
    assert job.wait() == 0 and "sum 5057" in job.stdout


@pytest.mark.parametrize("flags", [["--max-restarts", 1], pytest.param(PROTECT, marks=protected)], ids=["restart", "rollback"])
@pytest.mark.parametrize("kind", ["file", "pipe"])
@pytest.mark.parametrize("number", [100_000, 100_001], ids=["same", "other"])
def test_the_inputs_of_hosts_are_compared_by_their_contents(job, flags, kind, number):
    job.plan(SUMS, ranks=3, nodes=3, flags=flags)
    for node in range(3):
        path = job.folder / f"input.{node}"
        path.write_text("1\n" * 9_999 + f"{number if node else 100_000}\n" + "1\n" * 90_000)
        with open(path) if kind == "file" else subprocess.Popen(["cat", path], stdout=subprocess.PIPE).stdout as source:
            job.start_node(node, stdin=source)
    wait_for_a_later_checkpoint(job) if flags is PROTECT else job.wait_for_output("^waiting")
    job.kill_nodes(0)
    go_on(job)
    job.wait()
    result = (job.launchers[1].returncode, "sum 199999" in job.stdout, MISSING in job.stderr)
    reopens_its_file = kind == "file" and flags is PROTECT
    assert result == ((0, True, False) if number == 100_000 or reopens_its_file else (1, False, True))


@pytest.mark.parametrize("flags", [["--max-restarts", 1], ["--protect", "--checkpoint-every", "1h", "--protect-ignore", "marks"]],
                         ids=["restart", "rollback"])
def test_what_was_typed_is_read_again(job, flags):
    if SANITIZED and "--protect" in flags:
        pytest.skip("a process under a sanitizer cannot be saved")
    keyboard, terminal = os.openpty()
    job.start(SUMS, ranks=2, nodes=2, flags=flags, stdin=terminal, preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
    os.write(keyboard, b"1\n" * 100)
    job.wait_for_output("^waiting")
    job.kill_nodes(0)
    job.wait_until(lambda: job.events("restart") or job.events("rollback"), "the job to go back")
    go_on(job)
    os.write(keyboard, b"5\n\x04")
    assert job.wait() == 0 and "sum 105" in job.stdout
    os.close(keyboard)
    os.close(terminal)
