"""Under ssh, hosts get notice, restart, and come back unfit, and nobody types a command (promises 21, 24 and 25)."""

import os
import shutil
import signal
import subprocess
import time

import pytest
import recovering
from harness import FENCED_STATUS, processes
from protecting import ORDINARY, await_fresh_checkpoint, check_files, finish, needs_images

pytestmark = needs_images

FLAGS = ["--events", "events.jsonl", "--protect", "--checkpoint-every", "1s"]
RESUMES = ["--readmit", "--checkpoint-dir", "saved"]
SAVED = 85


def start(site, job, *flags, command=(ORDINARY, "open_files")):
    launcher = site.launch(job, "mpiexec", "--hosts", f"h[0-{site.hosts[-1]}]", *FLAGS, *flags, *command)
    await_disk(job) if "--checkpoint-dir" in flags else await_fresh_checkpoint(job)
    return launcher


def await_disk(job):
    version = await_fresh_checkpoint(job)
    job.wait_until(lambda: any(event["state"] == "on_disk" and event["version"] >= version for event in job.events("checkpoint")), "a flush")


def tocsin_on(site, *hosts):
    return [pid for pid in site.pids(*hosts) if "\0proxy\0" in processes.read(pid, "cmdline")]


def give_notice(site, *hosts, closes_login=False, kills_ranks=False):
    """The hosts stand still until all have it, and a login that it closes has gone before they run again."""
    proxies = [processes.oldest(tocsin_on(site, host)) for host in hosts]
    logins = [int(processes.read(pid, "stat").rpartition(")")[2].split()[1]) for pid in proxies] if closes_login else []
    processes.send(proxies, signal.SIGSTOP)
    processes.send(proxies + logins, signal.SIGTERM)
    site.wait_until(lambda: not any(processes.read(pid, "cmdline") for pid in logins), "the logins to close")
    if kills_ranks:
        time.sleep(0.1)  # They print meanwhile.
        ranks, agents = ([pid for pid in site.pids(*hosts) if processes.read(pid, "comm").strip() in names]
                         for names in (["ordinary", "checkpoints"], ["tocsin-agent"]))
        processes.send(agents, signal.SIGSTOP)  # They then find the ranks gone before they have begun the rollback.
        processes.send(ranks, signal.SIGTERM)
        site.wait_until(lambda: not any(processes.read(pid, "cmdline") for pid in ranks), "the ranks to die")
        processes.send(agents, signal.SIGTERM)
        processes.send(agents, signal.SIGCONT)
    processes.send(proxies, signal.SIGCONT)
    return proxies


def preempt(site, *hosts, **how):
    proxies = give_notice(site, *hosts, **how)
    site.wait_until(lambda: not any(processes.read(pid, "cmdline") for pid in proxies), "the hosts to leave")


def boot(site, *hosts, still_off=()):
    site.reboot_with_sshd(*hosts)
    site.network.heal()
    if still_off:
        site.network.isolate(*still_off)


def await_logins(site, host, count):
    def accepted():
        return (site.folder / f"h{host}.log").read_text().count("Accepted")

    before = accepted()
    site.wait_until(lambda: accepted() >= before + count, f"{count} more logins")


def admitted(job):
    return sorted(dict((event["subject"], event["name"]) for event in job.events("admission")).values())


def jobs(job):
    """The hosts that each job began on."""
    founders = {}
    for event in job.events("agent_start"):
        if "formed" in event["cause"]:
            founders.setdefault(event["job"], []).append(event["name"])
    return [sorted(names) for names in founders.values()]


def finish_right(site, job):
    await_fresh_checkpoint(job)
    check_files(job, len(site.hosts), finish(job, len(site.hosts)))


