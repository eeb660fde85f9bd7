"""When memory runs out, the kernel takes a process of the program before an agent, which holds checkpoints."""

import os
import signal

import protecting
import recovering
from harness import processes, program
from storing import ON_DEMAND, checkpoint, go_to_stage


def kill_as_the_kernel_would(job, nodes):
    """Kills the process with the highest score on each of the nodes."""
    def score(pid):
        return int(processes.read(pid, "oom_score") or 0)

    victims = [max(job.node_pids(node), key=score) for node in nodes]
    assert not {job.agent_pid(node) for node in nodes} & set(victims)
    processes.send(victims, signal.SIGKILL)


def adjustments(pids):
    return {int(processes.read(pid, "oom_score_adj")) for pid in pids}


@protecting.needs_images
def test_a_protected_job_keeps_its_checkpoint_also_once_it_has_been_restored(job):
    job.start("sh", "-c", '"$@"; exit $?', "sh", program("fills_memory"), job.folder, 4, ranks=5, nodes=5, flags=ON_DEMAND)
    go_to_stage(job, 0)
    for version in (1, 2):
        checkpoint(job)
        assert adjustments(processes.family(protecting.pid_of(job, 1))) == {1000}
        assert adjustments([job.agent_pid(1)]) == adjustments([os.getpid()])
        assert protecting.await_rollback(job, lambda: kill_as_the_kernel_would(job, (1, 2, 3)))["version"] == version
        job.wait_until(lambda: version in recovering.confirmed(job, "restored"), "the restore")
    protecting.finish(job, 5)
    assert not job.events("eviction")


def test_a_job_that_repairs_itself_keeps_its_checkpoint(job):
    job.start(*recovering.checkpoints(last=10), ranks=5, nodes=5)
    job.wait_until(lambda: recovering.confirmed(job), "the checkpoint")
    kill_as_the_kernel_would(job, (1, 2, 3))
    job.wait_until(lambda: recovering.latest_restore(job)[0]["version"] == 10, "the repair")
    recovering.finish(job, 5)
    assert not job.events("eviction")
