"""A job goes on after a crash, from a checkpoint in memory (promise 12)."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time

import pytest
from harness import FENCED_STATUS, processes, program, tool
from harness.users import PLAINLY
from recovering import (
    checkpoints, confirmed, finish, latest_restore, restored, wait_for_checkpoint,
    wait_until_running_without)

ORIGINAL, SURVIVOR, REPLACEMENT = range(3)
ERR_LOST, ERR_SYSTEM = -3, -6
GAVE_UP_STATUS = 3  # The program's own.


@pytest.mark.parametrize("victim", [0, 5])
def test_a_dead_rank_is_started_again_on_its_own_node(job, victim):
    job.start(*checkpoints(steps=100, die=f"step:{victim}:55"), ranks=8, nodes=5,
              flags=["--spare-nodes", 1])
    assert job.wait() == 0
    assert finish(job, 8)["recoveries"] == 1
    assert {r["role"] for r in restored(job, 0)} == {ORIGINAL}
    assert {(r["rank"], r["node"], r["role"], r["version"]) for r in restored(job, 1)} == {
        (rank, rank // 2, REPLACEMENT if rank == victim else SURVIVOR, 50) for rank in range(8)}
    assert [event["ranks"] for event in job.events("repair")] == [[victim]]


@pytest.mark.parametrize("deaths", [
    "birth:3",                          # Before MPI_Init, so there is no checkpoint.
    "save:3:50",  # The others have saved their shards, but the version is incomplete.
    "saved:3:50",
    "end:0",
    "step:3:55,birth:3,birth:3",        # Replacements.
    "step:3:55,recover:0",  # The rank that would start the replacement.
    "step:3:55,restore:3,restore:0,restore:7",
    "step:0:55,recover:1,recover:2,recover:3,birth:0",
])
def test_deaths_at_awkward_moments(job, deaths):
    job.start(*checkpoints(steps=100, die=deaths), ranks=8, nodes=4)
    assert job.wait() == 0
    assert finish(job, 8)["step"] == 100
    assert len(list(job.folder.glob("died.*"))) == len(deaths.split(","))


SLOW_THREADS = """
#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <tocsin/recovery.h>
#include <unistd.h>
int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*), void* argument) {
  sleep(2);
  return ((__typeof__(pthread_create)*)dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, body, argument);
}
int main(void) {
  if (atoi(getenv("TOCSIN_RANK")) == 1) raise(SIGKILL);
  MPI_Comm comm;
  MPI_Init(NULL, NULL);
  tocsin_start(TOCSIN_SHRINK, NULL, &comm);
  while (tocsin_recover(&comm, MPI_Barrier(comm)) == TOCSIN_AGAIN) {}
  return MPI_Finalize();
}"""


def test_a_slow_init_is_not_taken_for_a_program_that_handles_no_errors(job):
    """MPI_Init starts a thread after it has reached the agent."""
    subprocess.run([tool("mpicc"), "-D_GNU_SOURCE", "-xc", "-", "-o", "slow", "-rdynamic", "-ldl"], input=SLOW_THREADS, text=True,
                   cwd=job.folder, check=True)
    assert job.start("./slow", ranks=2, nodes=2).wait() == 0


LOSES_ITS_SERVER = """
#include <mpi.h>
#include <stdio.h>
#include <sys/socket.h>
#include <tocsin/recovery.h>
#include <unistd.h>
int main(void) {
  MPI_Comm comm;
  int64_t version;
  MPI_Init(NULL, NULL);
  const int server = dup(0);
  close(server);
  tocsin_start(TOCSIN_SHRINK, NULL, &comm);
  if (shutdown(server, SHUT_RDWR) != 0) return 2;
  printf("returned %d\\n", tocsin_restore(comm, &version));
  return MPI_Finalize();
}"""


def test_a_rank_that_outlives_its_checkpoint_server_gives_the_program_no_error(job):
    """As in the instant after its agent's death. The socket to the server gets the lowest free number."""
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", "loses"], input=LOSES_ITS_SERVER, text=True, cwd=job.folder, check=True)
    assert job.start("./loses").wait() != 0 and "returned" not in job.stdout and "agent is gone" in job.stderr


def test_a_version_that_lacks_a_shard_is_skipped(run):
    job = run(*checkpoints(steps=100, die="save:3:50"), ranks=8, nodes=4)
    assert {record["version"] for record in restored(job, 1)} == {40}


