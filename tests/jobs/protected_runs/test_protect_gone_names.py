"""A restore that misses a name which the job had only seen gives what a slower run without faults gives (journal/limits.md)."""

import pytest
from protecting import needs_images
from test_protect_gone_inputs import DAYS, after_fault, reach_b, shell
from test_protect_resuming import ON_DEMAND, STEPS, save_at

pytestmark = needs_images


@pytest.mark.parametrize("look", ["echo out/day?", "test -e out/day1 && echo two days || echo one day"], ids=["listed", "examined"])
def test_the_result_is_that_of_a_run_that_has_paused_at_its_checkpoint(new_job, look):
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
