"""What a checkpoint costs a node does not grow with the job, and the node's ranks do not starve it."""

import os
import re
import shutil
import signal
import subprocess

import pytest
from harness import HAS_ROOT, program
from protecting import finish, kill_rank, needs_images, pid_of
from storing import ON_DEMAND, checkpoint, go_to_stage, thread_named

pytestmark = needs_images

FILLS = program("fills_memory")


def count_one_checkpoint(job, nodes):
    """What the last node's store does for a checkpoint, once the job has settled. Its bulk data is left out."""
    def counts():
        log = job.folder / "calls"
        store = thread_named(job.agent_pid(nodes - 1), "checkpoints")
        with subprocess.Popen(["strace", "-y", "-o", log, "-p", str(store)], stderr=subprocess.PIPE, text=True) as tracer:
            assert "attached" in tracer.stderr.readline()
            checkpoint(job)
            tracer.send_signal(signal.SIGINT)
        # By the clock, the store also looks at the spare memory, and at each connection's queue.
        lines = [line for line in log.read_text().splitlines() if not re.search("/proc/|/sys/|^ioctl|^setsockopt", line)]
        calls = re.findall(r"^(\w+)\(.*= (-?\d+)", "\n".join(lines), re.MULTILINE)
        return {"calls": len(calls), "bytes": sum(int(result) for name, result in calls if re.match("send|recv", name))}

    job.start(FILLS, job.folder, 8, ranks=nodes, nodes=nodes, flags=[*ON_DEMAND, "--checkpoint-memory", "1G"])
    go_to_stage(job, 0)
    for _ in range(3):
        checkpoint(job)
    samples = [counts() for _ in range(6)]
    notes = min(event["notes"] for event in job.events("checkpoint") if event["state"] == "saved")
    finish(job, nodes)
    return {"notes": notes, **{name: min(sample[name] for sample in samples) for name in samples[0]}}


@pytest.mark.skipif(not HAS_ROOT or not shutil.which("strace"), reason="attaching needs strace, and root")
def test_control_traffic_and_system_calls_do_not_grow_with_the_job(new_job):
    small, large = (count_one_checkpoint(new_job(), nodes) for nodes in (10, 40))
    assert large["notes"] == 0, "every node gets every note"
    assert 0 < large["bytes"] < 1.5 * small["bytes"] and large["calls"] < 1.5 * small["calls"]


def test_ranks_that_crowd_a_core_give_way_to_the_store(job):
    def niceness(pid):
        return os.getpriority(os.PRIO_PROCESS, pid)

    job.start(FILLS, job.folder, 1, ranks=10, flags=ON_DEMAND, under=["taskset", "-c", min(os.sched_getaffinity(0))])
    go_to_stage(job, 0)
    checkpoint(job)
    kill_rank(job, 0)
    checkpoint(job)
    assert {niceness(pid_of(job, rank)) for rank in range(10)} == {min(niceness(job.agent_pid(0)) + 10, 19)}
    finish(job, 10)
