"""Checkpoints that are large enough for parity across nodes, and nodes that lack room for them (promise 12)."""

import os
import re
import resource
import shutil
import subprocess

import pytest
from harness import SANITIZED, processes, program
from recovering import checkpoints, confirmed, finish, restored, wait_until_running_without

ERR_LOST, ERR_SYSTEM = -3, -6
# 36 blocks of 0, 1 and 2 MB: with six nodes of two ranks, 6 MB a node on average.
LARGE = {"blocks": 36, "words": 125_000}
STATE = 36_000_000


def buffers_of(agent):
    """The bytes in the agent's files in memory. A file may be closed meanwhile."""
    total = 0
    for entry in os.scandir(f"/proc/{agent}/fd"):
        try:
            total += os.stat(entry).st_size if "memfd:tocsin-checkpoint" in os.readlink(entry) else 0
        except FileNotFoundError:
            pass
    return total


@pytest.mark.parametrize("policy, spares, size", [("repair", 2, 12), ("shrink", 0, 8)])
def test_two_nodes_of_a_group_are_lost_at_once(job, policy, spares, size):
    job.start(*checkpoints(policy=policy, last=10, **LARGE), ranks=12, nodes=6 + spares, flags=["--spare-nodes", spares])
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    assert sum(buffers_of(job.agent_pid(node)) for node in range(6 + spares)) < 2 * STATE
    job.freeze_nodes(0, 1)
    job.kill_nodes(0, 1)
    assert wait_until_running_without(job, 0, 1)[0]["version"] == 10
    job.wait_until(lambda: confirmed(job, "copied_afresh"), "new parity")
    finish(job, size)
    assert job.status == 0


def test_three_nodes_of_a_group_are_too_many(job):
    job.start(*checkpoints(last=10, **LARGE), ranks=16, nodes=8)
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    job.freeze_nodes(1, 2, 4)
    job.kill_nodes(1, 2, 4)
    assert job.wait() == 3
    assert {record["result"] for record in job.records("done")} == {ERR_LOST}
    assert "checkpoint 10 is lost" in job.stderr and "broken at" not in job.stderr


def test_a_version_is_written_about_once_and_outlives_two_disks(run, tmp_path):
    options = {"folder": tmp_path / "disk%", **LARGE}
    assert run(*checkpoints(steps=10, **options), ranks=12, nodes=12).status == 0
    parts = list(tmp_path.glob("disk*/*/part-*"))
    assert len(parts) == 12 and sum(part.stat().st_size for part in parts) < 1.6 * STATE
    for node in (1, 2):
        shutil.rmtree(tmp_path / f"disk{node}")
    resumed = run(*checkpoints(steps=0, **options), ranks=15, nodes=12)
    assert resumed.status == 0 and {record["version"] for record in resumed.records("restored")} == {10}


def test_what_exceeds_the_memory_limit_goes_to_disk(job, tmp_path):
    job.start(*checkpoints(last=20, **LARGE), ranks=12, nodes=6,
              flags=["--checkpoint-memory", "5M", "--checkpoint-spill", tmp_path])
    job.wait_until(lambda: 20 in confirmed(job), "two checkpoints")
    assert max(buffers_of(job.agent_pid(node)) for node in range(6)) <= 5 << 20
    job.kill_nodes(2)
    assert wait_until_running_without(job, 2)[0]["version"] == 20
    finish(job, 12)


def test_with_no_disk_either_the_first_checkpoint_says_what_is_needed(run):
    job = run(*checkpoints(**LARGE), ranks=12, nodes=6, flags=["--checkpoint-memory", "5M", "--checkpoint-spill", "none"])
    assert job.status == 3 and {record["result"] for record in job.records("done")} == {ERR_SYSTEM}
    assert re.search("checkpoint 10 cannot be saved.* has no room for . MiB more.*--checkpoint-memory is 5 MiB.*"
                     "Give --checkpoint-spill a folder", job.stderr)


@pytest.mark.skipif(SANITIZED, reason="a sanitizer needs terabytes of address space")
def test_under_a_limit_of_address_space_the_last_good_version_stays(job, run, tmp_path):
    options = {"folder": tmp_path / "saved", "blocks": 2, "words": 10_000_000}
    job.start(*checkpoints(hold=12, wait=2, **options), ranks=2)
    job.wait_until(lambda: confirmed(job, "on_disk"), "the checkpoint")
    agent = job.agent_pid(0)
    limit = int(processes.read(agent, "statm").split()[0]) * resource.getpagesize() + (40 << 20)
    resource.prlimit(agent, resource.RLIMIT_AS, (limit, limit))
    (job.folder / "go").touch()
    assert job.wait() == 3
    assert re.search("checkpoint 20 cannot be saved, and the last good one stays: .*ulimit -v", job.stderr)
    assert {record["version"] for record in run(*checkpoints(steps=0, **options)).records("restored")} == {10}


def test_buffers_move_to_disk_when_the_cgroup_fills_up(job, tmp_path):
    """The job sees a folder of ours in place of the cgroup files, of both versions."""
    (tmp_path / "cgroup" / "memory").mkdir(parents=True)

    def use(share):
        limit = 1 << 30
        for name, value in {"memory.max": limit, "memory/memory.limit_in_bytes": limit, "memory.current": share * limit,
                            "memory/memory.usage_in_bytes": share * limit}.items():
            (tmp_path / "next").write_text(str(int(value)))
            (tmp_path / "next").rename(tmp_path / "cgroup" / name)

    under = ["unshare", "--mount", "sh", "-c", f'mount --bind {tmp_path}/cgroup /sys/fs/cgroup && exec "$@"', "sh"]
    if subprocess.run([*under, "true"], capture_output=True).returncode != 0:
        pytest.skip("a mount namespace needs root")
    use(0.5)
    job.start(*checkpoints(last=10, **LARGE), ranks=6, nodes=3, under=under,
              flags=["--checkpoint-memory", "1G", "--checkpoint-spill", tmp_path])
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    agents = [job.agent_pid(node) for node in range(3)]
    assert sum(map(buffers_of, agents)) >= 3 * STATE
    use(0.95)
    job.wait_until(lambda: max(map(buffers_of, agents)) <= 16 << 20, "the memory to be given back")
    job.kill_nodes(1)
    assert wait_until_running_without(job, 1)[0]["version"] == 10
    finish(job, 6)


@pytest.mark.parametrize("blocks, words", [(768, 8_000), (48_000, 128)])
def test_after_a_shrink_no_node_needs_room_for_the_whole_state(job, blocks, words):
    """Blocks are dealt in turn, so each survivor needs some of every shard. The state is 49 MB, or 4 MB a node."""
    job.start(*checkpoints(policy="shrink", last=10, blocks=blocks, words=words), ranks=24, nodes=12,
              flags=["--checkpoint-memory", "32M", "--checkpoint-spill", "none"])
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    job.kill_rank(23)
    assert job.wait_until(lambda: restored(job, 1), "a restore")[0]["version"] == 10
    finish(job, 23)
    assert job.status == 0


@pytest.mark.parametrize("memory, result", [("64M", 0), ("9M", -6)], ids=["room", "no room"])
def test_a_wait_after_a_loss_ends_whether_or_not_the_lost_shard_can_be_rebuilt(job, memory, result):
    job.start(program("waits_after_restore"), ranks=6, nodes=6, flags=["--checkpoint-memory", memory, "--checkpoint-spill", "none"])
    job.wait_for_output("^waited result=0", count=6)
    job.kill_nodes(3)
    job.wait()
    assert result in [record["result"] for record in job.records("waited")[6:]]
