"""Where srun may use too few ports for one step on each host, the hosts share a step."""

import re
import subprocess
import sys

import pytest
from harness import program
from protecting import ORDINARY, needs_images

PORTS = "SrunPortRange=60001-60010"


@pytest.fixture
def site(new_site):
    return new_site(4).start_slurm(settings=PORTS)


def salloc(site, job, *command, **options):
    return site.launch(job, "salloc", "-Q", "--no-kill", "-N4", *command, **options)


def test_input_output_and_status_come_through(site, job):
    script = "echo rank n=$TOCSIN_RANK host=$(hostname) id=$SLURM_PROCID step=$SLURM_STEP_ID input=$(wc -c); seq 100000 >&2"
    salloc(site, job, "sh", "-c", 'head -c 5000000 /dev/zero | mpiexec --hosts h2,h0,h3,h1 sh -c "$0" && mpiexec sh -c "exit 7"', script)
    assert job.wait() == 7 and job.stderr.count("\n100000\n") == 4
    ranks = sorted(job.records("rank"), key=lambda record: record["n"])
    assert [(each["host"], each["id"], each["step"], each["input"]) for each in ranks] == [
        ("h2", 0, 0, 5000000), ("h0", 1, 0, 0), ("h3", 2, 0, 0), ("h1", 3, 0, 0)]
    site.wait_until_clean()


def test_with_enough_ports_each_host_keeps_its_own_step(new_site, job):
    salloc(new_site(4).start_slurm(settings="SrunPortRange=60001-60030"), job, "mpiexec", "printenv", "SLURM_STEP_ID")
    assert job.wait() == 0 and sorted(job.stdout.split()) == ["0", "1", "2", "3"]


def test_each_component_of_a_job_has_a_step(new_site, job):
    site = new_site(4).start_slurm(settings="SrunPortRange=60001-60015")
    site.launch(job, "salloc", "-Q", "-N1", "--exclusive", ":", "-N3", "mpiexec", "-ppn", 1, "hostname")
    assert job.wait() == 0 and sorted(job.stdout.split()) == ["h0", "h1", "h2", "h3"]


def test_a_refusal_is_named(site, job):
    salloc(site, job, "mpiexec", "./missing")
    assert job.wait() == 1 and "cannot run ./missing" in job.stderr
    site.wait_until_clean()


@pytest.mark.parametrize("fault", ["silent", "marked down", "rebooted"])
def test_a_lost_host_costs_only_itself(site, job, fault):
    launcher = salloc(site, job, "mpiexec", program("load"))
    job.wait_for_output("^running", count=4)
    site.power_off(2)
    if fault == "marked down":
        site.on_login("scontrol", "update", "NodeName=h2", "State=DOWN", "Reason=silent")
    if fault == "rebooted":
        site.network.discard_connections(2)
        site.network.heal()
        site.on_login("ss", "-K", "dst", site.network.addresses[2])
    job.wait_for_output("^running.* size=3", count=3)
    (job.folder / "stop").touch()
    assert job.wait_for_exit(launcher) == 0 and len(job.records("done")) == 3


def test_a_silent_host_holds_up_no_input(site, job):
    script = "echo waiting; [ $TOCSIN_RANK != 0 ] || echo input bytes=$(wc -c)"
    launcher = salloc(site, job, "mpiexec", "--spare-nodes", 1, "sh", "-c", script, stdin=subprocess.PIPE)
    job.wait_for_output("^waiting", count=3)
    site.power_off(3)
    job.wait_for_exit(job.launch("head", "-c", 20_000_000, "/dev/zero", stdout=launcher.stdin))
    launcher.stdin.close()
    job.wait_for_output("^input bytes=20000000")


def test_a_spare_makes_up_for_a_host_that_is_dead_at_the_start(site, job):
    site.power_off(1)
    launcher = salloc(site, job, "mpiexec", "--spare-nodes", 1, "--stall-timeout", "15s", "hostname")
    assert job.wait_for_exit(launcher, limit=120) == 0 and sorted(job.stdout.split()) == ["h0", "h2", "h3"]


@pytest.mark.parametrize("status", [0, pytest.param(85, marks=needs_images)])
def test_the_job_outlives_a_reset_of_every_connection(site, job, status):
    flags = ["--protect", "--checkpoint-dir", "saved"] if status else []
    launcher = salloc(site, job, "mpiexec", "--output-dir", "logs", *flags, ORDINARY, "files")
    job.wait_for_output("^running", count=4)
    site.network.reset_connections([site.login], site.hosts, None)
    site.wait_until(lambda: "mpiexec" not in site.on_login("ss", "-Htnp", "state", "established"), "the resets")
    site.network.heal()
    if status:
        site.on_login("scancel", "--signal=TERM", "1")
    else:
        (job.folder / "stop").touch()
    assert job.wait_for_exit(launcher) == status and "All of it is in the --output-dir" in job.stderr


def test_a_caller_without_the_secret_gets_nothing(site, job):
    (job.folder / "srun").write_text('#!/bin/sh\necho >held\nuntil [ -e go ]; do sleep 0.05; done\nexec /usr/bin/srun "$@"\n')
    (job.folder / "srun").chmod(0o700)
    launcher = salloc(site, job, "sh", "-c", "PATH=$PWD:$PATH mpiexec hostname")
    job.wait_until((job.folder / "held").exists, "srun")
    port = re.search(r":(\d+) .*mpiexec", site.on_login("ss", "-Hltnp"))[1]
    call = "import socket, sys; s = socket.create_connection(('login', sys.argv[1])); s.send(b'0' * 32 + b' h1'); print(s.recv(9))"
    assert site.on_login(sys.executable, "-c", call, port).strip() == "b''"
    (job.folder / "go").touch()
    assert job.wait_for_exit(launcher) == 0 and len(job.stdout.split()) == 4
