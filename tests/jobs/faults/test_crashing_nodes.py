"""A node on which ranks keep dying is excluded (promise 15), and a bug in the program is not mistaken for
that.
"""

import contextlib
import json
import random
import signal
import subprocess
import time

import pytest
from harness import HANG_LIMIT, processes, program, tool
from protecting import needs_images
from recovering import (
    checkpoints, confirmed, finish, latest_restore, wait_for_checkpoint, wait_until_running_without)

SPARE = ["--spare-nodes", 1]
NOTICE = "is given no more ranks"


def excluded(job):
    return sorted(event["node"] for event in job.events("exclusion"))


def deaths_on(job, node):
    return [event for event in job.events("death") if event["node"] == node]


def final_nodes(job):
    return [record["node"] for _, record in sorted(latest_restore(job).items())]


def sick_on(*nodes):
    """A wrapper: on those nodes every rank of the program dies of SIGBUS."""
    return ["sh", "-c", f'case $TOCSIN_NODE in {"|".join(map(str, nodes))}) kill -BUS $$;; esac; exec "$@"', "sh"]


@pytest.mark.parametrize("point, steps, number", [
    pytest.param("step", 5, signal.SIGBUS, id="before any checkpoint"),
    pytest.param("step", 25, signal.SIGBUS, id="with checkpoints in between"),
    pytest.param("save", 0, signal.SIGKILL, id="killed in every checkpoint"),
    pytest.param("birth", 0, signal.SIGKILL, id="killed before MPI_Init"),
])
@pytest.mark.parametrize("spares", [1, 0])
def test_the_ranks_of_a_node_on_which_they_keep_dying_move(run, point, steps, number, spares):
    job = run(*checkpoints(steps=300, wait=1, sick=f"{point}:{steps}:1", signal=int(number)),
              ranks=8, nodes=4 + spares, flags=["--spare-nodes", spares])
    assert job.status == 0 and finish(job, 8)["step"] == 300
    assert excluded(job) == [1] and job.stderr.count(NOTICE) == 1 and number.name in job.stderr
    assert 3 <= len(deaths_on(job, 1)) == len(job.events("death")) <= 8
    assert final_nodes(job)[2:4] == [4, 4] if spares else 1 not in final_nodes(job)
    assert not job.events("eviction")


def test_two_sick_nodes_are_both_excluded_even_if_one_is_the_spare(run):
    job = run(*checkpoints(steps=100, sick="step:5:1,4"), ranks=8, nodes=6, flags=["--spare-nodes", 2])
    assert job.status == 0
    assert excluded(job) == [1, 4] and final_nodes(job)[2:4] == [5, 5]


def test_half_of_the_nodes_may_be_sick(run):
    job = run(*checkpoints(steps=100, sick="step:5:1,3"), ranks=4, nodes=4)
    assert job.status == 0 and excluded(job) == [1, 3]


def test_all_nodes_but_one_may_be_sick(run):
    job = run(*checkpoints(steps=100, sick="step:5:1,2,3"), ranks=4, nodes=4)
    assert job.status == 0 and final_nodes(job) == [0] * 4


@needs_images
def test_a_protected_job_goes_on_with_its_only_sound_node(run):
    job = run("sh", "-c", 'test $TOCSIN_NODE = 0 || exec "$@" kill; exec "$@" return', "sh", program("ends_late"),
              ranks=4, nodes=4, flags=["--protect"])
    assert job.status == 0 and set(excluded(job)) == {1, 2, 3}


@needs_images
def test_the_only_sound_node_is_found_though_ranks_take_turns_to_die(run):
    """Node 2 falls sick last, so two ranks come to share a sick node. Each outlives every second death, and is never killed many times in a row."""
    script = """test $TOCSIN_NODE = 0 && exec "$@" return
                test $TOCSIN_ATTEMPT -lt 3 && case $TOCSIN_NODE in 2) exec "$@" return;; *) exec "$@" kill;; esac
                test $(((TOCSIN_RANK + TOCSIN_ATTEMPT) % 2)) = 0 && exec "$@" kill
                (sleep 1; kill -KILL $$) &
                exec "$@" pause"""
    job = run("sh", "-c", script, "sh", program("ends_late"), ranks=4, nodes=4, flags=["--protect"])
    assert job.status == 0 and set(excluded(job)) == {1, 2, 3}


