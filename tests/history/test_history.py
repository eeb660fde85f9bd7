"""A subset of run.py, run_gray.py and run_protected.py that is small enough for every commit."""

import pytest
from checker import describe
from gray import FileServer, Settings, can_stall_opens, run_gray_trial
from harness import SANITIZED, Network
from protected import run_protected_trial
from trial import run_trial


def assert_promises_kept(folder, shape, mix, seed, bursts, **options):
    if shape != "local" and (reason := Network.unavailable()):
        pytest.skip(reason)
    result = run_trial(folder, seed, bursts, mix, shape=shape, **options)
    assert not result.violations, describe(result.violations)
    assert result.faults.total() >= bursts and result.totals["failed calls"] > 0


@pytest.mark.parametrize("shape, mix, seed, bursts", [
    ("hosts", "ranks", 1, 25), ("hosts", "ranks", 2, 25), ("hosts", "nodes", 3, 10),
    ("few-hosts", "nodes", 4, 10), ("local", "ranks", 5, 25)])
@pytest.mark.search
def test_random_faults_break_no_promise(tmp_path, shape, mix, seed, bursts):
    assert_promises_kept(tmp_path, shape, mix, seed, bursts)


@pytest.mark.parametrize("shape, mix, seed, bursts", [("hosts", "ranks", 1, 25), ("local", "ranks", 5, 25)])
@pytest.mark.search
def test_random_faults_break_no_promise_when_a_death_revokes_every_group(tmp_path, shape, mix, seed, bursts):
    assert_promises_kept(tmp_path, shape, mix, seed, bursts, default_revokes=True)


# By themselves, these seeds draw no transient fault for the end of the job.
@pytest.mark.parametrize("mix, seed, bursts", [("ranks", 2, 25), ("nodes", 3, 10)])
@pytest.mark.search
def test_a_transient_fault_at_the_end_breaks_no_promise(tmp_path, mix, seed, bursts):
    assert_promises_kept(tmp_path, "hosts", mix, seed, bursts, ends_during_transient=True)


@pytest.mark.parametrize("kind, seed", [
    ("port: large packets, lowest node", 1), ("port: heavy loss", 2), ("port: bad for a moment", 1),
    ("port: holds the last copy", 1), ("network: TCP", 2), ("network: 10% loss", 2),
    ("disk: frozen at the end", 1), ("home: frozen, and a rank dies", 2),
    ("program: opens stall", 1), ("program: rebuilt", 1), ("program: overwritten", 2),
    ("ranks: keep dying", 1), ("ranks: die in each checkpoint", 2)])
def test_a_gray_failure_breaks_no_promise(tmp_path, kind, seed):
    if reason := Network.unavailable() or kind.startswith(("disk", "home")) and FileServer.unavailable():
        pytest.skip(reason)
    if kind == "program: opens stall" and not can_stall_opens():
        pytest.skip("stalling an open needs fanotify's permission events")
    result = run_gray_trial(tmp_path, seed, Settings(faults=1, kinds=(kind,), nodes=5))
    assert not result.violations, result.describe()
    assert result.faults[kind] == 1


@pytest.mark.skipif(SANITIZED, reason="a process under a sanitizer cannot be saved")
@pytest.mark.search
def test_kills_do_not_show_in_a_protected_program(tmp_path):
    result = run_protected_trial(tmp_path, seed=3, bursts=4, mix="ranks", shape="local")
    assert not result.violations, describe(result.violations)
