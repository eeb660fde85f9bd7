"""A write that destroys nothing does not stop for the tracer, and is undone and proved like any other."""

import contextlib
import mmap
import os
import subprocess
from pathlib import Path

import pytest
from harness import HAS_ROOT, program, tool
from harness.shared_folder import Mount
from protecting import await_fresh_checkpoint, kill_nodes, kill_rank, needs_images, tocsin

pytestmark = needs_images
needs_root = pytest.mark.skipif(not HAS_ROOT, reason="mounting needs root")

SOURCES = Path(__file__).parents[2] / "programs"
WRITES = program("covered_writes")
OFTEN = ["--protect", "--checkpoint-every", "300ms"]


def check_logs(job, folder, ranks):
    """Each has every step of its ranks, once and in order."""
    steps = list(range(int(job.records("done")[-1]["steps"])))
    logs = list(folder.glob("*.log"))
    assert len(logs) == 8 * ranks + 1
    for log in logs:
        lines = [line.split() for line in log.read_text().splitlines()]
        for rank in range(ranks) if log.name == "shared.log" else [int(log.suffixes[0][1:])]:
            assert [int(step) for writer, step, _ in lines if int(writer) == rank] == steps, log


def run_through_kills(job, growing):
    """Each kill comes when `growing` has had so many writes since a checkpoint that they no longer stop."""
    for fault in (lambda: kill_rank(job, 1), lambda: kill_nodes(job, 3), lambda: kill_rank(job, 0)):
        await_fresh_checkpoint(job)
        job.wait_until(growing.exists, "the output")
        size = growing.stat().st_size
        job.wait_until(lambda size=size: growing.stat().st_size > size + 20000, "more lines")
        fault()
    (job.folder / "stop").touch()
    assert job.wait() == 0 and not list(job.folder.glob(".tocsin-*"))


@pytest.mark.parametrize("flags", [[], ["--checkpoint-dir", "saved"]], ids=["in memory", "on disk"])
def test_every_way_to_write_comes_through_kills_and_leaves_nothing_kept(job, flags):
    job.start(WRITES, ranks=4, nodes=4, flags=[*OFTEN, *flags])
    run_through_kills(job, job.folder / "stdio.3.log")
    assert not list(job.folder.glob("tocsin-kept-*"))
    check_logs(job, job.folder, 4)


def test_fortran_records_and_a_static_child_come_through_kills(job):
    subprocess.run([tool("mpifort"), SOURCES / "whole/growing_records.f90", "-o", "model"], cwd=job.folder, check=True)
    subprocess.run(["cc", "-static", "-xc", "-", "-o", "append"], cwd=job.folder, check=True,
                   input=b'#include <unistd.h>\nint main(void) { return write(1, "x", 1) != 1; }')
    job.start("./model", ranks=4, nodes=4, flags=OFTEN)
    run_through_kills(job, job.folder / "output.3")
    assert not list(job.folder.glob("tocsin-kept-*"))


def test_hdf5_comes_through_kills(job):
    flags = subprocess.run(["pkg-config", "--cflags", "--libs", "hdf5-mpich"], stdout=subprocess.PIPE, text=True, check=False)
    if flags.returncode != 0:
        pytest.skip("libhdf5-mpich-dev is missing")
    subprocess.run(["mpicc.mpich", SOURCES / "third_party/growing_hdf5.c", *flags.stdout.split(), "-o", "model"],
                   cwd=job.folder, check=True)
    job.start("./model", ranks=4, nodes=4, flags=OFTEN)
    run_through_kills(job, job.folder / "output.3")


@pytest.mark.parametrize("rolls_back", [False, True])
def test_only_the_first_writes_to_a_file_stop(job, rolls_back):
    job.start(WRITES, flags=["--protect", "--checkpoint-every", "1h"])
    job.wait_until((job.folder / "shared.log").exists, "the first lines")
    if rolls_back:
        assert tocsin(job, "checkpoint").returncode == 0
        kill_rank(job, 0)
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert int(job.records("done")[-1]["waits"]) < 500  # Each of the 1,000 appends would stop twice.


