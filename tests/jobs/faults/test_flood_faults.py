"""The flood model's result is bitwise the same, whatever faults occur during the run."""

import json
import random
import re
import signal
import subprocess
import time

import pytest
from harness import BUILD, FENCED_STATUS, HANG_LIMIT, processes, tool
from recovering import confirmed, wait_for_checkpoint

MODEL = [tool("flood"), "--grid", "96x64", "--tile", 8, "--steps", 1500]
# The pace leaves time for the faults, and each test checks that they took effect.
PACED = [*MODEL, "--step-ms", 4, "--checkpoint-every", 5, "--output", "map"]


@pytest.fixture(scope="module")
def undisturbed(tmp_path_factory):
    """The checksum and the picture."""
    folder = tmp_path_factory.mktemp("undisturbed")
    output = subprocess.check_output(
        map(str, [tool("mpiexec"), "-n", 1, *MODEL, "--output", "map"]), cwd=folder, text=True,
        timeout=HANG_LIMIT)
    return re.search(r"checksum=(\w+)", output)[1], (folder / "map.png").read_bytes()


@pytest.fixture
def recoveries(undisturbed):
    """Waits for the end, checks the answer, and returns how often the job recovered."""

    def check(job):
        job.wait()
        ((checksum, count),) = re.findall(r"checksum=(\w+) steps=1500 recoveries=(\d+)", job.stdout)
        assert (checksum, (job.folder / "map.png").read_bytes()) == undisturbed
        return int(count)

    return check


def inject_and_recover(job, fault, *victims):
    """Returns once the job has recovered, and has confirmed a checkpoint since."""
    wait_for_checkpoint(job)
    repairs = len(job.events("repair"))
    fault(*victims)
    job.wait_until(lambda: job.events("repair")[repairs:], "a repair")
    wait_for_checkpoint(job)


def ranks_in_an_agreement(job):
    answer = subprocess.run([tool("tocsin"), "status", "--json"], cwd=job.folder, capture_output=True,
                            timeout=HANG_LIMIT)
    waiting = answer.returncode == 0 and json.loads(answer.stdout)["waiting"]
    return {wait["rank"] for wait in waiting["ranks"] if wait["in"] == "other"} if waiting else set()


def kill_inside_a_repair(job, second_victim):
    """Kills rank 5 of 12, and then another rank once the parent has voted with a replacement. A stopped rank
    holds the agreement open. Returns the repair's event.
    """
    pids = [job.rank_pid(rank) for rank in range(12)]
    repairs = len(job.events("repair"))

    def stop(rank):
        processes.send([pids[rank]], signal.SIGSTOP)
        job.wait_until(lambda: processes.state(pids[rank]) == "T", f"rank {rank} to stop")

    def kill_until_known(rank):
        processes.send([pids[rank]], signal.SIGKILL)
        (death,) = job.wait_until(lambda: [e for e in job.events("death") if e["pid"] == pids[rank]], "the death")
        job.wait_until(lambda: len({e["node"] for e in job.events("death_notice") if e["process"] == death["process"]}) == 4,
                       "every node to know of it")

    stop(11)
    stop(0)
    kill_until_known(5)
    processes.send([pids[0]], signal.SIGCONT)
    job.wait_until(lambda: job.rank_pid(5) != pids[5], "the parent to start a replacement")
    job.wait_until(lambda: ranks_in_an_agreement(job) >= set(range(11)) - {5}, "the others to vote")
    kill_until_known(second_victim)
    assert len(job.events("repair")) == repairs, "the repair was over before the kill"
    processes.send([pids[11]], signal.SIGCONT)

    repair = job.wait_until(lambda: job.events("repair")[repairs:], "the repair")[0]
    assert repair["ranks"] == sorted([5, second_victim]), "one repair mends both"
    wait_for_checkpoint(job)
    return repair


