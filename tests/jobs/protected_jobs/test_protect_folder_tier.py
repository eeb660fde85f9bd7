"""Nodes that have neither memory nor a disk for their images write them straight to --checkpoint-dir."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
import storing
from harness import BUILD, HAS_ROOT, Job, program, tool
from harness.disks import LoopDisk
from harness.power import PoweredDisk
from protected_runs.test_protect_upgrades import install
from protecting import (ORDINARY, PROTECT, await_checkpoint, check_files, finish, kill_nodes, kill_rank,
                        needs_images, tocsin)
from storing import ON_DEMAND, WITH_SHOWN_MEMORY, begin_checkpoint, checkpoint, go_to_stage, matching, tiers

pytestmark = needs_images

FILLS = program("fills_memory")
MEBIBYTE = 1 << 20
NOBODY = 65534


def cramped(folder="saved", memory="1M"):
    return ["--checkpoint-dir", folder, "--checkpoint-memory", memory, "--checkpoint-spill", "none"]


def images(job):
    return sorted(job.folder.glob("saved/.tocsin-images/version-*/*"))


def overflows(job):
    return [event for event in job.events("checkpoint") if event["state"] == "overflowed"]


def newest_on_disk(job):
    return max((event["version"] for event in job.events("checkpoint") if event["state"] == "on_disk"), default=0)


@pytest.fixture
def disk(job):
    with LoopDisk(job.folder / "disk") as mounted:
        if not mounted.is_mounted:
            pytest.skip("a loop mount needs root")
        yield mounted


@pytest.mark.parametrize("wrapper", [[], ["sh", "-c", '"$@"; exit $?', "sh"]], ids=["plain", "behind a script"])
def test_ranks_and_nodes_are_restored_from_the_folder(job, wrapper):
    job.start(*wrapper, ORDINARY, "files", ranks=8, nodes=5, flags=[*PROTECT, *cramped(), "--spare-nodes", 1])
    confirmed = await_checkpoint(job)
    assert kill_rank(job, 3)["version"] >= confirmed
    confirmed = await_checkpoint(job)
    assert kill_nodes(job, 0, 2)["version"] >= confirmed
    await_checkpoint(job)
    check_files(job, 8, finish(job, 8))
    assert tiers(job, 1) == ["folder"] and "checkpoints go straight to" in job.stderr
    assert not (job.folder / "saved/.tocsin-images").exists()


@pytest.fixture
def open_folder():
    """A copy of the build, outside pytest's folders, which no other user may enter."""
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        folder = Path(name)
        install(BUILD, folder / "build")
        (folder / "build/tests/programs").mkdir(parents=True)
        shutil.copy(FILLS, folder / "build/tests/programs")
        yield folder


def test_an_ordinary_users_ranks_write_their_own_images_and_are_restored_and_resumed(open_folder):
    def start():
        return job.launch(*as_user, "../build/bin/mpiexec", "-n", 2, "--local-nodes", 2, "--events", "events.jsonl", *PROTECT,
                          *cramped(), "../build/tests/programs/fills_memory", job.folder, 4, env={"TMPDIR": str(open_folder)})

    with contextlib.closing(Job(open_folder / "job")) as job:
        as_user = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"] if os.geteuid() == 0 else []
        if as_user:
            subprocess.run(["chown", "-R", f"{NOBODY}:{NOBODY}", open_folder], check=True)
        launcher = start()
        confirmed = await_checkpoint(job)
        job.wait_for_output("checkpoints go straight to")
        assert kill_rank(job, 1)["version"] >= confirmed
        await_checkpoint(job)
        launcher.terminate()
        assert job.wait() == 85

        job.launchers.clear()
        start()
        job.wait_for_output("resuming from checkpoint")
        finish(job, 2)


