"""The C++ unit tests, the seeded simulations and the Spin models, as CTest lists them."""

import fcntl
import json
import re
import subprocess

import pytest
from harness.job import BUILD

LIMIT = 1800  # In seconds.


def listed_by_ctest():
    with (BUILD / "CTestTestfile.cmake").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # After a build, the first listing rewrites CTest's files.
        listing = subprocess.run(["ctest", "--test-dir", BUILD, "--show-only=json-v1"], stdout=subprocess.PIPE, check=True)
    return json.loads(listing.stdout)["tests"]


def name_of(test):
    """CTest's own names show a parameter's bytes, which may hold an address."""
    filters = [word.partition("=")[2] for word in test.get("command", []) if word.startswith("--gtest_filter=")]
    return filters[0] if filters else test["name"]


@pytest.mark.parametrize("test", listed_by_ctest(), ids=name_of)
def test_unit(test):
    folder = next(item["value"] for item in test["properties"] if item["name"] == "WORKING_DIRECTORY")
    done = subprocess.run(test["command"], cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True, errors="replace", timeout=LIMIT)
    if done.returncode != 0:
        pytest.fail(f"status {done.returncode}\n{done.stdout[-20_000:]}", pytrace=False)
    if skipped := re.search(r": Skipped\n(.*)", done.stdout):
        pytest.skip(skipped[1])
