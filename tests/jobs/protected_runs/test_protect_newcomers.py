"""What a host that joins has to learn of the job's files, and what it has to drop."""

import pytest
from harness import tool
from joining import await_newcomer
from protecting import kill_rank, needs_images, tocsin
from recovering import confirmed
from test_protect_resuming import ON_DEMAND, go_on, needs_root, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401
from test_protect_returning_hosts import bring_back, drain, join, result_after, shell, stalling_in_undo, start
from test_protect_returning_hosts import disks  # noqa: F401

pytestmark = [needs_images, needs_root]


def test_a_wiped_host_that_joins_from_another_shell_uses_the_jobs_undo_records(next_run, disks):
    def run():
        return start(next_run(), disks[:3], "@a", "2:echo one >> result", "@b", "2:echo two >> result",
                     flags=[*ON_DEMAND, "--checkpoint-dir", "own/saved", "--compare-variables", "none"])

    job = run()
    job.wait_for_output("^at a")
    drain(job, 2)
    job.wait_for_exit(job.launchers[2])
    shell(disks[2], "rm -r own/saved")
    bring_back(job, 2, [*disks[2], "env", "OF_THIS_SHELL=1"])
    go_on(job, "a", to="b")
    stop_at(job, "b")
    assert result_after(run(), "b") == ["one", "two"]


def test_a_host_that_joins_as_a_spare_keeps_nothing_of_the_job(next_run, disks):
    job = start(next_run(), disks, "1:echo old > own/scratch", "@a", "1:mv own/scratch result", spares=1)
    job.wait_for_output("^at a")
    drain(job, 1)
    job.wait_for_exit(job.launchers[1])
    job.wait_until(lambda: confirmed(job, "restored"), "the move")  # A host that joins in its midst cleans up at the next.
    shell(disks[1], "echo mine > own/users")
    join(job, 1, disks[1])
    job.wait_until(lambda: shell(disks[1], "ls own") == "users\n", "the old scratch file to go")
    assert result_after(job, "a") == ["old"]


class LeftBehind(Exception):
    pass


# Known issue (other): A host that joins as a spare in the midst of a rollback keeps the job's old files on its own disk until the
# next rollback, and so perhaps for good.
@pytest.mark.xfail(raises=LeftBehind, strict=True, reason="a known issue")
def test_nor_does_one_that_joins_amid_a_rollback(next_run, disks):
    job = next_run()
    disks = stalling_in_undo(job, disks)
    start(job, disks, "0:echo one > log", "1:echo old > own/scratch", "@a", "0:echo two >> log", "@b", "1:mv own/scratch result", spares=1)
    save_at(job, "a")
    go_on(job, "a", to="b")
    job.kill_nodes(1)
    job.wait_until((job.folder / "stalled").exists, "the undo to stall")
    join(job, 1, disks[1])
    (job.folder / "stalled/go").touch()
    assert result_after(job, "b") == ["old"]
    if shell(disks[1], "ls own"):
        raise LeftBehind()


def test_a_spare_that_joins_leaves_the_files_of_a_node_that_has_its_disk(next_run, disks):
    job = start(next_run(), [*disks[:2], disks[1]], "1:echo one > own/scratch", "@a", "1:mv own/scratch result", spares=1)
    save_at(job, "a")
    kill_rank(job, 0)
    job.kill_nodes(2)
    assert tocsin(job, "drain", join(job, 2, disks[1])).returncode == 0  # It leaves only once it has caught up.
    assert result_after(job, "a") == ["one"]


def test_a_job_that_began_on_one_host_does_not_miss_what_was_staged_there(next_run, disks):
    shell(disks[0], "echo 42 > own/table")
    job = start(next_run(), disks[:1], "@a", "0:test -f own/table; echo $? > result")
    job.wait_for_output("^at a")
    words = job.launchers[0].command[len(disks[0]) + 3:]  # Those after --node-index.
    await_newcomer(job, lambda: job.launch(*disks[1], tool("mpiexec"), "--join", *words))
    job.wait_until(lambda: tocsin(job, "drain", 0).returncode == 0, "the newcomer to take the rank")
    (job.folder / "a").touch()
    assert job.wait_for_exit(job.launchers[1]) == 0 and (job.folder / "result").read_text() == "0\n"