def test_each_image_is_written_once_and_a_new_job_resumes_from_it(job):
    def start():
        job.start(FILLS, job.folder, 8, ranks=4, nodes=2, flags=[*ON_DEMAND, *cramped()])

    start()
    go_to_stage(job, 0)
    checkpoint(job)
    checkpoint(job, "--stop")
    assert job.wait() == 85
    saved = {path: path.stat().st_mtime_ns for path in images(job)}
    assert sum("version-2." in str(path) for path in saved) == 4 and all(path.stat().st_size > 8 * MEBIBYTE for path in saved)
    parts = b"".join(part.read_bytes() for part in job.folder.glob("saved/version-*/part-*"))
    samples = (image[offset:offset + 256] for image in map(Path.read_bytes, saved) for offset in range(0, len(image), MEBIBYTE // 4))
    varied = [sample for sample in samples if len(set(sample)) > 100]
    assert parts and len(varied) >= 30 * len(saved) and not any(sample in parts for sample in varied), "a part holds some of an image"

    job.launchers.clear()
    start()
    job.wait_for_output("resuming from checkpoint 2")
    assert kill_rank(job, 1)["version"] == 2
    assert {path: path.stat().st_mtime_ns for path in images(job)} == saved
    finish(job, 4)


def test_the_agent_does_not_read_an_image_back_for_its_checksum(job):
    def bytes_read():
        return int(Path(f"/proc/{job.agent_pid(0)}/io").read_text().split()[1])

    job.start(FILLS, job.folder, 32, ranks=2, nodes=1, flags=[*ON_DEMAND, *cramped()])
    go_to_stage(job, 0)
    checkpoint(job)  # This one also copies the program and its libraries.
    before = bytes_read()
    checkpoint(job)
    written = [event["written_bytes"] for event in job.wait_until(lambda: overflows(job)[1:], "the second checkpoint's event")]
    assert sum(written) > 64 * MEBIBYTE and bytes_read() - before < 8 * MEBIBYTE
    kill_rank(job, 1)
    finish(job, 2)


def test_images_that_were_compressed_are_expanded_into_the_folder_if_memory_has_no_room(job):
    def start(memory):
        job.launchers.clear()
        job.start("./uniform", ranks=2, nodes=2, flags=[*ON_DEMAND, *cramped(memory=memory), "--protect-ignore", "stop"])

    source = """#include <mpi.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        char field[40 << 20];
        int main(void) {
          MPI_Init(0, 0), memset(field, 1, sizeof field), MPI_Barrier(MPI_COMM_WORLD), puts("filled"), fflush(stdout);
          while (access("stop", F_OK)) usleep(10000);
          return MPI_Finalize() || memchr(field, 0, sizeof field);
        }"""
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", "uniform"], input=source, text=True, cwd=job.folder, check=True)
    start("1G")
    job.wait_for_output("^filled")
    checkpoint(job, "--stop")
    assert job.wait() == 85 and not images(job)
    (job.folder / "stop").touch()
    start("30M")
    assert job.wait() == 0 and "resuming from checkpoint" in job.stderr


@pytest.mark.parametrize("has_folder", [True, False], ids=["folder", "no tier has room"])
def test_the_choice_of_a_tier_counts_a_ranks_workers_while_they_live(job, has_folder):
    source = """#include <mpi.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <sys/wait.h>
        #include <unistd.h>
        int field[10 << 20];
        int main(void) {
          MPI_Init(0, 0);
          if (fork()) {
            wait(0), puts("alone"), fflush(stdout);
            while (access("end", F_OK)) usleep(10000);
            return MPI_Finalize();
          }
          for (int index = 0; index < 10 << 20; ++index) field[index] = rand();
          puts("filled"), fflush(stdout);
          while (access("stop", F_OK)) usleep(10000);
          _exit(0);
        }"""
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", "pool"], input=source, text=True, cwd=job.folder, check=True)
    job.start("./pool", flags=[*ON_DEMAND, *cramped(memory="30M")[0 if has_folder else 2:]])
    job.wait_for_output("^filled")
    checkpoint(job)
    assert len(images(job)) == has_folder
    (job.folder / "stop").touch()
    job.wait_for_output("^alone")
    if has_folder:
        checkpoint(job)
        assert not matching(job.folder, "saved/.tocsin-images/version-2.*")
    (job.folder / "end").touch()
    assert job.wait() == 0


def test_the_tier_follows_the_size_of_the_ranks(job):
    job.start(FILLS, job.folder, 1, 40, 1, 1, ranks=2, nodes=2, flags=[*ON_DEMAND, *cramped(memory="64M")])
    for stage in range(3):
        go_to_stage(job, stage)
        checkpoint(job)
        assert kill_rank(job, stage % 2)["version"] == stage + 1
    assert tiers(job) == ["memory", "folder", "memory"]
    go_to_stage(job, 3)  # The second version stays until the ranks have outlived the third.
    checkpoint(job)
    job.wait_until(lambda: not any(name.startswith("version") for name in os.listdir(job.folder / "saved/.tocsin-images")),
                   "the older images to go")
    finish(job, 2)


def test_a_fallback_keeps_its_images_for_a_rewind(job):
    def start():
        job.start(FILLS, job.folder, 2, 3, ranks=2, nodes=2, flags=[*ON_DEMAND, *cramped()])

    start()
    go_to_stage(job, 0)
    checkpoint(job)
    go_to_stage(job, 1)
    checkpoint(job, "--stop")
    assert job.wait() == 85
    subprocess.run([tool("tocsin"), "rewind", "saved"], cwd=job.folder, check=True)

    job.launchers.clear()
    start()
    job.wait_for_output("resuming from checkpoint 1")
    finish(job, 2)


def test_a_node_with_small_ranks_asks_only_the_parity_that_full_ones_have_room_for(job):
    job.start(FILLS, job.folder, 2, ":", "-n", 2, FILLS, job.folder, 60, ranks=1, nodes=3,
              flags=[*ON_DEMAND, *cramped(memory="64M")])
    go_to_stage(job, 0)
    checkpoint(job)
    assert len(images(job)) == 2 and tiers(job) == ["memory"]
    assert not {"failed", "rerouted"} & {event["state"] for event in job.events("checkpoint")}
    finish(job, 3)


@pytest.mark.parametrize("spares", [0, 2], ids=["the others have ranks", "the others are spares"])
def test_a_node_with_room_follows_full_ones_to_the_folder(job, spares):
    job.plan(FILLS, job.folder, 24, ranks=3 - spares, nodes=3, flags=[*ON_DEMAND, "--spare-nodes", spares])
    for node in range(3):
        job.start_node(node, flags=cramped(memory="20M" if node else "1G"))
    go_to_stage(job, 0)
    checkpoint(job)
    checkpoint(job)
    assert tiers(job)[-1] == "folder" and job.stderr.count("checkpoints go") == 1
    assert kill_rank(job, 0)["version"] == newest_on_disk(job)
    finish(job, 3 - spares)


def test_a_folder_that_is_full_for_a_while_puts_the_checkpoint_off(job):
    with PoweredDisk(job.folder / "disk", "-m 0") as disk:
        job.start(FILLS, job.folder, 8, ranks=2, nodes=2, under=disk.enter(job.folder), flags=[*ON_DEMAND, *cramped(disk.folder / "saved")])
        go_to_stage(job, 0)
        with open(disk.view / "ballast", "w") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk.view).free - 2 * MEBIBYTE)
        assert "is not saved until it has room" in tocsin(job, "checkpoint").stderr
        job.wait_for_output("for room for a checkpoint: .* has only 2 MiB free")
        (disk.view / "ballast").unlink()
        job.wait_until(lambda: newest_on_disk(job), "the checkpoint")
        finish(job, 2)


