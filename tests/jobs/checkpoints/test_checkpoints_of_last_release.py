"""What tocsin/recovery.h stored under each earlier release is restored by this one (promise 23)."""

import pytest
from harness import SANITIZED
from protected_runs.test_protect_upgrades import for_each_release, needs_release
from recovering import checkpoints


@needs_release
@for_each_release
@pytest.mark.skipif(SANITIZED, reason="the program runs on the release's library too, which has no sanitizer")
@pytest.mark.parametrize("folder, lost, ranks", [("saved", None, 8), ("saved", "saved/version-*/part-1", 8), ("disk%", None, 8), ("saved", None, 5)],
                         ids=["shared folder", "from parity", "own disks", "fewer ranks"])
def test_every_block_is_restored(job, run, tmp_path, release, folder, lost, ranks):
    """The program checks each word of each block against its step."""
    saver = job.launch(release / "bin/mpiexec", "-n", 8, "--local-nodes", 4, *checkpoints(folder=tmp_path / folder, steps=30, wait=2))
    assert job.wait_for_exit(saver) == 0
    parts = list(tmp_path.glob(lost)) if lost else []
    assert bool(parts) == bool(lost)
    for part in parts:
        part.unlink()
    later = run(*checkpoints(folder=tmp_path / folder, steps=50, wait=2), ranks=ranks, nodes=4)
    assert later.status == 0 and "broken at" not in later.stderr
    assert [record["version"] for record in later.records("restored")] == [30] * ranks
