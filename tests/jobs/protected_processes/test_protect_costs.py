"""What checkpoints and rollbacks cost a rank, by counts that do not depend on the machine's speed."""

import re
import subprocess
from contextlib import closing
from itertools import pairwise
from pathlib import Path

import pytest
from gating import run_through_checkpoint_and_rollbacks, start
from harness import Job, processes, tool
from protecting import kill_rank, needs_images, pid_of, tocsin
from storing import tiers

pytestmark = needs_images
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]

# A thread gives up its core each time that it stops for the tracer, so getrusage counts the stops.
PROGRAM = r"""#define _GNU_SOURCE
#include <gnu/libc-version.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>
static struct rusage usage;
static long stops(void) { return getrusage(RUSAGE_THREAD, &usage), usage.ru_nvcsw; }
#define COUNT(call) ({ long before = stops(); for (int i = 0; i < 1000; ++i) call; stops() - before; })
int main(int count, char** words) {
  struct tms ticks;
  MPI_Init(0, 0);
  for (int files = atoi(words[1]); files > 0; --files) tmpfile();
  while (clock() < CLOCKS_PER_SEC / 10) continue;
  const pid_t pid = getpid();
  struct stat first, status;
  const int log = count > 2 ? 1 : fileno(fopen("log", "w"));
  fstat(log, &first);
  long* volatile state = count > 2 ? malloc(64 << 20) : 0;
  for (int i = 0; state && i < 8 << 20; ++i) state[i] = mrand48() << 32 ^ mrand48();
  puts("ready"), fflush(stdout);
  while (state && !strcmp(words[2], "rests")) pause();
  for (; state; usleep(20000))
    for (int i = 0; i < 8 << 20; i += 512) ++state[i];
  while (access("stop", F_OK)) dprintf(log, "."), usleep(20000);
  const int is_same = getpid() == pid && !fstat(log, &status) && status.st_ino == first.st_ino && clock() >= CLOCKS_PER_SEC / 10;
  printf("stops same=%d usage=%ld times=%ld pid=%ld fstat=%ld clock=%ld\n", is_same, COUNT(getrusage(RUSAGE_SELF, &usage)),
         COUNT(times(&ticks)), COUNT(getpid()), COUNT(fstat(log, &status)), atoi(gnu_get_libc_version() + 2) >= 31 ? COUNT(clock()) : 0);
  return MPI_Finalize();
}"""


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("costs")
    (folder / "model.c").write_text(PROGRAM)
    subprocess.run([tool("mpicc"), "model.c", "-o", "model"], cwd=folder, check=True)
    return folder / "model"


def checkpoint(job):
    assert tocsin(job, "checkpoint").returncode == 0


def roll_back(job):
    kill_rank(job, 0)
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the rank to run again")


def status_field(pid, name):
    return int(re.search(rf"^{name}:\s*(\d+)", processes.read(pid, "status"), re.M)[1])


def test_frequent_calls_do_not_stop_for_the_tracer_after_rollbacks(job, model):
    job.start(model, 0, ranks=1, flags=ON_DEMAND).wait_for_output("^ready")
    for _ in range(2):
        checkpoint(job)
        kill_rank(job, 0)
    (job.folder / "stop").touch()
    assert job.wait() == 0
    stops = job.records("stops")[-1]
    assert stops.pop("same") == 1 and max(stops.values()) < 100, stops


def test_a_seed_and_a_removal_leave_later_calls_without_a_stop(job):
    (job.folder / "old").write_bytes(bytes(1 << 20))
    start(job, """
import resource
def stops(call):
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    for _ in range(1000): call()
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before
os.unlink("old")
with open("/dev/urandom", "rb", 0) as device:
    number, seed = device.fileno(), device.read(16)
assert os.open("model.py", os.O_RDONLY) == number
assert stops(lambda: os.pread(number, 1 << 16, 0)) < 100 and stops(lambda: os.fstat(number)) < 100
assert stops(lambda: os.getrandom(256)) < 100
""")
    assert job.wait() == 0


