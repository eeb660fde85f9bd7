"""Under --readmit, a run that has lost its majority goes on from its folder once enough hosts answer (promise 25)."""

import os
import re
import shutil
import signal
import socket
import subprocess
from types import SimpleNamespace

import pytest
from harness import FENCED_STATUS, processes, tool
from joining import await_newcomer
from protecting import ORDINARY, await_fresh_checkpoint, check_files, finish, needs_images

pytestmark = needs_images

HOSTS = 5
FLAGS = ["--events", "events.jsonl", "--protect", "--checkpoint-every", "1s", "--checkpoint-dir", "saved", "--outage-timeout", "1h"]


def start(site, job, *command, **options):
    launcher = site.launch(job, "mpiexec", "--hosts", f"h[0-{HOSTS - 1}]", "--readmit", "--output-dir", "logs", *FLAGS,
                           *(command or [ORDINARY, "open_files"]), **options)
    await_disk(job)
    return launcher


def await_disk(job):
    version = await_fresh_checkpoint(job)
    job.wait_until(lambda: any(event["state"] == "on_disk" and event["version"] >= version for event in job.events("checkpoint")), "a flush")


def jobs(job):
    """How many nodes each job began with."""
    return list({event["job"]: event["node_count"] for event in job.events("agent_start") if "formed" in event["cause"]}.values())


def bring_back(site, hosts, still_off=()):
    site.reboot_with_sshd(*hosts)
    site.network.heal()
    if still_off:
        site.network.isolate(*still_off)


def finish_after_resume(job, count=1):
    job.wait_for_output("resuming from checkpoint", count=count)
    await_fresh_checkpoint(job)
    (job.folder / "stop").touch()
    check_files(job, HOSTS, finish(job, HOSTS))


@pytest.mark.parametrize("is_shared, lost", [(True, [0, 2, 3]), (False, [0, 2, 3]), (True, range(HOSTS))], ids=["shared", "own", "all"])
def test_a_run_goes_on_once_its_lost_majority_has_restarted(new_site, job, is_shared, lost):
    site = new_site(HOSTS).start_sshd(own_folder=None if is_shared else job.folder / "saved")
    data = os.urandom(1 << 20)
    (job.folder / "input").write_bytes(data)
    with (job.folder / "input").open() as file:
        start(site, job, "sh", "-c", f"{ORDINARY} open_files </dev/null && cat >copy.$TOCSIN_RANK", stdin=file)
    site.power_off(*lost)
    bring_back(site, lost)
    finish_after_resume(job)
    assert jobs(job) == [HOSTS, HOSTS] and (job.folder / "copy.0").read_bytes() == data


def test_with_a_shared_folder_a_majority_is_enough_and_the_rest_join_later(new_site, job):
    site = new_site(HOSTS).start_sshd()
    start(site, job)
    site.power_off(0, 2, 3)
    bring_back(site, [2], still_off=[0, 3])
    job.wait_for_output("resuming from checkpoint")
    bring_back(site, [0, 3])
    job.wait_for_output("has joined the job", count=2)
    finish_after_resume(job)
    assert jobs(job) == [HOSTS, 3]


def test_a_host_whose_port_is_taken_joins_later_too(new_site, job):
    site = new_site(HOSTS).start_sshd()
    start(site, job, "--port", "7000", ORDINARY, "open_files")
    site.power_off(0, 2, 3)
    with site.network.socket(3, socket.AF_INET, socket.SOCK_DGRAM) as squatter:
        squatter.bind(("", 7000))
        bring_back(site, [0, 2, 3])
        job.wait_for_output("resuming from checkpoint")
        job.wait_for_output("--readmit will try again, since on h3, port 7000 is in use")
    job.wait_for_output("has joined the job")
    finish_after_resume(job)
    assert jobs(job) == [HOSTS, HOSTS - 1]


def test_with_a_folder_on_each_host_it_waits_for_those_that_may_still_run_the_job(new_site, job):
    site = new_site(HOSTS).start_sshd(own_folder=job.folder / "saved")
    start(site, job)
    site.power_off(0, 2, 3)
    bring_back(site, [0, 2], still_off=[3])
    job.wait_for_output("the run waits for h3, where its last job may still be running")
    bring_back(site, [3])
    finish_after_resume(job)
    assert jobs(job) == [HOSTS, HOSTS]


