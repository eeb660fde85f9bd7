"""A machine that joins a protected job is a spare, and takes over ranks that share a host."""

import json
import os
import signal
from functools import partial

import pytest
from harness import HANG_LIMIT, HAS_ROOT, processes, tool
from joining import Hosts, await_newcomer, await_ranks_on
from protecting import (
    ORDINARY,
    PROTECT,
    await_checkpoint,
    await_fresh_checkpoint,
    check_files,
    finish,
    generation,
    needs_images,
    pid_of,
    tocsin,
)

pytestmark = needs_images


@pytest.mark.parametrize("storage", [[], ["--checkpoint-dir", "saved"]], ids=["memory", "disk"])
def test_every_host_is_replaced_in_turn(job, storage):
    hosts = Hosts(job.start_nodes(ORDINARY, "files", ranks=6, nodes=3, flags=[*PROTECT, *storage]))
    await_checkpoint(job)
    for host in range(3):
        hosts.lose(host)
        await_fresh_checkpoint(job)
        assert hosts.bring_back(host) == 3 + host
        await_ranks_on(job, hosts.nodes)
    assert job.stderr.count("and no work is lost") == 3
    assert json.loads(tocsin(job, "status", "--json").stdout)
    del job.launchers[:3]
    check_files(job, 6, finish(job, 6))
    assert [launcher.returncode for launcher in job.launchers] == [0, 0, 0]
    assert not list(job.folder.glob(".tocsin*"))


@pytest.mark.parametrize("returning", [3, 2], ids=["all", "fewer than are crowded"])
def test_hosts_that_join_together_get_their_ranks_in_one_rollback(job, returning):
    """A stopped rank holds the first checkpoint back, so the hosts have all joined by then."""
    flags = ["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved", "--stall-timeout", "never"]
    job.start_nodes(ORDINARY, "files", ranks=7, nodes=7, flags=flags)
    job.wait_for_output("^running", count=7)
    assert tocsin(job, "checkpoint").returncode == 0
    job.kill_nodes(4, 5, 6)
    job.wait_until(lambda: len({event["subject"] for event in job.events("eviction")}) == 3, "the evictions")
    assert tocsin(job, "checkpoint").returncode == 0
    before = generation(job)
    rank = pid_of(job, 0)
    processes.send([rank], signal.SIGSTOP)
    job.wait_until(lambda: all(processes.state(thread) in ("t", "T") for thread in os.listdir(f"/proc/{rank}/task")), "the rank to stop")
    for host in range(4, 4 + returning):
        await_newcomer(job, partial(job.start_node, host, flags=["--join"]))
    processes.send([rank], signal.SIGCONT)
    job.wait_until(lambda: {event["node"] for event in job.events("start")} >= set(range(7, 7 + returning)), "ranks on them")
    assert tocsin(job, "checkpoint").returncode == 0
    assert generation(job) == before + 1 and job.stderr.count("no work is lost") == 1
    check_files(job, 7, finish(job, 7))


def test_a_host_that_is_back_before_its_eviction_gets_a_new_seat(job):
    hosts = Hosts(job.start_nodes(ORDINARY, "files", ranks=3, nodes=3, flags=PROTECT))
    await_checkpoint(job)
    job.kill_nodes(2)
    assert hosts.bring_back(2) == 3
    await_ranks_on(job, [0, 1, 3])
    check_files(job, 3, finish(job, 3))


def test_a_machine_that_was_never_listed_is_a_spare_until_a_drain(job):
    job.start_nodes(ORDINARY, "files", ranks=4, nodes=2, flags=PROTECT)
    await_checkpoint(job)
    words = job.launchers[0].command[3:]  # Those after --node-index.
    assert await_newcomer(job, lambda: job.launch(tool("mpiexec"), "--join", *words)) == 2
    await_fresh_checkpoint(job)
    assert not job.events("rollback")
    assert tocsin(job, "drain", job.hosts[1]).returncode == 0
    await_ranks_on(job, [0, 2])
    check_files(job, 4, finish(job, 4))


def test_a_checkpoint_can_be_ordered_through_a_newcomer_that_is_still_a_spare(job):
    flags = ["--protect", "--checkpoint-every", "1h", "--spare-nodes", 1]
    hosts = Hosts(job.start_nodes(ORDINARY, "files", ranks=3, nodes=4, flags=flags))
    assert tocsin(job, "checkpoint").returncode == 0
    hosts.lose(3)
    hosts.bring_back(3)
    order = job.launch(tool("tocsin"), "checkpoint", "--hosts", job.hosts[3], "--key-file", "key", "--timeout", f"{HANG_LIMIT}s")
    assert job.wait_for_exit(order) == 0 and "Checkpoint 2 is in memory" in order.output.read_text()
    check_files(job, 3, finish(job, 3))


