"""Images are packed, and their blocks that stay the same are kept once, in still segments."""

import random

import pytest
from harness import HAS_ROOT, processes, program
from protecting import finish, kill_nodes, kill_rank, needs_images
from storing import ON_DEMAND, checkpoint, damage, tiers

pytestmark = needs_images

FIELD = 4 << 20
RANKS = 4
ONE_COPY = ["--checkpoint-memory", "90M", "--checkpoint-spill", "none"]


class Model:
    """Runs `rests_and_changes`, with one rank on each node but the spares."""

    def __init__(self, job, flags=(), nodes=RANKS + 2, wrapper=()):
        self.job, self.stage = job, 0
        self.start = lambda: job.start(*wrapper, program("rests_and_changes"), job.folder, ranks=RANKS, nodes=nodes,
                                       flags=[*ON_DEMAND, "--spare-nodes", nodes - RANKS, *flags])
        self.start()

    def saves(self):
        return [event for event in self.job.events("checkpoint") if event["state"] == "saved"]

    def save(self, kinds):
        """Returns how many fields' worth a rank's checkpoint has in all, and in its still segment."""
        draft = self.job.folder / "draft"
        draft.write_text(kinds)
        draft.rename(self.job.folder / f"stage.{self.stage}")
        self.job.wait_for_output(f"^holding stage={self.stage}$")
        self.stage += 1
        count = len(self.saves())
        checkpoint(self.job)
        saved = self.job.wait_until(lambda: self.saves()[count:], "the checkpoint's event")[-1]
        return round(saved["node_bytes"] / FIELD), round(saved["node_still_bytes"] / FIELD)


def test_zeros_take_no_room_and_smooth_numbers_little(job):
    model = Model(job)
    assert model.save("rr") == (2, 0)
    assert model.save("rrzzzzzzzz") == (2, 0)
    assert model.save("rrssssssss")[0] <= 2 + 8 / 2
    assert model.saves()[-1]["node_memory_bytes"] > 10 * FIELD
    kill_rank(job, 1)
    finish(job, RANKS)


@pytest.mark.parametrize("flags, wrapper", [([], []), (ONE_COPY, []), ([], ["sh", "-c", '"$@"; exit $?', "sh"]),
                                            ([], ["prlimit", f"--as={8 << 30}"])],
                         ids=["two copies", "one copy", "behind a script", "with a limit on the address space"])
def test_a_still_segment_lasts_through_kills_and_a_lost_node(job, flags, wrapper):
    model = Model(job, flags, wrapper=wrapper)
    assert [model.save(kinds) for kinds in ["rrrrrrrr", "rr", "rr", "rr"]] == [(8, 0), (8, 0), (8, 6), (8, 6)]
    assert ("one_copy" in tiers(job)) == bool(flags)
    kill_rank(job, 0)
    assert model.save("rr..r") == (8, 5)
    kill_nodes(job, 1)
    assert model.save("rr.-") == (7, 4)
    kill_rank(job, 1)
    finish(job, RANKS)


def test_a_still_segment_is_renewed_once_much_of_it_has_changed(job):
    model = Model(job)
    assert [model.save(kinds)[1] for kinds in ["rrrrrrrr", "rrrr", "rrrr"]] == [0, 0, 4]
    stills = [model.save("....rrr")[1] for _ in range(9)]
    assert stills[0] == 1 and stills[-1] == 5 and set(stills) == {1, 5}
    kill_rank(job, 2)
    finish(job, RANKS)


def test_a_run_with_still_segments_resumes_and_goes_on_using_them(job):
    model = Model(job, ["--checkpoint-dir", "saved"])
    assert [model.save(kinds) for kinds in ["rrrrrr", "r", "r"]][-1] == (6, 5)
    checkpoint(job, "--stop")
    assert job.wait() == 85
    job.launchers.clear()
    model.start()
    assert model.save("r.r") == (6, 4)
    kill_rank(job, 0)
    finish(job, RANKS)


def test_pages_that_the_kernel_may_take_at_any_time_are_never_still(job):
    """It could take one between the rank's hash of a block and the store's reading of it."""
    model = Model(job, ONE_COPY)
    assert [model.save(kinds)[1] for kinds in ["rrrrrrrr", "rfffffff", "r", "r"]] == [0, 0, 0, 0]
    kill_rank(job, 0)
    finish(job, RANKS)


def test_memory_that_ceases_to_pack_is_saved_within_the_limit(job):
    model = Model(job, ONE_COPY)
    assert model.save("zzzzzzzz") == (0, 0)
    assert model.save("rrrrrrrr") == (8, 0)
    assert tiers(job)[-1] == "one_copy"
    kill_nodes(job, 2)
    finish(job, RANKS)


@pytest.mark.parametrize("quiet_count", [0, 1, 2, 7])
def test_an_image_that_outgrows_its_room_fits_the_next_time_whatever_is_resting(job, quiet_count):
    model = Model(job, ONE_COPY)
    model.save("rrrrzzzz")
    for _ in range(quiet_count):
        model.save("....zzzz")
    assert model.save("....rrrr")[0] == 8
    kill_rank(job, 0)
    finish(job, RANKS)


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("flags", [[], ONE_COPY], ids=["two copies", "one copy"])
def test_fields_that_rest_and_wake_at_random_come_back_right(job, flags, seed):
    draw = random.Random(seed)
    model = Model(job, flags)
    model.save("rsrsrsrs")
    for _ in range(12):
        model.save("".join(draw.choices(".rsz-", weights=[20, 2, 2, 1, 1], k=8)))
        if draw.random() < 0.4:
            kill_rank(job, draw.randrange(RANKS))
    assert any(event["node_still_bytes"] for event in model.saves())
    finish(job, RANKS)


@pytest.mark.skipif(not HAS_ROOT, reason="only root can write to a buffer")
def test_a_damaged_still_segment_is_made_again_and_does_not_pass_to_the_next_version(job):
    model = Model(job)
    assert [model.save(kinds) for kinds in ["rrrrrr", "r", "r", "r"]][-1] == (6, 5)
    for node in range(RANKS):  # Too many for the parity to mend.
        segments = [file for file, target in processes.open_files(job.agent_pid(node)).items()
                    if "memfd:" in target and round(file.stat().st_size / FIELD) == 5]
        assert segments
        for file in segments:
            damage(file, FIELD)
    assert model.save("r") == (6, 5)
    assert kill_rank(job, 0)["version"] == model.saves()[-1]["version"]
    finish(job, RANKS)
    assert not [event for event in job.events("checkpoint") if event["state"] == "bad_copy"]
