"""A pytest plugin that runs all tests from one queue, longest first, without overloading the machine.

pytest-xdist deals tests out in large batches, so a run ends with a few workers that still have minutes to do.
Here a worker takes one test at a time, and those of slow.txt come first.

Most tests wait more than they compute, so each takes one *slot*, of which there is one for each worker. A test
that keeps several cores busy says so, with `@pytest.mark.cores(n)`, and starts only once it has that many slots.
"""

import contextlib
import fcntl
import os
import time
from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling

# The longest case of each slow test function, in seconds.
SLOW = {name: int(seconds) for seconds, name in map(str.split, Path(__file__).with_name("slow.txt").read_text().splitlines())}
# A guest that gets no core stalls, and is evicted. Most tests boot three.
GUEST_CORES = 3


def usual_seconds(item):
    """0 for a quick test. A function that stands for many different programs is listed by case."""
    return SLOW.get(f"{item.path.name}::{item.name}", SLOW.get(f"{item.path.name}::{item.originalname}", 0))


def cores_of(item):
    if mark := item.get_closest_marker("cores"):
        return mark.args[0]
    return GUEST_CORES if "new_guests" in item.fixturenames and item.config.getoption("--guests") else 1


class OneAtATime(LoadScheduling):
    """A worker runs a test only once it knows the next, so it has two."""

    def schedule(self):
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            self.pending[:] = range(len(self.collection))
            for node in self.nodes:
                self._send_tests(node, 1)
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node, duration=0):
        if node.shutting_down:
            return
        self._send_tests(node, 2 - len(self.node2pending[node]))
        if not self.pending:
            node.shutdown()


class Slots:
    """A semaphore between the workers: a locked file for each slot that is taken."""

    def __init__(self, folder, count):
        self._turn, *self._slots = (os.open(folder / f"slot{n}", os.O_CREAT | os.O_RDWR) for n in range(count + 1))

    @contextlib.contextmanager
    def holding(self, wanted):
        held = set()
        # One worker collects at a time, so small tests cannot starve a large one.
        fcntl.flock(self._turn, fcntl.LOCK_EX)
        while not self._collect(held, min(wanted, len(self._slots))):
            time.sleep(0.02)
        fcntl.flock(self._turn, fcntl.LOCK_UN)
        try:
            yield
        finally:
            for slot in held:
                fcntl.flock(slot, fcntl.LOCK_UN)

    def _collect(self, held, wanted):
        for slot in self._slots:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(slot, fcntl.LOCK_EX | fcntl.LOCK_NB)
                held.add(slot)
            if len(held) == wanted:
                return True
        return False


def pytest_addoption(parser):
    parser.addoption("--speed", choices=["quick", "slow"], help="run only the tests that slow.txt leaves out, or lists")


def pytest_xdist_make_scheduler(config, log):
    return OneAtATime(config, log)


def pytest_sessionstart(session):
    if worker := getattr(session.config, "workerinput", None):
        session.slots = Slots(Path(session.config.option.basetemp).parent, worker["workercount"])


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Quick tests keep their order, so that neighbours share their module's fixtures."""
    if speed := config.getoption("--speed"):
        items[:] = [item for item in items if (usual_seconds(item) > 0) == (speed == "slow")]
    items.sort(key=usual_seconds, reverse=True)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    slots = getattr(item.session, "slots", None)
    with slots.holding(cores_of(item)) if slots else contextlib.nullcontext():
        yield
