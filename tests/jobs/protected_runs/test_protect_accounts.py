"""What a protected run says of where its time has gone, through all its jobs."""

import json
import os
import re
import signal
import subprocess

import pytest
from harness import HANG_LIMIT, processes, tool
from protecting import ORDINARY, Gate, finish, kill_rank, needs_images
from storing import ON_DEMAND, checkpoint

pytestmark = needs_images

ON_DISK = [*ON_DEMAND, "--checkpoint-dir", "saved"]
SUMMARY = r"^mpiexec: the run has taken \S+, with (\d+) rollbacks? and (\d+) resumes?: goodput [\d.]+%; checkpoints took"


def status(job):
    identity = job.wait_until(lambda: job.events("agent_start"), "the job to form")[-1]["job"]
    return json.loads(subprocess.check_output([tool("tocsin"), "status", "--json", "--job", identity, "--timeout", f"{HANG_LIMIT}s"]))


def summaries(job):
    return re.findall(SUMMARY, job.stderr, re.MULTILINE)


def roll_back(job):
    checkpoint(job)
    kill_rank(job, 0)
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")


def test_a_short_run_without_faults_says_nothing(job):
    job.start(ORDINARY, "files", ranks=2, nodes=2, flags=ON_DISK)
    checkpoint(job)
    finish(job, 2)
    assert job.stderr == "" and len(job.events("accounts")) == 1


def test_events_and_totals_carry_on_after_a_stop(job):
    job.start(ORDINARY, "files", ranks=2, nodes=2, flags=ON_DISK)
    roll_back(job)
    before = status(job)
    checkpoint(job, "--stop")
    assert job.wait() == 85 and summaries(job) == [("1", "0")]

    job.launchers.clear()
    job.start(ORDINARY, "files", ranks=2, nodes=3, flags=[*ON_DISK, "--spare-nodes", 1], keeps_events=True)
    job.wait_for_output("resuming from")
    job.wait_until(lambda: len(job.events("agent_start")) == 5, "the new job's events")
    after = status(job)
    assert (after["rollbacks"], after["resumes"]) == (1, 1) and after["seconds_lost"] > before["seconds_lost"] > 0
    finish(job, 2)
    assert summaries(job) == [("1", "1")] and len(job.events("death")) == 1
    first, second = job.events("accounts")
    assert second["microseconds"] > first["microseconds"]


def test_a_new_run_has_new_events_and_totals(job):
    job.start(ORDINARY, "files", ranks=2, nodes=2, flags=ON_DISK)
    roll_back(job)
    finish(job, 2)
    (job.folder / "saved").rename(job.folder / "finished")
    job.launchers.clear()
    job.start("true", ranks=2, nodes=2, flags=ON_DISK, keeps_events=True)
    assert job.wait() == 0 and job.stderr == "" and not job.events("death")


def test_under_ssh_only_a_new_run_empties_the_event_log(new_site, job):
    site = new_site(2).start_sshd(own_folder=job.folder / "saved")

    def start():
        job.launchers.clear()
        return site.launch(job, "mpiexec", "--hosts", "h0,h1", "--events", "events.jsonl", *ON_DISK, ORDINARY, "files", keeps_events=True)

    (job.folder / "events.jsonl").write_text('{"event":"stale"}\n')
    launcher = start()
    job.wait_for_output("^running", count=2)
    launcher.terminate()
    assert job.wait() == 85
    start()
    job.wait_for_output("resuming from")
    finish(job, 2)
    assert len(job.events("accounts")) == 2 and not job.events("stale") and summaries(job) == [("0", "1")]


@pytest.mark.parametrize("spoil", [os.unlink, lambda path: path.write_bytes(path.read_bytes()[::-1])], ids=["missing", "damaged"])
def test_totals_outlive_the_loss_of_all_hosts_and_the_first_ones_record(job, spoil):
    def start():
        for node in range(3):
            job.start_node(node, flags=["--checkpoint-dir", f"saved.{node}"])

    def written():
        return [path.read_bytes() for path in sorted(job.folder.glob("saved.*/.tocsin-accounts"))]

    job.plan(ORDINARY, "files", ranks=3, nodes=3, flags=ON_DEMAND)
    start()
    roll_back(job)
    old = job.wait_until(lambda: len(written()) == 3 and written(), "three records")
    job.wait_until(lambda: written()[1:] != old[1:], "a host's turn to write")
    pids = job.pids()
    processes.send(pids, signal.SIGSTOP)
    processes.send(pids, signal.SIGKILL)
    job.wait()

    spoil(job.folder / "saved.0/.tocsin-accounts")
    job.launchers.clear()
    start()
    job.wait_for_output("resuming from")
    finish(job, 3)
    assert summaries(job) == [("1", "1")]


def test_a_node_that_has_joined_tells_of_the_whole_run(job):
    job.start_nodes(ORDINARY, "files", ranks=2, nodes=2, flags=ON_DEMAND)
    roll_back(job)
    for node in range(2):
        job.launchers[node].terminate()
        job.wait_for_exit(job.launchers[node])
        job.start_node(node, flags=["--join"])
        job.wait_until(lambda: any(event["node"] == 2 + node for event in job.events("start")), "the new node's rank")
        checkpoint(job)
    (job.folder / "stop").touch()
    job.wait()
    assert summaries(job) == [(str(max(event["attempt"] for event in job.events("rollback"))), "0")]


def test_watching_files_counts_against_the_goodput_and_its_folder_is_named(job):
    script = '''[ $TOCSIN_RANK = 1 ] && until [ -e enough ]; do mkdir -p out/fields/$((n += 1)); echo > out/fields/$n/a; echo > out/fields/$n/b; done
                exec "$@"'''
    job.start("sh", "-c", script, "sh", ORDINARY, "files", ranks=2, nodes=2, flags=ON_DISK)

    def naming_it():
        told = status(job)
        return told.get("watched_folder") == str(job.folder / "out/fields") and told

    told = job.wait_until(naming_it, "the status to name the folder")
    assert 0 < told["lost_to"]["watching"] <= 1 - told["goodput"] + 1e-9
    (job.folder / "enough").touch()
    finish(job, 2)


def test_a_restore_that_waits_shows_in_the_status(job, tmp_path):
    gate = Gate(tmp_path / "gate")
    job.start(*gate.wrapper, ORDINARY, "files", ranks=1, nodes=1, flags=ON_DEMAND)
    checkpoint(job)
    with gate.closed():
        kill_rank(job, 0)
        job.wait_for_output("has waited .* for its ranks to be restored")
        told = status(job)
        assert "lock their files" in str(told["waits"]) and told["seconds_lost"] > 10
    job.wait_until(lambda: not status(job)["waits"], "the wait to end")
    finish(job, 1)
