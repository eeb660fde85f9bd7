"""A flush of recovery.h that fills the program's disk never loses output with status 0 (promise 22)."""

import json
import subprocess

import pytest
from harness import HAS_ROOT, tool
from protecting import tocsin

pytestmark = pytest.mark.skipif(not HAS_ROOT, reason="mounting a file system needs root")

# Makes the disk look empty, as under a quota. The flush hears of its refusal only once the file `answer` exists.
QUOTA = r"""
#include <errno.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>
int fstatvfs(int file, struct statvfs* disk) {
  *disk = (struct statvfs){.f_frsize = 4096, .f_blocks = 1 << 30, .f_bfree = 1 << 30, .f_bavail = 1 << 30};
  return 0;
}
ssize_t write(int file, const void* bytes, size_t size) {
  const ssize_t result = syscall(SYS_write, file, bytes, size);
  if (result >= 0 || errno != ENOSPC) return result;
  mkdir("refused", 0700);
  while (access("answer", F_OK) != 0) usleep(1000);
  errno = ENOSPC;
  return result;
}
"""

# Saves more than its disk holds, and writes a record there once the file `go` exists. It checks no write.
WRITER = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <tocsin/recovery.h>
#include <unistd.h>
char state[2 << 20];
int main(int count, char** words) {
  MPI_Init(&count, &words);
  MPI_Comm comm;
  int64_t version;
  tocsin_start(TOCSIN_REPAIR, "disk/saved", &comm);
  for (size_t index = 0; index < sizeof state; ++index) state[index] = 1;  // Zeros would take no room.
  tocsin_protect(0, state, sizeof state);
  tocsin_restore(comm, &version);
  tocsin_checkpoint(comm, 1);
  while (access("go", F_OK) != 0) usleep(1000);
  const int goes_on = strcmp(words[2], "goes on") == 0;
  FILE* results = fopen("disk/results", "w");
  if (strcmp(words[2], "stdio") == 0 || goes_on) fwrite(state, 4096, 1, results);
  if (strcmp(words[2], "pwrite") == 0) pwrite(fileno(results), state, 4096, 0);
  if (strcmp(words[2], "command") == 0) system("head -c 4096 /dev/zero >disk/results");
  if (strcmp(words[2], "direct") == 0) syscall(SYS_write, fileno(results), state, 4096);
  const int is_whole = fclose(results) == 0 && system("test -s disk/results") == 0;
  while (goes_on) tocsin_checkpoint(comm, 2), pause();
  if (atoi(words[1])) tocsin_recover(&comm, MPI_SUCCESS);
  MPI_Finalize();
  puts(is_whole ? "whole" : "short");
}
"""


def start(job, preloaded, awaits_flush, mount="mount -t tmpfs -o size=1m none disk", flags=(), way="stdio"):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "quota.so"], input=preloaded, text=True, cwd=job.folder, check=True)
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", "writer"], input=WRITER, text=True, cwd=job.folder, check=True)
    mounted = (f'mkdir disk && {mount} && '
               'ASAN_OPTIONS=$ASAN_OPTIONS:verify_asan_link_order=0 LD_PRELOAD="$PWD/quota.so $LD_PRELOAD" exec "$@"')
    job.start("./writer", int(awaits_flush), way, flags=flags, under=["unshare", "--mount", "sh", "-c", mounted, "sh"])


@pytest.mark.parametrize("awaits_flush", [True, False])
def test_a_flush_that_runs_into_a_hidden_quota_fails_the_job(job, awaits_flush):
    start(job, QUOTA, awaits_flush)
    job.wait_until((job.folder / "refused").exists, "the flush to fill the disk")
    (job.folder / "go").touch()
    if not awaits_flush:
        job.wait_for_output("^short")
    (job.folder / "answer").touch()
    assert job.wait() == 1
    assert "its output may be short: checkpoint 1 filled a disk" in job.stderr


def test_so_does_one_whose_slow_disk_refuses_it_only_after_the_program_has_ended(job):
    """After 10 s the disk counts as slow, and the hosts agree on success without it. Nobody sees the direct write fail."""
    start(job, QUOTA, awaits_flush=False, flags=["--stall-timeout", "1h"], way="direct")
    job.wait_until((job.folder / "refused").exists, "the flush to fill the disk")
    (job.folder / "go").touch()
    job.wait_for_output("^short")
    job.wait_until(lambda: any(wait["seconds"] > 12 for wait in json.loads(tocsin(job, "status", "--json").stdout)["waits"]), "a long wait")
    (job.folder / "answer").touch()
    assert job.wait() == 1 and "its output may be short" in job.stderr


@pytest.mark.parametrize("way", ["stdio", "pwrite", "command"])
def test_so_does_one_that_never_hears_of_its_refusal(job, way):
    start(job, QUOTA, awaits_flush=False, flags=["--stall-timeout", "5s"], way=way)
    job.wait_until((job.folder / "refused").exists, "the flush to fill the disk")
    (job.folder / "go").touch()
    job.wait_until(lambda: job.events("agent_end"), "the job to end")
    (job.folder / "answer").touch()
    assert job.wait() == 1 and "its output may be short" in job.stderr


# The agent is slow to read the report of a refusal, which is an empty datagram.
SLOW_AGENT = r"""
#include <sys/socket.h>
ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  const ssize_t size = syscall(SYS_recvmsg, socket, message, flags);
  if (size == 0 && message->msg_controllen > 0) sleep(1);
  return size;
}
"""


@pytest.mark.parametrize("delay", ["", SLOW_AGENT], ids=["at once", "slow agent"])
def test_no_later_checkpoint_is_confirmed_and_the_job_stops_though_its_program_runs_on(job, delay):
    """The flush's node might be lost at any time, and another flush then succeed."""
    start(job, QUOTA + delay, awaits_flush=False, flags=["--stall-timeout", "1h"], way="goes on")
    job.wait_until((job.folder / "refused").exists, "the flush to fill the disk")
    (job.folder / "go").touch()
    job.wait_until(lambda: job.events("agent_end"), "the job to end")
    (job.folder / "answer").touch()
    assert job.wait() == 1 and "its output may be short" in job.stderr
    assert {event["version"] for event in job.events("checkpoint") if event["state"] == "in_memory"} == {1}


