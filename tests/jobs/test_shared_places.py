"""The tools act only on the job and the file that they were told of."""

import os
import subprocess

import pytest
from harness import HANG_LIMIT, tool


def test_a_command_for_one_job_is_not_given_to_another(job):
    job.start_nodes("sleep", 1000, ranks=1, nodes=1)
    identity = job.wait_until(lambda: job.events("agent_start"), "the job to form")[0]["job"]

    def ask(wanted):
        return subprocess.run([tool("tocsin"), "status", "--job", wanted, "--hosts", job.hosts[0], "--key-file", "key",
                               "--timeout", f"{HANG_LIMIT}s"], cwd=job.folder, capture_output=True, text=True)

    assert ask(identity[:6]).returncode == 0
    refused = ask(f"{int(identity, 16) ^ 1:016x}")
    assert refused.returncode == 1 and identity[:8] in refused.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to act as another user")
@pytest.mark.parametrize("name", ["report.html", "report.html.$$.draft"])
def test_a_report_is_not_written_through_another_users_link(run, name):
    job = run("true")
    (job.folder / "thesis").write_text("precious")
    script = f'ln -s thesis {name} && chown -h 61002 {name} && exec "$0" report events.jsonl -o report.html'
    subprocess.run(["sh", "-c", script, tool("tocsin")], cwd=job.folder, check=True)
    assert (job.folder / "thesis").read_text() == "precious"
    assert "<html" in (job.folder / "report.html").read_text()
