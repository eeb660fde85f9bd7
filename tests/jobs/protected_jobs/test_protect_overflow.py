"""Full nodes keep what they can of a checkpoint in memory, and only the rest in the shared folder."""

import json
import os
import resource

import pytest
from harness import program
from protecting import finish, kill_nodes, kill_rank, needs_images, pid_of, tocsin
from recovering import confirmed
from storing import ON_DEMAND, begin_checkpoint, checkpoint, damage, matching, thread_held, tiers

pytestmark = needs_images

MEBIBYTE = 1 << 20
FIELD = 4 * MEBIBYTE
RANKS = 8
NODES = 6


class Model:
    """Runs `rests_and_changes`, with two ranks on each of four nodes. By default a node has room for three of its four shards."""

    def __init__(self, job, memory="110M", flags=(*ON_DEMAND, "--checkpoint-dir", "saved")):
        self.job, self.stage = job, 0
        self.flags = ["--spare-nodes", 2, "--checkpoint-memory", memory, "--checkpoint-spill", "none", *flags]
        self.start()

    def start(self):
        self.job.launchers.clear()
        self.job.start(program("rests_and_changes"), self.job.folder, ranks=RANKS, nodes=NODES, flags=self.flags)

    def step(self, kinds="r"):
        draft = self.job.folder / "draft"
        draft.write_text(kinds)
        draft.rename(self.job.folder / f"stage.{self.stage}")
        self.job.wait_for_output(f"^holding stage={self.stage}$")
        self.stage += 1

    def save(self, kinds="r", *flags):
        self.step(kinds)
        count = len(confirmed(self.job, "saved"))
        checkpoint(self.job, *flags)
        version = self.job.wait_until(lambda: confirmed(self.job, "saved")[count:], "the checkpoint's event")[-1]
        self.job.wait_until(lambda: version in confirmed(self.job, "on_disk"), "the flush's event")
        return version

    def settle(self):
        """Returns the first version that has kept the still segments of an earlier one."""
        return [self.save(kinds) for kinds in ["rrrrrr", "r", "r", "r"]][-1]

    def overflow(self, version):
        """How many fields' worth node 0 has in the folder, and how many of those it has written for this version."""
        events = [event for event in self.job.events("checkpoint")
                  if (event["state"], event["version"], event["node"]) == ("overflowed", version, 0)]
        return tuple(sum(event[name] for event in events) // FIELD for name in ("bytes", "written_bytes"))

    def files(self, version, pattern="*[0-9]"):
        return sorted(matching(self.job.folder, f"saved/.tocsin-images/version-{version}.*/{pattern}"))


def has_troubles(job):
    return any(confirmed(job, state) for state in ("failed", "rerouted", "bad_copy"))


def test_one_copy_in_memory_comes_before_the_folder(job):
    model = Model(job, "140M")
    assert model.save("rrrrrr") == 1
    assert tiers(job) == ["one_copy"] and not model.files(1)
    assert kill_nodes(job, 0, 3)["version"] == 1
    finish(job, RANKS)


def test_a_still_segment_overflows_first_and_is_written_once(job):
    model = Model(job)
    version = model.settle()
    assert [model.overflow(each) for each in range(1, version + 1)] == [(6, 6), (6, 6), (5, 5), (5, 0)]
    shown = json.loads(tocsin(job, "status", "--json").stdout)["checkpoint"]["bytes"]
    assert shown["folder"] == sum(file.stat().st_size for file in model.files(version)) and shown["memory"] > shown["folder"]
    assert kill_rank(job, 1)["version"] == version
    assert model.overflow(model.save()) == (5, 0)
    assert not has_troubles(job)
    kill_nodes(job, 1, 2)
    model.save()
    finish(job, RANKS)


@pytest.mark.parametrize("spoil", [os.unlink, lambda file: damage(file, FIELD)], ids=["missing", "changed"])
def test_a_version_on_disk_does_not_need_the_file_that_others_share(job, spoil):
    model = Model(job)
    model.settle()
    version = model.save("r", "--stop")
    assert job.wait() == 85
    assert {file.stat().st_nlink for file in model.files("*", "*.copy")} == {1}
    for file in model.files(version):
        spoil(file)
    model.start()
    job.wait_for_output(f"resuming from checkpoint {version}")
    assert model.overflow(model.save()) == (5, 5)
    kill_rank(job, 0)
    finish(job, RANKS)


def test_a_damaged_segment_keeps_its_version_off_the_disk_and_is_written_anew(job):
    model = Model(job)
    version = model.settle()
    damage(model.files(version)[0], FIELD)
    model.step()
    assert "is damaged" in tocsin(job, "checkpoint").stderr
    assert max(confirmed(job, "on_disk")) == version
    newest = model.save()
    assert kill_rank(job, 0)["version"] == newest
    finish(job, RANKS)


def test_a_rollback_does_not_wait_for_a_flush(job):
    model = Model(job)
    version = model.settle()
    with thread_held(job.agent_pid(0), "checkpoint-disk"):
        begin_checkpoint(job)
        job.wait_until(lambda: version + 1 in confirmed(job, "saved"), "the checkpoint")
        kill_rank(job, 0)
        job.wait_until(lambda: version + 1 in confirmed(job, "restored"), "the restore")
    finish(job, RANKS)


def test_the_ranks_run_on_while_a_flush_keeps_the_memory_of_their_next_checkpoint(job):
    model = Model(job, "140M")
    model.save("rrrrrr")
    with thread_held(job.agent_pid(0), "checkpoint-disk"):
        model.step("rrrrrr")
        begin_checkpoint(job)
        job.wait_until(lambda: 2 in confirmed(job, "saved"), "the checkpoint")
        model.step("rrrrrr")
        command = begin_checkpoint(job)
        job.wait_for_output(r"has waited \d\d s for the disk")
        model.step("rrrrrr")
        assert max(confirmed(job)) == 2
    assert job.wait_for_exit(command) == 0
    finish(job, RANKS)
    assert confirmed(job, "on_disk") == [1, 2, 3] and not has_troubles(job)


def test_a_flush_gives_way_to_the_checkpoint_of_a_stop(job):
    model = Model(job, "140M")
    model.save("rrrrrr")
    with thread_held(job.agent_pid(0), "checkpoint-disk"):
        model.step("rrrrrr")
        begin_checkpoint(job)
        job.wait_until(lambda: 2 in confirmed(job, "saved"), "the checkpoint")
        model.step("rrrrrr")
        job.launchers[0].terminate()
        job.wait_until(lambda: 3 in confirmed(job), "the last checkpoint")
    assert job.wait() == 85
    assert confirmed(job, "on_disk") == [1, 3] and not has_troubles(job)


@pytest.mark.parametrize("flags", [[], ["--checkpoint-dir", "saved"]], ids=["no folder", "a folder"])
def test_memory_is_planned_by_what_it_packs_to_from_the_first_checkpoint_on(job, flags):
    model = Model(job, "110M", [*ON_DEMAND, *flags])
    for kinds in "r" + "z" * 15, "r" + "z" * 31:
        model.step(kinds)
        checkpoint(job)
        kill_rank(job, 0)
    checkpoint(job)
    finish(job, RANKS)
    assert confirmed(job) == [1, 2, 3] and tiers(job) == ["memory"]


def test_a_host_that_cannot_lend_memory_uses_the_folder(job):
    model = Model(job, "140M")
    model.step("rrrrrr")
    rank = pid_of(job, 0)
    limits = resource.prlimit(rank, resource.RLIMIT_NPROC)
    resource.prlimit(rank, resource.RLIMIT_NPROC, (1, limits[1]))
    checkpoint(job)
    assert tiers(job) == ["folder"] and not job.events("rollback")
    resource.prlimit(rank, resource.RLIMIT_NPROC, limits)
    checkpoint(job)
    kill_nodes(job, 0)
    finish(job, RANKS)