@pytest.mark.parametrize("fault", ["the notice closes the login", "a login fails"])
def test_only_a_restart_ends_a_notice(new_site, job, fault):
    site = new_site(3).start_sshd()
    (job.folder / "tmp").mkdir()
    (job.folder / "login").write_text('#!/bin/sh\nif rm refuse 2>/dev/null; then exit 255; fi\nexec ssh "$@"\n')
    (job.folder / "login").chmod(0o755)
    site.launch(job, "mpiexec", "--hosts", "h[0-2]", *FLAGS, "--readmit", "--ssh", "./login", ORDINARY, "open_files",
                env={"TMPDIR": str(job.folder / "tmp")})
    await_fresh_checkpoint(job)
    preempt(site, 2, closes_login=fault == "the notice closes the login")
    if fault == "a login fails":
        (job.folder / "refuse").touch()
    await_logins(site, 2, 3)
    assert not admitted(job) and not (job.folder / "refuse").exists() and not list((job.folder / "tmp").iterdir())
    site.power_off(2)
    boot(site, 2)  # So soon that no login need have failed.
    job.wait_until(lambda: admitted(job) == ["h2"], "the host to join")
    finish_right(site, job)


def test_a_host_that_has_notice_while_it_asks_for_a_seat_is_readmitted_after_its_restart(new_site, job):
    site = new_site(3).start_sshd()
    start(site, job, "--readmit")
    site.kill(2)
    job.wait_until(lambda: job.events("eviction"), "the eviction")
    site.network.drop_matching("ip protocol udp", node=2)
    site.reboot_with_sshd(2)
    job.wait_for_output("still waiting for a running job to answer")
    preempt(site, 2)
    site.power_off(2)
    boot(site, 2)
    job.wait_until(lambda: admitted(job) == ["h2"], "the host to join")
    finish_right(site, job)


@pytest.mark.parametrize("hosts, kills_ranks", [([0], False), ([0], True), ([0, 1], False), ([0, 1, 2], False)],
                         ids=["one", "one and its rank", "two", "all"])
def test_a_notice_that_closes_the_login_loses_no_output(new_site, job, hosts, kills_ranks):
    """No checkpoint comes by itself. One between the login's end and the notice would rightly report a gap, as after any cut."""
    def save():
        assert job.wait_for_exit(site.launch(job, "tocsin", "checkpoint", "--timeout", "3m")) == 0

    site = new_site(3).start_sshd()
    site.launch(job, "mpiexec", "--hosts", "h[0-2]", *FLAGS[:-1], "1h", *(RESUMES if len(hosts) == 3 else []), ORDINARY, "counts_aloud")
    job.wait_for_output("^step")
    save()
    if len(hosts) == 3:
        job.wait_until(lambda: any(event["state"] == "on_disk" for event in job.events("checkpoint")), "a flush")
    preempt(site, *hosts, closes_login=True, kills_ranks=kills_ranks)
    if len(hosts) == 3:
        site.power_off(*hosts)
        boot(site, *hosts)
        job.wait_for_output("resuming from checkpoint")
    job.wait_until(lambda: job.events("rollback") or len(jobs(job)) == 2, "the job to go on")
    job.wait_for_output("^step", count=len(job.records("step")) + 10)
    save()
    steps = finish(job, 3)
    assert {record["number"] for record in job.records("step")} >= set(range(steps))


# Known issue (ends): Under ssh, a run ends with 1 and reports a gap in its output if a host's SIGTERM closes its login just while a checkpoint
# waits for that host's output.
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_nor_does_one_that_comes_while_a_checkpoint_waits_for_the_output(new_site, job):
    site = new_site(3).start_sshd()
    launcher = site.launch(job, "mpiexec", "--hosts", "h[0-2]", *FLAGS[:-1], "1h", ORDINARY, "counts_aloud")
    job.wait_for_output("^step")
    processes.send([processes.oldest(tocsin_on(site, 0))], signal.SIGSTOP)
    time.sleep(0.1)  # The rank prints meanwhile.
    site.launch(job, "tocsin", "checkpoint", "--timeout", "3m")
    time.sleep(2)  # No event tells of the flush, which now waits for the proxy.
    preempt(site, 0, closes_login=True)
    job.wait_until(lambda: job.events("rollback"), "the job to go on")
    (job.folder / "stop").touch()
    status = job.wait_for_exit(launcher)
    if status != 0 and "contact with h0 was lost" not in job.stderr:
        pytest.fail(job.stderr)
    assert status == 0


