"""Each host has a checkpoint folder of its own, and every host of the last flush is replaced."""

import contextlib
import signal

from harness import processes, tool
from joining import await_newcomer
from protecting import await_rollback, needs_images, tocsin
from storing import matching, thread_held
from test_protect_resuming import ON_DEMAND, own_folder, save_at, start_hosts

pytestmark = needs_images


def count_checkpoint_events(job, state):
    return sum(event["state"] == state for event in job.events("checkpoint"))


def join_three_hosts(job):
    command = job.launchers[0].command[3:]  # The words after --node-index.
    for node in range(3, 6):
        words = [f"saved.{node}" if word == "saved.0" else word for word in command]
        await_newcomer(job, lambda words=words: job.launch(tool("mpiexec"), "--join", *words))


def test_the_checkpoint_follows_hosts_that_are_replaced_one_by_one(job):
    def await_flush(parts):
        job.wait_until(lambda: [path.name for path in matching(job.folder, "saved.5/version-*/written-*")] == [f"written-{parts}"]
                       and matching(job.folder, "saved.5/version-*/committed"), f"a flush by {parts} hosts")

    start_hosts(job, "0:echo a >> result", "@a", "0:echo b >> result", "@b", flags=ON_DEMAND, own_flags=own_folder)
    save_at(job, "a")
    join_three_hosts(job)
    await_flush(6)
    for node in range(3):
        await_rollback(job, lambda node=node: job.kill_nodes(node))
        await_flush(5 - node)
    (job.folder / "a").touch()
    save_at(job, "b")
    (job.folder / "b").touch()
    del job.launchers[:3]
    assert job.wait() == 0 and (job.folder / "result").read_text() == "a\nb\n"


def test_no_flush_is_confirmed_while_the_lost_disks_could_resume_an_older_one(job):
    start_hosts(job, "0:echo a >> result", "@a", "0:echo b >> result", "@b", flags=ON_DEMAND, own_flags=own_folder)
    save_at(job, "a")
    # The old disks take no more flushes, or the checkpoint would follow the hosts.
    holds = [contextlib.ExitStack() for _ in range(3)]
    for node, hold in enumerate(holds):
        hold.enter_context(thread_held(job.agent_pid(node), "checkpoint-disk"))
    join_three_hosts(job)
    for node, hold in enumerate(holds):
        copies = count_checkpoint_events(job, "copied_afresh")
        with hold:
            processes.send([job.agent_pid(node)], signal.SIGSTOP)
        await_rollback(job, lambda node=node: job.kill_nodes(node))
        job.wait_until(lambda copies=copies: count_checkpoint_events(job, "copied_afresh") > copies, "new copies")
    (job.folder / "a").touch()
    job.wait_for_output("^at b")

    refused = tocsin(job, "checkpoint")
    assert refused.returncode != 0 and "hold only 0 of the 3 parts" in refused.stderr + job.stderr
    assert count_checkpoint_events(job, "on_disk") == 1

    for record in job.folder.glob("saved.[345]/version-*/written-3"):  # As the message advises.
        record.unlink()
    save_at(job, "b")
    (job.folder / "b").touch()
    del job.launchers[:3]
    assert job.wait() == 0 and (job.folder / "result").read_text() == "a\nb\n"
