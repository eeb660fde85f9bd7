"""pytest reads options only from the top of the tree that it is asked to run."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

pytest_plugins = ["queueing"]

# No test machine has a fabric, so libfabric's `tcp` provider has to stand in for one.
os.environ["TOCSIN_EMULATED_FABRIC"] = "1"
# Hundreds of tests leave a --checkpoint-dir behind, and each would hold 20 MB. Those of upgrades turn it on.
os.environ.setdefault("TOCSIN_KEEP_RUNTIME", "0")
# LeakSanitizer guesses the bounds of a thread's dynamic variables, and crashes at exit if they happen
# to begin 16 bytes into a page. It reaches those blocks without the guess. And tests preload stand-ins before it.
os.environ["ASAN_OPTIONS"] = os.environ.get("ASAN_OPTIONS", "") + ":intercept_tls_get_addr=0:verify_asan_link_order=0"
# Under nohup, jobs would inherit an ignored SIGHUP. A handler is reset by exec, so install one. That happens before
# the workers start, since only a main thread may do it, and a worker may run its tests in another.
if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
    signal.signal(signal.SIGHUP, lambda *_: None)


def pytest_addoption(parser):
    parser.addoption("--full", action="store_true", help="run the long tests at their full size")
    parser.addoption("--guests", action="store_true", help="run the tests that boot emulated machines too")
    parser.addoption("--part", choices=["gate", "campaign"],
                     help="gate: all but the searches. campaign: the searches, and all that --full makes larger, at that size")


@pytest.fixture
def full(request):
    return request.config.getoption("--full")


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config):
    config.option.full |= config.option.part == "campaign"
    # pytest's own temporary folder is closed to the ordinary user whom jobs run as.
    if not config.option.basetemp:
        config.scratch = Path(tempfile.mkdtemp(prefix="tests-"))
        config.option.basetemp = config.scratch


@pytest.hookimpl(tryfirst=True)
def pytest_runtestloop(session):
    if hasattr(session.config, "scratch"):
        session.config.scratch.chmod(0o755)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """A test that has passed frees its folder at once. Together they would take 10 GB."""
    report = (yield).get_result()
    if report.when == "call" and not report.failed:
        item.spent_folder = item.funcargs.get("tmp_path")
    elif report.when == "teardown" and report.passed and getattr(item, "spent_folder", None):
        # The folder itself stays, so that no later test is given its name.
        subprocess.run(["find", item.spent_folder, "-xdev", "-mindepth", "1", "-delete"], stderr=subprocess.DEVNULL)


def pytest_sessionfinish(session):
    if hasattr(session.config, "scratch") and not session.testsfailed:
        shutil.rmtree(session.config.scratch, ignore_errors=True)


def is_in(part, item):
    is_search = item.get_closest_marker("search") is not None
    return not is_search if part == "gate" else is_search or "full" in item.fixturenames


def pytest_collection_modifyitems(config, items):
    if part := config.getoption("--part"):
        items[:] = [item for item in items if is_in(part, item)]