@needs_images
def test_a_bug_of_most_ranks_ends_the_job_though_one_node_has_none_of_them(run):
    job = run("sh", "-c", 'test $TOCSIN_RANK = 0 || exec "$@" kill; exec "$@" return', "sh", program("ends_late"),
              ranks=4, nodes=4, flags=["--protect"])
    assert job.status == 128 + signal.SIGKILL


@needs_images
def test_kills_after_mpi_finalize_count_against_their_nodes(run):
    job = run("sh", "-c", 'case $TOCSIN_NODE in 1|3) exec "$@" kill;; esac; exec "$@" return', "sh", program("ends_late"),
              ranks=4, nodes=4, flags=["--protect"])
    assert job.status == 0 and excluded(job) == [1, 3]
    assert max(len(deaths_on(job, node)) for node in (1, 3)) < 20  # The limit on kills in a row.


def test_an_excluded_node_shows_in_the_status_and_is_passed_over_though_it_is_empty(job):
    job.start(*checkpoints(sick="step:25:1", last=200, wait=1), ranks=2, nodes=2)
    wait_until_running_without(job, 1)

    def states():
        answer = subprocess.run([tool("tocsin"), "status", "--json"], cwd=job.folder, capture_output=True,
                                timeout=HANG_LIMIT)
        return answer.returncode == 0 and [node["state"] for node in json.loads(answer.stdout)["nodes"]]

    job.wait_until(lambda: states() == ["healthy", "excluded"], "the status to show it")
    job.wait_for_output("^confirmed memory=200")
    restores = len(job.records("restored"))
    job.kill_rank(1)
    job.wait_for_output("^restored", count=restores + 2)
    assert final_nodes(job) == [0, 0]
    assert finish(job, 2) and job.status == 0


def test_an_excluded_node_starts_a_rank_if_no_other_can(job):
    job.start(*checkpoints(), ranks=4, nodes=2)
    for _ in range(3):
        wait_for_checkpoint(job)
        pid = latest_restore(job)[3]["pid"]
        processes.send([pid], signal.SIGKILL)
        job.wait_until(lambda: latest_restore(job)[3]["pid"] != pid, "the repair")
    assert final_nodes(job) == [0, 0, 1, 0]
    assert job.wait_until(lambda: excluded(job), "the event") == [1]
    version = wait_for_checkpoint(job)
    job.kill_nodes(0)
    assert wait_until_running_without(job, 0)[0]["version"] >= version
    finish(job, 4)


def kill_until_moved(job, rank):
    home = final_nodes(job)[rank]
    for _ in range(9):
        wait_for_checkpoint(job)
        pid = latest_restore(job)[rank]["pid"]
        processes.send([pid], signal.SIGKILL)
        job.wait_until(lambda: latest_restore(job)[rank]["pid"] != pid, "the repair")
        if final_nodes(job)[rank] != home:
            return
    pytest.fail(f"node {home} is still given ranks")


@pytest.mark.parametrize("nodes", [2, 3])
def test_a_sick_node_takes_the_place_of_one_that_was_excluded_by_bad_luck(job, nodes):
    job.start(*checkpoints(), ranks=2 * nodes, nodes=nodes)
    for rank in [3, 0, 2]:  # On node 1, on node 0, and on node 1 again.
        kill_until_moved(job, rank)
    finish(job, 2 * nodes)
    events = sorted(job.events("exclusion"), key=lambda event: event["time_ns"])
    assert [(event["node"], event.get("readmits")) for event in events] == [(1, None), (0, 1), (1, 0)]
    assert job.status == 0 and job.stderr.count(NOTICE) == 2


