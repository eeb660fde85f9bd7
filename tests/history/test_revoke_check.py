"""The check that every revoke has a cause, where a death is one."""

import pytest
from checker import Record
from checker.failures import no_false_revoke


@pytest.mark.parametrize("policy", ["default_revokes\nera 0 {} 2\n", "era 0 {} 2\nmpi_error_range 0\n"],
                         ids=["by default", "by a hint"])
@pytest.mark.parametrize("revoked_in, passes", [(0, False), (1, False), (2, True)])
def test_a_death_explains_no_revoke_of_an_earlier_round(tmp_path, policy, revoked_in, passes):
    survivor = "round\n" * (revoked_in + 1) + "barrier 0\n= 2\n" + "round\n" * (2 - revoked_in) + "finalize 0\n"
    (tmp_path / "survivor.history").write_text(policy.format(0) + survivor)
    (tmp_path / "dead.history").write_text(policy.format(1) + "round\n" * 3)
    assert (not list(no_false_revoke(Record(tmp_path)))) == passes
