"""A share of run.py that is small enough for every commit."""

import pytest
from checker import describe
from harness import Network
from trial import run_trial


@pytest.mark.parametrize("shape, mix, seed, bursts", [
    ("hosts", "ranks", 1, 25), ("hosts", "ranks", 2, 25), ("hosts", "nodes", 3, 10),
    ("few-hosts", "nodes", 4, 10), ("local", "ranks", 5, 25)])
def test_random_faults_break_no_promise(tmp_path, shape, mix, seed, bursts):
    if shape != "local" and (reason := Network.unavailable()):
        pytest.skip(reason)
    verdict = run_trial(tmp_path, seed, bursts, mix, shape=shape)
    assert not verdict.violations, describe(verdict.violations)
    assert verdict.faults.total() >= bursts and verdict.totals["failed calls"] > 0
