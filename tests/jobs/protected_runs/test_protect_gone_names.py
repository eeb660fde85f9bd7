"""What a restore does about a name that has gone, if the job had only seen it or was just changing it."""

import pytest
from protecting import needs_images
from test_protect_gone_inputs import DAYS, REMOVAL, after_fault, kept_results, reach_b, shell
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, kill_all, next_run, save_at  # noqa: F401

pytestmark = needs_images


@pytest.mark.parametrize("look", ["echo out/day?", "test -e out/day1 && echo two days || echo one day"], ids=["listed", "examined"])
def test_the_result_is_that_of_a_run_that_has_paused_at_its_checkpoint(new_job, look):
    """See journal/limits.md."""
    def start():
        return new_job().start(STEPS, DAYS, "@a", f"1:({look}) > month", "@b", ranks=2, nodes=2, flags=ON_DEMAND)

    save_at(paused := start(), "a")
    shell(paused, "rm out/day1; touch a b")
    assert paused.wait() == 0

    restored = reach_b(start())
    earlier = (restored.folder / "month").read_text()
    shell(restored, "rm out/day1")
    after_fault(restored, "rollback", None)
    assert (restored.folder / "month").read_text() == (paused.folder / "month").read_text() != earlier


def test_a_resume_misses_a_file_that_the_last_call_has_renamed(next_run):
    def run():
        return next_run().start(STEPS, DAYS, "@a", "1:cat out/day? > month; mv out/day1 done || true", "@b", ranks=2, nodes=2, flags=ON_DISK)

    job = reach_b(run())
    kill_all(job)
    shell(job, "rm done; touch b")
    job = run()
    assert job.wait() == 0 and f"{REMOVAL} {job.folder}/out/day1" in job.stderr and kept_results(job) == ["1\n2\n"]
