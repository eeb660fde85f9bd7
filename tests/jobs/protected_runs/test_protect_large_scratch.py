"""The scratch files of a job of one host do not keep its checkpoints off the disk."""

import pytest
from protecting import needs_images, tocsin
from test_protect_resuming import ON_DEMAND, kill_all, needs_root, stop_at
from test_protect_resuming import next_run  # noqa: F401
from test_protect_returning_hosts import refusal_after, result_after, shell, start
from test_protect_returning_hosts import disks  # noqa: F401

pytestmark = [needs_images, needs_root]


@pytest.mark.parametrize("saves_first", [False, True], ids=["a stop", "a checkpoint and a stop"])
def test_scratch_that_does_not_fit_into_the_folder_is_left_out(next_run, disks, saves_first):
    def run():
        job = next_run()
        return start(job, [[*disks[0], "env", f"TMPDIR={job.folder}/tmp"]], "0:head -c 80M /dev/urandom > $TMPDIR/big", "@a",
                     "0:wc -c < $TMPDIR/big > result", flags=[*ON_DEMAND, "--checkpoint-dir", "small/saved"])

    shell(disks[0], "mkdir tmp small; mount -t tmpfs -o size=64m none small")
    job = run()
    job.wait_for_output("^at a")
    assert not saves_first or tocsin(job, "checkpoint").returncode == 0
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    job.wait()
    job = run()
    assert result_after(job, "a") == [str(80 << 20)] and "resuming from checkpoint" in job.stderr


@pytest.mark.parametrize("step, is_refused", [
    ("test -e sub/big || echo missed > $OLDPWD/result", False), ("cat sub/big", True),
    ("test -d sub && ls sub | grep big || echo missed > $OLDPWD/result", False),
    ("test -f sub/big && wc -c < sub/big; rm -f sub/big", True), ("test -f sub/big && rm sub/big || echo missed > $OLDPWD/result", False),
    ("cat sub/big > new; mv new sub/big", True), ("mv sub/big done; rm -f sub/big", True),
    ("rm -f sub/big; test -e sub/big && echo back > $OLDPWD/result", False), ("test -d sub || mkdir sub; cp $OLDPWD/result sub/big", False),
    ("perl -e 'open F, q(+<sub/big); open F, q(>sub/big)'", False),
], ids=["tested", "opened", "listed", "read and removed", "removed if there", "updated", "renamed", "removed", "replaced", "probed and replaced"])
def test_a_job_does_not_miss_scratch_that_was_left_out_and_then_cleaned(next_run, disks, step, is_refused):
    def run():
        job = next_run()
        shell(disks[0], "rm -rf own/job; mkdir own/job")
        return start(job, [[*disks[0], "env", f"TMPDIR={job.folder}/own/job"]], "0:mkdir $TMPDIR/sub; head -c 80M /dev/urandom > $TMPDIR/sub/big", "@a",
                     f"0:echo done > result; cd $TMPDIR; {step}; true", flags=[*ON_DEMAND, "--checkpoint-dir", "small/saved"])

    shell(disks[0], "mkdir small; mount -t tmpfs -o size=64m none small")
    stop_at(run(), "a")
    job = run()
    assert "sub/big has gone since the checkpoint" in refusal_after(job, "a") if is_refused else result_after(job, "a") == ["done"]


def test_a_disk_that_was_full_for_a_while_gets_the_scratch_again(next_run, disks):
    def run():
        job = next_run()
        return start(job, [[*disks[0], "env", f"TMPDIR={job.folder}/tmp"]], "0:head -c 8M /dev/urandom > $TMPDIR/big", "@a",
                     "0:wc -c < $TMPDIR/big > result", flags=[*ON_DEMAND, "--checkpoint-dir", "small/saved"])

    shell(disks[0], "mkdir tmp small; mount -t tmpfs -o size=256m none small")
    job = run()
    job.wait_for_output("^at a")
    shell(disks[0], "cat /dev/zero > small/filler || true")
    assert tocsin(job, "checkpoint").returncode == 1
    shell(disks[0], "rm small/filler")
    assert tocsin(job, "checkpoint").returncode == 0
    kill_all(job)
    shell(disks[0], "rm tmp/big")
    job = run()
    assert result_after(job, "a") == [str(8 << 20)] and "resuming from checkpoint" in job.stderr
