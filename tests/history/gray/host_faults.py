"""Faults of disks, of the program's files and of a node's ranks. Each returns whether it took effect."""

import signal
import time

from harness import SANITIZED, processes

from .cluster import TrialOver
from .file_server import waits_for_file_server
from .program import stalled_opens

# A disk can be idle for up to a minute between flushes. Give up on one that stays idle for this many seconds.
LONGEST_IDLE_DISK = 15
# The promises give no number for "keep dying". Ten crashes of one rank have always ended a job.
MOST_DEATHS_PER_RANK = 20
ENDED_BY_CHANGED_PROGRAM = "jobs ended by a changed program"


def hold_stall(injector, is_stalled, what, kinds, node=None):
    """Waits for something to stall, and then keeps it stalled. Returns whether anything stalled."""
    cluster = injector.cluster
    if not cluster.watch(LONGEST_IDLE_DISK, until=is_stalled):
        return False
    since = time.time()

    def check():
        if not cluster.has_ended() and node in (None, *cluster.live):
            cluster.waits.require_report(since, what, kinds, node)
        return cluster.has_ended()

    injector.hold(injector.duration(), until=check)
    return True


def disk_is_busy(cluster, node):
    """Looks at every process of the node, since a replacement that is stuck in execve lacks a rank's name."""
    return any(map(waits_for_file_server, processes.family(cluster.launchers[node].pid)))


def frozen_disks(injector, are_all=False, ends_job=False, kills_rank=False):
    """No node may be evicted for a frozen disk."""
    cluster, node = injector.cluster, injector.victim(injector.with_ranks())
    nodes = list(cluster.live) if are_all else [node]
    injector.note("freeze the disks of", nodes)
    began = time.time()
    try:
        for each in nodes:
            cluster.file_servers[each].freeze()
        if kills_rank:
            injector.kill_rank([node])
        if ends_job:
            cluster.watch(1)
            cluster.stop()
        return hold_stall(injector, lambda: disk_is_busy(cluster, node), f"node {node}'s disk has been frozen",
                          {"disk", "program"} if cluster.is_home_served else {"disk"}, None if are_all else node)
    finally:
        for each in nodes:
            cluster.file_servers[each].thaw()
        if cluster.is_home_served:
            cluster.program_stalls.append((nodes, began, time.time()))


def slow_disk(injector):
    """The disk is frozen, except for a millisecond now and then."""
    cluster, node = injector.cluster, injector.victim(injector.with_ranks())
    server, pause = cluster.file_servers[node], injector.rng.choice([0.2, 0.5, 2])
    injector.note("the disk of node", node, "answers every", pause, "s")
    took_effect, ends = False, time.time() + injector.duration()
    try:
        while time.time() < ends:
            server.freeze()
            cluster.watch(pause)
            took_effect = took_effect or disk_is_busy(cluster, node)
            server.thaw()
            time.sleep(0.001)
    finally:
        server.thaw()
    return took_effect


def stalled_program_file(injector):
    """A rank dies, and its replacement cannot open the program or a library. No node may be evicted."""
    path = injector.rng.choice([injector.program.executable] * 2 + [injector.program.library])
    injector.note("opens of", path.name, "stall")
    began = time.time()
    try:
        with stalled_opens(path) as is_stalled:
            injector.kill_rank()
            return hold_stall(injector, is_stalled, f"an open of {path.name} has stalled", {"program"})
    finally:
        injector.cluster.program_stalls.append((injector.cluster.nodes, began, time.time()))


def changed_program(injector, change):
    """Changes a file, and then forces replacements: on a rank's own node, and then on other nodes. The job
    may end, provided that its message names the file.
    """
    cluster, program = injector.cluster, injector.program
    path = program.library if change == "overwrite" else injector.rng.choice([program.executable, program.library])
    injector.note(change, path.name)
    cluster.changed_files.setdefault(path.name, time.time())
    {"rebuild": program.rebuild, "overwrite": program.overwrite, "delete": type(path).unlink}[change](path)
    cluster.may_end = True
    nodes = list(cluster.live)
    injector.kill_rank()
    cluster.wait_for_checkpoint()
    if not cluster.has_ended() and len(injector.with_ranks()) > 1:
        injector.kill_agents([injector.rng.choice(injector.with_ranks())])
        cluster.wait_for_checkpoint()
    if cluster.has_ended():
        injector.totals[ENDED_BY_CHANGED_PROGRAM] += 1
        said = cluster.job.stderr.replace("\nhistory-client: ", "\n").removeprefix("history-client: ")
        if path.name not in said or any(cluster.launchers[node].poll() == 0 for node in nodes):
            cluster.report("same program", f"the job ended, but did not fail naming {path.name}")
    return True


def dying_ranks(injector, in_checkpoint):
    """Kills every rank that starts on one node, until the job makes progress with no rank there."""
    cluster, rng = injector.cluster, injector.rng
    node = injector.victim(injector.with_ranks())
    number = rng.choice([signal.SIGBUS, signal.SIGSEGV, signal.SIGKILL, signal.SIGKILL])
    if SANITIZED and number != signal.SIGKILL:
        number = signal.SIGILL  # ASan would report the other two as bugs of the program.
    lifetime = rng.choice([0, 0.05, 0.5])
    injector.note("ranks of node", node, "get", number.name, "in each checkpoint" if in_checkpoint else lifetime)
    injector.cluster.evicted.allow([node], 1)
    injector.unusable.add(node)
    most = MOST_DEATHS_PER_RANK * len(cluster.rank_pids([node]))
    others = set(cluster.records.glob(f"{node}-*.history"))
    start_times, last_seen = {}, [cluster.rounds]

    def has_moved_on():
        for pid in (pids := cluster.rank_pids([node])):
            if not in_checkpoint and time.time() >= start_times.setdefault(pid, time.time()) + lifetime:
                cluster.harmed_pids.add(pid)
                processes.send([pid], number)
        if pids:
            last_seen[0] = cluster.rounds
        if (started := len(set(cluster.records.glob(f"{node}-*.history")) - others)) > most:
            cluster.report("a node that kills ranks gets no more", f"node {node} has been given {started}")
        if started > 10 * most:  # By now a leak would show too.
            cluster.memory.sample()
            raise TrialOver
        return cluster.rounds > last_seen[0] + 10

    marker = cluster.records / f"fatal-checkpoints-{node}"  # See client/state.cpp.
    try:
        marker.write_text(str(int(number)) if in_checkpoint else "0")
        cluster.wait_until(has_moved_on, f"the job to do without node {node}", period=0.02)
    finally:
        marker.unlink()
    return True