def test_a_run_whose_hosts_are_preempted_in_waves_goes_on_with_those_that_return(new_site, job):
    """The first wave's notice outlasts the job, and the last host never returns."""
    site = new_site(3).start_sshd()
    start(site, job, *RESUMES)
    preempt(site, 1, 2)
    await_disk(job)
    preempt(site, 0)
    job.wait_for_output("the run waits for 1 more of h0, h1, h2")
    site.power_off(0, 1, 2)
    boot(site, 1, 2, still_off=[0])
    job.wait_for_output("resuming from checkpoint")
    finish_right(site, job)
    assert len(jobs(job)) == 2 and "h0" not in jobs(job)[1]


def test_a_host_that_the_job_had_lost_waits_for_the_one_that_has_the_checkpoint(new_site, job):
    site = new_site(2).start_sshd(own_folder=job.folder / "saved")
    start(site, job, *RESUMES)
    site.power_off(1)
    job.wait_until(lambda: job.events("rollback"), "the rollback")
    await_disk(job)
    preempt(site, 0)
    site.power_off(0)
    boot(site, 1, still_off=[0])
    job.wait_for_output("the run waits for 1 more of h0$")
    boot(site, 0)
    job.wait_for_output("resuming from checkpoint")
    finish_right(site, job)
    assert len(jobs(job)) == 2 and "h0" in jobs(job)[1]


def test_an_orderly_shutdown_fails_no_job_that_repairs_itself(new_site, job):
    site = new_site(3).start_sshd()
    site.launch(job, "mpiexec", "--hosts", "h[0-2]", "--events", "events.jsonl", *recovering.checkpoints())
    job.wait_until(lambda: recovering.confirmed(job), "a checkpoint")
    preempt(site, 0, closes_login=True, kills_ranks=True)
    recovering.wait_until_running_without(job, 0)
    recovering.finish(job, 3)
    assert job.wait() == 0 and "may be missing" not in job.stderr


def test_a_job_whose_terminal_has_closed_saves_at_sigterm(new_site, job):
    site = new_site(3).start_sshd()
    launcher = site.launch(job, "mpiexec", "--hosts", "h[0-2]", *FLAGS[:-1], "1h", *RESUMES, ORDINARY, "counts_aloud")
    job.wait_for_output("^step number=10$")
    launcher.send_signal(signal.SIGHUP)
    job.wait_for_exit(launcher)
    preempt(site, 0, 1, 2)
    assert (job.folder / "saved/.tocsin-stopped").exists()


def test_a_notice_while_the_launcher_is_cut_off_loses_no_output(new_site, job):
    """Every rank prints, so the hosts that stay note gaps of their own."""
    site = new_site(3).start_sshd()
    site.launch(job, "mpiexec", "--hosts", "h[0-2]", *FLAGS[:-1], "1h", ORDINARY, "counts_aloud")
    job.wait_for_output("^step number=10$")
    site.network.partition([0, 1, 2], [site.login])
    time.sleep(12)  # The hosts give up on the launcher after 10 s.
    give_notice(site, 0)
    job.wait_until(lambda: job.events("rollback"), "the host to leave")
    site.power_off(0)
    site.network.heal()
    site.network.isolate(0)
    job.wait_for_output("^step number=10$", count=2)
    steps = finish(job, 3)
    assert {record["number"] for record in job.records("step")} >= set(range(steps))


