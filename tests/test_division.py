"""Between them, scripts/test and scripts/campaign run every test."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.job import ROOT


def collect(flags):
    command = [sys.executable, "-m", "pytest", "--collect-only", "--quiet", "tests", *flags]
    lines = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
    return {line for line in lines if "::" in line}


@pytest.mark.cores(3)
def test_each_test_is_in_the_gate_or_in_the_campaign():
    selections = [["--full"], ["--part", "gate"], ["--part", "campaign"], ["-m", "search"]]
    with ThreadPoolExecutor() as pool:
        everything, gate, campaign, searches = pool.map(collect, selections)
    assert gate | campaign == everything
    assert searches and searches <= campaign - gate
    for script, part in ("test", "gate"), ("campaign", "campaign"):
        assert f"pytest tests --part {part} --guests" in (ROOT / "scripts" / script).read_text()
