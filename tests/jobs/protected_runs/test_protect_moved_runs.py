"""A stored run meets other paths, other flags or other hosts than its last job had."""

import os
import re
import signal

import pytest
from protecting import await_rollback, needs_images, pid_of
from test_protect_resuming import (  # noqa: F401
    ON_DEMAND, ON_DISK, OWN_DISK, SAVED, STEPS, asks_for_adoption, go_on, kill_all, needs_root, next_run, own_folder, save_at, start_hosts,
    stop_at)
from test_protect_rewinds import rewind, shell

pytestmark = needs_images


def words_in(job, name):
    return (job.folder / name).read_text().split()


@pytest.fixture
def start_in(next_run):
    """Starts the steps in a working folder below the test's, which has the gates."""
    shell(next_run(), "mkdir work")
    return lambda folder, *steps, flags=(): next_run().start(STEPS, *steps, flags=[*ON_DISK, "--wdir", folder, *flags])


def stop_below(job, gate):
    save_at(job, f"../{gate}", "--stop")
    assert job.wait() == SAVED
    return job


MOVE = "mv work moved; ln -s moved work"


def test_a_moved_run_misses_an_output_that_has_gone(start_in):
    steps = "0:echo 1 >> table", "@../a", "0:echo 2 >> table"
    job = stop_below(start_in("work", *steps), "a")
    shell(job, f"gzip work/table; {MOVE}; touch a")
    assert (job := start_in("moved", *steps)).wait() == 1 and "moved/table has gone since the checkpoint" in job.stderr


def test_same_files_names_an_input_of_a_moved_run(next_run, start_in):
    steps = "0:cat input > result", "@../a"
    shell(next_run(), "echo old > work/input")
    job = stop_below(start_in("work", *steps), "a")
    shell(job, f"{MOVE}; echo new > moved/input; touch a")
    assert (job := start_in("moved", *steps)).wait() == 1 and "moved/input, which the run has read" in job.stderr
    assert start_in("moved", *steps, flags=["--same-files", "input"]).wait() == 0


@pytest.mark.parametrize("change", ["rm work", "rm work; mkdir work"])
def test_a_moved_run_needs_its_link_at_every_resume(start_in, change):
    steps = "@../a", "@../b"
    job = stop_below(start_in("work", *steps), "a")
    shell(job, f"{MOVE}; touch a")
    stop_below(start_in("moved", *steps), "b")
    shell(job, f"{change}; touch b")
    assert (job := start_in("moved", *steps)).wait() == 1 and "ran in another working folder" in job.stderr
    shell(job, "rm -rf work; " + re.search("`(ln -s .*)`", job.stderr)[1])
    assert start_in("moved", *steps).wait() == 0


@pytest.mark.parametrize("flags", [[], ["--same-files", "output"]])
def test_an_open_output_does_not_go_on_behind_a_repointed_link(next_run, flags):
    def start(*flags):
        return next_run().start(STEPS, "0>output/log", "0=1", "@a", "0=2", "@b", flags=[*ON_DISK, *flags])

    shell(next_run(), "mkdir small; ln -s small output")
    stop_at(job := start(), "a")
    shell(job, "cp -a small large; ln -sfn large output")
    if flags:
        stop_at(start(*flags), "b")
    else:
        assert (job := start()).wait() == 1 and "when the job wrote there" in job.stderr
        shell(job, "rm -r small; ln -s large small; touch b")
    assert start().wait() == 0 and words_in(job, "small/log") == ["1", "2"]


@pytest.mark.parametrize("making, goes_on", [("cp -a small large", False), ("mkdir large", True)])
def test_a_rollback_does_not_go_on_in_a_copy_of_its_lost_work(job, making, goes_on):
    shell(job, "mkdir small; ln -s small output")
    job.start(STEPS, "@a", "0:echo 1 >> output/table", "@b", ranks=2, flags=ON_DEMAND)
    save_at(job, "a")
    go_on(job, "a", to="b")
    shell(job, f"{making}; ln -sfn large output")
    if goes_on:
        await_rollback(job, lambda: os.kill(pid_of(job, 1), signal.SIGKILL))
        shell(job, "touch b")
        assert job.wait() == 0 and words_in(job, "output/table") == ["1"]
    else:
        os.kill(pid_of(job, 1), signal.SIGKILL)
        assert job.wait() != 0 and "when the job wrote there" in job.stderr


def test_nor_does_a_resume_that_goes_back_to_the_start_though_a_fresh_start_does(next_run):
    def start():
        return next_run().start(STEPS, "0:echo 1 >> output/table", "@a", flags=ON_DISK)

    shell(next_run(), "mkdir small; ln -s small output")
    (job := start()).wait_for_output("^at a")
    kill_all(job)
    shell(job, "cp -a small large; ln -sfn large output; touch a")
    assert (job := start()).wait() == 1 and "when the job wrote there" in job.stderr
    shell(job, "rm -r saved")
    assert start().wait() == 0


