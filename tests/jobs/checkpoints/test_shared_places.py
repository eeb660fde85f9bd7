"""The tools act only on the job and the file that they were told of."""

import re
import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness import HANG_LIMIT, HAS_ROOT, processes, tool


def test_a_command_for_one_job_is_not_given_to_another(job):
    job.start_nodes("sleep", 1000, ranks=1, nodes=1)
    identity = job.wait_until(lambda: job.events("agent_start"), "the job to form")[0]["job"]

    def ask(wanted):
        return subprocess.run([tool("tocsin"), "status", "--job", wanted, "--hosts", job.hosts[0], "--key-file", "key",
                               "--timeout", f"{HANG_LIMIT}s"], cwd=job.folder, capture_output=True, text=True)

    assert ask(identity[:6]).returncode == 0
    refused = ask(f"{int(identity, 16) ^ 1:016x}")
    assert refused.returncode == 1 and identity[:8] in refused.stderr


@pytest.mark.skipif(not HAS_ROOT, reason="it takes root to act as another user")
@pytest.mark.parametrize("name", ["report.html", "report.html.$$.draft"])
def test_a_report_is_not_written_through_another_users_link(run, name):
    job = run("true")
    (job.folder / "thesis").write_text("precious")
    script = f'ln -s thesis {name} && chown -h 61002 {name} && exec "$0" report events.jsonl -o report.html'
    subprocess.run(["sh", "-c", script, tool("tocsin")], cwd=job.folder, check=True)
    assert (job.folder / "thesis").read_text() == "precious"
    assert "<html" in (job.folder / "report.html").read_text()


def test_a_full_queue_does_not_hide_a_job(job):
    """Any user can fill the queue of the job's socket. Here the agent is paused meanwhile."""
    job.start("sleep", 1000)
    identity = job.wait_until(lambda: job.events("start") and job.events("agent_start"), "the job to form")[0]["job"]
    (name,) = set(re.findall(rf" @(tocsin\.\d+\.{identity}\S+)", Path("/proc/net/unix").read_text()))
    job.freeze_nodes(0)
    job.wait_until(lambda: processes.state(job.agent_pid(0)) == "T", "the agent to stop")
    while True:
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK) as caller:
            if caller.connect_ex("\0" + name):
                break
    asking = job.launch(tool("tocsin"), "status", "--job", identity, "--timeout", f"{HANG_LIMIT}s")
    time.sleep(1)
    job.thaw_nodes(0)
    assert job.wait_for_exit(asking) == 0
