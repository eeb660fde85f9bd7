"""A file server stops answering. The wait is reported, evicts nobody, and SIGINT still ends the job."""

import os
import re
import signal
import subprocess
import time

import pytest
from harness import processes, tool
from harness.file_server import StalledFileSystem, StalledOpens
from rebuilding import Model

# With these timeouts, an agent whose event loop blocked would be evicted well before any wait is reported.
SHORT_TIMEOUTS = ["--pause-tolerance", "3s", "--stall-timeout", "6s"]


class PinnedModel(Model):
    def start(self, *command, nodes=2, **options):
        """Each agent opens the library in its own time, and a stall must not catch it there."""
        ranks = super().start(*command, nodes=nodes, **options)
        agents = [self.job.agent_pid(node) for node in range(nodes)]
        self.job.wait_until(lambda: all(processes.has_open(agent, self.library) for agent in agents), "the agents to pin the library")
        return ranks


@pytest.fixture
def model(job):
    return PinnedModel(job)


def interrupt(job):
    job.launchers[0].send_signal(signal.SIGINT)
    return job.wait_for_exit(job.launchers[0])


@pytest.mark.parametrize("file", ["program", "library"])
def test_a_replacement_waits_for_its_files(model, file):
    job = model.job
    ranks = model.start(nodes=4, flags=SHORT_TIMEOUTS)
    with StalledOpens(getattr(model, file)) as server:
        os.kill(ranks[1]["pid"], signal.SIGKILL)
        job.wait_for_output(r"node 1 .* has waited \d\d s for the program bin/model to start")
        (wait,) = job.wait_until(lambda: job.events("wait"), "the event")
        assert (wait["for"], wait["node"], server.stalled) == ("program", 1, 1)
    model.wait_until_running()
    assert model.finish() == 0
    assert not job.events("suspicion") and not job.events("eviction") and job.stderr.count("waited") == 1


def test_a_wait_for_a_program_carries_over_to_the_next_replacement(model):
    """Each replacement is killed after 4 s, so none of them waits for 10 s by itself."""
    job = model.job
    model.start(nodes=4)
    with StalledOpens(model.library) as server:
        for killed in range(3):
            starts = job.wait_until(lambda: [event for event in job.events("start") if event["node"] == 1][killed:], "its start")
            os.kill(starts[-1]["pid"], signal.SIGKILL)
            job.wait_until(lambda: server.stalled > killed, "a replacement to stall")
            time.sleep(4)
        assert [(wait["for"], wait["node"]) for wait in job.events("wait")] == [("program", 1)]
    model.wait_until_running()
    assert model.finish() == 0 and job.stderr.count("has waited") == 1


def test_a_job_waits_for_its_program_from_the_start(model):
    job = model.job
    with StalledOpens(model.program):
        job.start("bin/model", ranks=4, nodes=4, flags=SHORT_TIMEOUTS)
        job.wait_until(lambda: len(job.events("wait")) == 4, "every node to log its wait")
    model.wait_until_running()
    assert model.finish() == 0 and not job.events("suspicion")


def test_the_wait_ends_at_the_outage_timeout(model):
    job = model.job
    ranks = model.start(nodes=4, flags=["--outage-timeout", "8s"])
    with StalledOpens(model.program):
        os.kill(ranks[1]["pid"], signal.SIGKILL)
        assert job.wait() == 127
    assert "bin/model has not started within --outage-timeout" in job.stderr and not job.events("eviction")


@pytest.mark.parametrize("arguments", [[], ["fatal"]], ids=["repair", "restart"])
def test_the_wait_for_a_library_ends_at_the_outage_timeout(model, arguments):
    job = model.job
    ranks = model.start("bin/model", *arguments, nodes=4, flags=["--outage-timeout", "8s", "--max-restarts", 1])
    with StalledOpens(model.library) as server:
        os.kill(ranks[1]["pid"], signal.SIGKILL)
        assert job.wait() == 127 and server.stalled
    assert "bin/model has not started within --outage-timeout" in job.stderr and not job.events("eviction")


def test_a_replacement_may_take_as_long_to_start_as_the_first_ranks_did(model):
    ranks = model.start("sh", "-c", "sleep 9; exec bin/model", flags=["--outage-timeout", "8s"])
    os.kill(ranks[1]["pid"], signal.SIGKILL)
    model.wait_until_running()
    assert model.finish() == 0