@pytest.mark.parametrize("flag", ["--same-files", "--protect-ignore"])
@pytest.mark.parametrize("is_first", [False, True], ids=["at a resume", "at the start"])
@pytest.mark.parametrize("change, named", [("true", None), ("echo new > in/put", "in/put"), ("echo late > in/optional", "in/optional")])
def test_a_flag_holds_only_for_the_job_that_has_it(next_run, flag, is_first, change, named):
    def start(has_flag):
        return next_run().start(STEPS, "0:cat in/put; test ! -e in/optional", "@a", "@b", flags=[*ON_DISK, *[flag, "in"] * has_flag])

    if is_first and named == "in/optional":
        named = None  # A job notes no missing file under such a path.
    shell(next_run(), "mkdir in; echo old > in/put")
    stop_at(job := start(is_first), "a")
    shell(job, "echo staged > in/put")
    stop_at(start(True), "b")
    shell(job, change)
    job = start(False)
    assert job.wait() == 1 and named in job.stderr if named else job.wait() == 0


def test_rows_that_a_crashed_job_has_ignored_are_not_doubled_by_the_next(next_run):
    def start(*flags):
        return next_run().start(STEPS, "0:echo 1 >> table", "@a", "0:echo 2 >> table", "@b", flags=[*ON_DISK, *flags])

    save_at(job := start("--protect-ignore", "table"), "a")
    go_on(job, "a", to="b")
    kill_all(job)
    assert (job := start()).wait() == 1 and re.search("has added to .*table", job.stderr)


@pytest.mark.parametrize("use, edit", [("cat mesh", "echo note >> mesh"), ("cat mesh", "echo MESH > mesh"),
                                       ("echo more >> mesh", "echo MESH | dd of=mesh conv=notrunc")])
def test_a_rewind_that_meets_a_changed_output_can_be_taken_back(next_run, use, edit):
    def start():
        return next_run().start(STEPS, "0:echo mesh > mesh", "@a", f"1:{use}; echo costly > result", "@b", ranks=2, nodes=2, flags=ON_DISK)

    save_at(job := start(), "a")
    go_on(job, "a", to="b")
    stop_at(job, "b")
    shell(job, edit)
    advice = re.search("`(rm .*)`", rewind(job).stdout)[1]
    assert (job := start()).wait() == 1 and "mesh has been changed since the checkpoint" in job.stderr
    shell(job, advice)
    assert (job := start()).wait() == 0 and "resuming from checkpoint 2 " in job.stderr and words_in(job, "result") == ["costly"]


@pytest.mark.parametrize("backing_up, restoring", [("cp -a", "cp -au backup/. work"), ("cp -al", "rm -r work; mv backup work")])
def test_a_backup_does_not_go_on_with_rows_that_a_later_job_has_added(start_in, backing_up, restoring):
    steps = "0:echo 1 >> table", "@../a", "0:echo 2 >> table"
    job = stop_below(start_in("work", *steps), "a")
    shell(job, f"sleep 0.1; {backing_up} work backup; cp -a saved saved.backup; touch a")
    assert start_in("work", *steps).wait() == 0
    shell(job, f"sleep 0.1; rm -r saved; mv saved.backup saved; {restoring}")
    assert asks_for_adoption(start_in("work", *steps)) and words_in(job, "work/table") == ["1", "2"]


@pytest.mark.parametrize("flags, variables", [([], {"PATH": os.environ["PATH"] + ":/opt/editor"}), (["--run-id", "may"], {"STAMP": "2"})])
def test_another_login_knows_that_the_folder_was_renamed(next_run, flags, variables):
    def start(**options):
        return next_run().start(STEPS, "0:echo 1 >> table", "@a", flags=[*ON_DISK, *flags], **options)

    save_at(job := start(), "a")
    shell(job, "mv saved elsewhere")
    kill_all(job)
    assert asks_for_adoption(start(env=variables))


@pytest.mark.parametrize("variable, count", [("STAMP", 1), ("SLURM_ARRAY_TASK_ID", 2)])
def test_a_new_host_shares_the_undo_records_but_another_task_does_not(next_run, variable, count):
    def start(value):
        return start_hosts(next_run(), "@a", "@b", flags=[*ON_DEMAND, "--run-id", "may"], own_flags=own_folder,
                           prefix=["env", f"{variable}={value}"])

    stop_at(job := start(1), "a")
    shell(job, "rm -r saved.2" if count == 1 else "rm -r saved.*")
    earlier = set(job.folder.glob(".tocsin-undo-*"))
    save_at(start(2), "b")
    assert len(set(job.folder.glob(".tocsin-undo-*"))) == count * len(earlier)


@needs_root
def test_other_hosts_do_not_begin_a_saved_run_afresh(next_run):
    def start(*flags):
        return start_hosts(next_run(), "0:echo 1 >> table", "@a", flags=[*ON_DEMAND, "--checkpoint-dir", "own/saved", *flags], prefix=OWN_DISK)

    stop_at(job := start(), "a")
    assert asks_for_adoption(refused := start()) and "on the disks of other hosts" in refused.stderr and words_in(job, "table") == ["1"]
    assert start("--adopt-files").wait() == 0


@pytest.mark.parametrize("damage", ["truncate -s 40", "truncate -s 0", "sed -i s/1/0/g", "rm"])
def test_a_damaged_record_of_the_job_is_mended(next_run, damage):
    stop_at(job := next_run().start(STEPS, "0:echo 1 >> table", "@a", flags=ON_DISK), "a")
    shell(job, f"{damage} saved/.tocsin-job")
    assert next_run().start(STEPS, "0:echo 1 >> table", "@a", flags=ON_DISK).wait() == 0 and words_in(job, "table") == ["1"]
