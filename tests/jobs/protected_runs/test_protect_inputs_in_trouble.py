"""A full disk, a failed call or a file server's clock never makes a restore pass over a file that has gone."""

import os
import signal
import subprocess

import pytest
from harness.shared_folder import Mount
from harness.small_disk import SmallDisk
from protecting import kill_rank, needs_images, pid_of
from test_protect_generated_inputs import failing, needs_strace
from test_protect_gone_inputs import DAYS, REMOVAL, kept_results, reach_b, run, shell  # noqa: F401
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, go_on, kill_all, next_run, save_at, stop_at  # noqa: F401

pytestmark = needs_images


def test_reads_on_a_full_disk_are_on_record_before_the_next_result(next_run, tmp_path):
    def start():
        steps = [f"{DAYS}; mkdir tables; cd tables; seq 100 | xargs touch", f"@{a}", "0:cat tables/1", f"@{b}", "0:cat tables/*", f"@{c}",
                 "0:cat out/day? > month", f"@{d}"]
        return next_run().start(STEPS, *steps, under=disk.enter(gates), flags=[*ON_DEMAND, "--wdir", disk.folder, "--checkpoint-dir", gates / "saved"])

    gates = next_run().folder
    a, b, c, d = (gates / name for name in "abcd")
    with SmallDisk(tmp_path / "disk") as disk:
        save_at(job := start(), a)
        go_on(job, a, to=b)
        disk.fill()
        go_on(job, b, to=c)
        disk.free()
        go_on(job, c, to=d)
        kill_all(job)
        (disk.view / "out/day1").unlink()
        d.touch()
        job = start()
        assert job.wait() == 1 and f"{REMOVAL} {disk.folder}/out/day1" in job.stderr and (disk.view / "month").read_text() == "1\n2\n"


@needs_strace
@pytest.mark.parametrize("call", ["mkdir", "symlink", "pwrite64"])
def test_a_quota_makes_the_undo_wait_and_not_drop_a_result(job, call):
    job.start(STEPS, DAYS, "@a", "0:echo out/day? > month", "@b", ranks=2, flags=ON_DEMAND)
    shell(reach_b(job), "rm out/day1")
    [writer] = job.folder.glob(".tocsin-undo-*/writer.*")
    only_the_copy = ["-P", writer.parent / f"kept/.bytes{writer.suffix}"] * (call == "pwrite64")
    with failing(job, 0, call, "EDQUOT", "1..4", *only_the_copy):
        kill_rank(job, 1)
        job.wait_for_output("^at b", count=2)
    shell(job, "touch b")
    assert job.wait() == 0 and REMOVAL in job.stderr and kept_results(job) == ["out/day1 out/day2\n"]


@needs_strace
def test_a_failed_read_of_an_undo_log_excuses_no_absence(job):
    job.start(STEPS, DAYS, "@a", "0:echo out/day? > month", "@b", ranks=2, flags=ON_DEMAND)
    shell(reach_b(job), "rm out/day1")
    logs = [word for log in job.folder.glob(".tocsin-undo-*/*/log.*") for word in ("-P", log)]
    with failing(job, 0, "pread64", "EIO", "1", *logs):
        kill_rank(job, 1)
        job.wait_for_output("^at b", count=2)
    shell(job, "touch b")
    assert job.wait() == 0 and REMOVAL in job.stderr and kept_results(job) == ["out/day1 out/day2\n"]


def test_a_file_servers_times_are_compared_with_its_own_clock(job, tmp_path):
    server, folder, a, b = tmp_path / "server", tmp_path / "mounted", job.folder / "a", job.folder / "b"
    subprocess.run(["mkdir", server, folder], check=True)
    with Mount(server, folder, script="skewed_folder.py") as mount:
        job.start(STEPS, f"{DAYS}; sleep 0.5", f"@{a}", "0:cat out/day1 out/day2 > month; true", f"@{b}", ranks=2,
                  under=mount.enter(job.folder), flags=[*ON_DEMAND, "--wdir", folder])
        save_at(job, a)
        go_on(job, a, to=b)
        (server / "out/day1").unlink()
        os.kill(pid_of(job, 1), signal.SIGKILL)
        b.touch()
        assert job.wait() in (0, 1) and f"{REMOVAL} {folder}/out/day1" in job.stderr
    assert "1\n2\n" in [path.read_text() for path in server.rglob("month*")]


@pytest.mark.parametrize("ending", ["stop", "crash"])
def test_a_large_input_that_a_rollback_has_put_back_is_the_same_at_a_resume(next_run, ending):
    def start():
        return next_run().start(STEPS, "0:head -c 100 served/restart > result", "@a", "0:cd served; mv restart old; echo new > restart", "@b",
                                ranks=2, flags=ON_DISK, under=mount.enter(first.folder))

    shell(first := next_run(), "mkdir server served; truncate -s 65M server/restart; sleep 0.05")
    with Mount(first.folder / "server", first.folder / "served", script="skewed_folder.py") as mount:
        job = reach_b(start())
        shell(job, "rm a")
        kill_rank(job, 1)
        job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")
        stop_at(job, "a") if ending == "stop" else kill_all(job)
        shell(job, "touch a b")
        assert start().wait() == 0 and (job.folder / "server/restart").read_text() == "new\n"