@pytest.mark.parametrize("when", ["start", "repair"])
def test_an_interrupt_ends_a_job_that_waits_for_its_program(model, when):
    job = model.job
    ranks = model.start(nodes=4) if when == "repair" else None
    with StalledOpens(model.program) as server:
        if ranks:
            os.kill(ranks[1]["pid"], signal.SIGKILL)
        else:
            job.start("bin/model", ranks=4, nodes=4)
        job.wait_until(lambda: server.stalled, "an open to stall")
        interrupt(job)
        assert job.wait() == 128 + signal.SIGINT
    # Each agent exited by itself, and did not have to be killed.
    assert len(job.events("agent_end")) == 4 and not job.events("eviction")


def test_a_job_runs_and_ends_without_its_event_log(model):
    job = model.job
    log = job.folder / "events.jsonl"
    log.touch()
    with StalledOpens(log, allowed=1):  # mpiexec empties it, before the job begins.
        job.start("bin/model", ranks=4, nodes=4, flags=SHORT_TIMEOUTS)
        model.wait_until_running()
        job.wait_for_output("s for the disk of the event log")
        assert model.finish() == 0
    assert "given up waiting for the disk of the event log" in job.stderr and "evicted" not in job.stderr


def test_a_node_waits_for_the_copy_of_its_output(model):
    job = model.job
    (job.folder / "logs").mkdir()
    copy = job.folder / "logs" / "node-1.out"
    copy.touch()
    with StalledOpens(copy):
        job.start("bin/model", ranks=4, nodes=4, flags=[*SHORT_TIMEOUTS, "--output-dir", "logs"])
        (wait,) = job.wait_until(lambda: job.events("wait"), "the wait to be logged")
        assert (wait["for"], wait["node"]) == ("disk", 1)
    model.wait_until_running()
    assert model.finish() == 0 and not job.events("suspicion")
    assert copy.read_text().startswith("running rank=1")


def start_unkillable(job, server, who, nodes=2):
    """Blocks the rank, or else the agent, which opens the command's arguments to look for scripts."""
    job.start(*(["cat", server.path] if who == "agent" else ["sh", "-c", f"exec cat {server.path}"]), nodes=nodes)
    job.wait_until(lambda: server.stalled, "a call to stall")


@pytest.mark.usefixtures("as_root")
@pytest.mark.parametrize("who", ["rank", "agent"])
def test_an_interrupt_does_not_wait_for_a_process_that_cannot_be_killed(job, who):
    with StalledFileSystem() as server:
        start_unkillable(job, server, who)
        assert interrupt(job) == 128 + signal.SIGINT
        assert "cannot end until a call to the kernel returns" in job.stderr


@pytest.mark.usefixtures("as_root")
def test_an_agent_reports_its_wait_for_a_process_that_cannot_be_killed(job):
    with StalledFileSystem() as server:
        start_unkillable(job, server, "rank", nodes=1)
        os.kill(job.agent_pid(0), signal.SIGINT)  # mpiexec itself is not interrupted.
        job.wait_for_output("s for a process that it has killed to exit")
    assert job.wait() == 128 + signal.SIGINT


@pytest.mark.parametrize("nodes", [1, 2])
def test_an_interrupt_does_not_wait_for_a_reader_that_never_reads(job, nodes):
    job.start("yes", ranks=2, nodes=nodes, stdout=subprocess.PIPE)
    assert job.launchers[0].stdout.read(1) == b"y"
    rank = job.rank_pid(0)
    job.wait_until(lambda: processes.state(rank) == "S", "the pipes to fill")
    interrupt(job)
    assert job.wait() == 128 + signal.SIGINT


@pytest.mark.usefixtures("as_root")
def test_no_page_of_the_agents_code_has_to_be_read_later(job):
    job.start("sleep", "infinity")
    job.rank_pid(0)
    mappings = re.findall(r"^\S+ r-xp .* (/\S+)\nSize: +(\d+) kB\n(?:.*\n)*?Rss: +(\d+) kB\n(?:.*\n)*?VmFlags:(.*)",
                          processes.read(job.launchers[0].pid, "smaps"), re.MULTILINE)
    for wanted in (str(tool("tocsin").resolve()), "libc.so.6"):
        ((size, resident, flags),) = [rest for path, *rest in mappings if path.endswith(wanted)]
        assert resident == size and "lo" in flags.split()