def test_a_run_ends_as_saved_if_its_hosts_outlive_their_notice(new_site, job):
    site = new_site(2).start_sshd()
    start(site, job, *RESUMES, "--start-timeout", "10s")
    give_notice(site, 0, 1)
    assert job.wait() == SAVED and "the hosts that got SIGTERM have not restarted" in job.stderr and len(jobs(job)) == 1


def test_the_majority_for_a_resume_is_of_the_hosts_that_the_job_last_had(new_site, job):
    site = new_site(4).start_sshd()
    start(site, job, *RESUMES)
    site.power_off(2, 3)
    job.wait_until(lambda: {event["subject"] for event in job.events("eviction")} == {2, 3}, "the evictions")
    await_disk(job)
    site.power_off(0, 1)
    boot(site, 0, 1, still_off=[2, 3])
    job.wait_for_output("resuming from checkpoint")
    finish_right(site, job)
    assert jobs(job)[1:] == [["h0", "h1"]]


def test_a_node_that_ends_the_job_alone_is_not_believed(new_site, job):
    site = new_site(4).start_sshd()
    start(site, job, "--readmit")
    site.network.partition([3], [0, 1, 2])
    os.kill(next(event["pid"] for event in job.events("agent_start") if event["node"] == 3), signal.SIGINT)
    job.wait_until(lambda: any(event["subject"] == 3 for event in job.events("eviction")) and job.events("agent_end"), "the node's end")
    site.network.heal()
    job.wait_until(lambda: admitted(job) == ["h3"], "the host to join")
    finish_right(site, job)


def test_output_that_a_host_has_dropped_fails_the_run_though_the_host_has_come_back(new_site, job):
    site = new_site(3).start_sshd()
    flood = 'until [ -e marks/cut ]; do sleep 0.1; done; [ -e marks/done ] || { yes | head -c 30000000; touch marks/done; }'
    (job.folder / "marks").mkdir()
    start(site, job, "--readmit", "--protect-ignore", "marks",
          command=("sh", "-c", f'if [ $TOCSIN_RANK = 2 ]; then ({flood}) & fi; {ORDINARY} open_files'))
    site.network.partition([2], [site.login])
    (job.folder / "marks/cut").touch()
    job.wait_until((job.folder / "marks/done").exists, "the output")
    site.network.heal()
    job.wait_until(lambda: "some output of h2 was dropped" in job.stderr, "the host to be heard again")
    preempt(site, 2)
    await_logins(site, 2, 1)
    site.power_off(2)
    await_fresh_checkpoint(job)
    boot(site, 2)
    job.wait_until(lambda: admitted(job) == ["h2"], "the host to join")
    await_fresh_checkpoint(job)
    (job.folder / "stop").touch()
    assert job.wait() == 1 and "contact with h2 was lost, so output from there may be missing" in job.stderr


def unmount(site, host, path):
    """The host's logins then find a bare mount point there."""
    daemon = processes.oldest(site.pids(host))
    subprocess.run(["nsenter", "--mount", "--target", str(daemon), "mount", "-t", "tmpfs", "bare", path], check=True)


@pytest.mark.parametrize("lacks, said", [("work", "is not the one that the run's other hosts share"), ("bin", "solver")],
                         ids=["the working folder", "the program"])
def test_a_host_that_comes_back_unfit_counts_as_absent(new_site, job, lacks, said):
    site = new_site(3).start_sshd(own_folder=job.folder / "own")
    for name in "work", "bin":
        (job.folder / name).mkdir()
    (job.folder / "bin/solver").symlink_to(ORDINARY)
    start(site, job, *RESUMES, "--wdir", job.folder / "work", command=(job.folder / "bin/solver", "counts_aloud"))
    site.power_off(0, 1, 2)
    site.reboot_with_sshd(0, 1, 2)
    unmount(site, 1, job.folder / lacks)
    site.network.heal()
    job.wait_for_output("resuming from checkpoint")
    (job.folder / "work/stop").touch()
    assert job.wait() == 0 and jobs(job)[1:] == [["h0", "h2"]]
    assert any(line.startswith("mpiexec: on h1, ") and said in line for line in job.stderr.splitlines())


