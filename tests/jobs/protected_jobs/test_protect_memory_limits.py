"""The store leaves a protected program the memory that it could have had unprotected.

Each job is shown a /proc/meminfo that the test writes. Nothing is really limited."""

import contextlib
import os
from pathlib import Path

import pytest
from harness import HAS_ROOT
from protecting import ORDINARY, Gate, finish, kill_rank, needs_images, tocsin
from storing import WITH_SHOWN_MEMORY, show_spare

pytestmark = [needs_images, pytest.mark.skipif(not HAS_ROOT, reason="a bind mount needs root")]

MEBIBYTE = 1 << 20


def start(job, *flags, wrapper=()):
    """Four ranks of 16 MiB on one node."""
    job.start(*wrapper, ORDINARY, "holds_much", ranks=4,
              flags=["--protect", "--checkpoint-every", "1h", "--checkpoint-spill", job.folder, *flags],
              under=WITH_SHOWN_MEMORY)
    job.wait_for_output("^step")
    assert tocsin(job, "checkpoint").returncode == 0


def mebibytes_in_memory(job):
    """What the agent has in files that the kernel cannot take back."""
    sizes = {}
    for link in Path(f"/proc/{job.events('agent_start')[0]['pid']}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(link).startswith("/memfd:"):
                status = link.stat()
                sizes[status.st_ino] = status.st_blocks * 512
    return sum(sizes.values()) // MEBIBYTE


def test_the_store_keeps_in_memory_only_an_eighth_of_what_the_ranks_could_grow_into(job):
    show_spare(job, 200)
    start(job)
    assert tocsin(job, "checkpoint").returncode == 0
    assert mebibytes_in_memory(job) < 32
    assert kill_rank(job, 0)["version"] == 2
    finish(job, 4)


def test_the_store_makes_room_before_the_ranks_come_back(job, tmp_path):
    """What is spare at the rollback would be enough, if the ranks were still there."""
    gate = Gate(tmp_path / "gate")
    show_spare(job, 40)
    start(job, "--checkpoint-memory", "1G", wrapper=gate.wrapper)
    assert mebibytes_in_memory(job) >= 64
    with gate.closed():
        kill_rank(job, 0)
        job.wait_until(lambda: mebibytes_in_memory(job) < 32, "the store to move its buffers to disk")
    finish(job, 4)
