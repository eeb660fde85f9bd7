"""A full disk makes a job wait, and then fail. It never costs a write that the program fails to check."""

import signal
import subprocess
import sys

import pytest
from harness import HAS_ROOT, program
from harness.old_nfs_client import FINDS_ROOM, HAS_NFS, OLD_KERNEL
from harness.shared_folder import Mount
from harness.small_disk import SmallDisk
from protecting import generation, needs_images, tocsin

pytestmark = [needs_images, pytest.mark.skipif(not HAS_ROOT, reason="mounting needs root")]

IMPATIENT = ["--outage-timeout", "2s"]


def start(job, *steps, flags=(), meanwhile="true"):
    """`disk` has 32 MiB. Once the job has succeeded, `result` is copied out of it."""
    script = f'''mkdir disk && mount -t tmpfs -o size=32m disk disk || exit
        {meanwhile} &
        "$@" && wait && cp disk/result .'''
    return job.start(program("file_steps"), *steps, flags=["--protect", "--checkpoint-every", "1h", *flags],
                     under=["unshare", "--mount", "sh", "-c", script, "sh"])


@pytest.mark.parametrize("is_ignored, has_checkpoint", [(True, True), (False, False)], ids=["ignored", "first flush"])
def test_a_write_is_made_again_after_a_flush_has_had_the_room(job, is_ignored, has_checkpoint):
    """The ballast stands in for a flush. It goes only once the tracer has had time to see the write fail."""
    ballast = """{ until test -e marks/open; do sleep 0.05; done; cat /dev/zero > disk/ballast 2> /dev/null
        touch marks/full; sleep 1; rm disk/ballast; }"""
    (job.folder / "marks").mkdir()
    start(job, "@a", "0:exec > disk/result; head -c 4096 /dev/zero; touch marks/open; until test -e marks/full; do sleep 0.05; done; seq 20000; true",
          flags=["--checkpoint-dir", "disk/saved", "--protect-ignore", "marks", *["--protect-ignore", "disk/result"] * is_ignored],
          meanwhile=ballast)
    job.wait_for_output("^at a")
    assert not has_checkpoint or tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 0
    assert len((job.folder / "result").read_text().split()) == 20000


def test_a_job_whose_undo_records_fill_the_disk_does_not_succeed(job):
    write = "head -c 20M /dev/zero > disk/result"
    start(job, f"0:{write}", "@a", f"0:rm disk/result; {write}; true", flags=IMPATIENT)
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 1 and "KiB of it for a rollback" in job.stderr


def test_nor_does_one_whose_ignored_file_they_have_cut_short(job):
    start(job, "0:head -c 20M /dev/zero > disk/old", "@a", "0:rm disk/old; head -c 20M /dev/zero > disk/result; true",
          flags=[*IMPATIENT, "--protect-ignore", "disk/result"])
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 1 and "KiB of it for a rollback" in job.stderr


def test_a_reservation_that_is_too_large_causes_no_rollback(job):
    start(job, "0:! fallocate -l 1G disk/result", flags=["--checkpoint-dir", "saved"])
    assert job.wait() == 0 and generation(job) == 0


@pytest.fixture
def disk(tmp_path):
    with SmallDisk(tmp_path / "disk") as disk:
        yield disk


def write_to_full_disk(job, disk, folder, enter, every="1h", flags=()):
    """Starts a job whose rank writes 20,000 lines once `disk` is full, and takes no notice of an error."""
    job.start(program("file_steps"), "@save", f"0:echo 1 > {folder}/result", "@a", f"0:seq 2 20000 >> {folder}/result; true",
              flags=["--protect", "--checkpoint-every", every, *flags], under=enter(job.folder))
    job.wait_for_output("^at save")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "save").touch()
    job.wait_for_output("^at a")
    disk.fill()
    (job.folder / "a").touch()


def is_whole(disk):
    return (disk.view / "result").read_text().split() == [str(number) for number in range(1, 20001)]


def test_a_job_waits_for_a_full_disk_and_says_so(job, disk):
    write_to_full_disk(job, disk, disk.folder, disk.enter, every="200ms")
    job.wait_for_output("has waited .* for room on the disk of .*/disk(/result)?, which is full")
    disk.free()
    assert job.wait() == 0 and is_whole(disk) and generation(job) == 0


