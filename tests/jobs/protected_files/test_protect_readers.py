"""Promise 27: whoever reads, locks or takes away a file that the job has closed keeps it whole, and costs the job nothing."""

import contextlib
import fcntl
import gzip
import mmap
import os
import shutil
import signal
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import processes, program
from harness.users import PLAINLY
from protecting import kill_nodes, kill_rank, needs_images, pid_of, tocsin

pytestmark = needs_images

FLAGS = ["--protect", "--checkpoint-every", "1h"]
WHOLE = b"records 2\nmorning\nevening\n"
FATES = ["written", "unchanged", "reopened", "renamed"]


def start(job, fate="written", lock="flock", nodes=1, flags=()):
    job.start(program("writes_days"), fate, lock, job.folder, ranks=max(nodes, 2), nodes=nodes, flags=[*FLAGS, *flags])


def finish_two_days(job, *arguments, **options):
    """Day 0 is older than the checkpoint, and day 1 is newer."""
    (job.folder / "out").mkdir()
    (job.folder / "out").chmod(0o2775)
    start(job, *arguments, **options)
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    job.wait_for_output("^at b")
    if arguments[:1] not in (("open",), ("mapped",)):
        await_note_of_close(job)
    return job.folder / "out/day0", job.folder / "out/day1"


def run_to_the_end(job):
    (job.folder / "b").touch()
    assert job.wait() == 0 and "kept" not in job.stderr
    assert {path.name: path.read_bytes() for path in (job.folder / "out").iterdir()} == {f"day{day}": WHOLE for day in range(3)}


def await_restore(job, count=1):
    job.wait_until(lambda: sum(event["state"] == "restored" for event in job.events("checkpoint")) >= count, "a restore")


def is_cut(day):
    with contextlib.suppress(FileNotFoundError):  # The undo has it aside for a moment.
        return day.stat().st_size < len(WHOLE)
    return False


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


@pytest.mark.parametrize(("kind", "fate", "is_exclusive"), [
    *((kind, fate, False) for kind in ("flock", "posix", "ofd") for fate in ("written", "unchanged", "reopened")),
    ("flock", "written", True), ("flock", "reopened", True)])
def test_a_lock_on_a_finished_file_holds_nothing_up(job, kind, fate, is_exclusive):
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(day.open("rb", 0)) for day in finish_two_days(job, fate, kind)]
        for file in files:
            lock(file, kind, is_exclusive)
        (job.folder / "a").unlink()
        kill_rank(job, 1)
        await_restore(job)
        assert [file.read() for file in files] == [WHOLE] * 2
        (job.folder / "a").touch()
        job.wait_for_output("^at b", 2)
    run_to_the_end(job)


@pytest.mark.parametrize("kind", ["flock", "posix", "ofd"])
@pytest.mark.parametrize("locker", ["reader", "writer"])
def test_a_file_that_somebody_has_open_for_writing_stays_in_place(job, kind, locker):
    """A copy would strand the writer, such as a job script after `exec 9>>log`. So the restore waits for the lock."""
    day, _ = finish_two_days(job, "written", kind)
    with day.open("ab", 0) as writer:
        with day.open("rb" if locker == "reader" else "r+b") as locked:
            lock(locked, kind, locker == "writer")
            (job.folder / "a").unlink()
            kill_rank(job, 1)
            job.wait_until(lambda: is_cut(day), "the undo")
        (job.folder / "a").touch()
        run_to_the_end(job)
        writer.write(b"night\n")
    assert day.read_bytes() == WHOLE + b"night\n"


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


