"""Whatever kinds of memory the ranks have, each try gives a checkpoint, and a restore gives back the same bytes, attributes and size.

A seed draws the nodes, the ranks' areas of memory, and how those change. The program checks every word and attribute.
For other seeds, set TOCSIN_MEMORY_SEED to the first and TOCSIN_MEMORY_SEEDS to their number.
"""

import ctypes
import os
import random
import re
from pathlib import Path

import pytest
from harness import processes, program
from protecting import kill_nodes, kill_rank, needs_images, pid_of
from recovering import confirmed
from storing import ON_DEMAND, begin_checkpoint, checkpoint, tiers

pytestmark = needs_images

FIRST_SEED = int(os.environ.get("TOCSIN_MEMORY_SEED", 0))
SEED_COUNT = int(os.environ.get("TOCSIN_MEMORY_SEEDS", 6))
KINDS = "prswWkfdh"  # See every_memory.cpp.
# A checkpoint leaves out the pages that MADV_FREE has given up only with MADV_PAGEOUT, and without swap.
SAVES_FREED_PAGES = ctypes.CDLL(None).madvise(None, 0, 21) != 0 or len(Path("/proc/swaps").read_text().splitlines()) > 1


class Run:
    def __init__(self, job, seed, kibibytes, kinds, nodes, ranks_per_node, flags, variables=None):
        """The last node is a spare."""
        self.job, self.ranks, self.step = job, (nodes - 1) * ranks_per_node, 0
        (job.folder / "gates").mkdir()
        job.plan(program("every_memory"), seed, kibibytes, kinds, ranks=self.ranks, nodes=nodes,
                 flags=[*ON_DEMAND, "--protect-ignore", "gates", "--spare-nodes", 1, "--checkpoint-spill", "none", *flags])
        for node in range(nodes):
            job.start_node(node, env=variables or {})
        job.wait_for_output("^at step=0$")

    def take_step(self):
        self.step += 1
        (self.job.folder / f"gates/step.{self.step}").touch()
        self.job.wait_for_output(f"^at step={self.step}$")

    def save_steps(self, count):
        for _ in range(count):
            self.take_step()
            checkpoint(self.job)
            # Each try has a number of its own.
            assert self.job.wait_until(lambda: [number for number in confirmed(self.job, "saved") if number >= self.step], "the log") == [self.step]

    def kibibytes(self, name):
        return [int(re.search(rf"{name}:\s*(\d+)", processes.read(pid_of(self.job, rank), "status"))[1]) for rank in range(self.ranks)]

    def go_back(self, fault, *arguments):
        restores = len(confirmed(self.job, "restored"))
        assert fault(self.job, *arguments)["version"] == self.step
        self.job.wait_until(lambda: len(confirmed(self.job, "restored")) > restores, "the restore")

    def lose_node(self, node):
        self.go_back(kill_nodes, node)
        del self.job.launchers[node]

    def finish(self):
        (self.job.folder / "gates/stop").touch()
        assert self.job.wait() == 0 and len(self.job.records("passed")) == self.ranks
        assert not confirmed(self.job, "bad_copy") and not confirmed(self.job, "failed")


@pytest.mark.cores(3)
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_each_try_gives_a_checkpoint_that_restores_the_same_memory(job, seed):
    draw = random.Random(seed)
    kinds = "".join(draw.sample(KINDS, 3)) + KINDS[seed % 3::3]
    nodes, ranks_per_node, mebibytes = draw.randint(4, 6), draw.randint(1, 3), 3
    size = mebibytes * (len(kinds) + 8 * kinds.count("f") * SAVES_FREED_PAGES)
    # A rank's worst case, with its worker's copies and the library's own memory.
    column = ranks_per_node * (size * (1 + kinds.count("k")) + 8)
    flags = [["--checkpoint-memory", f"{column * 4}M"], ["--checkpoint-memory", f"{column * 3}M"],
             ["--checkpoint-memory", f"{column}M", "--checkpoint-dir", "saved"]][seed // 2 % 3]
    print(kinds, nodes, ranks_per_node, flags)
    run = Run(job, seed, mebibytes << 10, kinds, nodes, ranks_per_node, flags)
    run.save_steps(4)
    held = run.kibibytes("RssAnon")
    run.go_back(kill_rank, draw.randrange(run.ranks))
    assert all(after < before + 2048 for before, after in zip(held, run.kibibytes("RssAnon")))
    # The peak also counts 32 MiB of each image that is mapped to be read, and a worker's is compared with its rank's.
    assert max(run.kibibytes("VmHWM")) < (size + 8 + 32 * (1 + ("k" in kinds))) << 10
    run.save_steps(2)
    run.lose_node(draw.randrange(nodes - 1))
    run.save_steps(2)
    run.finish()


@pytest.mark.cores(8)
@pytest.mark.parametrize("nodes, ranks_per_node, kibibytes, memory, steps", [
    pytest.param(7, 4, 3072, "118M", 3, id="small"),
    pytest.param(4, 128, 1024, "2400M", 20, id="128 ranks on each of three nodes", marks=pytest.mark.search),
    pytest.param(41, 1, 8192, "46M", 2, id="two parity groups", marks=pytest.mark.search)])
def test_one_copy_of_a_shared_window_and_of_work_arrays_that_vary(job, nodes, ranks_per_node, kibibytes, memory, steps):
    run = Run(job, 1, kibibytes, "PPWp", nodes, ranks_per_node, ["--checkpoint-memory", memory])
    run.save_steps(steps)
    assert "one_copy" in tiers(job)
    run.go_back(kill_rank, 1)
    run.save_steps(1)
    run.lose_node(1)
    run.finish()


@pytest.mark.cores(2)
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT // 3))
def test_areas_that_hold_several_huge_pages_come_back_the_same(job, seed):
    run = Run(job, seed, 12 << 10, "prsfdh" + "k" * (seed % 2), nodes=3, ranks_per_node=1, flags=[])
    for _ in range(3):
        run.save_steps(2)
        held = run.kibibytes("RssAnon")
        run.go_back(kill_rank, 0)
        assert SAVES_FREED_PAGES or all(after < before + 2048 for before, after in zip(held, run.kibibytes("RssAnon")))
    run.save_steps(1)
    run.finish()


# Known issue (stalls): After a rollback, pages under `MADV_FREE` count as growth, so a node with little room may refuse every checkpoint.
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the plan goes by resident memory, and only a save drops freed pages")
@pytest.mark.skipif(SAVES_FREED_PAGES, reason="this host saves freed pages")
@pytest.mark.cores(3)
def test_freed_pages_should_not_prevent_checkpoints_after_a_rollback(job):
    run = Run(job, 909, 3 << 10, "wfkpwf", nodes=4, ranks_per_node=1, flags=["--checkpoint-memory", "132M"])
    run.save_steps(4)
    run.go_back(kill_rank, 0)
    run.take_step()
    with begin_checkpoint(job) as command:
        job.wait_until(lambda: job.events("parking_failed") or command.poll() is not None, "the checkpoint or its refusal")
        command.kill()
    assert not job.events("parking_failed")
