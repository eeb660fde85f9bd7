"""The nodes of a job share its undo. tests/snapshot/files/test_shared_undo.py has the details, without agents."""

import contextlib
import os
import signal
import subprocess

import pytest
from harness import processes
from harness.shared_folder import Mount
from protecting import await_rollback, kill_rank, needs_images
from protected_runs.test_protect_resuming import ON_DEMAND, STEPS, go_on, save_at, start_hosts

pytestmark = needs_images

# It fails if an earlier try has left a file.
WRITE = "set -eC; for i in $(seq {count}); do echo $i > out/{rank}.$i; done; echo {rank} >> log"


def writing(ranks, count):
    return ["0:mkdir out", *(f"{rank}:" + WRITE.format(rank=rank, count=count) for rank in range(ranks))]


def has_results(folder, ranks, count):
    return (folder / "log").read_text().split() == list(map(str, range(ranks))) and len(list((folder / "out").iterdir())) == ranks * count


def tracer_of(job, node):
    (tracer,) = [pid for pid in job.node_pids(node) if processes.read(pid, "comm").strip() == "tocsin-tracer"]
    return tracer


def count_writes(job, node):
    tracer = tracer_of(job, node)
    return int(dict(line.split(": ") for line in processes.read(tracer, "io").splitlines())["syscw"])


def restorations(job):
    return [event for event in job.events("checkpoint") if event["state"] == "restored"]


@pytest.mark.parametrize("lost", ["a rank", "a node"])
def test_no_node_does_over_twice_its_share(job, lost):
    job.plan(STEPS, "@a", *writing(4, 72), "@b", ranks=4, nodes=5, flags=[*ON_DEMAND, "--spare-nodes", 1])
    for node in range(5):
        job.start_node(node)
    save_at(job, "a")
    go_on(job, "a", to="b")
    (job.folder / "a").unlink()
    nodes = [0, 1, 2, 3] if lost == "a rank" else [0, 1, 3, 4]
    before = [count_writes(job, node) for node in nodes]
    kill_rank(job, 2) if lost == "a rank" else job.kill_nodes(2)
    job.wait_until(lambda: restorations(job), "the end of the rollback")
    writes = [count_writes(job, node) - earlier for node, earlier in zip(nodes, before)]
    assert min(writes) >= 72 and max(writes) <= 2 * sum(writes) / len(writes)
    for gate in "a", "b":
        (job.folder / gate).touch()
    assert job.wait() == 0 and has_results(job.folder, 4, 72)


@pytest.mark.parametrize("fault", ["dies", "freezes"])
def test_a_node_is_lost_in_its_share(job, fault):
    start_hosts(job, "@a", *writing(4, 300), "@b", count=4, flags=[*ON_DEMAND, "--stall-timeout", "4s"])
    save_at(job, "a")
    go_on(job, "a", to="b")
    victim = job.node_pids(2)
    kill_rank(job, 0)
    job.wait_until(lambda: not (job.folder / "out/2.300").exists() or restorations(job), "the node's share")
    await_rollback(job, lambda: processes.send(victim, signal.SIGKILL if fault == "dies" else signal.SIGSTOP))
    if fault == "freezes":
        processes.send(victim, signal.SIGCONT)
    (job.folder / "b").touch()
    assert job.wait() == 0 and has_results(job.folder, 4, 300)


# Stops a tracer as it gets its Nth request, where N is the size of the file armed.PID.
STOPS_AT_NTH_REQUEST = """
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t recvmsg(int socket, void* message, int flags) {
  static int count;
  char name[32];
  struct stat armed;
  const ssize_t size = syscall(SYS_recvmsg, socket, message, flags);
  if (size > 0 && sprintf(name, "armed.%d", getpid()) && stat(name, &armed) == 0 && ++count == armed.st_size) raise(SIGSTOP);
  return size;
}
"""
# A rollback's first three requests are Sync, Quiesce and Expect.
REQUESTS = {"survey": 4, "compare": 5, "divide": 6, "approve": 7, "its share": 8, "the common steps": 9}


@pytest.mark.parametrize("fault", ["dies", "freezes"])
@pytest.mark.parametrize("step", REQUESTS)
def test_a_node_is_lost_before_each_step(job, step, fault, full):
    if fault == "freezes" and step != "its share" and not full:
        pytest.skip("it waits for the eviction: pass --full")
    library = job.folder / "stops.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=STOPS_AT_NTH_REQUEST, text=True, check=True)
    prefix = ["env", f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0", f"LD_PRELOAD={library}"]
    start_hosts(job, "@a", *writing(4, 30), "@b", count=4, flags=[*ON_DEMAND, "--stall-timeout", "4s"], prefix=prefix)
    save_at(job, "a")
    go_on(job, "a", to="b")
    tracer = tracer_of(job, 2)
    (job.folder / f"armed.{tracer}").write_bytes(bytes(REQUESTS[step]))
    kill_rank(job, 0)
    job.wait_until(lambda: processes.state(tracer) == "T", "the step")
    victim = job.node_pids(2)
    processes.send(victim, signal.SIGKILL if fault == "dies" else signal.SIGSTOP)
    job.wait_for_output("^at b", count=2)
    if fault == "freezes":
        processes.send([tracer, *victim], signal.SIGCONT)
    (job.folder / "b").touch()
    assert job.wait() == 0 and len(restorations(job)) == 1 and has_results(job.folder, 4, 30)


def test_no_host_believes_its_cache_of_anothers_share(job):
    server, folder, a, b = (job.folder / name for name in ("server", "mounted", "a", "b"))
    for each in server, folder:
        each.mkdir()
    (server / "old").write_text("old\n")
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(Mount(server, folder)) for _ in range(2)]
        stack.callback(job.close)
        job.plan(STEPS, f"@{a}", f"1:test ! -e {b} || (test -e old && test ! -e new)", *writing(2, 40), "0:mv old new",
                 f"1:test -e {b} || (test ! -e old && test -e new)", f"@{b}", "1:cp out/0.40 copy", ranks=2, nodes=2, flags=[*ON_DEMAND, "--wdir", folder])
        for node, mount in enumerate(mounts):
            job.start_node(node, prefix=mount.enter(job.folder))
        save_at(job, a)
        go_on(job, a, to=b)
        a.unlink()
        kill_rank(job, 0)
        job.wait_until(lambda: restorations(job), "the end of the rollback")
        assert list(server.glob(".tocsin-undo-*/*/undone.shared.*"))
        b.touch()
        a.touch()
        assert job.wait() == 0
    assert has_results(server, 2, 40) and (server / "copy").read_text() == "40\n"