def test_a_flush_that_sees_the_limit_leaves_room_for_the_output(job):
    start(job, "", awaits_flush=True)
    job.wait_until(lambda: any(event["state"] == "failed" for event in job.events("checkpoint")), "the flush to fail")
    (job.folder / "go").touch()
    assert job.wait() == 0
    assert job.stdout == "whole\n"
    assert "did not reach the disk" in job.stderr and "may be short" not in job.stderr


@pytest.mark.parametrize("available", ['access("refused", F_OK) == 0 ? 0 : 1 << 30', "0"], ids=["another writer fills it", "its free blocks are reserved"])
def test_a_disk_that_shows_itself_full_fails_only_the_flush(job, available):
    (job.folder / "answer").touch()
    start(job, QUOTA.replace(".f_bavail = 1 << 30", f".f_bavail = {available}"), awaits_flush=True)
    job.wait_until(lambda: any(event["state"] == "failed" for event in job.events("checkpoint")), "the flush to fail")
    (job.folder / "go").touch()
    assert job.wait() == 0
    assert "did not reach the disk" in job.stderr and "may be short" not in job.stderr


def test_roots_flush_does_not_count_on_the_blocks_that_ext4_keeps_for_itself(as_root, job):
    """The disk has 2,000 KiB left, which is just too little, and about 1,300 more that nobody can use."""
    ext4 = ("truncate -s 64M image && mkfs.ext4 -q -b 4096 -m 0 image && mount -o loop image disk && "
            "fallocate -l $((($(stat -f -c %a disk) - 500) * 4096)) disk/ballast")
    (job.folder / "answer").touch()
    start(job, QUOTA.replace("int fstatvfs(", "int unused("), awaits_flush=True, mount=ext4)
    job.wait_until(lambda: any(event["state"] == "failed" for event in job.events("checkpoint")), "the flush to fail")
    (job.folder / "go").touch()
    assert job.wait() == 0 and not (job.folder / "refused").exists()
