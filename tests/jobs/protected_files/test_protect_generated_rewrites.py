"""Ranks write at random places of their own files and of a shared one. Few of those writes stop, and all are undone and proved."""

import contextlib
import operator
import os
import random
import re

import pytest
from harness import program
from harness.shared_folder import Mount
from protecting import kill_rank, needs_images, tocsin

pytestmark = needs_images

REWRITES = program("random_rewrites")
NEVER = ["--protect", "--checkpoint-every", "1h"]
ROUNDS = 9
RANKS = 3


class Run:
    """The program checks its files itself. Its bytes are never the same again, so any that lack a proof stay kept."""

    def __init__(self, job, disk):
        self.job, self.disk = job, disk
        self.round = self.saved_round = 0
        self.edits = {}  # Each with the name of its file.
        job.wait_for_output("^before 0$")
        self.save()

    def advance(self):
        count = len(re.findall("^before", self.job.stdout, re.MULTILINE))
        (self.job.folder / "gates" / str(self.round)).touch()
        self.job.wait_for_output("^before", count=count + 1)
        (self.job.folder / "gates" / str(self.round)).unlink()
        self.round += 1

    def save(self):
        assert tocsin(self.job, "checkpoint").returncode == 0
        self.saved_round = self.round
        self.saved_files = {path.name: path.read_bytes() for path in self.disk.glob("own.*")}

    def roll_back(self, rank):
        kill_rank(self.job, rank)
        self.round = self.saved_round

    def edit(self, name, dice):
        """Of bytes that the job has written since the checkpoint, and will write again. It is repeated until it has a tick of its own."""
        path = self.disk / name
        text = f"edit {len(self.edits)}".encode()
        self.edits[text] = name
        now, saved = path.read_bytes(), self.saved_files[name].ljust(1 << 24, b"\0")
        places = [at for at in range(0, len(now) - 16, 16) if all(map(operator.ne, now[at:at + 16], saved[at:at + 16]))]
        offset = dice.choice([places[0], dice.choice(places)])
        changed = path.stat().st_ctime_ns
        with open(path, "r+b", buffering=0) as file:
            while os.pwrite(file.fileno(), text, offset) and path.stat().st_ctime_ns == changed:
                pass


def check(job, tmp_path, seed):
    dice = random.Random(seed)
    place = ["local", "local", "two nodes", "served"][seed % 4]
    access = ["rw", "w"][seed // 4 % 2]
    (disk := tmp_path / "disk").mkdir()
    (mounted := tmp_path / "mounted").mkdir()
    (gates := job.folder / "gates").mkdir()
    (disk / "own.0").write_bytes(dice.randbytes(dice.choice([1000, 300_000])))
    flags = [*NEVER, "--protect-ignore", gates, "--wdir", mounted if place == "served" else disk,
             *dice.choice([[], ["--checkpoint-dir", job.folder / "saved"]])]
    with Mount(disk, mounted) if place == "served" else contextlib.nullcontext() as mount:
        job.start(REWRITES, seed, access, ROUNDS, gates, ranks=RANKS, nodes=1 + (place == "two nodes"), flags=flags,
                  under=mount.enter(job.folder) if mount else [])
        run = Run(job, disk)
        rollbacks_left = 4
        while run.round < ROUNDS:
            is_edited = seed % 3 == 0 and run.round % 3 == 2 and rollbacks_left > 0 and place != "served"
            if is_edited:
                run.edit(f"own.{dice.randrange(RANKS)}", dice)
            run.advance()
            if is_edited or (rollbacks_left > 0 and dice.random() < 0.3):
                run.roll_back(dice.randrange(RANKS))
                rollbacks_left -= 1
            elif run.round % 3 != 2 and dice.random() < 0.5:
                run.save()
        (gates / str(ROUNDS)).touch()
        assert job.wait() == 0
    kept = {path: path.read_bytes() for folder in (disk, job.folder) for path in folder.glob("tocsin-kept-*/*") if path.name != "README"}
    assert [edit for edit in run.edits if not any(edit in each for each in kept.values())] == []
    assert {path.stem for path in kept} == set(run.edits.values())
    assert sum(len(each) - each.count(0) for each in kept.values()) <= 2 * 4096 * len(run.edits)


@pytest.mark.parametrize("seed", range(12))
def test_rewrites_are_undone_and_only_edits_are_kept(job, tmp_path, seed):
    check(job, tmp_path, seed)


@pytest.mark.search
@pytest.mark.parametrize("seed", range(12, 200))
def test_so_it_is_in_many_more_cases(job, tmp_path, seed):
    check(job, tmp_path, seed)


@pytest.mark.parametrize("rounds", [6, 24])
@pytest.mark.parametrize("access, kind", [("rw", "own"), ("w", "part")], ids=["headers", "parts of a shared file"])
def test_few_of_them_stop(job, access, kind, rounds):
    job.start(REWRITES, 1, access, rounds, ranks=RANKS, flags=NEVER)
    assert job.wait() == 0
    for record in job.records("done"):  # The first 32 writes stop twice.
        assert int(record[f"{kind}_waits"]) < 100 + int(record[f"{kind}_writes"]) / 5
