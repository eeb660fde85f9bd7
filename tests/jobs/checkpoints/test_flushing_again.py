"""A version is on disk only if this job has written all of it, on the disks that it has now (promise 12)."""

import os
import shutil
import signal
import subprocess
import tarfile
import time
from pathlib import Path

import pytest
from harness import program
from recovering import checkpoints, confirmed, finish, latest_restore, wait_until_running_without
from storing import damage, thread_held

TABLE = program("saves_table")


def restored_by(job):
    return {record["version"] for record in job.records("restored")}


def test_no_later_version_depends_on_a_file_of_an_older_one(run, tmp_path):
    assert run(TABLE, tmp_path / "saved", 3).status == 0
    (newest,) = tmp_path.glob("saved/version-3.*")
    assert {file.name for file in newest.iterdir() if file.stat().st_size} == {"part-0"}
    assert restored_by(run(TABLE, tmp_path / "saved", 0)) == {3}


@pytest.mark.parametrize("spoil", [
    None, lambda old: damage(old / "part-0", 25), lambda old: damage(old / "base-0", 1 << 20),
    lambda old: os.truncate(old / "base-0", 1 << 20), lambda old: (old / "base-0").unlink(),
], ids=["whole", "bad map", "bad base", "cut base", "no base"])
def test_a_flush_of_changes_by_release_0_3_0_is_restored_and_replaced(run, tmp_path, spoil):
    """That release made the archive's folder, with `mpiexec -n 2 --local-nodes 2 saves_table saved 2`."""
    with tarfile.open(Path(__file__).with_name("delta-0.3.0.tar.xz")) as archive:
        archive.extractall(tmp_path)
    (old,) = tmp_path.glob("saved/version-2.*")
    assert {part.read_bytes()[:8] for part in old.glob("part-*")} == {b"TOCSIND1"}
    if spoil:
        spoil(old)
    job = run(TABLE, tmp_path / "saved", 1, ranks=2, nodes=2)
    assert job.status == 0 and restored_by(job) == {2}
    assert bool(confirmed(job, "bad_copy")) == bool(spoil) and not old.exists()


@pytest.fixture
def resume(run, tmp_path):
    return lambda: run(*checkpoints(folder=tmp_path / "disk%", steps=0), ranks=5, nodes=5)


def test_a_resume_spreads_a_version_that_one_disk_holds(run, resume, tmp_path):
    assert run(*checkpoints(folder=tmp_path / "disk0", steps=10), ranks=5, nodes=5).status == 0
    assert confirmed(resume(), "on_disk") == [10]
    shutil.rmtree(tmp_path / "disk0")
    assert restored_by(resume()) == {10}