def test_a_shrink_finds_the_blocks_on_nodes_that_have_no_ranks_left(job):
    # Nodes 0, 2 and 4 are the three that hold rank 0's shard.
    job.start(*checkpoints(steps=100, policy="shrink", die="step:0:55,recover:2,recover:4"),
              ranks=6, nodes=6)
    assert job.wait() == 0
    assert finish(job, 3)["step"] == 100
    assert {record["version"] for record in latest_restore(job).values()} == {50}


@pytest.mark.usefixtures("either_loss")
def test_a_dead_nodes_ranks_go_to_a_spare_and_on_when_that_dies(job):
    job.start(*checkpoints(), ranks=12, nodes=6, flags=["--spare-nodes", 2])
    for victim, nodes_of_its_ranks in [(0, [4, 4, 4]), (4, [5, 5, 5]), (5, [1, 2, 3])]:
        version = wait_for_checkpoint(job)
        job.kill_nodes(victim)
        ranks = wait_until_running_without(job, victim)
        assert [ranks[rank]["node"] for rank in range(3)] == nodes_of_its_ranks
        assert ranks[0]["version"] >= version
    finish(job, 12)
    assert job.status == 0


@pytest.mark.usefixtures("either_loss")
def test_an_idle_spare_dies_unnoticed(job):
    job.start(*checkpoints(), ranks=6, nodes=4, flags=["--spare-nodes", 1])
    wait_for_checkpoint(job)
    job.kill_nodes(3)
    job.wait_until(lambda: job.events("eviction"), "the eviction")
    wait_for_checkpoint(job)
    wait_for_checkpoint(job)
    assert finish(job, 6)["recoveries"] == 0


@pytest.mark.parametrize("policy, size", [("repair", 18), ("shrink", 10)])
@pytest.mark.usefixtures("either_loss")
def test_one_checkpoint_outlives_two_losses_of_two_nodes_that_share_its_shards(job, policy, size):
    job.start(*checkpoints(policy=policy, last=10), ranks=18, nodes=9)
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    job.kill_nodes(0, 3)
    wait_until_running_without(job, 0, 3)
    job.wait_until(lambda: confirmed(job, "copied_afresh"), "new copies")
    job.kill_nodes(6, 1)
    assert wait_until_running_without(job, 6, 1)[0]["version"] == 10
    finish(job, size)
    assert job.status == 0


@pytest.mark.usefixtures("either_loss")
def test_a_job_of_two_nodes_outlives_one(job):
    job.start(*checkpoints(), ranks=4, nodes=2)
    version = wait_for_checkpoint(job)
    job.kill_nodes(1)
    assert wait_until_running_without(job, 1)[3]["version"] >= version
    finish(job, 4)


@pytest.mark.usefixtures("either_loss")
def test_losing_every_copy_is_an_error_and_not_a_fresh_start(job):
    job.start(*checkpoints(), ranks=9, nodes=9)
    wait_for_checkpoint(job)
    job.freeze_nodes(0, 3, 6)  # Or one might re-replicate its shards before it is killed.
    job.kill_nodes(0, 3, 6)
    assert job.wait() == GAVE_UP_STATUS
    assert "was evicted" in job.stderr
    assert {record["result"] for record in job.records("done")} == {ERR_LOST}
    assert "3 of its 9 shards have no good copy" in job.stderr


def test_a_job_that_begins_afresh_is_not_told_that_the_lost_version_is_safe(job):
    job.start(*checkpoints(older=1), ranks=9, nodes=9)
    wait_for_checkpoint(job)
    job.freeze_nodes(0, 3, 6)
    job.kill_nodes(0, 3, 6)
    assert wait_until_running_without(job, 0, 3, 6)[0]["version"] == -1
    finish(job, 9)


def shards_in_memory(job, node):
    shards = []
    for entry in os.scandir(f"/proc/{job.agent_pid(node)}/fd"):
        with contextlib.suppress(FileNotFoundError):  # The agent has closed it since the listing.
            if "memfd:tocsin-checkpoint" in os.readlink(entry):
                shards.append(entry.path)
    return shards


def test_a_checkpoint_in_memory_cannot_be_overwritten(job):
    job.start(*checkpoints(last=10), ranks=2, nodes=2)
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    shards = shards_in_memory(job, 0)
    assert len(shards) == 2
    # Buffers are reused, so a file's mode guards them. Only root's privilege overrides that.
    for path in shards:
        for redirection, is_allowed in ("<", True), ("<>", False), (">>", False):
            opened = subprocess.run([*PLAINLY, "sh", "-c", f"exec 3{redirection}{path}"], capture_output=True)
            assert (opened.returncode == 0) == is_allowed
    for record in latest_restore(job).values():
        rank = record["pid"]
        assert "tocsin-checkpoint" not in processes.read(rank, "maps")
        assert "tocsin-checkpoint" not in subprocess.getoutput(f"ls -l /proc/{rank}/fd")
    finish(job, 2)