def test_images_that_were_never_flushed_make_room_for_a_newer_flush(job):
    if os.geteuid() == 0:
        pytest.skip("no mode keeps root out of a folder")
    with PoweredDisk(job.folder / "disk", "-m 0") as disk:
        job.start(FILLS, job.folder, 4, ranks=2, nodes=2, under=disk.enter(job.folder), flags=[*ON_DEMAND, *cramped(disk.folder / "saved")])
        go_to_stage(job, 0)
        checkpoint(job)
        (disk.view / "saved").chmod(0o500)
        assert [tocsin(job, "checkpoint").returncode for _ in range(3)] == [1, 1, 1]
        with open(disk.view / "ballast", "wb", buffering=0) as ballast, contextlib.suppress(OSError):
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk.view).free - MEBIBYTE)
            ballast.seek(0, os.SEEK_END)
            while ballast.write(bytes(1024)):
                pass
        (disk.view / "saved").chmod(0o700)
        job.wait_until(lambda: newest_on_disk(job) == 4, "the flush")
        finish(job, 2)


@pytest.mark.parametrize("passes", [True, False], ids=["for a while", "for good"])
def test_a_folder_that_fails_an_image_once_it_is_written_is_tried_again(job, passes):
    if os.geteuid() == 0:
        pytest.skip("no mode keeps root out of a folder")
    job.start(FILLS, job.folder, 8, ranks=2, nodes=2, flags=[*ON_DEMAND, *cramped(), "--outage-timeout", "1h" if passes else "6s"])
    go_to_stage(job, 0)
    checkpoint(job)
    (job.folder / "saved/.tocsin-images").chmod(0o500)
    command = begin_checkpoint(job)
    job.wait_until(lambda: any(event["state"] == "bad_copy" for event in job.events("checkpoint")), "the failure")
    if not passes:
        assert job.wait() == 1 and "Permission denied" in job.stderr
    (job.folder / "saved/.tocsin-images").chmod(0o700)
    assert (job.wait_for_exit(command) == 0) == passes
    if passes:
        assert kill_rank(job, 0)["version"] > 2
        finish(job, 2)


