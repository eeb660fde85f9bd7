"""Seeded families of processes get the same results without protection, with checkpoints, and through restores.

generated_family.py makes the calls.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from gating import ON_DEMAND, checkpoint_at, open_gate
from harness import BUILD
from protected_processes.generated_family import ROUNDS
from protected_processes.test_protect_ids import host
from protecting import kill_rank, needs_images

pytestmark = needs_images

FIRST_SEED = int(os.environ.get("TOCSIN_PROCESS_SEED", 1))
SEED_COUNT = int(os.environ.get("TOCSIN_PROCESS_SEEDS", 6))
RANKS = 2
FAMILY = [sys.executable, "-BS", Path(__file__).with_name("generated_family.py"), BUILD / "lib/libmpi.so.12"]


def another_host(first_pid):
    """It has been up for a day longer, and gives out pids from that one on. Only root can make it."""
    words = ["unshare", "--time", "--monotonic=86400", "--boottime=86400", *host(first_pid)]
    return words if subprocess.run([*words, "true"], capture_output=True).returncode == 0 else []


def start(job, seed, flags=(), under=()):
    (job.folder / "gates").mkdir(exist_ok=True)
    job.start(*FAMILY, seed, ranks=RANKS, nodes=1 + seed % 2, flags=flags, under=under)


def with_checkpoints(job, seed):
    """Some fall between the gates, and some fail."""
    start(job, seed, ["--protect", "--checkpoint-every", "100ms"])
    for gate in range(1, ROUNDS + 1):
        checkpoint_at(job, gate)
        open_gate(job, gate)


def with_restores(job, seed):
    """A round is done twice, and the restored family is then saved and resumed elsewhere."""
    flags = [*ON_DEMAND, "--checkpoint-dir", "saved", "--protect-ignore", "gates"]
    start(job, seed, flags)
    open_gate(job, 1)
    checkpoint_at(job, 2)
    open_gate(job, 2)
    job.wait_for_output("^at gate 3")
    assert kill_rank(job, seed // 2 % RANKS)["version"] > 0
    open_gate(job, 3)
    checkpoint_at(job, 4, "--stop")
    assert job.wait() == 85
    job.launchers.clear()
    start(job, seed, flags, under=another_host(max(job.events("start")[0]["pid"] - seed % 64, 2)))
    job.wait_for_output("resuming from checkpoint")


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_a_family_notices_neither_checkpoints_nor_restores(new_job, seed):
    def transcript_of(course):
        course(job := new_job(), seed)
        for gate in range(1, ROUNDS + 1):
            open_gate(job, gate)
        assert job.wait() == 0
        return [f"rank {rank}: {line}" for rank in range(RANKS) for line in (job.folder / f"transcript.{rank}").read_text().split("\n")]

    expected = transcript_of(start)
    assert not any("clocks" in line or "False" in line for line in expected)
    for course in with_checkpoints, with_restores:
        for line, wanted in zip(transcript_of(course), expected, strict=True):
            if line != wanted:
                pytest.fail(f"{course.__name__}: {line}\n  unprotected: {wanted}")
