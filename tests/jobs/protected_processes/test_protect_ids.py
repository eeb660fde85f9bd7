"""After a rollback, every process of the job still knows the others by their old ids."""

import re
import shutil
import subprocess

import pytest
from harness import HAS_ROOT, program, tool
from protecting import ORDINARY, finish, kill_rank, needs_images, tocsin

pytestmark = needs_images

OLD_IDS = program("old_ids")
needs_root = pytest.mark.skipif(not HAS_ROOT, reason="choosing a pid needs root")


def host(first_pid):
    """A pid namespace stands for a host, whose next pid is that one."""
    return ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c",
            f'echo {first_pid - 1} >/proc/sys/kernel/ns_last_pid; "$@"; exit', "host"]


def stop_and_resume(new_job, *command, ranks, hosts=((), ())):
    """Returns the job that has resumed, once a checkpoint of its restored processes is confirmed."""
    first, second = new_job(), new_job()
    second.folder = first.folder
    flags = ["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", first.folder / "saved"]
    first.start(*command, ranks=ranks, flags=flags, under=hosts[0])
    first.wait_for_output("^(ready|running)")
    assert tocsin(first, "checkpoint", "--stop").returncode == 0
    assert first.wait() == 85
    (first.folder / "events.jsonl").unlink()
    second.start(*command, ranks=ranks, flags=flags, under=hosts[1])
    second.wait_for_output("resuming from checkpoint")
    assert tocsin(second, "checkpoint").returncode == 0
    return second


def test_ranks_know_each_other_by_their_old_pids(new_job):
    finish(stop_and_resume(new_job, OLD_IDS, "neighbors", ranks=3), 3)


@needs_root
@pytest.mark.parametrize("shift", [-3, -1, 1, 4])
def test_one_ranks_old_pid_may_be_anothers_new_one(new_job, shift):
    command = ["sh", "-c", '"$@" || exit', "sh", OLD_IDS, "neighbors"]
    finish(stop_and_resume(new_job, *command, ranks=4, hosts=(host(100), host(100 + shift))), 4)


@needs_root
def test_no_new_thread_passes_for_the_owner_of_a_shared_mutex(new_job):
    finish(stop_and_resume(new_job, OLD_IDS, "shared_mutex", ranks=2, hosts=(host(5000), host(100))), 2)


@pytest.mark.skipif(not shutil.which("pgrep"), reason="needs procps")
@pytest.mark.parametrize("hosts", [((), ()), pytest.param((host(20_000), host(100)), marks=needs_root)],
                         ids=["same", "shorter"])
def test_a_script_finds_its_children_in_proc(new_job, hosts):
    script = """sleep 1000 & helper=$!; "$@" || exit
        [ "$(pgrep -x -P $$ sleep)" = $helper ] || exit 3
        [ $(ps -o ppid= -p $helper) = $$ ] || exit 4
        grep -qw $helper /proc/$$/task/$$/children || exit 5
        ls /proc | grep -qx $$ || exit 6
        taskset -p $helper || exit 7
        pkill -x -P $$ sleep; wait $helper; [ $? = 143 ]"""
    finish(stop_and_resume(new_job, "sh", "-c", script, "sh", ORDINARY, "counts_aloud", ranks=1, hosts=hosts), 1)


def test_a_resume_under_a_lower_hard_stack_limit_says_so(new_job):
    hosts = [["prlimit", f"--stack={size << 20}"] for size in (8, 4)]
    job = stop_and_resume(new_job, ORDINARY, "counts_aloud", ranks=1, hosts=hosts)
    finish(job, 1)
    assert "a higher stack limit than this host's 4096 KiB" in job.stderr


NAMED_HOSTS = [["unshare", "--uts", "sh", "-c", f'hostname {name}; exec "$@"', "host"] for name in ("first", "next")]


@needs_root
def test_the_host_keeps_its_name(new_job):
    job = stop_and_resume(new_job, "sh", "-c", '"$@" && uname -n >name', "sh", ORDINARY, "counts_aloud", ranks=1, hosts=NAMED_HOSTS)
    assert kill_rank(job, 0)["version"] > 1
    finish(job, 1)
    assert (job.folder / "name").read_text() == "first\n"


@needs_root
def test_it_does_in_proc_too(new_job):
    script = '"$@" && cat /proc/sys/kernel/hostname >name'
    job = stop_and_resume(new_job, "sh", "-c", script, "sh", ORDINARY, "counts_aloud", ranks=1, hosts=NAMED_HOSTS)
    finish(job, 1)
    assert (job.folder / "name").read_text() == "first\n"


@needs_root
def test_files_of_proc_that_show_old_names_can_be_copied(new_job):
    script = 'echo $$ >pid; "$@" && cp /proc/sys/kernel/hostname name && cp /proc/$$/stat stat'
    job = stop_and_resume(new_job, "sh", "-c", script, "sh", ORDINARY, "counts_aloud", ranks=1, hosts=NAMED_HOSTS)
    finish(job, 1)
    assert (job.folder / "name").read_text() == "first\n"
    assert (job.folder / "stat").read_text().split()[0] == (job.folder / "pid").read_text().strip()


SPAWNS_AT_THE_END = """
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Comm other;
  MPI_Init(&argc, &argv);
  MPI_Comm_get_parent(&other);
  if (other == MPI_COMM_NULL) {
    puts("ready");
    fflush(stdout);
    while (access("stop", F_OK) != 0) usleep(10000);
    MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
  } else if (system("uname -n >name") != 0) {
    return 1;
  }
  char name[MPI_MAX_PROCESSOR_NAME];
  MPI_Get_processor_name(name, &argc);
  printf("processor %s\\n", name);
  return MPI_Finalize();
}"""


@needs_root
def test_a_later_worker_has_its_nodes_old_name(new_job, tmp_path):
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", tmp_path / "spawns"], input=SPAWNS_AT_THE_END, text=True, check=True)
    job = stop_and_resume(new_job, tmp_path / "spawns", ranks=1, hosts=NAMED_HOSTS)
    (job.folder / "stop").touch()
    assert job.wait() == 0 and (job.folder / "name").read_text() == "first\n"
    assert re.findall("^processor (.*)", job.stdout, re.MULTILINE) == ["first"] * 2
