"""From other hosts, a suspended job and one that has lost power leave the same locks. Only their ports differ."""

import uuid

import pytest
from harness import HAS_ROOT
from recovering import checkpoints, finish, wait_for_checkpoint


def start_on_other_kernels(job, *command):
    job.plan(*command, ranks=2, nodes=2)
    for node in range(2):
        (job.folder / f"boot.{node}").write_text(f"{uuid.uuid4()}\n")
        script = f'mount --bind boot.{node} /proc/sys/kernel/random/boot_id && exec "$@"'
        job.start_node(node, prefix=["unshare", "--mount", "sh", "-c", script, "sh"])
    return job


@pytest.mark.skipif(not HAS_ROOT, reason="a bind mount needs root")
def test_a_suspended_job_keeps_its_folder_from_one_on_other_hosts(job, new_job, tmp_path):
    start_on_other_kernels(job, *checkpoints(folder=tmp_path / "saved", wait=2))
    wait_for_checkpoint(job, "on_disk")
    job.freeze_nodes(0, 1)
    second = start_on_other_kernels(new_job(), *checkpoints(folder=tmp_path / "saved", steps=10))
    assert second.wait() != 0 and "held by a job that is running" in second.stderr
    job.thaw_nodes(0, 1)
    finish(job, 2)
    assert job.status == 0