def test_a_restored_rank_has_its_long_reads_of_random_bytes_watched(job):
    run_through_checkpoint_and_rollbacks(job, """
import resource
device = os.open("/dev/urandom", os.O_RDONLY)
for number in device, os.dup(device), device:
    gate()
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    assert all(len(os.read(number, 1 << 16)) == 1 << 16 for _ in range(100))
    assert resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before >= 100
""")


def cost_of_checkpoint(folder, model, ranks, nodes):
    """How often the library's threads in a rank block, or stop for the tracer."""
    def switches():
        return sum(int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", status.read_text(), re.M)[1])
                   for rank in range(ranks) for status in Path(f"/proc/{job.rank_pid(rank)}/task").glob("*/status")
                   if status.parent.name != str(job.rank_pid(rank)))

    folder.mkdir()
    with closing(Job(folder)) as job:
        job.start(model, 4, ranks=ranks, nodes=nodes, flags=ON_DEMAND).wait_for_output("^ready", count=ranks)
        before = switches()
        checkpoint(job)
        return (switches() - before) / ranks


def test_a_ranks_share_of_a_checkpoint_does_not_grow_with_the_job(tmp_path, model):
    small, large = (cost_of_checkpoint(tmp_path / str(ranks), model, ranks, nodes) for ranks, nodes in [(2, 2), (24, 4)])
    assert small < 600 and large < 600  # It is 60 to 90, and more if parking has to poll. A search of /proc by each rank makes it thousands.


def test_a_rank_seldom_wakes_its_tracer_for_a_checkpoint_or_a_rollback(job, model):
    """A node has one tracer for all its ranks. With one rank, it wakes about once for each stop."""
    def wakeups_for(action):
        before = status_field(tracer, "voluntary_ctxt_switches")
        action()
        return status_field(tracer, "voluntary_ctxt_switches") - before

    job.start(model, 0, "rests", ranks=1, flags=ON_DEMAND).wait_for_output("^ready")
    tracer = status_field(job.rank_pid(0), "TracerPid")
    checkpoint(job)
    counts = wakeups_for(lambda: roll_back(job)), wakeups_for(lambda: checkpoint(job))
    assert counts[0] < 80 and counts[1] < 40  # They are about 45 and 21.


@pytest.mark.parametrize("tier, flags", [
    ("memory", []),
    ("one_copy", ["--checkpoint-memory", "100M", "--checkpoint-spill", "none"]),
    ("own_disk", ["--checkpoint-memory", "16M", "--checkpoint-spill", "."]),
    ("folder", ["--checkpoint-memory", "16M", "--checkpoint-spill", "none", "--checkpoint-dir", "saved"])])
def test_a_checkpoint_wakes_the_tracer_no_more_often_after_rollbacks(job, model, tier, flags):
    def least_wakeups():
        counts = [status_field(tracer, "voluntary_ctxt_switches")]
        for _ in range(3):
            checkpoint(job)
            counts.append(status_field(tracer, "voluntary_ctxt_switches"))
        return min(after - before for before, after in pairwise(counts))

    job.start(model, 0, "changes", ranks=1, flags=[*ON_DEMAND, *flags]).wait_for_output("^ready")
    tracer = status_field(job.rank_pid(0), "TracerPid")
    before = least_wakeups()
    for _ in range(2):
        kill_rank(job, 0)
        assert least_wakeups() < 2 * before + 20
    assert tiers(job) == [tier]


def test_a_rollback_reads_an_image_once(job, model):
    """From a disk, since an image in memory is mapped, which nothing counts."""
    flags = [*ON_DEMAND, "--checkpoint-memory", "16M", "--checkpoint-spill", job.folder]
    job.start(model, 0, "rests", ranks=1, flags=flags).wait_for_output("^ready")
    checkpoint(job)
    roll_back(job)
    bytes_read = int(re.search(r"rchar: (\d+)", processes.read(pid_of(job, 0), "io"))[1])
    assert 1 < bytes_read / (64 << 20) < 1.7
