"""A new job resumes from disk, after the loss of everything (promise 12)."""

import os
import shutil
import stat
import time

import pytest
from harness import processes
from harness.disks import memory_disk
from recovering import (
    checkpoints, confirmed, finish, latest_restore, wait_for_checkpoint, wait_until_running_without)

ERR_LOST, ERR_MISMATCH = -3, -4


@pytest.fixture
def resume(run):
    """Returns the version that a new job restores, or its error code and text."""

    def resume_from(folder, ranks, nodes, **options):
        job = run(*checkpoints(folder=folder, steps=0, **options), ranks=ranks, nodes=nodes)
        (result,) = {record["result"] for record in job.records("done")}
        assert job.status == (3 if result else 0)
        if result:
            return result, job.stderr
        (version,) = {record["version"] for record in job.records("restored")}
        return version

    return resume_from


@pytest.fixture
def save(run):
    def save_until(step, folder, ranks, nodes):
        job = run(*checkpoints(folder=folder, steps=step, wait=2), ranks=ranks, nodes=nodes)
        assert job.status == 0 and confirmed(job, "on_disk")[-1] == step

    return save_until


def damage_all_but_the_index(file):
    content = file.read_bytes()
    head = 24 + int.from_bytes(content[8:16], "little")
    file.write_bytes(content[:head] + bytes(byte ^ 4 for byte in content[head:]))


def vouch_for(folder):
    """Says that no missing disk has a newer version, in the way that the refusal advises."""
    (record,) = folder.glob("version-*/written-*")
    record.unlink()


def flip_a_bit(file):
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 4
    file.write_bytes(content)


@pytest.mark.parametrize("layout, ranks, nodes", [
    ("shared", 1, 1), ("shared", 21, 7), ("disk%", 12, 6), ("disk%", 5, 4), ("disk%", 16, 8)])
def test_a_power_cut_at_any_moment_and_another_size(job, resume, tmp_path, layout, ranks, nodes):
    job.start(*checkpoints(folder=tmp_path / layout, every=1, wait=2), ranks=12, nodes=6)
    wait_for_checkpoint(job, "on_disk")
    wait_for_checkpoint(job, "on_disk")
    job.kill_nodes(*range(6))
    job.wait()
    assert resume(tmp_path / layout, ranks, nodes) >= confirmed(job, "on_disk")[-1]


def test_a_kill_in_the_middle_of_a_write_leaves_no_torn_file(job, tmp_path):
    try:
        os.close(os.open(tmp_path, os.O_TMPFILE | os.O_WRONLY))
    except OSError:
        pytest.skip("this file system has no files without a name")
    folder = tmp_path / "shared"
    job.start(*checkpoints(folder=folder, blocks=2, words=4_000_000, every=1, wait=2))
    latest_restore(job)  # An agent that is in vfork waits for its stopped child, and never stops itself.
    agent = job.agent_pid(0)

    def caught_writing():
        job.freeze_nodes(0)
        job.wait_until(lambda: all(processes.state(thread) == "T" for thread in os.listdir(
            f"/proc/{agent}/task")), "the agent to stop")
        files = [file.stat() for thread in os.scandir(f"/proc/{agent}/task")
                 for file in os.scandir(f"{thread.path}/fd") if str(folder) in os.readlink(file)]
        return any(stat.S_ISREG(file.st_mode) and file.st_nlink == 0 for file in files) or job.thaw_nodes(0)

    job.wait_until(caught_writing, "a write")
    job.kill_nodes(0)
    job.wait()
    assert all(shard.stat().st_size > 32_000_000 for shard in folder.glob("*/part-*"))


def test_only_the_newest_version_stays(save, tmp_path):
    (tmp_path / "shared" / "version-notes").mkdir(parents=True)
    save(30, tmp_path / "shared", ranks=8, nodes=4)
    save(60, tmp_path / "shared", ranks=3, nodes=3)
    assert sorted(path.name.split(".")[0] for path in (tmp_path / "shared").glob("version-*")) == [
        "version-60", "version-notes"]


def test_nodes_come_back_with_an_old_disk_and_an_empty_one(save, resume, tmp_path):
    save(10, tmp_path / "disk%", ranks=6, nodes=3)
    shutil.copytree(tmp_path / "disk0", tmp_path / "old")
    save(20, tmp_path / "disk%", ranks=6, nodes=3)
    for node in ("disk0", "disk1"):
        shutil.rmtree(tmp_path / node)
    (tmp_path / "old").rename(tmp_path / "disk0")
    code, text = resume(tmp_path / "disk%", ranks=6, nodes=3)
    assert code == ERR_LOST and "checkpoint 20 is lost, or may not be the newest" in text
    vouch_for(tmp_path / "disk2")
    assert resume(tmp_path / "disk%", ranks=6, nodes=3) == 20