@pytest.mark.parametrize("policy", ["repair", "shrink"])
@pytest.mark.usefixtures("either_loss")
def test_ranks_a_node_and_two_nodes_at_once(job, recoveries, policy):
    job.start(*PACED, "--recover", policy, ranks=16, nodes=8)
    inject_and_recover(job, job.kill_rank, 0)
    inject_and_recover(job, job.kill_rank, 15)
    inject_and_recover(job, job.kill_nodes, 0)
    inject_and_recover(job, job.kill_nodes, 1, 3)
    assert recoveries(job) >= 4 and job.status == 0


@pytest.mark.usefixtures("either_loss")
def test_an_idle_spare_and_a_working_one(job, recoveries):
    job.start(*PACED, ranks=8, nodes=7, flags=["--spare-nodes", 3])
    wait_for_checkpoint(job)
    job.kill_nodes(4)
    inject_and_recover(job, job.kill_nodes, 2)
    inject_and_recover(job, job.kill_nodes, 5)
    assert recoveries(job) >= 2 and job.status == 0
    assert job.events("repair")[-1]["new_nodes"] == [6, 6]


def test_kills_during_checkpoints_repairs_and_restores(job, recoveries):
    rng = random.Random(1)
    job.start(*MODEL, "--step-ms", 4, "--checkpoint-every", 1, "--output", "map", ranks=12, nodes=4)

    def burst():
        for _ in range(10):
            victims = processes.children(job.agent_pid(rng.randrange(3)))[-1:]
            processes.send(victims, signal.SIGKILL)
            time.sleep(rng.uniform(0, 0.006))

    for _ in range(6):
        inject_and_recover(job, burst)
    assert recoveries(job) >= 6 and job.status == 0


@pytest.mark.parametrize("second_victim", [0, 7], ids=["the parent", "another survivor"])
def test_a_kill_that_is_certain_to_fall_inside_a_repair(job, recoveries, second_victim):
    job.start(*PACED, ranks=12, nodes=4)
    wait_for_checkpoint(job)
    kill_inside_a_repair(job, second_victim)
    assert recoveries(job) >= 1 and job.status == 0


def test_a_repair_is_logged_although_its_first_parent_dies(job):
    job.start(*MODEL[:-1], 10**9, "--step-ms", 4, "--checkpoint-every", 1, ranks=12, nodes=4)

    def kill_one_and_then_the_parent(delay):
        victim, parent = job.rank_pid(5), job.rank_pid(0)
        processes.send([victim], signal.SIGKILL)
        time.sleep(delay)
        processes.send([parent], signal.SIGKILL)

    for step in range(20):
        inject_and_recover(job, kill_one_and_then_the_parent, step * 0.0002)
    # The kills above may all have missed the repair. This one cannot.
    assert kill_inside_a_repair(job, second_victim=0)["rank"] == 1


def test_a_partition(job, recoveries, new_network):
    network = new_network(5)
    job.start_nodes(*PACED, "--checkpoint-dir", "saved", ranks=10, nodes=5, network=network)
    inject_and_recover(job, network.partition, [0, 1], [2, 3, 4])
    network.heal()
    assert recoveries(job) >= 1
    assert [launcher.returncode for launcher in job.launchers] == [FENCED_STATUS] * 2 + [0] * 3


def test_the_loss_of_everything_and_fewer_ranks(new_job, recoveries, tmp_path):
    command = [*PACED, "--checkpoint-dir", tmp_path / "saved"]
    first = new_job().start(*command, ranks=12, nodes=4)
    wait_for_checkpoint(first, "on_disk")
    first.kill_nodes(0, 1, 2, 3)
    first.wait()
    assert "checksum" not in first.stdout

    second = new_job().start(*command, ranks=5, nodes=2)
    assert recoveries(second) == 0 and second.status == 0
    step = int(re.search(r"resumed from step (\d+) on 5 ranks", second.stdout)[1])
    assert step >= confirmed(first, "on_disk")[-1]


def test_the_short_example_ends_with_the_same_heat(run):
    plain, crashed = (run(BUILD / "examples" / "repair", *victim, ranks=8, nodes=4)
                     for victim in ([], [5]))
    assert plain.status == crashed.status == 0
    assert sorted(crashed.stdout.splitlines()) == [plain.stdout.strip(), "rank 5 is back, at step 500"]