def test_it_fails_if_no_room_comes(job, disk):
    write_to_full_disk(job, disk, disk.folder, disk.enter, flags=IMPATIENT)
    assert job.wait() == 1 and "there has been no room on the disk of" in job.stderr


def test_data_that_a_full_server_drops_at_the_jobs_end_is_written_again(job, disk, tmp_path):
    (tmp_path / "mounted").mkdir()
    with Mount(disk.folder, tmp_path / "mounted", enter=disk.enter("/")) as mount:
        write_to_full_disk(job, disk, tmp_path / "mounted", mount.enter)
        job.wait_for_output("write error: No space left on device")
        disk.free()
        assert job.wait() == 0 and is_whole(disk) and generation(job) == 1


def test_no_checkpoint_stands_on_data_whose_loss_an_old_kernel_has_told_only_the_writer(job, disk, tmp_path):
    (folder := tmp_path / "mounted").mkdir()
    library = job.folder / "old.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=OLD_KERNEL + HAS_NFS + FINDS_ROOM, text=True, check=True)
    lines = ["head", "tail" * 2000]
    with Mount(disk.folder, folder, enter=disk.enter("/")) as mount:
        steps = [f"0:echo 0 > {folder}/map", f"0*{folder}/map", f"0>{folder}/old-nfs", f"0={lines[0]}", "@a", f"0={lines[1]}", "0!", "@b"]
        job.start(program("file_steps"), *steps, flags=["--protect", "--checkpoint-every", "1h", "--protect-ignore", folder],
                  under=[*mount.enter(job.folder), f"LD_PRELOAD={library}"])
        job.wait_for_output("^at a")
        assert tocsin(job, "checkpoint").returncode == 0
        disk.fill()
        (job.folder / "a").touch()
        job.wait_for_output("^at b")
        (job.folder / "a").unlink()
        # Another descriptor's sync has the data refused, and is told nothing.
        subprocess.run([*map(str, mount.enter(folder)), "sync", "old-nfs"], check=True)
        disk.free()
        tocsin(job, "checkpoint")
        job.wait_until(lambda: generation(job) == 1, "a rollback")
        (job.folder / "a").touch()
        (job.folder / "b").touch()
        assert job.wait() == 0
    assert (disk.view / "old-nfs").read_text().split() == lines


@pytest.mark.parametrize("is_full", [True, False], ids=["full", "with room"])
def test_on_such_a_kernel_a_job_that_kills_its_writer_goes_back_just_if_data_is_lost(job, disk, tmp_path, is_full):
    (folder := tmp_path / "mounted").mkdir()
    library = job.folder / "old.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=OLD_KERNEL + HAS_NFS + FINDS_ROOM, text=True, check=True)
    writer = f"import os; os.write(os.open('{folder}/old-nfs', os.O_WRONLY | os.O_CREAT), bytes(9000)); os.kill(os.getpid(), 9)"
    with Mount(disk.folder, folder, enter=disk.enter("/")) as mount:
        (disk.view / "old-nfs").touch()
        job.start(program("file_steps"), "@a", f'0:{sys.executable} -ISBc "{writer}"; true', "@b",
                  flags=["--protect", "--checkpoint-every", "1h", "--protect-ignore", folder], under=[*mount.enter(job.folder), f"LD_PRELOAD={library}"])
        job.wait_for_output("^at a")
        assert tocsin(job, "checkpoint").returncode == 0
        if is_full:
            disk.fill()
        (job.folder / "a").touch()
        job.wait_until(lambda: generation(job) >= is_full, "a rollback")
        disk.free()
        (job.folder / "b").touch()
        assert job.wait() == 0 and bool(generation(job)) == is_full
    assert (disk.view / "old-nfs").read_bytes() == bytes(9000)


def test_a_job_that_waits_for_room_for_its_records_can_be_interrupted(job, disk):
    (disk.view / "old").write_bytes(bytes(1 << 20))
    job.start(program("file_steps"), "0:echo 1 > disk/result", "@a", "0:echo overwriting; echo new > disk/old",
              flags=["--protect", "--checkpoint-every", "1h"], under=disk.enter(disk.folder.parent))
    job.wait_for_output("^at a")
    disk.fill()
    (disk.folder.parent / "a").touch()
    job.wait_for_output("^overwriting")
    job.launchers[0].send_signal(signal.SIGINT)
    assert job.wait() != 0 and (disk.view / "old").read_bytes() == bytes(1 << 20)
    assert not list(disk.view.glob(".tocsin*"))