def test_disks_that_were_left_behind_do_not_pass_their_version_off_as_the_newest(save, resume, tmp_path):
    save(10, tmp_path / "disk%", ranks=6, nodes=6)
    for node in range(3):
        shutil.copytree(tmp_path / f"disk{node}", tmp_path / f"left{node}")
        shutil.copytree(tmp_path / f"disk{node}", tmp_path / f"all-that-is-left{node}")
    save(20, tmp_path / "disk%", ranks=6, nodes=6)

    code, text = resume(tmp_path / "left%", ranks=5, nodes=3)
    assert code == ERR_LOST and "6 nodes wrote a part of it, and these disks have only part 0-2" in text
    assert resume(tmp_path / "left%", ranks=5, nodes=3, older=1) == 10

    for record in tmp_path.glob("all-that-is-left*/version-10.*/written-6"):  # As the message advises.
        record.unlink()
    assert resume(tmp_path / "all-that-is-left%", ranks=5, nodes=3) == 10


def test_the_one_disk_of_three_that_stayed_behind_does_not_either(save, resume, tmp_path):
    save(10, tmp_path / "disk%", ranks=6, nodes=3)
    save(20, tmp_path / "disk%", ranks=6, nodes=2)
    (tmp_path / "disk2").rename(tmp_path / "left0")
    code, text = resume(tmp_path / "left%", ranks=6, nodes=3)
    assert code == ERR_LOST and "3 nodes wrote a part of it, and these disks have only part 2" in text


def test_a_spare_finds_a_relative_folder_in_its_own_directory(new_job, tmp_path):
    def run_in_directories(steps, spares):
        job = new_job().plan(*checkpoints(folder="saved", steps=steps, wait=2), ranks=3, nodes=3)
        for node in range(3):
            (tmp_path / f"disk{node}").mkdir(exist_ok=True)
            job.start_node(node, flags=["--spare-nodes", spares, "--wdir", tmp_path / f"disk{node}",
                                        "--key-file", job.folder / "key"])
        assert job.wait() == 0
        return {record["version"] for record in job.records("restored")}

    run_in_directories(steps=10, spares=0)
    for node in (0, 1):
        shutil.rmtree(tmp_path / f"disk{node}" / "saved")
    vouch_for(tmp_path / "disk2" / "saved")
    assert run_in_directories(steps=0, spares=1) == {10}


def test_damaged_short_and_stale_copies_are_passed_over(save, resume, tmp_path):
    folder = tmp_path / "shared"
    save(10, folder, ranks=6, nodes=3)
    stale = next(folder.glob("*/part-2")).read_bytes()
    save(20, folder, ranks=12, nodes=12)
    (newest,) = folder.glob("version-*")
    # The copies of a shard are in parts four apart. Every shard keeps one, and most keep no more.
    for node in (0, 1, 3, 4):
        damage_all_but_the_index(newest / f"part-{node}")
    os.truncate(newest / "part-5", 100)
    (newest / "part-2").write_bytes(stale)
    (newest / "part-6").unlink()
    flip_a_bit(newest / "part-7")
    assert resume(folder, ranks=4, nodes=2) == 20


def test_an_older_version_is_never_passed_off_as_the_newest(save, resume, tmp_path):
    folder = tmp_path / "shared"
    save(10, folder, ranks=6, nodes=3)
    shutil.copytree(folder, tmp_path / "old")
    save(20, folder, ranks=6, nodes=3)
    word = ((4 * 1_000_003 + 20) * 1_000_033 * 0x9e3779b97f4a7c15 % 2**64).to_bytes(8, "little")
    for part in folder.glob("*/part-*"):  # Each has a copy of shard 4, whose first word that is.
        part.write_bytes(part.read_bytes().replace(word, bytes(8)))
    shutil.copytree(tmp_path / "old", folder, dirs_exist_ok=True)

    code, text = resume(folder, ranks=6, nodes=3)
    assert code == ERR_LOST and "checkpoint 20 is lost: 1 of its 6 shards" in text
    assert resume(folder, ranks=6, nodes=3, older=1) == 10


@pytest.mark.parametrize("change, message", [
    ({"blocks": 38}, "has no block 37"), ({"words": 999}, "8000 bytes in block")])
