"""Promise 27: whoever reads, locks or takes away a file that the job has closed keeps it whole, and costs the job nothing."""

import contextlib
import fcntl
import gzip
import mmap
import os
import signal
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import program
from harness.users import PLAINLY
from protecting import kill_rank, needs_images, tocsin

pytestmark = needs_images

FLAGS = ["--protect", "--checkpoint-every", "1h"]
WHOLE = b"records 2\nmorning\nevening\n"
FATES = ["written", "unchanged", "reopened", "renamed"]


def start(job, fate="written", lock="flock", nodes=1, flags=()):
    job.start(program("writes_days"), fate, lock, ranks=max(nodes, 2), nodes=nodes, flags=[*FLAGS, *flags])


def finish_two_days(job, *arguments, **options):
    """Day 0 is older than the checkpoint, and day 1 is newer."""
    (job.folder / "out").mkdir()
    start(job, *arguments, **options)
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    job.wait_for_output("^at b")
    return job.folder / "out/day0", job.folder / "out/day1"


def run_to_the_end(job):
    (job.folder / "b").touch()
    assert job.wait() == 0 and "kept" not in job.stderr
    assert {path.name: path.read_bytes() for path in (job.folder / "out").iterdir()} == {f"day{day}": WHOLE for day in range(3)}


def await_restore(job, count=1):
    job.wait_until(lambda: sum(event["state"] == "restored" for event in job.events("checkpoint")) >= count, "a restore")


def lock(file, kind, is_exclusive):
    if kind == "flock":
        return fcntl.flock(file, fcntl.LOCK_NB | (fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH))
    request = struct.pack("hhqqi", fcntl.F_WRLCK if is_exclusive else fcntl.F_RDLCK, 0, 0, 0, 0)
    fcntl.fcntl(file, fcntl.F_OFD_SETLK if kind == "ofd" else fcntl.F_SETLK, request)


def crash(job):
    """Kills all of the job at once, and waits until that has struck."""
    pids = job.pids()
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
    job.wait()
    job.launchers.clear()


@pytest.mark.parametrize("kind", ["flock", "posix", "ofd"])
@pytest.mark.parametrize(("fate", "is_exclusive"), [("written", False), ("written", True), ("unchanged", False), ("reopened", True)])
def test_a_lock_on_a_finished_file_holds_nothing_up(job, kind, fate, is_exclusive):
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(day.open("r+b" if is_exclusive else "rb", 0)) for day in finish_two_days(job, fate, kind)]
        for file in files:
            lock(file, kind, is_exclusive)
        (job.folder / "a").unlink()
        kill_rank(job, 1)
        await_restore(job)
        assert [file.read() for file in files] == [WHOLE] * 2
        (job.folder / "a").touch()
        job.wait_for_output("^at b", 2)
    run_to_the_end(job)


def test_a_lock_does_not_hold_up_a_resume(job):
    day, _ = finish_two_days(job, flags=["--checkpoint-dir", "saved"])
    crash(job)
    with day.open("rb") as file:
        lock(file, "flock", False)
        start(job, flags=["--checkpoint-dir", "saved"])
        run_to_the_end(job)
        assert file.read() == WHOLE


def test_a_mapping_of_a_finished_file_stays_whole(job):
    mappings = []
    for day in finish_two_days(job):
        with day.open("rb") as file:
            mappings.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
    (job.folder / "a").unlink()
    kill_rank(job, 1)
    await_restore(job)
    assert [each.size() for each in mappings] == [len(WHOLE)] * 2 and [each[:] for each in mappings] == [WHOLE] * 2
    (job.folder / "a").touch()
    run_to_the_end(job)


def test_a_copy_that_is_under_way_gets_the_whole_file(job):
    script = 'exec 3<$0 4<$1; read -r first <&3; read -r second <&4; echo ready; read go; echo $first; cat <&3; echo $second; cat <&4'
    with subprocess.Popen([*PLAINLY, "sh", "-c", script, *finish_two_days(job)], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as copier:
        assert copier.stdout.readline() == b"ready\n"
        (job.folder / "a").unlink()
        kill_rank(job, 1)
        await_restore(job)
        assert copier.communicate(b"\n")[0] == WHOLE * 2
    (job.folder / "a").touch()
    run_to_the_end(job)


ARCHIVERS = {
    "mv": "mv out/day? archive",
    "ln and rm": "ln out/day? archive && rm out/day?",
    "mv of the folder": "mv out archive",
}


@pytest.fixture
def archive(job):
    """Runs an archiver, and at the test's end checks what that has taken."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as elsewhere:
        def contents():
            files = [path for top in (job.folder / "archive", Path(elsewhere)) for path in top.rglob("day*")]
            return [((gzip.decompress if path.suffix else bytes)(path.read_bytes()), path.stat()) for path in sorted(files)]

        def run(name):
            (job.folder / "archive").mkdir()
            assert [path.stat().st_nlink for path in job.folder.glob("out/day?")] == [1, 1]
            subprocess.run(["sh", "-c", ARCHIVERS[name], elsewhere], cwd=job.folder, check=True)
            taken.extend(contents())

        taken = []
        yield run
        assert [(data, status.st_mtime_ns, status.st_nlink) for data, status in contents()] == [(WHOLE, status.st_mtime_ns, 1) for _, status in taken]
        assert len(taken) == 2


@pytest.mark.parametrize("archiver", ARCHIVERS)
def test_an_archiver_may_take_finished_files(job, archive, archiver):
    finish_two_days(job)
    archive(archiver)
    kill_rank(job, 1)
    job.wait_for_output("^at b", 2)
    kill_rank(job, 0)
    run_to_the_end(job)


@pytest.mark.parametrize("archiver", ["mv", "mv of the folder"])
def test_a_run_resumes_after_an_archiver(job, archive, archiver):
    finish_two_days(job, flags=["--checkpoint-dir", "saved"])
    crash(job)
    archive(archiver)
    start(job, flags=["--checkpoint-dir", "saved"])
    run_to_the_end(job)
