"""Ranks move by choice only to a host that can run them. One that cannot is passed over."""

import os
import signal
import time

import pytest
from harness import processes, program, tool
from joining import await_newcomer
from protecting import generation, kill_nodes, kill_rank, needs_images, tocsin
from storing import checkpoint, go_to_stage, tiers
from test_protect_resuming import ON_DEMAND, STEPS, needs_root, save_at
from test_protect_resuming import next_run  # noqa: F401
from test_protect_returning_hosts import drain, join, result_after, shell, start
from test_protect_returning_hosts import disks  # noqa: F401

pytestmark = [needs_images, needs_root]

FILLS = program("fills_memory")
NO_SPILL = ["--checkpoint-spill", "none"]
HOLDING_INPUT = ["sh", "-c", 'exec 7< data/input "$@"', "sh"]
WITHOUT_DATA = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs disk data; exec "$@"', "sh"]


def hosts_in_use(job):
    return {event["node"] for event in job.events("start") if event["process"].split(".")[1] == str(generation(job))}


def with_own_folder(job, name):
    for folder in (name, "mount"):
        (job.folder / folder).mkdir(exist_ok=True)
    return ["unshare", "--mount", "sh", "-c", f'mount --bind {name} mount; exec "$@"', "sh"]


@pytest.mark.parametrize("lacking, heirs", [([2], {0, 3}), ([3], {0, 2}), ([2, 3], {0})], ids=["the first", "the second", "both"])
def test_a_drain_passes_over_a_spare_that_lacks_an_input(next_run, lacking, heirs):
    job = next_run()
    (job.folder / "data").mkdir()
    (job.folder / "data/input").write_text("42")
    job.plan(*HOLDING_INPUT, STEPS, "@a", "1:cat <&7 > result", ranks=2, nodes=4, flags=[*ON_DEMAND, "--spare-nodes", 2])
    for node in range(4):
        job.start_node(node, [], WITHOUT_DATA if node in lacking else [])
    job.wait_for_output("^at a")
    drain(job, 1)
    assert result_after(job, "a") == ["42"] and generation(job) == 1 and hosts_in_use(job) == heirs


def test_a_drain_passes_over_a_spare_that_lacks_the_disk_with_the_outputs(next_run, disks):
    job = start(next_run(), [disks[0], disks[0], disks[1], disks[0]], "0:echo 0 > own/first", "1:echo 1 > own/second", "@a",
                "1:cat own/first own/second > result", spares=2)
    job.wait_for_output("^at a")
    drain(job, 1)
    assert result_after(job, "a") == ["0", "1"] and generation(job) == 1 and hosts_in_use(job) == {0, 3}


def test_a_drain_passes_over_a_spare_that_has_too_little_memory(job):
    (job.folder / "meminfo").write_text("MemTotal: 16384 kB\nMemFree: 8192 kB\nMemAvailable: 8192 kB\n")
    job.plan(FILLS, job.folder, 20, ranks=2, nodes=4, flags=[*ON_DEMAND, "--spare-nodes", 2, "--checkpoint-memory", "1G"])
    for node in range(4):
        job.start_node(node, [], ["unshare", "--mount", "sh", "-c", 'mount --bind meminfo /proc/meminfo; exec "$@"', "sh"] * (node == 2))
    go_to_stage(job, 0)
    drain(job, 1)
    checkpoint(job)
    assert generation(job) == 1 and hosts_in_use(job) == {0, 3}


def test_a_newcomer_that_is_still_a_spare_leaves_at_the_next_checkpoint(next_run):
    job = start(next_run(), [[]] * 4, "@a", "0:touch result", spares=1)
    save_at(job, "a")
    job.kill_nodes(3)
    assert tocsin(job, "drain", join(job, 3, [])).returncode == 0
    assert max(event["version"] for event in job.events("checkpoint") if event["state"] == "in_memory") == 2
    assert result_after(job, "a") == [] and generation(job) == 0


def kill_often(job, rank):
    for _ in range(5):
        kill_rank(job, rank)
        assert tocsin(job, "checkpoint").returncode == 0


def test_ranks_that_are_often_killed_stay_if_no_other_host_has_room(job):
    job.start_nodes(FILLS, job.folder, 24, ranks=6, nodes=6, flags=[*ON_DEMAND, *NO_SPILL, "--checkpoint-memory", "76M"])
    go_to_stage(job, 0)
    checkpoint(job)
    kill_often(job, 3)
    assert tiers(job) == ["one_copy"] and not job.events("exclusion")


@pytest.mark.parametrize("is_tied", [False, True], ids=["a file that is carried", "one that is not"])
def test_ranks_that_are_often_killed_move_only_if_their_files_can(next_run, disks, is_tied):
    job = start(next_run(), disks, f"2:echo 42 > own/table; {'ln' if is_tied else 'cp'} own/table own/twin", "@a", "2:cp own/twin result")
    save_at(job, "a")
    kill_often(job, 2)
    assert result_after(job, "a") == ["42"] and (2 in hosts_in_use(job)) == is_tied