def test_another_models_checkpoint_is_refused(save, resume, tmp_path, change, message):
    save(10, tmp_path / "shared", ranks=4, nodes=2)
    code, text = resume(tmp_path / "shared", ranks=1, nodes=1, **change)
    assert code == ERR_MISMATCH and message in text


@pytest.mark.usefixtures("either_loss")
def test_the_disk_stands_in_when_every_copy_in_memory_is_lost(job):
    job.start(*checkpoints(folder="shared", last=10), ranks=9, nodes=9)
    job.wait_until(lambda: confirmed(job, "on_disk"), "the checkpoint")
    job.freeze_nodes(0, 3, 6)
    job.kill_nodes(0, 3, 6)
    assert wait_until_running_without(job, 0, 3, 6)[0]["version"] == 10
    finish(job, 9)


def test_a_fenced_node_that_wakes_during_a_later_job_spoils_nothing(new_job, resume, tmp_path):
    folder = tmp_path / "shared"
    first = new_job().start_nodes(*checkpoints(folder=folder, every=1, wait=2), ranks=8, nodes=4,
                                  flags=["--stall-timeout", "5s"])
    wait_for_checkpoint(first, "on_disk")
    first.freeze_nodes(0)
    wait_until_running_without(first, 0)
    wait_for_checkpoint(first, "on_disk")
    first.kill_nodes(1, 2, 3)

    second = new_job().start(*checkpoints(folder=folder, every=1, wait=2), ranks=6, nodes=3)
    assert latest_restore(second)[0]["version"] >= confirmed(first, "on_disk")[-1]
    wait_for_checkpoint(second, "on_disk")
    first.thaw_nodes(0)
    wait_for_checkpoint(second, "on_disk")
    last = finish(second, 6)["step"]
    assert resume(folder, ranks=3, nodes=1) == last


@pytest.fixture
def small_disk(tmp_path):
    with memory_disk(tmp_path, "size=4m") as disk:
        yield disk


def test_a_full_disk_is_reported_and_the_last_good_version_stays(job, resume, small_disk, tmp_path):
    folder = small_disk / "checkpoints"
    job.start(*checkpoints(folder=folder, wait=2), ranks=6, nodes=3)
    wait_for_checkpoint(job, "on_disk")
    # This leaves room for one version, and not for two.
    job.wait_until(lambda: add_ballast(job, small_disk / "ballast", 2_800_000), "room for the ballast")
    earlier_failures = len(job.records("undrained"))
    job.wait_for_output("did not reach the disk: .* No space left on device")
    job.wait_for_output("^undrained", count=earlier_failures + 3)
    now = time.time_ns()
    job.wait_until(lambda: any(event["time_ns"] > now for event in job.events("checkpoint")), "the log to catch up")
    good = confirmed(job, "on_disk")[-1]
    assert wait_for_checkpoint(job, "failed") > good
    (kept,) = folder.glob(f"version-{good}.*")
    shutil.copytree(kept, tmp_path / "copy" / kept.name)
    assert resume(tmp_path / "copy", ranks=2, nodes=1) == good

    (small_disk / "ballast").unlink()
    assert wait_for_checkpoint(job, "on_disk") > good
    finish(job, 6)
    assert job.status == 0


def add_ballast(job, file, size):
    """Leaves the flushes of three nodes their margin. One that the disk refused would stop the job."""
    job.freeze_nodes(0, 1, 2)
    fits = shutil.disk_usage(file.parent).free > size + (128 << 10)
    if fits:
        file.write_bytes(bytes(size))
    job.thaw_nodes(0, 1, 2)
    return fits


def test_a_version_outlives_the_loss_of_its_commit_record(save, resume, tmp_path):
    save(20, tmp_path / "saved", 5, 5)
    (record,) = tmp_path.glob("saved/version-20.*/committed")
    record.unlink()
    assert resume(tmp_path / "saved", 5, 5) == 20


def test_a_version_that_has_lost_all_its_empty_files_is_neither_used_nor_removed(save, resume, tmp_path):
    save(20, tmp_path / "saved", 5, 5)
    for file in list(tmp_path.glob("saved/**/*")):
        if file.is_file() and file.stat().st_size == 0:
            file.unlink()
    result, errors = resume(tmp_path / "saved", 5, 5)
    assert result == ERR_LOST and "make an empty file `committed` in the folder version-20.*" in errors
    (version,) = tmp_path.glob("saved/version-20.*")
    (version / "committed").touch()
    assert resume(tmp_path / "saved", 5, 5) == 20