def test_a_rebooted_host_is_found_though_its_old_connection_never_ends(new_site, job):
    site = new_site(HOSTS).start_sshd()
    start(site, job)
    assert site.network.black_hole_connections(2)
    site.kill(2)
    site.reboot_with_sshd(2)
    job.wait_for_output("h2 has joined the job")
    (job.folder / "stop").touch()
    check_files(job, HOSTS, finish(job, HOSTS))


@pytest.mark.parametrize("is_interrupted", [False, True], ids=["finishes", "SIGINT"])
def test_a_job_that_only_the_launcher_cannot_reach_is_not_started_twice(new_site, job, is_interrupted):
    site = new_site(HOSTS).start_sshd()
    start(site, job)
    launcher = job.launchers[0]
    break_logins(job)
    await_fresh_checkpoint(job)
    if is_interrupted:
        launcher.send_signal(signal.SIGINT)
        assert job.wait_for_exit(launcher) != 0
    (job.folder / "stop").touch()
    assert job.wait_for_exit(launcher) != 0
    site.wait_until_clean()
    assert jobs(job) == [HOSTS]
    check_files(job, HOSTS, int(processes.text_of(job.folder / "count")))


def break_logins(job):
    children = processes.children(job.launchers[0].pid)
    processes.send([pid for pid in children if processes.read(pid, "comm").strip() == "ssh"], signal.SIGKILL)
    job.wait_for_output("is held by a job that is running")


@pytest.mark.parametrize("end", ["stopped", "finished"])
def test_a_job_that_has_ended_unheard_is_not_started_again(new_site, job, end):
    site = new_site(HOSTS).start_sshd()
    start(site, job)
    break_logins(job)
    if end == "stopped":
        job.wait_for_exit(site.launch(job, "tocsin", "checkpoint", "--stop", "--timeout", "3m", node=0))
    else:
        (job.folder / "stop").touch()
    assert job.wait_for_exit(job.launchers[0]) == 1
    assert "the job has ended while mpiexec had no contact with it" in job.stderr and jobs(job) == [HOSTS]


@pytest.mark.parametrize("is_heard", [True, False])
def test_output_that_was_lost_before_a_resume_is_named_at_the_end(new_site, job, is_heard):
    site = new_site(HOSTS).start_sshd()
    chatter = f"while sleep 0.2; do echo line; done & {ORDINARY} open_files; status=$?; kill $!; exit $status"
    site.launch(job, "mpiexec", "--hosts", f"h[0-{HOSTS - 1}]", "--readmit", *FLAGS, "sh", "-c", chatter)
    await_disk(job)
    if not is_heard:
        break_logins(job)
        await_disk(job)
        await_disk(job)
    site.power_off(*range(HOSTS))
    bring_back(site, range(HOSTS))
    job.wait_for_output("resuming from checkpoint")
    (job.folder / "stop").touch()
    assert job.wait() == (0 if is_heard else 1)
    assert ("output from there may be missing" in job.stderr) != is_heard


def test_lost_output_is_named_though_its_host_returns_with_an_empty_disk(new_site, job):
    site = new_site(HOSTS).start_sshd(own_folder=job.folder / "saved")
    chatter = f'while sleep 0.2; do [ $TOCSIN_RANK != 1 ] || echo line; done & {ORDINARY} open_files; status=$?; kill $!; exit $status'
    site.launch(job, "mpiexec", "--hosts", f"h[0-{HOSTS - 1}]", "--readmit", *FLAGS, "sh", "-c", chatter)
    await_disk(job)
    break_logins(job)
    await_disk(job)
    await_disk(job)
    site.power_off(*range(HOSTS))
    subprocess.run(["find", site.folder / "disk1", "-mindepth", "1", "-delete"], check=True)
    bring_back(site, range(HOSTS))
    job.wait_for_output("resuming from checkpoint")
    (job.folder / "stop").touch()
    assert job.wait() == 1 and "output from there may be missing" in job.stderr


def test_output_that_was_lost_with_the_majority_fails_the_runs_end(new_site, job):
    site = new_site(HOSTS).start_sshd()
    launcher = site.launch(job, "mpiexec", "--hosts", f"h[0-{HOSTS - 1}]", "--readmit", *FLAGS, ORDINARY, "counts_aloud")
    await_disk(job)
    site.network.partition([0], [site.login])
    await_disk(job)
    await_disk(job)
    site.power_off(0, 2, 3)
    bring_back(site, [0, 2, 3])
    job.wait_for_output("resuming from checkpoint")
    (job.folder / "stop").touch()
    assert job.wait_for_exit(launcher) == 1 and "contact with h0 was lost" in job.stderr


