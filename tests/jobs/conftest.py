"""Fixtures for tests of real jobs. $TOCSIN_BUILD names the build folder, if that is not build/.

    def test_it_ends(run):
        assert run(program("ring"), ranks=8, nodes=2).status == 0

    def test_it_survives(job):
        job.start(program("load"), ranks=32, nodes=16)
        job.wait_for_output("^running", count=32)
        job.kill_nodes(0)
        ...
        assert job.wait() == 0

A test that fails shows the end of each job's output and events, and a hang shows backtraces.
"""

import contextlib
import os
import warnings

import pytest
from harness import BUILD, HANG_LIMIT, HAS_ROOT, Guests, Job, Network, Site, program, users


@pytest.fixture(scope="module", autouse=True)
def ordinary_user(tmp_path_factory):
    """See harness/users.py. Jobs stay root's if the build lies where only root may look."""
    if not users.can_reach(BUILD):
        if HAS_ROOT:
            warnings.warn(f"jobs run as root, since no other user can reach {BUILD}")
        yield
        return
    tmp_path_factory.getbasetemp().chmod(0o755)
    with users.acting_as(users.ORDINARY), pytest.MonkeyPatch.context() as patch:
        home = tmp_path_factory.mktemp("home")
        patch.setenv("HOME", str(home))
        patch.setenv("PATH", str(users.wrap_mount_tools(home / "bin")), prepend=":")
        yield


@pytest.fixture
def as_root(tmp_path):
    """For a test whose jobs have to be root's."""
    if not HAS_ROOT:
        pytest.skip("it needs root")
    os.chown(tmp_path, 0, 0)
    with users.acting_as(0):
        yield


@pytest.fixture
def as_lone_user(tmp_path, monkeypatch):
    """For a test that limits descriptors. The kernel holds all that a user has in flight, in any job, against that limit."""
    if not users.can_reach(BUILD):
        yield
        return
    user = users.FIRST_LONE + os.getpid()
    os.chown(tmp_path, user, user)
    monkeypatch.setenv("HOME", str(tmp_path))
    with users.acting_as(user):
        yield


@pytest.fixture
def new_job(request, tmp_path):
    """Makes jobs that are not started yet, and ends what remains of them after the test."""
    for user in {"as_root", "as_lone_user"}.intersection(request.fixturenames):
        request.getfixturevalue(user)
    jobs = []

    def make():
        jobs.append(Job(tmp_path / f"job{len(jobs)}"))
        return jobs[-1]

    make.jobs = jobs
    yield make
    for job in jobs:
        job.close()


@pytest.fixture
def job(new_job):
    return new_job()


@pytest.fixture(params=["proved", "unproved"])
def either_loss(request, job):
    """Runs a test that kills local nodes twice: with leave notices from their mpiexec, and without."""
    job.proves_losses = request.param == "proved"


@pytest.fixture
def run(new_job):
    """Takes what Job.start takes, and returns the job once it has ended and left nothing behind."""

    def run_to_end(*command, limit=HANG_LIMIT, **options):
        started = new_job().start(*command, **options)
        started.wait(limit=limit)
        return started

    return run_to_end


@pytest.fixture
def new_network():
    if reason := Network.unavailable():
        pytest.skip(reason)
    with contextlib.ExitStack() as networks:
        yield lambda size: networks.enter_context(Network(size))


@pytest.fixture
def new_site(as_root, new_network, tmp_path):
    """Makes a cluster of `size` hosts and a login machine, with no daemon started yet."""
    if reason := Site.unavailable():
        pytest.skip(reason)
    with contextlib.ExitStack() as sites:
        yield lambda size: sites.enter_context(Site(tmp_path / "site", new_network(size + 1)))


@pytest.fixture
def new_guests(as_root, request, tmp_path):
    """Boots `size` emulated machines, which share the folders of this test's jobs."""
    if not request.config.getoption("--guests"):
        pytest.skip("each guest keeps a core busy: pass --guests")
    if reason := Guests.unavailable():
        pytest.skip(reason)
    with contextlib.ExitStack() as guests:
        yield lambda size, **options: guests.enter_context(Guests(tmp_path, size, **options))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    make = getattr(item, "funcargs", {}).get("new_job")
    if report.failed and make:
        report.sections += [("job", job.describe()) for job in make.jobs[-3:]]
        item.user_properties += [clue for job in make.jobs[-1:] for clue in job.clues().items()]


@pytest.fixture
def run_scenario(run):
    """Runs a scenario of a program built on scenario.hpp, and checks that every survivor passed."""

    def run_and_check(name, scenario, *numbers, ranks=8, nodes=4, deaths=0, **options):
        ended = run(program(name), scenario, *numbers, ranks=ranks, nodes=nodes, **options)
        assert ended.status == 0
        assert len(ended.records("passed")) == ranks - deaths
        assert len(ended.events("death")) == deaths
        return ended

    return run_and_check
