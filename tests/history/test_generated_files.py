"""A few seeds of run_generated.py. Each fails on release 0.3.0."""

import pytest
from generated import Hosts, draw_scenario, run_generated_trial
from harness import SANITIZED


@pytest.mark.skipif(SANITIZED, reason="a process under a sanitizer cannot be saved")
@pytest.mark.parametrize("seed", [4, 6, 7, 14])
def test_faults_do_not_show_in_generated_file_calls(seed):
    if reason := Hosts.unavailable():
        pytest.skip(reason)
    result = run_generated_trial(draw_scenario(seed))
    assert not result.difference, result.describe()
