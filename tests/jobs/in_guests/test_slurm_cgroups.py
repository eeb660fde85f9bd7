"""Slurm's signals under its default plug-in, proctrack/cgroup, which sends them only to a job's shell and its steps' tasks."""

import signal
import subprocess
import time

import pytest
from harness import HANG_LIMIT, processes, program, tool
from harness.site import DAEMONS, SLURM_CONFIG, overlay
from launching.test_signals_for_ranks import PROGRAM
from protecting import needs_images

CONFIG = SLURM_CONFIG.replace("linuxproc", "cgroup").replace("=login", "=g0").replace("h[0-{last}]", "g0") + """KillWait=100
MessageTimeout=60
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=low Nodes=ALL PriorityTier=1 GraceTime=30
PartitionName=high Nodes=ALL PriorityTier=9 PreemptMode=off
"""
START = f"""
    {overlay(DAEMONS / "usr", "/usr")}
    mkdir -p /etc/slurm /run/munge /sys/fs/cgroup/system.slice
    cp slurm.conf /etc/slurm
    echo IgnoreSystemd=yes >/etc/slurm/cgroup.conf
    echo +cpu +cpuset +memory | tee /sys/fs/cgroup/{{,system.slice/}}cgroup.subtree_control
    mungekey --keyfile=/run/munge/key
    munged --force --key-file=/run/munge/key --seed-file=/run/munge/seed --log-file=/run/munge/log
    slurmctld-wlm -L /run/controller.log
    slurmd-wlm -L /run/node.log -d /usr/sbin/slurmstepd-wlm
    until [ "$(sinfo -h -p all -o %t)" = idle ]; do sleep 1; done"""


@pytest.fixture
def guest(new_guests, job):
    """Runs a script on a guest that is a cluster by itself."""
    guests = new_guests(1)
    (guests.folder / "slurm.conf").write_text(CONFIG)
    guests.run(0, START)
    return lambda script: guests.run(0, f"cd {job.folder}; {script}")


def submit(guest, job, command, *flags):
    (job.folder / "job.sbatch").write_text(f"#!/bin/bash\ntrap : TERM\n{tool('mpiexec')} {command}\necho status $?\n")
    guest(f"sbatch -n2 --output=log --open-mode=append --requeue {' '.join(flags)} job.sbatch")


def await_lines(job, text, count=1):
    deadline = time.monotonic() + HANG_LIMIT
    while processes.text_of(job.folder / "log").count(text) < count:
        assert time.monotonic() < deadline, f"waited for {text}:\n{processes.text_of(job.folder / 'log')}"
        time.sleep(0.2)


def test_each_rank_gets_a_warning_once_and_has_time_after_a_cancel(guest, job):
    subprocess.run([tool("mpicc"), "-o", "listener", "-xc", "-", "-xnone"], input=PROGRAM, text=True, cwd=job.folder, check=True)
    submit(guest, job, "./listener")
    await_lines(job, "ready", 2)
    for number in signal.SIGUSR1, signal.SIGXCPU:
        guest(f"scancel --signal={int(number)} 1")
        await_lines(job, f"signal={int(number)}\n", 2)
    guest("scancel 1")
    await_lines(job, f"signal={int(signal.SIGTERM)}\n", 2)
    (job.folder / "saved").touch()
    await_lines(job, "status")
    log = processes.text_of(job.folder / "log")
    assert (log.count("got rank"), log.count("ended rank")) == (6, 2) and "status 143" in log


@needs_images
def test_a_cancel_saves_a_job_of_local_nodes(guest, job):
    submit(guest, job, f"--local-nodes 2 --protect --checkpoint-every 1h --checkpoint-dir saved {program('file_steps')} @a")
    await_lines(job, "at a")
    guest("scancel 1")
    await_lines(job, "status 85")


@needs_images
def test_a_preempted_job_is_saved_and_its_script_goes_no_further(guest, job):
    submit(guest, job, f"--protect --checkpoint-every 1h --checkpoint-dir saved --requeue {program('file_steps')} @a", "-plow", "--exclusive")
    await_lines(job, "at a")
    guest("sbatch -phigh --exclusive --wrap true")
    await_lines(job, "Run the same command again")
    guest("until scontrol show job 1 | grep -q Restarts=1; do sleep 2; done")
    assert "status" not in processes.text_of(job.folder / "log")
