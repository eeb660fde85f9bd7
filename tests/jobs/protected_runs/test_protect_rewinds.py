"""`tocsin rewind`, and other ways in which a run's checkpoint folder changes between two jobs."""

import re
import subprocess

import pytest
from harness import HAS_ROOT, tool
from protecting import needs_images
from test_protect_resuming import ON_DEMAND, STEPS, kill_all, next_run, outgrow_aged_versions, save_at, stop_at  # noqa: F401

pytestmark = needs_images


@pytest.fixture
def start(next_run):  # noqa: F811
    def start(folder="saved"):
        steps = [word for gate in "abcd" for word in (f"0:echo {gate} >> log", f"@{gate}")]
        return next_run().start(STEPS, *steps, ranks=2, flags=[*ON_DEMAND, "--checkpoint-dir", folder])

    return start


def shell(job, script):
    subprocess.run(["sh", "-ec", script], cwd=job.folder, check=True)


def rewind(job):
    return subprocess.run([tool("tocsin"), "rewind", "saved"], cwd=job.folder, capture_output=True, text=True)


def ends_right(job):
    shell(job, "touch a b c d")
    return job.wait() == 0 and (job.folder / "log").read_text().split() == list("abcd")


def test_a_rewind_passes_over_checkpoints_that_only_a_mirror_has_kept(start):
    for gate in "abcd":
        job = start()
        stop_at(job, gate)
        outgrow_aged_versions(job.folder)
        shell(job, "mkdir -p -m 700 mirror; cp -a saved/. mirror")
    shell(job, "rm -r saved; mv mirror saved")
    while (answer := rewind(job)).returncode == 0:
        pass
    assert "to which the files can go back" in answer.stderr
    assert ends_right(start())


def test_a_rewind_can_be_taken_back_if_the_older_checkpoint_does_not_resume(start):
    for gate in "ab":
        stop_at(job := start(), gate)
    advice = re.search("`(rm .*)`", rewind(job).stdout)[1]
    shell(job, "mv log away")
    assert start().wait() == 1
    shell(job, f"mv away log; {advice}")
    assert ends_right(job := start()) and "resuming from checkpoint 2 " in job.stderr


@pytest.mark.parametrize("change", ["true", f"{tool('tocsin')} rewind saved", "rm -r saved; mv backup saved"], ids=["none", "rewind", "backup"])
def test_output_is_marked_as_repeated_unless_the_job_goes_on_where_the_last_has_stopped(start, change):
    stop_at(job := start(), "a")
    shell(job, "cp -a saved backup")
    stop_at(job := start(), "b")
    shell(job, change)
    job = start()
    assert ends_right(job) and ("rollback to checkpoint 1;" in job.stdout) == (change != "true")


@pytest.mark.parametrize("rename, new_name", [("mv top/saved top/new", "top/new"), ("mv top new", "new/saved"),
                                              ("mkdir top/old; mv top/saved top/old", "top/old/saved"),
                                              ("mkdir -p archive/may/runs; mv top/saved archive/may/runs/7", "archive/may/runs/7")])
def test_a_run_does_not_begin_afresh_if_its_folder_was_renamed_just_before_a_crash(start, rename, new_name):
    save_at(job := start("top/saved"), "a")
    shell(job, rename)
    kill_all(job)
    shell(job, "touch a b c d")
    refused = start("top/saved")
    assert refused.wait() == 1 and f"Give its new name, {job.folder / new_name}," in refused.stderr
    assert ends_right(start(new_name))


@pytest.mark.skipif(not HAS_ROOT, reason="giving a folder away needs root")
def test_nor_does_it_if_the_folder_was_moved_within_somebody_elses_shared_one(start):
    save_at(job := start("project/saved"), "a")
    shell(job, "mkdir -p project/archive/may; mv project/saved project/archive/may; chown nobody project; chmod 1777 project")
    kill_all(job)
    shell(job, "touch a b c d")
    refused = start("project/saved")
    assert refused.wait() == 1 and f"Give its new name, {job.folder}/project/archive/may/saved," in refused.stderr


def test_nor_does_it_if_the_folder_is_moved_back_into_what_the_refused_job_has_made(start):
    save_at(job := start(), "a")
    kill_all(job)
    shell(job, "mv saved old; touch a b c d")
    assert start().wait() == 1
    shell(job, "mv old saved")
    refused = start()
    assert refused.wait() == 1 and f"Give its new name, {job.folder}/saved/old," in refused.stderr
    assert ends_right(start("saved/old"))


def test_a_run_begins_afresh_if_only_a_copy_of_its_folder_is_left(start):
    save_at(job := start(), "a")
    kill_all(job)
    shell(job, "cp -a saved copy; rm -r saved log")
    assert ends_right(start())
