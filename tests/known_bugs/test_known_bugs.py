"""The known issues, each shown by a script that is expected to fail.

A case is a folder with a `run`, whose first comment says what it does. It exits with 0 if the promise held, 1 if
the bug showed, and 2 if it could not set up, which fails the test. Many are races, so one that holds once proves
nothing. Whoever fixes a bug replaces its folder with a short and sure test in tests/jobs, and adds a
page to journal/bugs.
"""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import tool
from harness.job import ROOT

CASES = sorted(run.parent for run in Path(__file__).parent.glob("*/*/run"))
HELD, SHOWED = 0, 1
LIMIT = 240  # In seconds.
# Some cases signal pids that they have read from a log, and some leave processes behind.
ALONE = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", '"$0"; exit $?']


class BugShowed(Exception):
    pass


@pytest.mark.xfail(raises=BugShowed, strict=False, reason="a known issue")
@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_the_promise_holds(case):
    # Some cases act as another user, who has to reach their files.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, tempfile.TemporaryFile("w+", errors="replace") as log:
        os.chmod(folder, 0o755)
        script = shutil.copytree(case, Path(folder, case.name)) / "run"
        status = subprocess.run(
            ["timeout", "--signal", "KILL", str(LIMIT), *ALONE, script], cwd="/", stdin=subprocess.DEVNULL, stdout=log,
            stderr=log, env={**os.environ, "TOCSIN_BIN": str(tool("mpiexec").parent)}, check=False).returncode
        log.seek(0)
        output = log.read()
    # Python exits with 1 after an exception too, and a script that broke has shown nothing.
    if status not in (HELD, SHOWED) or "Traceback (most recent call last)" in output:
        pytest.fail(f"no verdict (status {status}):\n{output}")
    if status == SHOWED:
        raise BugShowed(output)


def test_the_documents_name_each_case_and_no_other():
    text = (ROOT / "README.md").read_text() + (ROOT / "docs/known-issues.md").read_text()
    assert set(re.findall(r"tests/known_bugs/([\w/-]+)\)", text)) == {f"{case.parent.name}/{case.name}" for case in CASES}
