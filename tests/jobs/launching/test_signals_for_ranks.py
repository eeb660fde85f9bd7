"""A signal that is meant for the program reaches each rank once, and SIGTERM leaves it time to save itself."""

import os
import shutil
import signal
import subprocess
import time

import pytest
from harness import processes, tool
from protecting import await_fresh_checkpoint, kill_rank, needs_images

# It prints each signal that it gets. After SIGTERM the ranks save themselves, as slowly as the test wants.
PROGRAM = r"""
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static volatile sig_atomic_t is_to_end;
static int rank;
static void note(int number) {
  dprintf(1, "got rank=%d signal=%d\n", rank, number);
  is_to_end |= number == SIGTERM;
}
int main(int count, char** words) {
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int is_alone = count > 1 && strcmp(words[1], "alone") == 0;
  if (count > 1 && strcmp(words[1], "survives") == 0) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  signal(SIGUSR1, note);
  signal(SIGUSR2, note);
  signal(SIGALRM, note), signal(SIGXCPU, note), signal(SIGRTMIN, note), signal(SIGRTMAX, note);
  if (!is_alone || rank == 0) signal(SIGTERM, note);
  dprintf(1, "ready\n");
  while (!is_to_end && access("stop", F_OK) != 0) usleep(5000);
  while (is_to_end && access("saved", F_OK) != 0) usleep(5000);
  if (!is_alone) MPI_Barrier(MPI_COMM_WORLD), MPI_Finalize();
  dprintf(1, "ended rank=%d\n", rank);
}
"""
RANKS = 4


@pytest.fixture(autouse=True)
def listener(job):
    subprocess.run([tool("mpicc"), "-o", "listener", "-xc", "-", "-xnone"], input=PROGRAM, text=True, cwd=job.folder, check=True)


def start(job, *words, flags=(), **options):
    job.start("./listener", *words, ranks=RANKS, nodes=2 + ("--spare-nodes" in flags), flags=flags, **options)
    job.wait_for_output("^ready", count=RANKS)
    return job.launchers[0]


def receivers(job, number):
    return sorted(record["rank"] for record in job.records("got") if record["signal"] == number)


def check_got_usr1_once(job, launcher):
    """Signals are passed on in order, so any second SIGUSR1 comes before this SIGUSR2."""
    job.wait_until(lambda: len(receivers(job, signal.SIGUSR1)) >= RANKS, "SIGUSR1")
    os.kill(launcher, signal.SIGUSR2)
    job.wait_until(lambda: len(receivers(job, signal.SIGUSR2)) >= RANKS, "SIGUSR2")
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert receivers(job, signal.SIGUSR1) == receivers(job, signal.SIGUSR2) == list(range(RANKS))


def send_to_all(pids, number):
    """From the ranks upwards, so that no agent is told of the signal long before it gets it."""
    processes.send(sorted(pids, reverse=True), number)


@pytest.mark.parametrize("target", ["mpiexec", "every process", "by name"])
def test_usr1_reaches_each_rank_once(job, target):
    launcher = start(job)
    named = [pid for pid in job.pids() if processes.read(pid, "comm") == "mpiexec\n"]
    send_to_all({"mpiexec": [launcher.pid], "every process": job.pids(), "by name": named}[target], signal.SIGUSR1)
    check_got_usr1_once(job, launcher.pid)


@pytest.mark.parametrize("script", ['exec timeout -s USR1 1h "$@"', 'set -m; trap "kill -USR1 %1" ALRM; "$@" & wait; wait %1'],
                         ids=["timeout", "job control"])
def test_so_does_one_to_mpiexecs_process_group(job, script):
    launcher = start(job, under=["bash", "-c", script, "bash"])
    (mpiexec,) = processes.children(launcher.pid)
    launcher.send_signal(signal.SIGALRM)  # To timeout(1), this means that the time is up.
    job.wait_until(lambda: len(receivers(job, signal.SIGUSR1)) >= RANKS, "SIGUSR1")
    os.kill(mpiexec, signal.SIGUSR2)
    job.wait_until(lambda: len(receivers(job, signal.SIGUSR2)) >= RANKS, "SIGUSR2")
    (job.folder / "stop").touch()
    job.wait()
    assert receivers(job, signal.SIGUSR1) == list(range(RANKS)) and len(job.records("ended")) == RANKS


# Known issue (other): On one machine, SIGUSR1 or SIGUSR2 to the process group of `mpiexec` reaches no rank, unless `timeout` or a
# shell's job control sends it.
@pytest.mark.xfail(strict=True, reason="a known issue")
def test_so_does_one_that_any_other_program_sends_to_that_group(job):
    launcher = start(job)
    os.killpg(launcher.pid, signal.SIGUSR1)
    launcher.send_signal(signal.SIGUSR2)
    job.wait_until(lambda: len(receivers(job, signal.SIGUSR2)) >= RANKS, "SIGUSR2")
    assert receivers(job, signal.SIGUSR1) == list(range(RANKS))


@needs_images
def test_it_reaches_restored_ranks_and_spares_their_wrappers(job):
    job.start("sh", "-c", "./listener; exit", ranks=RANKS, nodes=2, flags=["--protect", "--checkpoint-every", "200ms"])
    job.wait_for_output("^ready", count=RANKS)
    await_fresh_checkpoint(job)
    kill_rank(job, 1)
    job.launchers[0].send_signal(signal.SIGUSR1)
    check_got_usr1_once(job, job.launchers[0].pid)