@pytest.mark.parametrize("spares", [0, 1], ids=["at once", "at a later loss"])
def test_a_newcomer_that_lacks_the_folder_with_the_images_gets_no_ranks(next_run, spares):
    job = next_run()
    unmounted = with_own_folder(job, "empty")
    start(job, [[]] * 4, "@a", "1:touch result", spares=spares,
          flags=[*ON_DEMAND, *NO_SPILL, "--checkpoint-memory", "1M", "--checkpoint-dir", "mount/saved"])
    save_at(job, "a")
    job.kill_nodes(3)
    newcomer = join(job, 3, unmounted)
    if spares:
        save_at(job, "a")
        kill_nodes(job, 1)
    job.wait_for_output(f"node {newcomer} .* (stays a spare|is given no more ranks).*/.tocsin-images")
    save_at(job, "a")
    assert result_after(job, "a") == [] and newcomer not in hosts_in_use(job)


def test_the_last_host_goes_on_with_a_folder_of_its_own(job):
    job.plan(FILLS, job.folder, 24, ranks=2, nodes=2, flags=[*ON_DEMAND, *NO_SPILL, "--checkpoint-memory", "100M", "--checkpoint-dir", "mount/saved"])
    for node in range(2):
        job.start_node(node, [], with_own_folder(job, f"disk{node}"))
    go_to_stage(job, 0)
    checkpoint(job)
    assert tiers(job) == ["one_copy"]
    kill_nodes(job, 1)
    checkpoint(job)
    await_newcomer(job, lambda: job.start_node(1, ["--join"], with_own_folder(job, "disk1")))
    job.wait_for_output("stays a spare")
    kill_rank(job, 1)
    checkpoint(job)
    assert hosts_in_use(job) == {0}


@pytest.mark.parametrize("order", ["drain 2", "checkpoint", "checkpoint --stop"])
def test_an_order_outlasts_the_node_that_took_it(job, new_network, order):
    network = new_network(4)
    job.start_nodes(STEPS, "@a", network=network, ranks=4, nodes=4, flags=[*ON_DEMAND, "--checkpoint-dir", "saved", "--pause-tolerance", "20s"])
    job.wait_for_output("^at a")
    network.drop_matching("ip protocol udp", node=1)
    command = job.launch(*network.enter(1), tool("tocsin"), *order.split(), "--hosts", job.hosts[1], "--key-file", "key")
    time.sleep(1)
    os.kill(job.agent_pid(1), signal.SIGKILL)
    network.heal()
    assert job.wait_for_exit(command) == 0


@pytest.mark.parametrize("move", [drain, kill_nodes])
def test_an_empty_working_folder_moves_with_its_rank(next_run, disks, move):
    shell(disks[1], "mkdir own/tmp")
    job = next_run()
    enter = 'top=$PWD; test ! -d own/tmp || cd own/tmp; env -C "$top" "$@"; echo $TOCSIN_RANK > part.$TOCSIN_RANK && cat part.$TOCSIN_RANK >> "$top/result"'
    job.plan("sh", "-c", enter, "sh", STEPS, "@a", ranks=2, nodes=3, flags=[*ON_DEMAND, "--spare-nodes", 1])
    for node in range(3):
        job.start_node(node, [], disks[node])
    save_at(job, "a")
    move(job, 1)
    assert sorted(result_after(job, "a")) == ["0", "1"]


def test_a_drain_counts_on_a_shared_folder_that_has_no_image_yet(job):
    job.start_nodes(FILLS, job.folder, 20, ranks=6, nodes=6, flags=[*ON_DEMAND, *NO_SPILL, "--checkpoint-memory", "100M", "--checkpoint-dir", "saved"])
    go_to_stage(job, 0)
    checkpoint(job)
    assert "folder" not in tiers(job)
    drain(job, 2)
    checkpoint(job)
    assert "folder" in tiers(job)


def test_a_drain_is_refused_if_another_hosts_disk_does_not_answer(next_run):
    job = start(next_run(), [[]] * 4, "@a", "1:touch result", flags=[*ON_DEMAND, "--outage-timeout", "10s"], spares=1)
    job.wait_for_output("^at a")
    job.kill_nodes(3)
    newcomer = join(job, 3, [])  # Unlike the first hosts, it takes no part in the drain's checkpoint.
    (agent,) = (event["pid"] for event in job.events("agent_start") if event["node"] == newcomer)
    (tracer,) = job.wait_until(lambda: [pid for pid in processes.children(agent) if "tracer" in processes.read(pid, "comm")], "its tracer")
    processes.strike(tracer, signal.SIGSTOP)
    try:
        assert "does not answer" in tocsin(job, "drain", 1).stderr
    finally:
        os.kill(tracer, signal.SIGCONT)
    assert result_after(job, "a") == []