def test_hosts_that_are_started_one_by_one_do_not_resume_with_one_that_lacks_the_working_folder(new_site, job):
    def start_hosts(bare=None):
        def mount(host):
            return ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs bare work && exec "$@"', "sh"] if host == bare else []

        return [site.launch(job, *mount(host), "mpiexec", "--hosts", "h[0-1]", "--node-index", host, "--key-file", "key", *FLAGS,
                            "--checkpoint-dir", "saved", "--wdir", "work", ORDINARY, "counts_aloud", node=host) for host in (0, 1)]

    site = new_site(2)
    job.make_key("key")
    (job.folder / "work").mkdir()
    first = start_hosts()
    await_disk(job)
    processes.send([launcher.pid for launcher in first], signal.SIGTERM)
    assert [job.wait_for_exit(launcher) for launcher in first] == [SAVED] * 2
    (job.folder / "work/stop").touch()
    assert [job.wait_for_exit(launcher) for launcher in start_hosts(bare=1)] == [1] * 2
    assert "on h1, the working folder is not the one that the run's other hosts share" in job.stderr
    assert [job.wait_for_exit(launcher) for launcher in start_hosts()] == [0] * 2


@pytest.mark.parametrize("kept", [[".tocsin-job"], [".tocsin-job", ".tocsin-marked-by.*"]], ids=["had asked to join", "had just joined"])
@pytest.mark.parametrize("flags", [[], ["--adopt-files"]], ids=["plain", "adopting"])
def test_the_launcher_never_begins_the_run_afresh(new_site, job, kept, flags):
    site = new_site(2).start_sshd(own_folder=job.folder / "saved")
    start(site, job, *RESUMES, *flags)
    site.power_off(0, 1)
    for path in site.folder.glob("disk?/*"):
        if not (path.parent.name == "disk1" and any(map(path.match, kept))):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    steps = (job.folder / "steps.0").read_text()
    (job.folder / "stop").touch()
    boot(site, 0, 1)
    assert job.wait() == 1 and "no host has the run in its --checkpoint-dir" in job.stderr
    assert (job.folder / "steps.0").read_text() == steps


def test_the_end_of_an_earlier_launchers_job_does_not_stop_a_resume(new_site, job):
    site = new_site(3).start_sshd(own_folder=job.folder / "saved")
    flags = [*RESUMES, "-n", 2, "--spare-nodes", 1]
    first = start(site, job, *flags)
    first.terminate()
    assert job.wait_for_exit(first) == SAVED
    site.power_off(2)
    second = start(site, job, *flags)
    boot(site, 2)
    job.wait_until(lambda: admitted(job) == ["h2"], "the host that the start had left out to join")
    await_disk(job)
    site.power_off(0, 1)
    boot(site, 0, 1)
    job.wait_for_output("resuming from checkpoint", count=2)
    (job.folder / "stop").touch()
    assert job.wait_for_exit(second) == 0


def test_a_failure_that_no_host_could_cure_ends_the_run_though_one_is_away(new_site, job):
    site = new_site(3).start_sshd()
    start(site, job, *RESUMES)
    site.power_off(2)
    job.wait_until(lambda: job.events("rollback"), "the rollback")
    await_disk(job)
    (job.folder / "steps.0").unlink()
    processes.send([pid for pid in site.pids(1) if processes.read(pid, "comm").strip() == "ordinary"], signal.SIGKILL)
    assert job.wait() == 1 and "It has gone" in job.stderr and "the run is to go on" not in job.stderr


def test_after_sigterm_the_launcher_waits_only_for_hosts_that_answer(new_site, job):
    site = new_site(3).start_sshd()
    launcher = start(site, job, "--checkpoint-dir", "saved", "--outage-timeout", "1h")
    site.power_off(1, 2)
    launcher.terminate()
    assert job.wait() == FENCED_STATUS