@pytest.mark.parametrize("to_all", [False, True], ids=["launcher", "every process"])
def test_it_reaches_the_ranks_of_other_hosts(new_site, job, to_all):
    site = new_site(2).start_sshd()
    launcher = site.launch(job, "mpiexec", "-n", RANKS, "--hosts", "h0,h1", "./listener")
    job.wait_for_output("^ready", count=RANKS)
    on_hosts = [pid for host in site.hosts for pid in site.pids(host)
                if "tocsin\0proxy" in processes.read(pid, "cmdline") or processes.read(pid, "comm") == "listener\n"]
    send_to_all({launcher.pid, *(on_hosts if to_all else [])}, signal.SIGUSR1)
    check_got_usr1_once(job, launcher.pid)


def start_under_slurm(new_site, job, *words):
    site = new_site(2).start_slurm()
    launcher = site.launch(job, "salloc", "-Q", "-N2", f"-n{RANKS}", "-O", "mpiexec", "./listener", *words)
    job.wait_for_output("^ready", count=RANKS)
    (mpiexec,) = processes.children(launcher.pid)
    return site, mpiexec


def signal_steps(site, job, mpiexec, name):
    assert job.wait_for_exit(site.launch(job, "scancel", f"--signal={name}", processes.variable(mpiexec, "SLURM_JOB_ID"))) == 0


@pytest.mark.parametrize("is_slurms", [False, True], ids=["launcher", "scancel"])
def test_it_does_under_slurm(new_site, job, is_slurms):
    site, mpiexec = start_under_slurm(new_site, job)
    signal_steps(site, job, mpiexec, "USR1") if is_slurms else os.kill(mpiexec, signal.SIGUSR1)
    check_got_usr1_once(job, mpiexec)


def signal_tasks(site, job, number):
    """As proctrack/cgroup does, where this cluster's plug-in signals every process. in_guests/test_slurm_cgroups.py has the real one."""
    daemons = [pid for pid in site.pids(*site.hosts) if processes.read(pid, "comm").startswith("slurmstepd")]
    tasks = [pid for daemon in daemons for pid in processes.children(daemon)]
    assert len(tasks) == len(site.hosts)
    shutil.copy("/bin/bash", job.folder / "slurmstepd")
    subprocess.run([job.folder / "slurmstepd", "-c", f'kill -{int(number)} "$@"; sleep 0.2; exit', "bash", *map(str, tasks)], check=True)


@pytest.mark.parametrize("only_tasks", [False, True], ids=["every process", "only the tasks"])
def test_so_does_each_other_signal_that_slurm_may_warn_with(new_site, job, only_tasks):
    site, mpiexec = start_under_slurm(new_site, job)
    numbers = [signal.SIGUSR1, signal.SIGALRM, signal.SIGXCPU, signal.SIGRTMIN, signal.SIGRTMAX]
    for number in numbers:
        signal_tasks(site, job, number) if only_tasks else signal_steps(site, job, mpiexec, int(number))
    job.wait_until(lambda: all(len(receivers(job, number)) >= RANKS for number in numbers), "the signals")
    check_got_usr1_once(job, mpiexec)
    assert [receivers(job, number) for number in numbers] == [list(range(RANKS))] * len(numbers)


def let_save(job, ranks=range(RANKS)):
    job.wait_until(lambda: len(receivers(job, signal.SIGTERM)) >= len(ranks), "SIGTERM")
    (job.folder / "saved").touch()
    status = job.wait()
    assert receivers(job, signal.SIGTERM) == sorted(record["rank"] for record in job.records("ended")) == list(ranks)
    return status


@pytest.mark.parametrize("flags", [[], ["--spare-nodes", 1, "--max-restarts", 2]], ids=["plain", "spare"])
def test_after_sigterm_the_ranks_may_communicate_and_finalize(job, flags):
    start(job, flags=flags).terminate()
    assert let_save(job) == 128 + signal.SIGTERM and "stopped by SIGTERM" in job.stderr and not job.events("restart")


def test_one_rank_that_handles_it_outlives_the_nodes_that_have_none(job):
    start(job, "alone").terminate()
    job.wait_until(lambda: receivers(job, signal.SIGTERM), "SIGTERM")
    time.sleep(6)  # Longer than a job without handlers is given to end.
    assert let_save(job, [0]) == 128 + signal.SIGTERM


def test_sigint_cuts_the_grace_short(job):
    launcher = start(job)
    launcher.terminate()
    job.wait_until(lambda: receivers(job, signal.SIGTERM), "SIGTERM")
    launcher.send_signal(signal.SIGINT)
    assert job.wait(limit=25) == 128 + signal.SIGTERM and not job.records("ended")


def test_ranks_on_other_hosts_get_their_grace(new_site, job):
    launcher = new_site(2).start_sshd().launch(job, "mpiexec", "-n", RANKS, "--hosts", "h0,h1", "./listener")
    job.wait_for_output("^ready", count=RANKS)
    launcher.terminate()
    assert let_save(job) == 128 + signal.SIGTERM


@pytest.mark.parametrize("words", [[], ["survives"]], ids=["plain", "a job that could lose a node"])
@pytest.mark.parametrize("only_tasks", [False, True], ids=["every process", "only the tasks"])
def test_slurms_sigterm_begins_the_grace_too(new_site, job, only_tasks, words):
    site, mpiexec = start_under_slurm(new_site, job, *words)
    signal_tasks(site, job, signal.SIGTERM) if only_tasks else signal_steps(site, job, mpiexec, "TERM")
    job.wait_until(lambda: len(receivers(job, signal.SIGTERM)) >= RANKS, "SIGTERM")
    time.sleep(1.5)  # Longer than an agent waits before it passes a signal on.
    status = let_save(job)
    assert status == 128 + signal.SIGTERM or (words and status == 0)
