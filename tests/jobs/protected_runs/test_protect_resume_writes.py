"""Neither a resume nor a flush writes again what the disk has already."""

import re

import pytest
from harness.power import PoweredDisk
from protecting import ORDINARY, finish, needs_images, tocsin

pytestmark = needs_images


@pytest.mark.parametrize("loses_a_part", [False, True])
def test_a_resume_leaves_a_whole_checkpoint_as_it_is(job, loses_a_part):
    def start():
        job.start(ORDINARY, "counts_aloud", ranks=3, nodes=3,
                  flags=["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved"])

    def parts():
        return sorted(job.folder.glob("saved/version-*/part-*"))

    start()
    job.wait_for_output("^step")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85
    before = parts()
    if loses_a_part:
        before[1].unlink()

    job.launchers.clear()
    (job.folder / "events.jsonl").unlink()
    start()
    job.wait_until(lambda: any(event["state"] == "on_disk" for event in job.events("checkpoint")), "a confirmation")
    assert len(set(parts()) - set(before)) == (3 if loses_a_part else 0)
    finish(job, 3)


def test_a_flush_of_only_the_changes_outlasts_a_power_cut(job):
    def start():
        job.start(ORDINARY, "holds_much", ranks=2, nodes=2, under=disk.enter(job.folder),
                  flags=["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", disk.folder / "saved"])

    def flushes_deltas():
        """A whole part has over 32 MiB. An image's blocks may still shift while its rank touches new pages."""
        label = re.search(r"(\d+) is on disk", tocsin(job, "checkpoint").stdout)[1]
        return max(part.stat().st_size for part in disk.view.glob(f"saved/version-{label}.*/part-*")) < 16 << 20 and label

    with PoweredDisk(job.folder / "disk") as disk:
        start()
        job.wait_for_output("^step")
        label = job.wait_until(flushes_deltas, "a flush of deltas")
        disk.cut_power(job.pids())
        job.wait()

        job.launchers.clear()
        start()
        job.wait_for_output(f"resuming from checkpoint {label} ")
        finish(job, 2)
        assert not any(event["state"] == "bad_copy" for event in job.events("checkpoint"))
