"""The known issues, each shown by a script that is expected to fail.

A case is a folder with a `run`, whose first comments describe the issue and what the script does. It exits with 0 if
the promise held, 1 if the bug showed, and 2 if it could not set up, which fails the test. A case that holds three
times in a row has been cured, which fails the test too, unless races.txt lists it. Whoever fixes a bug replaces its
folder with a short and sure test in tests/jobs, and adds a page to journal/bugs.

A case that takes over half a minute, fills many cores or compares times has the line `# Left to the campaign.`
"""

import os
import re
import runpy
import shutil
import subprocess
import tempfile
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import tool
from harness.job import ROOT

known_issues = SimpleNamespace(**runpy.run_path(ROOT / "scripts/known_issues.py"))
CASES = sorted(run.parent for run in Path(__file__).parent.glob("*/*/run"))
RACES = Path(__file__).with_name("races.txt").read_text().split()
LONG = {case.name for case in CASES if "\n# Left to the campaign.\n" in (case / "run").read_text()}
HELD, SHOWED = 0, 1
LIMIT = 240  # In seconds.
# Some cases signal pids that they have read from a log, and some leave processes behind.
ALONE = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", '"$0"; exit $?']


class BugShowed(Exception):
    pass


def run_case(case):
    tools = {"TOCSIN_BIN": str(tool("mpiexec").parent), "TOCSIN_PREVIOUS_BIN": str(ROOT / "build-release/bin"),
             "TOCSIN_KEEP_RUNTIME": "1"}
    # Some cases act as another user, who has to reach their files.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, tempfile.TemporaryFile("w+", errors="replace") as log:
        os.chmod(folder, 0o755)
        script = shutil.copytree(case, Path(folder, case.name)) / "run"
        status = subprocess.run(
            ["timeout", "--signal", "KILL", str(LIMIT), *ALONE, script], cwd="/", stdin=subprocess.DEVNULL, stdout=log,
            stderr=log, env={**os.environ, **tools}, check=False).returncode
        log.seek(0)
        output = log.read()
    # Python exits with 1 after an exception too, and a script that broke has shown nothing.
    if status not in (HELD, SHOWED) or "Traceback (most recent call last)" in output:
        pytest.fail(f"no verdict (status {status}):\n{output}")
    if status == SHOWED:
        raise BugShowed(output)


def expected_to_fail(case):
    mark = pytest.mark.xfail(raises=BugShowed, strict=case.name not in RACES, reason="a known issue")
    return pytest.param(case, id=case.name, marks=mark)


def check_case(case):
    if os.geteuid() != 0:
        pytest.skip("needs root")
    if "TOCSIN_PREVIOUS_BIN" in (case / "run").read_text() and not (ROOT / "build-release/built").exists():
        pytest.skip("scripts/build-release has not been run")
    for _ in range(1 if case.name in RACES else 3):
        run_case(case)


@pytest.mark.parametrize("case", [expected_to_fail(case) for case in CASES if case.name not in LONG])
def test_the_promise_holds(case):
    check_case(case)


@pytest.mark.cores(4)
@pytest.mark.parametrize("case", [expected_to_fail(case) for case in CASES if case.name in LONG])
def test_the_promise_holds_in_a_long_case(case, full):
    if not full:
        pytest.skip("needs --full")
    check_case(case)


def test_the_readme_lists_what_the_tests_describe():
    assert (ROOT / "README.md").read_text() == known_issues.updated_readme(), "run scripts/known_issues.py"
    assert set(RACES) <= {case.name for case in CASES}


def test_each_expected_failure_describes_its_issue():
    for file in set(known_issues.test_files()) - {Path(__file__)}:
        marks = 1 if file.name == "run" else len(re.findall(r"pytest(?:\.mark)?\.xfail", file.read_text()))
        assert len(known_issues.issues_in(file)) == marks, file
