"""Job termination is a protocol too, and must tolerate the same faults as the running job.

$TOCSIN_SEEDS makes the sweeps longer.
"""

import os
import random

import pytest
from harness import program

RANK_FAILURE = program("rank_failure")
SEEDS = range(int(os.environ.get("TOCSIN_SEEDS", "8")))
# Once its program is done, the first rank of one node kills that node's agent, a little later.
KILL_AGENT_AT_EXIT = """node=$1 delay=$2; shift 2; "$@"; status=$?
if test "$TOCSIN_NODE.$TOCSIN_LOCAL_RANK" = "$node.0"; then sleep "$delay"; kill -9 $PPID; fi
exit $status"""


@pytest.fixture(params=[[], ["--overlay-degree", 2]], ids=["dense", "ring"])
def flags(request):
    return request.param


@pytest.mark.parametrize("seed", SEEDS)
def test_a_node_may_die_while_the_others_exit(run, flags, seed):
    draw = random.Random(seed)
    job = run("sh", "-c", KILL_AGENT_AT_EXIT, "wrapper", draw.randrange(8), draw.choice([0, 0.001, 0.01]),
              RANK_FAILURE, "recover", draw.randrange(16), "after_init", "kill", ranks=16, nodes=8,
              flags=flags)
    # That node's wrapper had not finished, and no survivor can hear of it any more.
    assert job.status == 1
    assert job.stderr.count("mpiexec: ") == 1 and "was evicted" in job.stderr and "No survivor was told" in job.stderr
    assert len(job.records("survivor")) >= 13 and job.events("eviction")


@pytest.mark.parametrize("seed", SEEDS)
def test_a_node_may_die_while_the_job_aborts(run, flags, seed):
    victim = 2 * random.Random(seed).randrange(8)
    job = run("sh", "-c", KILL_AGENT_AT_EXIT, "wrapper", victim // 2, 0,
              RANK_FAILURE, "wait", victim, "after_init", "kill", ranks=16, nodes=8,
              flags=flags)
    assert job.status != 0
    assert job.stderr.count("mpiexec: ") == 1


@pytest.mark.parametrize("seed", SEEDS[::4])
@pytest.mark.parametrize("survivors, status, messages", [("wait", 139, 1), ("recover", 0, 0)])
def test_every_node_gets_the_same_result_over_a_lossy_network(job, new_network, flags, seed,
                                                              survivors, status, messages):
    network = new_network(8)
    network.lose(10)
    job.start_nodes(RANK_FAILURE, survivors, random.Random(seed).randrange(16), "after_init", "segv",
                    ranks=16, nodes=8, flags=flags, network=network)
    job.wait()
    assert [launcher.returncode for launcher in job.launchers] == [status] * 8
    assert job.stderr.count("was killed by SIGSEGV") == messages
    assert not job.events("eviction")
    assert network.packets_harmed() > 0