@pytest.mark.parametrize("earlier_checkpoints", [0, 2])  # After those, every node has surely reported its room.
def test_a_drained_nodes_ranks_move_through_the_folder(job, earlier_checkpoints):
    job.start(FILLS, job.folder, 8, ranks=2, nodes=3, flags=[*ON_DEMAND, *cramped(), "--spare-nodes", 1])
    go_to_stage(job, 0)
    for _ in range(earlier_checkpoints):
        checkpoint(job)
    assert tocsin(job, "drain", 1).returncode == 0
    finish(job, 2)


def test_a_folder_that_would_go_with_its_node_is_not_used(job):
    job.plan(FILLS, job.folder, 8, ranks=2, nodes=2, flags=PROTECT)
    for node in range(2):
        job.start_node(node, flags=cramped(f"saved.{node}"))
    assert job.wait() == 1 and "is not shared with node" in job.stderr
    assert not list(job.folder.glob("saved.*/.tocsin-images"))


@pytest.mark.parametrize("damage, complaint", [
    (os.unlink, "No such file"),
    (lambda path: os.truncate(path, MEBIBYTE), "is truncated"),
    (lambda path: path.write_bytes(path.read_bytes()[:-MEBIBYTE] + b"x" * MEBIBYTE), "damaged"),
], ids=["missing", "short", "changed"])
def test_a_damaged_image_is_never_restored(job, damage, complaint):
    def start():
        job.start(FILLS, job.folder, 8, ranks=2, nodes=2, flags=[*ON_DEMAND, *cramped()])

    start()
    go_to_stage(job, 0)
    checkpoint(job, "--stop")
    assert job.wait() == 85
    damage(images(job)[1])
    job.launchers.clear()
    start()
    assert job.wait() != 0 and complaint in job.stderr and not job.records("passed")


@pytest.mark.parametrize("spoil", [os.unlink, lambda path: storing.damage(path, path.stat().st_size - MEBIBYTE)], ids=["missing", "changed"])
def test_a_damaged_image_is_blamed_on_no_host_and_a_rewind_gets_past_it(job, spoil):
    def start():
        job.launchers.clear()
        job.start(FILLS, job.folder, 8, 8, ranks=3, nodes=3, flags=[*ON_DEMAND, *cramped()])

    start()
    go_to_stage(job, 0)
    checkpoint(job)
    go_to_stage(job, 1)
    checkpoint(job, "--stop")
    assert job.wait() == 85
    spoil(images(job)[-1])
    start()
    assert job.wait() == 1 and "`tocsin rewind " in job.stderr
    subprocess.run([tool("tocsin"), "rewind", "saved"], cwd=job.folder, check=True)
    start()
    job.wait_for_output("resuming from checkpoint 1")
    finish(job, 3)


@pytest.mark.parametrize("spoil", [os.unlink, lambda path: os.truncate(path, MEBIBYTE), lambda path: storing.damage(path, path.stat().st_size - MEBIBYTE)],
                         ids=["missing", "short", "changed"])
def test_a_rollback_blames_a_damaged_image_on_no_host(job, spoil):
    job.start(FILLS, job.folder, 8, ranks=3, nodes=3, flags=[*ON_DEMAND, *cramped()])
    go_to_stage(job, 0)
    checkpoint(job)
    spoil(images(job)[1])
    kill_rank(job, 0)
    assert job.wait() == 1 and "`tocsin rewind " in job.stderr and not job.events("exclusion")