def test_ranks_that_progressed_after_each_move_leave_a_third_sick_node_too(run):
    job = run(*checkpoints(steps=1000, wait=1, sick="step:25:1,4,5"), ranks=8, nodes=8, flags=["--spare-nodes", 4])
    assert job.status == 0
    assert excluded(job) == [1, 4, 5] and final_nodes(job)[2:4] == [6, 6]


@pytest.mark.parametrize("number, point, step", [(signal.SIGSEGV, "step", 55), (signal.SIGKILL, "save", 60)])
@pytest.mark.parametrize("nodes, spares, exclusions", [(1, 0, 0), (2, 0, 1), (8, 4, 2)])
def test_a_death_that_follows_the_rank_ends_the_job(run, number, point, step, nodes, spares, exclusions):
    job = run(*checkpoints(steps=100, wait=1, bug=f"{point}:3:{step}", signal=int(number)),
              ranks=8, nodes=nodes, flags=["--spare-nodes", spares])
    assert job.status == 128 + number
    assert "times with no new checkpoint" in job.stderr
    assert ("another node did not help" in job.stderr) == (exclusions > 0)
    assert len(excluded(job)) == exclusions and len(job.events("death")) <= 30


@pytest.mark.parametrize("nodes", [1, 4])
@pytest.mark.search
def test_random_kills_with_no_checkpoint_in_between_do_not_end_the_job(job, nodes):
    rng = random.Random(nodes)
    job.start(*checkpoints(last=10), ranks=8, nodes=nodes)
    job.wait_until(lambda: confirmed(job), "the checkpoint")
    spared = latest_restore(job)[0]["pid"]  # A repair needs a survivor.
    agents = [job.agent_pid(node) for node in range(nodes)]
    while len(job.events("death")) < 300:
        assert job.running()
        with contextlib.suppress(IndexError):
            processes.send({rng.choice(processes.children(rng.choice(agents)))} - {spared}, signal.SIGKILL)
        time.sleep(rng.uniform(0, 0.01))
    finish(job, 8)
    assert job.status == 0 and len(excluded(job)) <= nodes // 2


def restart(job, wrapper, nodes, flags):
    (job.folder / "stop").touch()
    job.start(*wrapper, program("restartable"), 0, ranks=8, nodes=nodes, flags=["--max-restarts", 12, *flags])
    return job.wait()


def nodes_at_the_end(job):
    last = len({event["attempt"] for event in job.events("restart")})
    return [r["node"] for r in sorted(job.records("running"), key=lambda r: r["rank"]) if r["attempt"] == last]


@pytest.mark.parametrize("sick, nodes, flags, placement", [
    ([1], 5, SPARE, [0, 0, 4, 4, 2, 2, 3, 3]),
    ([0], 4, [], [1, 1, 1, 2, 2, 2, 3, 3]),
    ([0], 2, SPARE, [1] * 8),
    ([1, 2], 8, ["--spare-nodes", 4], [0, 0, 4, 4, 5, 5, 3, 3]),
])
def test_a_restart_leaves_out_a_node_on_which_ranks_keep_dying(job, sick, nodes, flags, placement):
    assert restart(job, sick_on(*sick), nodes, flags) == 0
    assert nodes_at_the_end(job) == placement
    assert excluded(job) == sick and job.stderr.count(NOTICE) == len(sick)
    assert not job.events("eviction")


def test_a_restart_goes_back_to_an_excluded_node_if_another_is_worse(job):
    script = 'if test $TOCSIN_ATTEMPT -lt 3; then sick=1; else sick=0; fi; test $TOCSIN_NODE != $sick || kill -BUS $$'
    assert restart(job, ["sh", "-c", script + '; exec "$@"', "sh"], 2, []) == 0
    assert nodes_at_the_end(job) == [1] * 8 and excluded(job) == [0, 1]


def test_restarts_that_a_bug_uses_up_exclude_two_nodes_at_most(job):
    bug = ["sh", "-c", 'test $TOCSIN_RANK != 3 || kill -SEGV $$; exec "$@"', "sh"]
    assert restart(job, bug, 8, ["--spare-nodes", 4]) == 128 + signal.SIGSEGV
    assert excluded(job) == [1, 4]