def test_a_resume_replaces_parts_whose_copies_are_cut_off(run, resume, tmp_path):
    assert run(*checkpoints(folder=tmp_path / "disk%", steps=10), ranks=5, nodes=5).status == 0
    for part in tmp_path.glob("disk*/version-*/part-*"):  # A node's own shard is the first third.
        os.truncate(part, part.stat().st_size // 2)
    assert confirmed(resume(), "on_disk") == [10]
    shutil.rmtree(tmp_path / "disk4")
    assert restored_by(resume()) == {10}


@pytest.mark.parametrize("writers, readers", [(5, 1), (1, 5)])
def test_a_job_that_only_reads_a_version_adds_to_its_copies_and_takes_none_away(run, tmp_path, writers, readers):
    assert run(*checkpoints(folder=tmp_path / "shared", steps=10), ranks=5, nodes=writers).status == 0
    assert confirmed(run(*checkpoints(folder=tmp_path / "shared", steps=0), ranks=5, nodes=readers), "on_disk") == [10]
    assert len(list(max(tmp_path.glob("shared/version-*")).glob("part-*"))) == 5


def test_no_job_begins_afresh_on_disks_that_show_a_version_and_lack_it(run, resume, tmp_path):
    def remove(pattern):
        for file in tmp_path.glob(f"disk*/{pattern}"):
            file.unlink()

    assert run(*checkpoints(folder=tmp_path / "disk%", steps=10), ranks=5, nodes=5).status == 0
    assert restored_by(resume()) == {10}
    remove("version-*/part-*")  # This leaves what a disk has that took no part in the flush.
    remove("version-*/committed")
    for cure in ("version-10.*/written-5", ".tocsin-branch.*"):
        refused = resume()
        assert refused.status == 3 and cure in refused.stderr
        remove(cure)
    assert restored_by(resume()) == {-1}


def test_a_job_begins_afresh_once_the_user_has_emptied_a_folder_that_was_resumed_from(run, resume, tmp_path):
    assert run(*checkpoints(folder=tmp_path / "disk%", steps=10), ranks=5, nodes=5).status == 0
    assert restored_by(resume()) == {10}
    subprocess.run("rm -r disk*/*", shell=True, cwd=tmp_path, check=True)
    assert list(tmp_path.glob("disk*/.tocsin-branch.*")) and restored_by(resume()) == {-1}


@pytest.mark.parametrize("folder, flushes_for_each_loss", [("disk%", 1), ("shared", 0)])
def test_a_version_is_written_again_whenever_a_disk_of_it_is_lost(job, run, tmp_path, folder, flushes_for_each_loss):
    job.start(*checkpoints(folder=tmp_path / folder, last=10), ranks=5, nodes=5)
    job.wait_until(lambda: confirmed(job, "on_disk"), "the checkpoint")
    for node in (1, 2, 3):
        job.kill_nodes(node)
        wait_until_running_without(job, node)
        shutil.rmtree(tmp_path / f"disk{node}", ignore_errors=True)
        job.wait_until(lambda: len(confirmed(job, "copied_afresh")) >= node, "new copies")
        job.wait_until(lambda: len(confirmed(job, "on_disk")) > node * flushes_for_each_loss, "the flush")
    finish(job, 5)
    assert confirmed(job, "on_disk") == [10] * (1 + 3 * flushes_for_each_loss)
    assert restored_by(run(*checkpoints(folder=tmp_path / folder, steps=0), ranks=5, nodes=5)) == {10}


def test_one_of_the_two_disks_that_were_left_resumes_only_on_the_users_word(job, run, tmp_path):
    """Node 0 might have gone on alone, and confirmed a newer version."""
    def resume():
        return run(*checkpoints(folder=tmp_path / "disk%", steps=0), ranks=3, nodes=3)

    job.start(*checkpoints(folder=tmp_path / "disk%", last=10), ranks=3, nodes=3)
    job.wait_until(lambda: confirmed(job, "on_disk"), "the checkpoint")
    job.kill_nodes(2)
    wait_until_running_without(job, 2)
    job.wait_until(lambda: confirmed(job, "on_disk")[1:], "the flush")
    finish(job, 3)
    shutil.rmtree(tmp_path / "disk0")
    assert "remove version-10.*/written-2" in resume().stderr
    for file in tmp_path.glob("disk*/version-10.*/written-2"):
        file.unlink()
    assert restored_by(resume()) == {10}


def test_two_disks_of_three_do_not_pass_for_the_newest_once_the_third_has_gone_on_alone(job, run, tmp_path):
    """Disks 1 and 2 hold just what they do in the test above, which is why that resume is refused."""
    job.start(*checkpoints(folder=tmp_path / "disk%", hold=15, last=20), ranks=3, nodes=3)
    for flushes, node in enumerate((2, 1)):
        job.wait_until(lambda: confirmed(job, "on_disk")[flushes:], "the flush")
        job.kill_nodes(node)
    (job.folder / "go").touch()
    job.wait_until(lambda: 20 in confirmed(job, "on_disk"), "a version of node 0 alone")
    finish(job, 3)
    shutil.rmtree(tmp_path / "disk0")
    assert "remove version-10.*/written-2" in run(*checkpoints(folder=tmp_path / "disk%", steps=0), ranks=3, nodes=3).stderr


@pytest.mark.parametrize("nodes", [3, 4])
@pytest.mark.parametrize("spoil", [lambda part: damage(part, 30), lambda part: os.truncate(part, 0), Path.unlink], ids=["damaged", "cut", "removed"])
def test_beside_an_empty_disk_a_damaged_part_counts_towards_the_majority_and_a_missing_one_does_not(run, tmp_path, nodes, spoil):
    def resume():
        return run(*checkpoints(folder=tmp_path / "disk%", steps=0), ranks=nodes, nodes=nodes)

    assert run(*checkpoints(folder=tmp_path / "disk%", steps=10), ranks=nodes, nodes=nodes).status == 0
    shutil.rmtree(tmp_path / "disk0")
    (part,) = tmp_path.glob("disk1/version-10.*/part-1")
    spoil(part)
    if not part.exists():
        assert f"remove version-10.*/written-{nodes}" in resume().stderr
        for file in tmp_path.glob("disk*/version-10.*/written-*"):
            file.unlink()
    assert restored_by(resume()) == {10}


def test_a_salvaged_version_that_cannot_be_listed_is_not_passed_over(run, tmp_path):
    if os.geteuid() == 0:
        pytest.skip("no mode keeps root out of a folder")
    assert run(TABLE, tmp_path / "saved", 1).status == 0
    shutil.copytree(tmp_path / "saved", tmp_path / "later")
    assert run(TABLE, tmp_path / "later", 1).status == 0
    (newer,) = tmp_path.glob("later/version-2.*")
    newer = newer.rename(tmp_path / "saved" / newer.name)
    (newer / "committed").rename(newer / "salvaged")
    (newer / "written-1").unlink()
    newer.chmod(0o300)
    refused = run(TABLE, tmp_path / "saved", 0)
    newer.chmod(0o700)
    assert not restored_by(refused)
    assert restored_by(run(TABLE, tmp_path / "saved", 0)) == {2}


STALE_ONCE = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <sys/stat.h>
struct dirent* readdir(DIR* folder) {
  struct dirent* entry = ((struct dirent* (*)(DIR*))dlsym(RTLD_NEXT, "readdir"))(folder);
  const int error = errno, is_stale = entry && !strcmp(entry->d_name, "committed") && mkdir(MARK, 0700) == 0;
  errno = is_stale ? ESTALE : error;
  return is_stale ? 0 : entry;
}
"""


def test_a_stale_handle_in_the_listing_of_a_flush_fails_nothing(job, run, tmp_path):
    assert run(TABLE, tmp_path / "saved", 1).status == 0
    subprocess.run(["cc", "-shared", "-fPIC", f'-DMARK="{job.folder}/stale"', "-xc", "-", "-o", "stale.so"], input=STALE_ONCE, text=True,
                   cwd=job.folder, check=True)
    preload = 'LD_PRELOAD="$PWD/stale.so $LD_PRELOAD" exec "$@"'
    job.start(TABLE, tmp_path / "saved", 0, under=["sh", "-c", preload, "sh"])
    assert job.wait() == 0 and (job.folder / "stale").exists() and "Stale" not in job.stderr


def test_a_job_that_is_stopped_first_writes_its_newest_version(job, tmp_path):
    """A held disk makes the first flush slow, and twenty times its length passes before the next."""
    job.start(*checkpoints(folder=tmp_path / "saved", hold=5, last=20), ranks=2, nodes=2)
    latest_restore(job)
    with thread_held(job.agent_pid(1), "checkpoint-disk"):
        (job.folder / "go").touch()
        job.wait_until(lambda: 20 in confirmed(job), "the second version")
        time.sleep(1)
    job.wait_until(lambda: confirmed(job, "on_disk"), "the first flush")
    job.launchers[0].terminate()
    assert job.wait() == 128 + signal.SIGTERM and list(tmp_path.glob("saved/version-20.*/committed"))