def test_no_ranks_move_to_a_newcomer_that_lacks_their_input(job):
    if not HAS_ROOT:
        pytest.skip("mounting needs root")
    (job.folder / "inputs").mkdir()
    (job.folder / "inputs/grid").write_text("grid")
    job.start_nodes("sh", "-c", 'exec 7<inputs/grid; exec "$@"', "sh", ORDINARY, "files", ranks=3, nodes=3, flags=PROTECT)
    await_checkpoint(job)
    Hosts(job).lose(2)
    await_fresh_checkpoint(job)
    job.start_node(2, flags=["--join"], prefix=["unshare", "--mount", "sh", "-c", 'mount -t tmpfs disk inputs; exec "$@"', "sh"])
    job.wait_for_output("node 3 .* stays a spare, .*inputs/grid, which another node lacks")
    check_files(job, 3, finish(job, 3))
    assert {event["attempt"] for event in job.events("rollback")} == {1}


def test_newcomers_follow_a_checkpoint_folder_that_has_been_renamed(job, new_job):
    hosts = Hosts(job.start_nodes(ORDINARY, "files", ranks=6, nodes=2, flags=[*PROTECT, "--checkpoint-dir", "saved"]))
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "saved").rename(job.folder / "renamed")
    hosts.lose(1)
    hosts.bring_back(1)
    await_ranks_on(job, hosts.nodes)
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    job.wait()
    assert not (job.folder / "saved").exists()
    again = resume(new_job, job, 2, [*PROTECT, "--checkpoint-dir", "renamed"])
    again.wait_for_output("resuming from checkpoint")
    check_files(again, 6, finish(again, 6))


def resume(new_job, first, nodes, flags):
    """Runs the job `first` again, on other hosts."""
    again = new_job()
    again.folder = first.folder
    (again.folder / "events.jsonl").unlink()
    return again.start_nodes(ORDINARY, "files", ranks=6, nodes=nodes, flags=flags)


@pytest.mark.parametrize("nodes", [1, 2, 4])
def test_a_saved_run_resumes_on_fewer_or_more_hosts(job, new_job, nodes):
    flags = [*PROTECT, "--checkpoint-dir", "saved", "--run-id", "one"]
    job.start_nodes(ORDINARY, "files", ranks=6, nodes=3, flags=flags)
    await_checkpoint(job)
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85
    again = resume(new_job, job, nodes, flags)
    await_fresh_checkpoint(again)
    check_files(again, 6, finish(again, 6))
    assert "resuming from checkpoint" in again.stderr


def start_on_full_hosts(job, flags):
    """Each host is shown a /proc/meminfo with no room for the ranks of another."""
    if not HAS_ROOT:
        pytest.skip("mounting needs root")
    (job.folder / "meminfo").write_text("MemTotal: 1024 kB\nMemFree: 512 kB\nMemAvailable: 512 kB\n")
    job.plan(ORDINARY, "files", ranks=6, nodes=3, flags=[*flags, "--checkpoint-memory", "1G"])
    for node in range(3):
        job.start_node(node, prefix=["unshare", "--mount", "sh", "-c", 'mount --bind meminfo /proc/meminfo; exec "$@"', "sh"])
    await_checkpoint(job)
    await_fresh_checkpoint(job)
    return Hosts(job)


def test_a_job_with_no_room_for_a_lost_nodes_ranks_waits_for_a_host(job):
    hosts = start_on_full_hosts(job, PROTECT)
    hosts.lose(1)
    job.wait_for_output("no host has the memory for the lost ranks")
    hosts.bring_back(1)
    await_ranks_on(job, hosts.nodes)
    assert len(job.events("start")) == 2 * 6
    check_files(job, 6, finish(job, 6))


def test_a_job_that_waits_for_a_host_in_vain_stops_saved(job, new_job):
    flags = [*PROTECT, "--checkpoint-dir", "saved", "--run-id", "one"]
    start_on_full_hosts(job, [*flags, "--outage-timeout", "5s"]).lose(1)
    assert job.wait() == 85 and "no host had the memory" in job.stderr
    newest = job.events("rollback")[0]["version"]
    again = resume(new_job, job, 3, flags)
    await_fresh_checkpoint(again)
    check_files(again, 6, finish(again, 6))
    assert f"resuming from checkpoint {newest} " in again.stderr