@pytest.mark.parametrize("way", ["covered", "raw", "device"])
def test_a_write_is_undone_though_another_thread_swaps_its_descriptor(job, way):
    for index in range(300):
        (job.folder / f"log{index}").write_text("old\n")
    job.start(program("rotated_logs"), way, flags=["--protect", "--checkpoint-every", "1h", "--bind-to", "none"])
    job.wait_for_output("^rotated")
    kill_rank(job, 0)
    (job.folder / "stop").touch()
    assert job.wait() == 0 and not list(job.folder.glob("tocsin-kept-*"))


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
@pytest.mark.parametrize("size", [4096, 1 << 20])
@pytest.mark.parametrize("is_served", [False, True], ids=["local", "served"])
def test_a_rewrite_does_not_pass_an_edit_unseen(job, tmp_path, is_served, size, is_edited):
    (disk := tmp_path / "disk").mkdir()
    (folder := tmp_path / "mounted").mkdir()
    with Mount(disk, folder) if is_served else contextlib.nullcontext() as mount:
        job.start(program("rewritten_blocks"), (folder if is_served else disk) / "state", size,
                  flags=["--protect", "--checkpoint-every", "1h"], under=mount.enter(job.folder) if mount else [])
        job.wait_for_output("^wrote a")
        while is_edited:  # Until the edit has a tick of its own.
            changed = (disk / "state").stat().st_ctime_ns
            with open(disk / "state", "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"dt=25", 500_000)
                if os.fstat(file.fileno()).st_ctime_ns > changed:
                    break
        (job.folder / "edited").touch()
        job.wait_for_output("^wrote b")
        kill_rank(job, 0)
        (job.folder / "stop").touch()
        assert job.wait() == 0
    kept = [path.read_bytes() for place in (disk, job.folder) for path in place.glob("tocsin-kept-*/**/state*") if path.is_file()]
    assert [b"dt=25" in each for each in kept] == [True] * is_edited


@pytest.mark.parametrize("size", [64, 4096, 1 << 16])
def test_nor_does_it_pass_one_that_the_files_time_does_not_show(job, size):
    """As after an edit during one of the rank's writes. Only the first store into a mapped page moves the time."""
    (job.folder / "table").write_bytes(bytes(1 << 16))
    with open(job.folder / "table", "r+b") as file, mmap.mmap(file.fileno(), 64) as header:
        header[:1] = b"."
        job.start(program("rewritten_header"), size, flags=["--protect", "--checkpoint-every", "1h"])
        job.wait_for_output("^round 0")
        header[32:37] = b"dt=25"
    (job.folder / "go.0").touch()
    job.wait_for_output("^round 1")
    kill_rank(job, 0)
    (job.folder / "go.1").touch()
    assert job.wait() == 0
    assert [b"dt=25" in path.read_bytes() for path in job.folder.glob("tocsin-kept-*/table*")] == [True]


def test_a_file_that_may_not_be_read_can_be_rewritten(job):
    (job.folder / "state").touch(0o200)
    for name in ("edited", "stop"):
        (job.folder / name).touch()
    job.start(program("rewritten_blocks"), "state", 1024, flags=["--protect", "--checkpoint-every", "1h"])
    assert job.wait() == 0


COUNTER = b"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
static _Atomic int count;
ssize_t write(int file, const void* bytes, size_t size) {
  count += size == 32;
  return ((typeof(&write))dlsym(RTLD_NEXT, "write"))(file, bytes, size);
}
__attribute__((destructor)) static void report(void) { printf("seen lines=%d\\n", count); }"""


def test_a_preloaded_profiler_sees_each_covered_write(job):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "counter.so"], input=COUNTER, cwd=job.folder, check=True)
    job.start("sh", "-c", f'LD_PRELOAD="$PWD/counter.so $LD_PRELOAD" exec {WRITES} 1000',
              flags=["--protect", "--checkpoint-every", "1h"])
    assert job.wait() == 0 and int(job.records("done")[-1]["waits"]) < 500
    # Six files get each line by `write`. In one of them 20 lines are raw system calls, and 5 more calls fail.
    assert int(job.records("seen")[-1]["lines"]) == 6 * 1000 - 20 + 5


@needs_root
def test_covered_writes_to_a_file_server_are_undone(job, tmp_path):
    server, served = tmp_path / "server", job.folder / "served"
    for folder in (server, served):
        folder.mkdir()
    with Mount(server, served) as mount:
        job.start(WRITES, ranks=2, flags=[*OFTEN, "--wdir", served], under=mount.enter(job.folder))
        for rank in (0, 1):
            await_fresh_checkpoint(job)
            kill_rank(job, rank)
        subprocess.run([*map(str, mount.enter(job.folder)), "touch", served / "stop"], check=True)
        assert job.wait() == 0 and not list(server.glob("tocsin-kept-*"))
    check_logs(job, server, 2)


@needs_root
def test_a_covered_write_waits_for_room(job):
    disk = job.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "small", disk], check=True)
    try:
        job.start(WRITES, 20000, flags=["--protect", "--checkpoint-every", "1h", "--wdir", disk])
        job.wait_until(lambda: os.statvfs(disk).f_bavail == 0, "a full disk")
        subprocess.run(["mount", "-o", "remount,size=64m", disk], check=True)
        assert job.wait() == 0
        check_logs(job, disk, 1)
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
