"""Memory that needs a machine of its own is restored rightly, within a real cgroup's limit (see every_memory.cpp for the kinds)."""

import subprocess

import pytest
from harness import HANG_LIMIT, program, tool
from in_guests.test_protect_brake import IN_CGROUP, count
from protecting import await_rollback, needs_images

pytestmark = needs_images

HUGE_PAGES = "echo 16 >/proc/sys/vm/nr_hugepages; mount -t hugetlbfs -o mode=1777 none /tmp/pages"
# The kinds, the MiB of each, the cgroup's MiB, a command that prepares the guest, the flags and the environment.
CASES = {
    "files of huge pages": ("mu", 4, 400, HUGE_PAGES, [], {}),
    "a window of over half the node": ("W", 130, 250, ":", ["--checkpoint-spill", "/disk"], {}),
    "one copy after mlockall": ("P", 24, 600, ":", ["--checkpoint-memory", "40M", "--checkpoint-spill", "none"], {"LOCKS_ALL": "1"}),
}


@pytest.mark.parametrize("kinds, mebibytes, limit, preparation, flags, variables", CASES.values(), ids=CASES)
def test_it_comes_back_and_nothing_is_killed(job, new_guests, kinds, mebibytes, limit, preparation, flags, variables):
    def peak():
        return int(guests.run(0, f"grep VmHWM /proc/{job.events('start')[0]['pid']}/status").split()[1]) >> 10

    guests = new_guests(1)
    guests.run(0, f"mkdir /tmp/pages; {preparation}; cd /sys/fs/cgroup; echo +memory >cgroup.subtree_control; mkdir job; "
                  f"echo {limit}M >job/memory.max")
    (job.folder / "gates").mkdir()
    job.plan(program("every_memory"), 2, mebibytes << 10, kinds, ranks=1, nodes=1,
             flags=["--protect", "--checkpoint-every", "1h", "--protect-ignore", "gates", "--protect-ignore", "/tmp/pages", *flags])
    job.start_node(0, prefix=[*guests.enter(0), "prlimit", "--memlock=unlimited", *IN_CGROUP], env={"PAGES": "/tmp/pages", **variables})
    job.wait_for_output("^at step=0")
    before = peak()
    guests.run(0, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
    assert peak() < before + 48
    assert await_rollback(job, lambda: guests.run(0, f"kill -9 {job.events('start')[0]['pid']}"))["version"] == 1
    (job.folder / "gates/stop").touch()
    assert job.wait() == 0 and job.records("passed") and count(guests, "events", "oom") == 0


# It gives up every other 256 KiB of its array, and takes as much anew.
MOVES_HALF = r"""#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { piece = 256 << 10, size = 200 << 20 };
int main(void) {
  char* array = mmap(0, size / 2 * 3, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(array, 1, size);
  MPI_Init(0, 0);
  puts("ready"), fflush(stdout);
  while (access("gates/stop", F_OK)) usleep(100000);
  for (long at = 0; at < size; at += 2 * piece) madvise(array + at, piece, MADV_DONTNEED);
  memset(array + size, 2, size / 2);
  for (long at = 0; at < size; at += 4096) if (array[at] != at / piece % 2) return 3;
  return MPI_Finalize();
}"""


def test_shifted_huge_pages_take_no_more_memory_than_small_ones(job, new_guests):
    subprocess.run([tool("mpicc"), "-x", "c", "-", "-o", job.folder / "model"], input=MOVES_HALF, text=True, check=True)
    guests = new_guests(1)
    guests.run(0, "echo madvise >/sys/kernel/mm/transparent_hugepage/enabled; cd /sys/fs/cgroup; "
                  "echo +memory >cgroup.subtree_control; mkdir job; echo 270M >job/memory.max")
    (job.folder / "gates").mkdir()
    job.plan(job.folder / "model", ranks=1, nodes=1,
             flags=["--protect", "--checkpoint-every", "1h", "--protect-ignore", "gates", "--checkpoint-spill", "/disk"])
    job.start_node(0, prefix=[*guests.enter(0), *IN_CGROUP])
    job.wait_for_output("^ready")
    guests.run(0, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
    assert await_rollback(job, lambda: guests.run(0, f"kill -9 {job.events('start')[0]['pid']}"))["version"] == 1
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")
    assert count(guests, "stat", "thp_fault_alloc") > 50
    assert int(guests.run(0, f"wc -l </proc/{job.events('start')[-1]['pid']}/maps")) < 150
    (job.folder / "gates/stop").touch()
    assert job.wait() == 0 and count(guests, "events", "oom_kill") == 0
