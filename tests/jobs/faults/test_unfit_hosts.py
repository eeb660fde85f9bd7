"""Promise 20: a host that cannot run a rank says so, and the job goes round it."""

import os
import resource
import shutil
import signal
import subprocess

import pytest
from harness import SANITIZED
from harness.file_server import StalledOpens
from rebuilding import RANKS, Model
from recovering import checkpoints, confirmed, finish, latest_restore

NOTICE = "is given no more ranks"
# Nodes 0 and 1 have the ranks.
TWO_SPARES = {"nodes": 4, "flags": ["--spare-nodes", 2, "--max-restarts", 3]}
REPAIR_OR_RESTART = pytest.mark.parametrize("arguments", [[], ["fatal"]], ids=["repair", "restart"])


@pytest.fixture
def model(job):
    return Model(job)


def with_own_library(model, node):
    """Returns the path from which that node alone loads the library, and a wrapper that has it do so."""
    library = model.job.folder / "own" / model.library.name
    library.parent.mkdir()
    shutil.copy(model.library, library)
    return library, ["sh", "-c", f'test $TOCSIN_NODE != {node} || export LD_LIBRARY_PATH=$PWD/own; exec "$@"', "sh"]


def exclusions(job):
    return {event["node"]: event["cause"] for event in job.events("exclusion")}


def wait_until_running_on(model, nodes):
    def nodes_of_ranks():
        latest = {record["rank"]: record["node"] for record in model.job.records("running")}
        return [latest[rank] for rank in range(RANKS)]

    model.job.wait_until(lambda: nodes_of_ranks() == nodes, f"the ranks to run on nodes {nodes}")


def assert_finishes_on(model, nodes):
    wait_until_running_on(model, nodes)
    assert (model.finish(), model.builds()) == (0, {"1.1.1"})
    assert model.job.stderr.count(NOTICE) == 1


@REPAIR_OR_RESTART
def test_ranks_that_load_another_build_on_the_first_spare_go_to_the_second(model, arguments):
    library, wrapper = with_own_library(model, 2)
    model.build_library(2, library)
    model.start(*wrapper, "bin/model", *arguments, **TWO_SPARES)
    model.job.kill_nodes(1)
    assert_finishes_on(model, [0, 0, 3, 3])
    assert exclusions(model.job) == {2: f"{library} is another build than the job loaded"}


def test_a_spare_with_another_build_says_so_at_once_and_takes_no_ranks(model):
    job, container = model.job, ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*container, "true"], check=False).returncode != 0:
        pytest.skip("no mount namespace can be made here")
    model.build_library(2, job.folder / "updated" / model.library.name)
    job.plan("bin/model", ranks=RANKS, **TWO_SPARES)
    for node in range(4):
        job.start_node(node, prefix=[*container, "sh", "-c", 'mount --bind updated lib && exec "$@"', "sh"] * (node == 2))
    model.wait_until_running()
    job.wait_for_output(f"node 2 .* {NOTICE}: .*libphysics.so is another build there")
    job.kill_nodes(1)
    assert_finishes_on(model, [0, 0, 3, 3])
    assert 2 not in {event["node"] for event in job.events("start")}


def test_a_replacement_leaves_a_host_whose_mount_has_hung(model):
    library, wrapper = with_own_library(model, 1)
    ranks = model.start(*wrapper, "bin/model", nodes=4, flags=["--spare-nodes", 2, "--outage-timeout", "5m"])
    with StalledOpens(library, reaches=lambda pid: pid not in model.job.node_pids(0, 2, 3)):
        os.kill(ranks[3]["pid"], signal.SIGKILL)
        model.job.wait_until(lambda: exclusions(model.job), "the host to give up")
        wait_until_running_on(model, [0, 0, 1, 2])
    assert_finishes_on(model, [0, 0, 1, 2])
    assert "does not answer" in exclusions(model.job)[1] and not model.job.events("eviction")


@pytest.mark.skipif(SANITIZED, reason="the sanitizers need descriptors of their own")
def test_a_rank_that_is_out_of_descriptors_when_another_dies_is_replaced_too(job):
    job.start(*checkpoints(last=10), ranks=4, nodes=2)
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    before = latest_restore(job)
    resource.prlimit(before[2]["pid"], resource.RLIMIT_NOFILE, (3, 3))
    job.kill_rank(1)
    job.wait_until(lambda: all(latest_restore(job)[rank]["pid"] != before[rank]["pid"] for rank in (1, 2)), "the repair")
    finish(job, 4)
    assert job.status == 0 and "rank 2 cannot recover" in job.stderr


def test_the_limit_on_a_ranks_crashes_first_moves_it_off_a_host_that_other_deaths_have_shielded(job):
    """Each crash on node 3 follows a death on each other node, so no node looks worse than the rest."""
    job.start(*checkpoints(last=10), ranks=8, nodes=4)
    job.wait_until(lambda: confirmed(job), "the checkpoint")

    def kill(rank, number):
        pid = latest_restore(job)[rank]["pid"]
        os.kill(pid, number)
        job.wait_until(lambda: latest_restore(job)[rank]["pid"] != pid, "the repair")

    for _ in range(10):
        for rank in (1, 3, 5):
            kill(rank, signal.SIGKILL)
        kill(7, signal.SIGILL)  # ASan would report SIGBUS as a bug of the program.
    job.wait_until(lambda: "rank 7 keeps dying" in exclusions(job).get(3, ""), "the exclusion")
    finish(job, 8)
    assert job.status == 0