def test_a_stalled_folder_evicts_nobody_and_a_node_is_still_replaced(job, disk):
    job.start(FILLS, job.folder, 2, ranks=3, nodes=4, flags=[*PROTECT, *cramped(disk.path / "saved"), "--spare-nodes", 1,
                                                             "--outage-timeout", "5m"])
    await_checkpoint(job)
    disk.freeze()
    job.wait_for_output("the disk, to")
    assert not job.events("eviction") and not job.events("rollback")
    disk.thaw()
    confirmed = await_checkpoint(job)
    assert kill_nodes(job, 1)["version"] >= confirmed
    finish(job, 3)


def is_in_phase(folder, phase):
    with contextlib.suppress(FileNotFoundError):
        drafts = [path.stat().st_size for path in folder.glob(".tocsin-images/drafts.*/*")]
        has_two = len(list(folder.glob(".tocsin-images/version-*"))) > 1
        return {"reserved": 0 in drafts, "writing": any(drafts), "sealed": has_two,
                "at rest": not drafts and not has_two}[phase]
    return False


@pytest.mark.parametrize("phase", ["reserved", "writing", "sealed", "at rest"])
@pytest.mark.parametrize("memory", ["1M", "40M"], ids=["all in the folder", "some lent"])
def test_a_confirmed_checkpoint_outlasts_a_kill_and_a_power_cut(job, phase, memory):
    def start():
        job.start(FILLS, job.folder, 4, ranks=4, nodes=3, under=disk.enter(job.folder),
                  flags=[*PROTECT, *cramped(disk.folder / "saved", memory)])

    def await_phase():
        # If checkpoints take longer than their interval, the job is never at rest.
        first = await_checkpoint(job)
        job.wait_until(lambda: any(is_in_phase(disk.view / "saved", phase) for _ in range(100))
                       or await_checkpoint(job) > first + 10, phase)
        return first

    with PoweredDisk(job.folder / "disk") as disk:
        start()
        confirmed = await_phase()
        assert kill_rank(job, 2)["version"] >= confirmed
        job.wait_until(lambda: newest_on_disk(job), "a flush")
        await_phase()
        disk.cut_power(job.pids())
        job.wait()
        confirmed = newest_on_disk(job)

        job.launchers.clear()
        start()
        assert int(job.wait_for_output(r"resuming from checkpoint (\d+)")[0]) >= confirmed
        finish(job, 4)


def test_a_folder_that_stays_full_ends_the_job_and_keeps_the_checkpoint_before(job):
    def start():
        job.start(FILLS, job.folder, 4, 150, ranks=2, nodes=2, under=disk.enter(job.folder),
                  flags=[*ON_DEMAND, *cramped(disk.folder / "saved"), "--outage-timeout", "6s"])

    with PoweredDisk(job.folder / "disk") as disk:
        start()
        go_to_stage(job, 0)
        checkpoint(job)
        go_to_stage(job, 1)
        assert tocsin(job, "checkpoint").returncode != 0
        assert job.wait() == 1 and "no room" in job.stderr

        (job.folder / "stage.1").unlink()
        job.launchers.clear()
        start()
        job.wait_for_output("resuming from checkpoint 1")
        finish(job, 2)


@pytest.mark.skipif(not HAS_ROOT, reason="a bind mount needs root")
def test_full_nodes_need_no_flag_and_take_no_ranks_that_cannot_fit(job):
    """The job is shown a /proc/meminfo in which each rank fills most of a node."""
    def start():
        job.start(FILLS, job.folder, 20, ranks=3, nodes=3, flags=[*ON_DEMAND, *cramped(memory="auto")],
                  under=WITH_SHOWN_MEMORY)

    (job.folder / "meminfo").write_text("MemTotal: 32768 kB\nMemAvailable: 2048 kB\n")
    start()
    go_to_stage(job, 0)
    checkpoint(job)
    assert "too little memory" in tocsin(job, "drain", 1).stderr
    job.kill_nodes(1)
    assert job.wait() == 1 and "More --spare-nodes" in job.stderr

    job.launchers.clear()
    start()
    job.wait_for_output("resuming from checkpoint")
    finish(job, 3)