def test_so_does_one_that_reads_by_offset(job):
    """As `sendfile` and HDF5 do, which leaves the descriptor's position at zero."""
    script = ("import os, sys; files = [os.open(name, os.O_RDONLY) for name in sys.argv[1:]]; print('ready', flush=True); input()\n"
              "for file in files: os.write(1, os.pread(file, 1 << 20, 0))")
    with subprocess.Popen([*PLAINLY, "/usr/bin/python3", "-c", script, *finish_two_days(job)], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as copier:
        assert copier.stdout.readline() == b"ready\n"
        (job.folder / "a").unlink()
        kill_rank(job, 1)
        await_restore(job)
        assert copier.communicate(b"\n")[0] == WHOLE * 2
    (job.folder / "a").touch()
    run_to_the_end(job)


def test_and_so_does_a_tail_that_does_not_follow(job):
    day = finish_two_days(job)[1]
    os.mkfifo(job.folder / "first")
    with subprocess.Popen([*PLAINLY, "sh", "-c", 'exec tail -q -c +1 first - <"$0"', day], cwd=job.folder, stdout=subprocess.PIPE) as copier:
        with (job.folder / "first").open("w"):
            (job.folder / "a").unlink()
            kill_rank(job, 1)
            await_restore(job)
        assert copier.communicate()[0] == WHOLE
    (job.folder / "a").touch()
    run_to_the_end(job)


ARCHIVERS = {
    "mv": "mv out/day? archive",
    "mv to another disk": "mv out/day? $0",
    "gzip": "gzip out/day? && mv out/*.gz archive",
    "cp and rm": "cp out/day? archive && rm out/day?",
    "ln and rm": "ln out/day? archive && rm out/day?",
    "mv of the folder": "mv out archive",
    "rm of the folder": "cp -r out archive && rm -r out",
}


def await_note_of_close(job):
    """The tracer has heard of the close once it watches no file."""
    def watches():
        with contextlib.suppress(OSError):
            return any("inotify wd:" in info.read_text() for pid in job.pids() for info in Path(f"/proc/{pid}/fdinfo").iterdir())
        return True

    job.wait_until(lambda: not watches(), "the tracer to note that day 0 is closed")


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


def test_no_later_file_gets_the_number_of_one_that_gzip_has_taken(job, archive):
    number = finish_two_days(job)[0].stat().st_ino
    archive("gzip")
    job.wait_until(lambda: any(path.suffix[1:].isdigit() for path in job.folder.glob(f".tocsin-undo-*/*/spare.{number}.*")), "the spare")
    assert tocsin(job, "status").returncode == 0
    held = [path for pid in job.pids() for path, target in processes.open_files(pid).items() if target.endswith("/day0 (deleted)")]
    infos = [processes.text_of(path.parent.with_name("fdinfo") / path.name) for path in held]
    flags = [int(info.split()[3], 8) for info in infos if info]
    assert any(each & os.O_PATH for each in flags)  # Those that are open for its contents go with its burst.
    kill_rank(job, 1)
    run_to_the_end(job)


@pytest.mark.parametrize("archiver", ["mv of the folder", "rm of the folder"])
def test_a_folder_that_is_made_again_has_its_old_mode_and_group(job, archive, archiver):
    folder = finish_two_days(job)[0].parent
    archive(archiver)
    kill_rank(job, 1)
    run_to_the_end(job)
    assert (folder.stat().st_mode & 0o7777, folder.stat().st_gid) == (0o2775, job.folder.stat().st_gid)


@pytest.mark.parametrize("fault", ["rank", "node", "crash"])
@pytest.mark.parametrize(("fate", "command"), [
    ("open", "mv out/day0 old"), ("open", "mv out old"), ("open", "gzip out/day0"), ("mapped", "mv out/day0 old"), ("inside", "mv out old")])
def test_a_file_that_the_job_still_has_open_is_not_split_in_two(job, fate, command, fault):
    """Without a fault, the rest would have gone to the renamed file or folder."""
    flags = ["--checkpoint-dir", "saved"] if fault == "crash" else []
    day, _ = finish_two_days(job, fate, nodes=3 if fault == "node" else 1, flags=flags)
    subprocess.run(command, shell=True, cwd=job.folder, check=True)
    if fault == "crash":
        crash(job)
        start(job, fate, flags=flags)
    else:
        job.kill_nodes(0) if fault == "node" else os.kill(pid_of(job, 0), signal.SIGKILL)
    (job.folder / "b").touch()
    assert job.wait() == 1 and not day.exists() and day.parent.exists() == ("day0" in command)


def test_a_file_that_somebody_else_still_has_open_is_not_split_in_two(job):
    day, _ = finish_two_days(job)
    with day.open("ab"):
        day.rename(job.folder / "old")
        os.kill(pid_of(job, 1), signal.SIGKILL)
        (job.folder / "b").touch()
        assert job.wait() == 1 and f"somebody else has changed {day}" in job.stderr and not day.exists()


@pytest.mark.parametrize("fate", FATES[1:])
def test_gzip_may_take_any_file_from_before_the_checkpoint(job, archive, fate):
    finish_two_days(job, fate)
    archive("gzip")
    kill_rank(job, 0)
    run_to_the_end(job)


def await_spare(job):
    job.wait_until(lambda: list(job.folder.glob(".tocsin-undo-*/*/spare.*")), "the copy of the removed file")


@pytest.mark.parametrize("archiver", ["mv", "gzip", "mv of the folder"])
def test_the_writers_node_may_be_lost_after_an_archiver(job, archive, archiver):
    finish_two_days(job, nodes=3)
    archive(archiver)
    if archiver == "gzip":
        await_spare(job)
    kill_nodes(job, 0)
    run_to_the_end(job)


@pytest.mark.parametrize("archiver", ["mv", "gzip", "mv of the folder"])
def test_a_run_resumes_after_an_archiver(job, archive, archiver):
    finish_two_days(job, flags=["--checkpoint-dir", "saved"])
    if archiver == "gzip":
        archive(archiver)
        await_spare(job)
    crash(job)
    if archiver != "gzip":
        archive(archiver)
    start(job, flags=["--checkpoint-dir", "saved"])
    run_to_the_end(job)


def test_a_checkpoint_frees_the_space_of_an_archived_file(job, archive):
    finish_two_days(job)
    archive("gzip")
    await_spare(job)
    assert tocsin(job, "checkpoint").returncode == 0
    job.wait_until(lambda: not list(job.folder.glob(".tocsin-undo-*/*/spare.*")), "the copy to go")
    assert not [target for pid in job.pids() for target in processes.open_files(pid).values() if "day0" in target]
    shutil.rmtree(job.folder / "out")
    (job.folder / "out").mkdir()
    (job.folder / "b").touch()
    assert job.wait() == 0


# Known issue (ends): An output that a rollback needs cannot be put back if it was removed, as by `gzip`,
# [on a file server, while the job was down, or around the fault](docs/using-output.md#limits). Nor can one that is moved during the rollback.
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_a_run_resumes_though_gzip_has_come_after_its_crash(job):
    day, _ = finish_two_days(job, flags=["--checkpoint-dir", "saved"])
    crash(job)
    subprocess.run(["gzip", day], check=True)
    start(job, flags=["--checkpoint-dir", "saved"])
    run_to_the_end(job)
