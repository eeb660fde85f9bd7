"""When a protected job writes its checkpoint to disk, and which one the next job finds there."""

import os
import shutil
import subprocess

import pytest
from harness import program, tool
from harness.power import PoweredDisk
from protecting import ORDINARY, finish, kill_nodes, needs_images, tocsin
from recovering import confirmed
from storing import ON_DEMAND, checkpoint, damage
from test_protect_resuming import STEPS, go_on, kill_all, save_at

pytestmark = needs_images

ON_DISK = [*ON_DEMAND, "--checkpoint-dir", "saved"]


@pytest.mark.parametrize("fault", [None, os.unlink, lambda part: damage(part, part.stat().st_size - 100)], ids=["none", "missing part", "bad parity"])
def test_a_resume_writes_its_checkpoint_again_unless_every_byte_is_right(job, fault):
    def start():
        job.start(ORDINARY, "counts_aloud", ranks=3, nodes=3, flags=ON_DISK)

    def parts():
        return sorted(job.folder.glob("saved/version-*/part-*"))

    start()
    job.wait_for_output("^step")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85
    before = parts()
    if fault:
        fault(before[1])

    job.launchers.clear()
    (job.folder / "events.jsonl").unlink()
    start()
    job.wait_until(lambda: confirmed(job, "on_disk"), "a confirmation")
    assert len(set(parts()) - set(before)) == (3 if fault else 0)
    finish(job, 3)


def test_a_checkpoint_outlasts_a_power_cut_and_silent_damage_to_the_one_before(job):
    def start():
        job.start(ORDINARY, "holds_much", ranks=2, nodes=2, under=disk.enter(job.folder), flags=[*ON_DEMAND, "--checkpoint-dir", disk.folder / "saved"])

    with PoweredDisk(job.folder / "disk") as disk:
        start()
        job.wait_for_output("^step")
        for _ in range(3):
            checkpoint(job)
        for file in disk.view.glob("saved/version-3.*/*-0"):
            damage(file, file.stat().st_size // 2)
        checkpoint(job)
        disk.cut_power(job.pids())
        job.wait()

        job.launchers.clear()
        start()
        job.wait_for_output("resuming from checkpoint 4 ")
        finish(job, 2)
        assert not confirmed(job, "bad_copy")


@pytest.mark.parametrize("ends_at_once", [True, False], ids=["when the job fails", "after a pause"])
def test_a_flush_that_found_no_room_is_tried_again(job, ends_at_once):
    def start():
        job.start(program("stops_progressing"), "aborts", ranks=2, nodes=2, under=disk.enter(job.folder),
                  flags=[*ON_DEMAND, "--checkpoint-dir", disk.folder / "saved"])

    with PoweredDisk(job.folder / "disk", "-m 0") as disk:
        start()
        checkpoint(job)
        with open(disk.view / "ballast", "w") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk.view).free - (256 << 10))
        assert "did not reach the disk" in tocsin(job, "checkpoint").stderr
        (disk.view / "ballast").unlink()
        if not ends_at_once:
            job.wait_until(lambda: 2 in confirmed(job, "on_disk"), "the next try")
        (job.folder / "hang").touch()
        assert job.wait() == 3 and list(disk.view.glob("saved/version-2.*/committed"))


def test_a_rewind_on_a_disk_that_was_left_behind_gives_up_nothing_newer(job):
    def start():
        for node in range(3):
            job.start_node(node, flags=["--checkpoint-dir", f"saved.{node}"])

    job.plan(ORDINARY, "counts_aloud", ranks=3, nodes=3, flags=ON_DEMAND)
    start()
    for _ in range(2):
        job.wait_for_output("^step", count=len(job.records("step")) + 2)
        checkpoint(job)
    kill_nodes(job, 2)
    job.wait_until(lambda: confirmed(job, "restored"), "the restore")
    checkpoint(job, "--stop")
    assert job.wait() == 85
    said = subprocess.check_output([tool("tocsin"), "rewind", "saved.2"], cwd=job.folder, text=True)

    job.launchers.clear()
    start()
    job.wait_for_output("resuming from checkpoint 3 ")
    finish(job, 3)
    assert "from checkpoint 1, in place of 2" in said and "if other hosts have a newer one" in said


@pytest.mark.parametrize("folder, tidying", [(".", "find . -type f ! -name '[ab]' ! -name 'e*' ! -name 'out.*' -delete"), ("saved", "find saved -empty -delete")],
                         ids=["works in the folder", "has it below"])
def test_a_job_that_tidies_up_does_not_remove_its_checkpoints(job, folder, tidying):
    def start():
        return job.start(STEPS, "@a", f"0:{tidying}", "@b", ranks=2, nodes=2, flags=[*ON_DEMAND, "--checkpoint-dir", folder])

    save_at(start(), "a")
    go_on(job, "a", to="b")
    kill_all(job)
    job.launchers.clear()
    (job.folder / "b").touch()
    assert start().wait() == 0 and "resuming from checkpoint 1 " in job.stderr