def test_a_run_whose_folders_are_all_empty_is_not_begun_again_over_its_results(new_site, job):
    site = new_site(HOSTS).start_sshd()
    start(site, job)
    site.power_off(*range(HOSTS))
    shutil.rmtree(job.folder / "saved")
    bring_back(site, range(HOSTS))
    assert job.wait() == 1 and "no host has the run" in job.stderr and jobs(job) == [HOSTS]


def test_a_command_that_is_typed_again_says_that_it_abandons_the_run(new_site, job):
    site = new_site(HOSTS).start_sshd()
    launcher = start(site, job)
    os.kill(launcher.pid, signal.SIGKILL)
    site.power_off(*range(HOSTS))
    shutil.rmtree(job.folder / "saved")
    bring_back(site, range(HOSTS))
    site.launch(job, "mpiexec", "--hosts", f"h[0-{HOSTS - 1}]", *FLAGS, ORDINARY, "open_files")
    job.wait_for_output("starting afresh, since")


def test_hosts_that_had_notice_come_back_only_once_they_have_been_down(new_site, job):
    site = new_site(HOSTS).start_sshd()
    start(site, job)
    for host in 1, 2, 3:
        processes.send([processes.oldest([pid for pid in site.pids(host) if "\0proxy\0" in processes.read(pid, "cmdline")])], signal.SIGTERM)
    job.wait_for_output("has left the job because it got SIGTERM", count=3)
    site.wait_until(lambda: (site.folder / "h3.log").read_text().count("Accepted") >= 3, "two probes")
    site.kill(1)
    site.wait_until(lambda: (site.folder / "h3.log").read_text().count("Accepted") >= 6, "three more, which outlast the longest pause")
    site.reboot_with_sshd(1)
    job.wait_for_output("h1 has joined the job")
    (job.folder / "stop").touch()
    check_files(job, HOSTS, finish(job, HOSTS))
    assert jobs(job) == [HOSTS] and len(re.findall("has joined", job.stderr)) == 1


def test_without_a_launcher_the_survivors_give_up_the_folder_once_the_others_ask_to_join(new_network, job):
    network = new_network(HOSTS)
    job.start_nodes(ORDINARY, "open_files", ranks=HOSTS, nodes=HOSTS, network=network, flags=FLAGS[2:])
    await_disk(job)
    network.isolate(0, 2, 3)
    job.kill_nodes(0, 2, 3)
    network.heal()
    for host in 0, 2, 3:
        job.start_node(host, flags=["--join"])
    assert [job.wait_for_exit(job.launchers[host]) for host in (1, 4)] == [FENCED_STATUS] * 2
    assert "the missing hosts have restarted" in job.stderr


# Known issue (stalls): After a lost majority in a job of `--node-index`, a host that is not in the host list waits for
# `--outage-timeout`, since the hosts that restart ask only listed ones to let them join.
@pytest.mark.xfail(raises=subprocess.TimeoutExpired, strict=True, reason="a known issue")
def test_so_does_a_survivor_that_is_not_listed(new_network, job):
    network = new_network(HOSTS + 1)
    listed = SimpleNamespace(addresses=network.addresses[:HOSTS], enter=network.enter)
    job.start_nodes(ORDINARY, "open_files", ranks=HOSTS, nodes=HOSTS, network=listed, flags=FLAGS[2:])
    await_disk(job)
    await_newcomer(job, lambda: job.launch(*network.enter(HOSTS), tool("mpiexec"), "-n", HOSTS, "--hosts", ",".join(job.hosts), "--join",
                                           "--key-file", "key", *FLAGS, ORDINARY, "open_files"))
    unlisted = job.launchers[-1]
    network.isolate(0, 1, 2, 3)
    job.kill_nodes(0, 1, 2, 3)
    network.heal()
    for host in range(4):
        job.start_node(host, flags=["--join"])
    assert job.wait_for_exit(job.launchers[4]) == FENCED_STATUS
    assert unlisted.wait(10) == FENCED_STATUS
