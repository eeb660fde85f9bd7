"""A share of run.py that is small enough for every commit."""

import pytest
from checker import describe
from harness import Network
from trial import run_trial


@pytest.mark.parametrize("mix, seed, bursts", [("ranks", 1, 25), ("ranks", 2, 25), ("nodes", 3, 10)])
def test_random_faults_break_no_promise(tmp_path, mix, seed, bursts):
    if reason := Network.unavailable():
        pytest.skip(reason)
    verdict = run_trial(tmp_path, seed, bursts, mix)
    assert not verdict.violations, describe(verdict.violations)
    assert verdict.faults.total() >= bursts and verdict.totals["failed calls"] > 0