@pytest.mark.parametrize("nodes, result", [(2, 0), (1, ERR_LOST)])
def test_a_copy_that_goes_bad_in_memory_is_found_out(job, nodes, result):
    job.start(*checkpoints(last=10), ranks=4, nodes=nodes)
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    for path in shards_in_memory(job, 0):
        os.chmod(path, 0o600)
        with open(path, "r+b", buffering=0) as shard:
            shard.seek(1000)
            shard.write(b"rot")
    job.kill_rank(3)
    job.wait_until(lambda: job.events("repair"), "the repair")
    (job.folder / "stop").touch()
    job.wait()
    assert confirmed(job, "bad_copy") and "broken at" not in job.stderr
    assert [record["result"] for record in job.records("done")] == [result] * 4


def test_checkpoints_outlive_a_restart_of_all_ranks(job):
    job.start(*checkpoints(), ranks=4, nodes=2, flags=["--max-restarts", 1])
    version = wait_for_checkpoint(job)
    pids = [record["pid"] for record in latest_restore(job).values()]
    processes.send(pids, signal.SIGSTOP)
    processes.send(pids, signal.SIGKILL)
    job.wait_for_output("^restored", count=8)
    assert job.records("restored")[-1]["version"] >= version
    finish(job, 4)
    assert job.status == 0
    assert job.events("restart")


@pytest.mark.parametrize("step", [5, 55], ids=["before any checkpoint", "after some"])
def test_a_crash_that_every_repair_leads_back_to_ends_the_job(run, step):
    job = run(*checkpoints(steps=100, bug=f"step:3:{step}"), ranks=4, nodes=2)
    assert job.status == 128 + signal.SIGILL
    assert "was killed by SIGILL" in job.stderr and "10 times with no new checkpoint" in job.stderr


def test_crashes_are_repaired_for_as_long_as_the_job_makes_progress(job):
    job.start(*checkpoints(), ranks=4, nodes=2)
    for _ in range(12):
        wait_for_checkpoint(job)
        wait_for_checkpoint(job)
        pid = latest_restore(job)[3]["pid"]
        os.kill(pid, signal.SIGILL)
        job.wait_until(lambda: latest_restore(job)[3]["pid"] != pid, "the repair")
    finish(job, 4)
    assert job.status == 0


def test_a_program_that_cannot_be_started_again_is_an_error(job):
    copy = shutil.copy(program("checkpoints"), job.folder)
    job.start(copy, ranks=4, nodes=2, env={"LD_LIBRARY_PATH": str(program("").parents[1] / "lib")})
    ranks = latest_restore(job)
    os.chmod(copy, 0o644)
    os.kill(ranks[1]["pid"], signal.SIGKILL)
    assert job.wait() == GAVE_UP_STATUS
    assert "was killed by SIGKILL" in job.stderr
    assert [record["result"] for record in job.records("done")] == [ERR_SYSTEM] * 3


def test_a_program_that_no_longer_reaches_mpi_init_is_an_error(job):
    job.start("sh", "-c", 'test -e broken && exit 127; exec "$@"', "wrapper", program("checkpoints"),
              ranks=4, nodes=2)
    ranks = latest_restore(job)
    (job.folder / "broken").touch()
    os.kill(ranks[1]["pid"], signal.SIGKILL)
    assert job.wait() == GAVE_UP_STATUS
    assert "was killed by SIGKILL" in job.stderr
    assert [record["result"] for record in job.records("done")] == [ERR_SYSTEM] * 3


def test_the_first_death_is_blamed_even_if_its_replacements_are_reaped_sooner(job):
    job.start("sh", "-c", 'test -e broken && echo >>broken && exit 127; "$@"; status=$?; '
              'until test "$(wc -l <broken)" -ge 3; do sleep 0.01; done; exit $status',
              "wrapper", program("checkpoints"), ranks=4, nodes=2)
    ranks = latest_restore(job)
    (job.folder / "broken").touch()
    os.kill(ranks[1]["pid"], signal.SIGKILL)
    assert job.wait() == GAVE_UP_STATUS
    assert "was killed by SIGKILL" in job.stderr
    assert "mpiexec: rank 1 " in job.stderr


