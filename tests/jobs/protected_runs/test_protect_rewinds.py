"""`tocsin rewind`, and other ways in which a run's checkpoint folder changes between two jobs."""

import re
import signal
import subprocess

import pytest
from harness import HAS_ROOT, tool
from joining import Hosts
from protecting import needs_images
from test_protect_resuming import ON_DEMAND, STEPS, asks_for_adoption, kill_all, next_run, outgrow_aged_versions, save_at, stop_at  # noqa: F401

pytestmark = needs_images


@pytest.fixture
def start(next_run):  # noqa: F811
    def start(folder="saved", *flags):
        steps = [word for gate in "abcd" for word in (f"0:echo {gate} >> log", f"@{gate}")]
        return next_run().start(STEPS, *steps, ranks=2, flags=[*ON_DEMAND, "--checkpoint-dir", folder, *flags])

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
    shell(job, "mv log away; mkdir log")
    assert start().wait() == 1
    shell(job, f"rmdir log; mv away log; {advice}")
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


MOVE_BEYOND_THE_SEARCH = "mkdir -p archive/may/runs; (cd archive; seq 6000 | xargs mkdir); mv saved archive/may/runs"


@pytest.mark.parametrize("has_resumed", [False, True])
def test_it_does_not_if_the_folder_was_moved_too_far_to_be_found(start, has_resumed):
    save_at(job := start(), "a")
    if has_resumed:
        kill_all(job)
        (job := start()).wait_for_output("resuming from")
    kill_all(job)
    shell(job, f"{MOVE_BEYOND_THE_SEARCH}; touch a b c d")
    assert asks_for_adoption(start()) and asks_for_adoption(start())
    assert ends_right(start("archive/may/runs/saved"))


@pytest.mark.parametrize("crashes", [False, True])
def test_nor_if_it_was_moved_to_another_file_system_while_the_job_ran(start, crashes):
    save_at(job := start(), "a")
    shell(job, "cp -a saved elsewhere; rm -r saved")
    if crashes:
        job.wait_until(lambda: list(job.folder.glob(".tocsin-undo-*/renamed")), "the job to notice")
        kill_all(job)
    else:
        job.launchers[0].send_signal(signal.SIGINT)
        job.wait()
    shell(job, "touch a b c d")
    assert asks_for_adoption(start())
    assert ends_right(start("elsewhere"))


@pytest.mark.parametrize("change", [MOVE_BEYOND_THE_SEARCH, "cp -al . ../snapshot; rm -r saved"], ids=["moved", "linked"])
def test_after_a_clean_stop_any_way_to_take_the_folder_away_starts_afresh(start, change):
    stop_at(job := start(), "a")
    shell(job, f"{change}; rm log")
    assert ends_right(job := start()) and "resuming" not in job.stderr


def test_a_folder_that_was_moved_aside_for_an_earlier_fresh_start_stops_no_later_one(start):
    save_at(job := start(), "a")
    kill_all(job)
    shell(job, f"{MOVE_BEYOND_THE_SEARCH}; rm log")
    save_at(job := start("saved", "--adopt-files"), "a")
    kill_all(job)
    shell(job, "rm -r saved log")
    assert ends_right(start())


@pytest.mark.parametrize("is_beyond_search", [False, True])
def test_a_newcomer_does_not_make_a_folder_again_that_has_been_moved_far(job, is_beyond_search):
    hosts = Hosts(job.start_nodes(STEPS, "@a", ranks=3, nodes=3, flags=[*ON_DEMAND, "--checkpoint-dir", "saved"]))
    save_at(job, "a")
    shell(job, MOVE_BEYOND_THE_SEARCH if is_beyond_search else "mkdir -p archive/may/runs; mv saved archive/may/runs")
    hosts.lose(2)
    if is_beyond_search:
        job.wait_until(lambda: list(job.folder.glob(".tocsin-undo-*/renamed")), "the job to notice")
        assert job.wait_for_exit(job.start_node(2, flags=["--join"])) == 1 and "Leave a symbolic link" in job.stderr
        shell(job, "ln -s archive/may/runs/saved saved")
    newcomer = hosts.bring_back(2)
    job.wait_until(lambda: list(job.folder.glob(f"archive/may/runs/saved/.tocsin-lock.*.{newcomer}")), "the newcomer's lock")
    shell(job, "touch a")
    assert job.wait() == 0
