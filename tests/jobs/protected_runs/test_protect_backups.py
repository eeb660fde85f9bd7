"""A backup of a stopped run goes on only if no later job has left anything where it is put back."""

import pytest
from protecting import needs_images, tocsin
from test_protect_lost_runs import shell
from test_protect_resuming import ON_DISK, STEPS, asks_for_adoption, next_run, stop_at  # noqa: F401

pytestmark = needs_images

UNPACK = "tar -xf backup/all.tar"


@pytest.fixture
def run(next_run):
    """Backs the run up at its first stop, and takes it through `step` to a second. Returns how to start it."""
    def stop_twice(step):
        def start():
            first = "0:echo 1 | tee task ../results/1 > ../saved/1"
            return next_run().start(STEPS, first, "@../a", f"0:{step}", "@../b", flags=[*ON_DISK, "--wdir", "work"])

        job = next_run()
        shell(job, "mkdir work results backup; touch -d yesterday work/old")
        stop_at(start(), "../a")
        shell(job, "sleep 0.1; tar --format=posix -cf backup/all.tar work saved results; cp -a work saved results backup; touch a")
        stop_at(start(), "../b")
        shell(job, "sleep 0.1; touch b")
        return job, start
    return stop_twice


@pytest.mark.parametrize("step, restoring, named", [
    ("rm task", UNPACK, ".tocsin-undo"),
    ("rm task", "cp -r backup/work/. work", ".tocsin-undo"),
    ("rm task", "cp -au backup/work/. work", ".tocsin-undo"),
    ("rm task", "cd backup; find work -type f | tar -cT - | tar -xC ..", ".tocsin-undo"),
    ("echo 2 > two", f"rm -r work/*; {UNPACK}", ".tocsin-undo"),
    ("echo 2 >> two", "rm -r saved work/.tocsin-*; mv backup/saved .; mv backup/work/* backup/work/.tocsin-* work", "work/two"),
    ("echo 2 >> ../results/2", f"rm -r saved; find work -mindepth 1 -delete; {UNPACK}", "results/2"),
    ("echo 2 >> ../results/2", f"rm -r saved work; {UNPACK}", "results/2"),
    ("echo 2 >> ../results/2", "rm -r saved work; mv backup/saved backup/work .", "results/2"),
    ("echo 2 >> ../saved/2", f"rm -r work saved/.tocsin-* saved/version-*; {UNPACK}", "saved/2"),
    ("cp -p old staged", f"rm -r saved work/.tocsin-*; {UNPACK}", "work/staged"),
    ("mv old renamed", f"rm -r saved work/.tocsin-*; {UNPACK}", "work/renamed"),
], ids=["over a stopped run", "with new times", "only what is missing", "without links", "after rm star", "moved back", "results elsewhere",
        "into a new folder", "moved as a whole", "results among checkpoints", "old time", "only renamed"])
def test_a_backup_among_a_later_jobs_leavings_is_refused_until_they_have_gone(run, step, restoring, named):
    job, start = run(step)
    shell(job, restoring)
    for _ in range(2):
        refused = start()
        assert asks_for_adoption(refused) and named in refused.stderr.split("such as")[1]
    shell(job, f"rm -r work saved results; {UNPACK}")
    assert start().wait() == 0


@pytest.mark.parametrize("emptying", ["rm -r work saved results", "find work saved results -mindepth 1 -delete"], ids=["removed", "emptied"])
def test_the_backups_own_files_may_come_first_and_with_new_times(run, emptying):
    job, start = run("echo 2 >> ../results/2")
    shell(job, f"{emptying}; cp -r backup/results .; sleep 0.1; cp -r backup/work backup/saved .")
    assert start().wait() == 0 and (job.folder / "results/2").read_text() == "2\n"


@pytest.mark.parametrize("is_by_job", [False, True], ids=["the user's", "another run's"])
def test_a_staged_working_folder_goes_on_beside_a_new_result_unless_a_job_has_made_that(next_run, is_by_job):
    def start():
        return next_run().start(STEPS, "0:echo 1 >../results/1", "@../a", flags=[*ON_DISK, "--wdir", "work"])

    shell(job := next_run(), "mkdir work home results")
    stop_at(start(), "../a")
    making = "sleep 0.1; echo >results/plot.png; sleep 0.1"
    if is_by_job:
        assert next_run().start(STEPS, f"0:cd ..; {making}", flags=[*ON_DISK, "--checkpoint-dir", "other", "--wdir", "home"]).wait() == 0
    shell(job, f"{making}; cp -a work home; rm -r work; cp -a home/work work; touch a")
    assert asks_for_adoption(start()) if is_by_job else start().wait() == 0


@pytest.mark.parametrize("copying", ["tar -cf all.tar work; rm -r work; tar -xf all.tar", "mv work old; cp -r old work",
                                     "for link in work/.tocsin-undo*/other.*; do rm $link; mkdir $link; done",
                                     "tar -ch --ignore-failed-read work | head -c 9M >all.tar; rm -r work; tar -xf all.tar"],
                         ids=["tar", "cp", "links followed", "tar -h"])
def test_a_copy_will_do_for_an_output_that_is_open_for_reading_too(next_run, copying):
    def start():
        script = 'exec 5<>results; echo 1 >&5; "$0" @../a; echo 2 >&5'
        return next_run().start("sh", "-c", script, STEPS, flags=[*ON_DISK, "--wdir", "work"])

    shell(job := next_run(), "mkdir work")
    stop_at(start(), "../a")
    shell(job, f"{copying}; touch a; echo 7 >work/results")
    assert start().wait() != 0
    shell(job, "echo 1 >work/results")
    assert start().wait() == 0 and (job.folder / "work/results").read_text() == "1\n2\n"


def test_a_backup_may_be_refreshed_in_place_if_the_job_has_removed_nothing(run):
    job, start = run("echo 2 >> task")
    shell(job, "cp -au work saved backup; rm -r work saved; cp -a backup/work backup/saved .")
    assert start().wait() == 0 and (job.folder / "work/task").read_text() == "1\n2\n"


def test_a_stop_returns_only_once_every_node_has_done_with_the_folders(job):
    job.start_nodes(STEPS, "0:echo 1 > result", "@a", ranks=4, nodes=4, flags=ON_DISK)
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    assert not [*job.folder.glob("saved/.tocsin-lock*"), *job.folder.glob(".tocsin-undo-*/active.*")]
    assert job.wait() == 85