def test_a_partition_leaves_one_job_and_its_checkpoints(job, new_network, tmp_path):
    network = new_network(7)
    job.start_nodes(*checkpoints(folder=tmp_path / "shared"), ranks=14, nodes=7, network=network)
    version = wait_for_checkpoint(job, "on_disk")
    network.partition([0, 1], [2, 3, 4, 5, 6])
    assert wait_until_running_without(job, 0, 1)[0]["version"] >= version
    wait_for_checkpoint(job, "on_disk")
    network.heal()
    assert [job.wait_for_exit(job.launchers[node]) for node in (0, 1)] == [FENCED_STATUS] * 2
    wait_for_checkpoint(job, "on_disk")
    finish(job, 14)
    assert [launcher.returncode for launcher in job.launchers[2:]] == [0] * 5


def test_versions_that_crashes_leave_unfinished_do_not_pile_up(run):
    count_shards = 'ls -l /proc/$PPID/fd 2>/dev/null | grep -c tocsin-checkpoint >>held; exec "$@"'
    deaths = ",".join(["publish:1:20"] * 8)
    job = run("sh", "-c", count_shards, "wrapper", *checkpoints(steps=30, die=deaths), ranks=4, nodes=3)
    assert job.status == 0 and job.records("done")[0]["recoveries"] == 8
    # Each node has every shard: of the committed version, and of at most three others.
    assert 4 < max(map(int, (job.folder / "held").read_text().split())) <= 4 * 4


@pytest.mark.parametrize("death", ["step:1:15", "publish:1:20"], ids=["between checkpoints", "in one"])
def test_a_frozen_spare_does_not_hold_up_a_restore(job, death):
    job.start(*checkpoints(wait=1, hold=12, die=death), ranks=4, nodes=3,
              flags=["--spare-nodes", 1, "--stall-timeout", "never"])
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    job.freeze_nodes(2)
    job.wait_until(lambda: all(processes.state(thread) == "T" for thread in os.listdir(
        f"/proc/{job.agent_pid(2)}/task")), "the spare to stop")
    (job.folder / "go").touch()
    job.wait_until(lambda: len(restored(job, 1)) == 4, "the restore")
    assert {record["version"] for record in restored(job, 1)} == {10}
    assert processes.state(job.agent_pid(2)) == "T" and not job.events("eviction")
    job.thaw_nodes(2)
    wait_for_checkpoint(job)
    finish(job, 4)


def test_copies_get_past_connections_that_are_reset_or_fall_silent(job, new_network):
    network = new_network(4)
    job.start_nodes(*checkpoints(words=100_000), ranks=4, nodes=4, network=network)
    wait_for_checkpoint(job)
    network.reset_connections([0, 1], [2, 3], seconds=0.3)
    wait_for_checkpoint(job)
    assert network.black_hole_connections(0) > 0
    for _ in range(4):
        wait_for_checkpoint(job)
    assert finish(job, 4)["recoveries"] == 0 and network.packets_harmed() > 0


@pytest.mark.parametrize("seed", range(int(os.environ.get("TOCSIN_STORMS", 2))))
@pytest.mark.usefixtures("either_loss")
@pytest.mark.search
def test_a_storm_of_kills_lands_inside_every_call(job, seed):
    """Kills follow each other faster than repairs, and a checkpoint is taken at every step."""
    rng = random.Random(seed)
    job.start(*checkpoints(every=1, words=20_000, folder="disk"), ranks=16, nodes=8)
    wait_for_checkpoint(job)
    nodes = rng.sample(range(8), 8)
    # A repair needs a survivor.
    spared = {record["pid"] for record in restored(job, 0) if record["node"] == nodes[0]}
    for burst in range(12):
        if burst % 4 == 3:
            job.kill_nodes(nodes.pop())
        for _ in range(rng.randint(1, 12)):
            with contextlib.suppress(IndexError):
                victim = rng.choice(processes.children(job.agent_pid(rng.choice(nodes))))
                processes.send({victim} - spared, signal.SIGKILL)
            time.sleep(rng.uniform(0, 0.008))
        wait_for_checkpoint(job)
        wait_for_checkpoint(job)
    assert finish(job, 16)["recoveries"] >= 3
    assert job.status == 0


def test_a_program_that_keeps_to_the_old_world_is_told_why_it_gets_nowhere(job):
    job.start(program("stale_world"), ranks=4, nodes=2)
    job.wait_for_output("in a row though no rank died\n.*MPI_COMM_WORLD")


def test_misuse_and_a_ranks_own_error_are_returned_and_explained(run):
    assert run(program("recovery_misuse"), ranks=4, nodes=2).status == 0
