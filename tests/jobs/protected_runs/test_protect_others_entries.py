"""A restore that clears a host's own disk of a node's entries destroys nothing of anybody else."""

import subprocess
import time

import pytest
from protecting import kill_nodes, kill_rank, needs_images
from test_protect_resuming import go_on, needs_root, save_at
from test_protect_resuming import next_run  # noqa: F401
from test_protect_returning_hosts import bring_back, join, result_after, shell, start
from test_protect_returning_hosts import disks  # noqa: F401

pytestmark = [needs_images, needs_root]

LAG = 1.1  # Sooner than that, an edit passes for the job's last write.


def test_a_spare_keeps_a_new_file_under_a_name_that_the_job_had_there(next_run, disks):
    job = start(next_run(), disks, "2:echo job > own/out", "@a", "2:rm own/out", "@b", "0:touch result", spares=1)
    save_at(job, "a")
    kill_nodes(job, 2)
    go_on(job, "a", to="b")
    join(job, 2, disks[2])
    save_at(job, "b")
    time.sleep(LAG)
    job.wait_until(lambda: "out" not in shell(disks[2], "ls own").split(), "the newcomer to drop the job's old file")
    shell(disks[2], "echo users > own/out")
    kill_rank(job, 0)
    assert result_after(job, "b") == [] and shell(disks[2], "cat own/out") == "users\n"


def test_a_host_that_comes_back_keeps_a_file_that_is_still_being_written(next_run, disks):
    job = start(next_run(), disks[:3], "2:echo job > own/out", "@a", "2:cp own/out result")
    save_at(job, "a")
    kill_nodes(job, 2)
    with subprocess.Popen([*disks[2], "timeout", "60", "sh", "-c", "until test -e enough; do echo users; sleep 0.002; done > own/out"]):
        time.sleep(LAG)
        size = shell(disks[2], "wc -c <own/out")
        job.wait_until(lambda: shell(disks[2], "wc -c <own/out") not in (size, "0\n"), "a write that comes after the lag")
        bring_back(job, 2, disks[2])
        (job.folder / "enough").touch()
    assert result_after(job, "a") == ["job"] and "It is kept as" in job.stderr
    assert shell(disks[2], "grep -rlx users own")


def test_a_lost_node_has_no_claim_to_a_name_that_it_had_given_up(next_run, disks):
    job = start(next_run(), disks[:3], "2:echo job > own/out", "@a", "2:rm own/out", "@b", "0:touch result")
    save_at(job, "a")
    go_on(job, "a", to="b")
    save_at(job, "b")
    shell(disks[2], "echo users > own/out")
    kill_nodes(job, 2)
    bring_back(job, 2, disks[2])
    assert result_after(job, "b") == [] and shell(disks[2], "cat own/out") == "users\n"


@pytest.mark.parametrize("make", ["ln -s ../input own/table", "cp input own/table"], ids=["a link", "a file"])
def test_a_guest_leaves_behind_what_had_stood_for_its_own_entry(next_run, disks, make):
    for disk in disks[:2]:
        shell(disk, f"echo 42 > input; {make}")
    job = start(next_run(), disks[:3], f"2:{make}", "@a", *(f"{rank}:cat own/table >> result" for rank in range(3)))
    save_at(job, "a")
    kill_nodes(job, 2)
    bring_back(job, 2, disks[3])
    assert result_after(job, "a") == ["42"] * 3


def test_a_guest_leaves_behind_a_folder_that_its_heir_has_made_too(next_run, disks):
    job = start(next_run(), disks[:3], "@a", *(f"{rank}:mkdir -p own/work" for rank in (2, 1, 0)), "@b",
                *(f"{rank}:ls own >> result" for rank in range(3)))
    save_at(job, "a")
    kill_nodes(job, 2)
    go_on(job, "a", to="b")
    bring_back(job, 2, disks[3])
    assert result_after(job, "b") == ["work"] * 3
