"""A job resumes from a checkpoint folder that has missed a later run."""

import subprocess

import pytest
from harness import tool
from protecting import needs_images
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, go_on, insist, kill_all, needs_root, save_at, stop_at
from test_protect_resuming import disk, next_run  # noqa: F401

pytestmark = needs_images

TAKE_FIRST_FREE_NAME = "0:if test -e part-1; then echo 1 > part-2; else echo 1 > part-1; fi"


@pytest.fixture
def start(next_run):
    return lambda *steps: next_run().start(STEPS, *steps, ranks=2, nodes=2, flags=ON_DISK)


def shell(job, script):
    subprocess.run(script, shell=True, cwd=job.folder, check=True)


def lose_a_run(start, *steps):
    """It has gone from gate a to gate b. Returns the job before it."""
    job = start(*steps)
    stop_at(job, "a")
    shell(job, "cp -a saved backup")
    stop_at(start(*steps), "b")
    shell(job, "rm -r saved; sleep 0.1; cp -a backup saved")
    return job


def test_it_takes_the_users_word_and_that_only_once(start):
    steps = "@a", TAKE_FIRST_FREE_NAME, "@b"
    job = lose_a_run(start, *steps)
    insist(start(*steps))
    shell(job, "rm part-1 b; cp -a saved accepted")
    stop_at(start(*steps), "b")
    shell(job, "rm -r saved; mv accepted saved")
    insist(start(*steps))
    shell(job, "rm part-1")
    assert start(*steps).wait() == 0 and not (job.folder / "part-2").exists()


def test_so_does_a_backup_that_was_made_while_the_job_ran(start):
    steps = "@a", TAKE_FIRST_FREE_NAME, "@b"
    job = start(*steps)
    save_at(job, "a")
    shell(job, "sleep 0.1; cp -a saved backup")
    go_on(job, "a", to="b")
    kill_all(job)
    shell(job, "rm -r saved; mv backup saved; touch b")
    insist(start(*steps))


@pytest.mark.parametrize("finishes", [False, True])
def test_and_a_folder_that_was_away_while_the_job_began_afresh(start, finishes):
    steps = "0:echo 1 > log", "@a", "0:echo 2 >> log", "@b"
    job = start(*steps)
    stop_at(job, "a")
    shell(job, "mv saved away")
    stop_at(start(*steps), "b")
    assert not finishes or start(*steps).wait() == 0
    shell(job, "rm -r saved; mv away saved")
    insist(start(*steps))
    shell(job, "echo 1 > log")
    assert start(*steps).wait() == 0 and (job.folder / "log").read_text() == "1\n2\n"
    assert not list(job.folder.glob(".tocsin-*"))


@pytest.mark.parametrize("first, later, result", [
    ("echo 1 > out", "mv out day; echo 22 > out", "day"),
    ("echo 1 > out", "ln -f out day; rm out; echo 22 > out", "day"),
    (": > out", "echo 1 >> out", "out"),
], ids=["renamed", "linked", "empty"])
def test_even_then_it_does_not_build_on_an_output_of_that_run(start, first, later, result):
    steps = f"0:{first}", "@a", f"0:{later}", "@b"
    job = lose_a_run(start, *steps)
    insist(start(*steps))
    refused = start(*steps)
    assert refused.wait() == 1 and f"{job.folder}/out has" in refused.stderr
    assert (job.folder / result).read_text() == "1\n"


def test_an_output_that_is_open_for_reading_must_not_change_either(next_run):
    def start():
        return next_run().start("sh", "-c", f'echo 1 > out; exec {STEPS} @a 3< out', flags=ON_DISK)

    job = start()
    stop_at(job, "a")
    shell(job, "echo 2 > out")
    refused = start()
    assert refused.wait() == 1 and f"{job.folder}/out has been changed" in refused.stderr


@pytest.mark.parametrize("ending", ["rm -r work", "mv work done"])
def test_the_register_of_runs_does_not_keep_a_job_from_giving_up_its_working_folder(job, ending):
    (job.folder / "work").mkdir()
    job.start(STEPS, "0:echo 1 > out", "@../a", f"0:cd ..; {ending}", flags=[*ON_DISK, "--wdir", "work"])
    save_at(job, "../a")
    (job.folder / "a").touch()
    assert job.wait() == 0 and not list(job.folder.rglob(".tocsin-undo-*"))


@pytest.mark.parametrize("script", ["chgrp -R $(id -g) saved", "cp -al saved snapshot"])
def test_the_folder_itself_needs_no_word_after_a_crash_whatever_has_touched_it(start, script):
    steps = "@a", TAKE_FIRST_FREE_NAME, "@b"
    job = start(*steps)
    save_at(job, "a")
    go_on(job, "a", to="b")
    kill_all(job)
    shell(job, f"sleep 0.1; {script}; touch b")
    assert start(*steps).wait() == 0 and not (job.folder / "part-2").exists()


def test_nor_does_a_job_that_has_made_its_working_folder_anew(next_run):
    def start():
        return next_run().start(STEPS, f"@{top}/a", f"0:cd {top}; mv work spun-up; mkdir work; echo 1 > work/out", f"@{top}/b",
                                flags=[*ON_DISK, "--wdir", "work"])

    top = next_run().folder
    (top / "work").mkdir()
    job = start()
    save_at(job, top / "a")
    (top / "a").touch()
    stop_at(job, top / "b")
    assert start().wait() == 0


@pytest.mark.parametrize("clearing", ["saved/undo/*", ""], ids=["emptied", "overwritten"])
def test_a_backup_that_is_copied_into_the_folder_itself_does_need_it(start, clearing):
    steps = "@a", TAKE_FIRST_FREE_NAME, "@b"
    job = start(*steps)
    save_at(job, "a")
    shell(job, "cp -a saved backup")
    go_on(job, "a", to="b")
    kill_all(job)
    shell(job, f"sleep 0.1; rm -r saved/undo/[0-9]* {clearing} -f; cp -r backup/. saved; touch b")
    insist(start(*steps))


@pytest.mark.parametrize("earlier", ["0:true", "0:echo 1 > early"], ids=["first-records", "later-records"])
@pytest.mark.parametrize("restoring", [
    "rm -r saved/undo/[0-9]*; cp -a backup/saved/undo/clock backup/saved/undo/[0-9]* saved/undo",
    "cp -a backup/. .",
], ids=["by-differences", "over-the-register"])
def test_and_so_does_one_that_touches_no_mark(start, earlier, restoring):
    steps = "0:echo 0 > log", "@a", earlier, "@b", TAKE_FIRST_FREE_NAME, "@c"
    job = start(*steps)
    save_at(job, "a")
    go_on(job, "a", to="b")
    shell(job, "mkdir backup; cp -a saved .tocsin-undo-* backup")
    go_on(job, "b", to="c")
    kill_all(job)
    shell(job, restoring)
    insist(start(*steps))
    shell(job, "rm -f part-1 early")
    accepted = start(*steps)
    accepted.wait_for_output("^at c")
    kill_all(accepted)
    shell(job, "touch c")
    assert start(*steps).wait() == 0 and not (job.folder / "part-2").exists()


def test_files_that_were_touched_to_keep_them_from_a_purge_are_no_backup(start):
    steps = "@a", TAKE_FIRST_FREE_NAME, "@b"
    job = start(*steps)
    save_at(job, "a")
    go_on(job, "a", to="b")
    for _ in range(2):
        kill_all(job)
        shell(job, "sleep 0.1; find saved .tocsin-undo-* -exec touch -h {} +")
        job = start(*steps)
        job.wait_for_output("^at b")
    shell(job, "touch b")
    assert job.wait() == 0 and not (job.folder / "part-2").exists()


@pytest.mark.parametrize("stand_in", ["cp -a away saved", "true"], ids=["copy", "afresh"])
def test_a_run_that_has_finished_with_another_folder_is_noticed_without_any_output(start, stand_in):
    steps = "@a", TAKE_FIRST_FREE_NAME
    job = start(*steps)
    stop_at(job, "a")
    shell(job, f"mv saved away; sleep 0.1; {stand_in}")
    assert start(*steps).wait() == 0 and not list(job.folder.glob(".tocsin-*"))
    shell(job, "rm -r saved; mv away saved")
    insist(start(*steps))
    shell(job, "rm part-1")
    assert start(*steps).wait() == 0 and not (job.folder / "part-2").exists()


@pytest.mark.parametrize("file_system", [None, pytest.param("ramfs", marks=needs_root)], ids=["with-attributes", "without"])
@pytest.mark.parametrize("is_emptied", [False, True])
def test_that_is_told_from_a_working_folder_that_the_site_has_emptied(job, file_system, is_emptied):
    script = f"""
        {f"mount -t {file_system} disk work" if file_system else ""}
        run() {{ "$@" --wdir work {STEPS} @../a "$STEP"; }}
        touch work/input
        run "$@"; touch a
        if {str(is_emptied).lower()}; then
          find work -mindepth 1 -delete; sleep 0.1; touch work/input
        else
          mv saved away; sleep 0.1; cp -a away saved; run "$@"; rm -r saved; mv away saved
        fi
        run "$@"
    """
    (job.folder / "work").mkdir()
    job.launch(*(["unshare", "--mount"] if file_system else []), "env", f"STEP={TAKE_FIRST_FREE_NAME}", "sh", "-c", script, "sh",
               tool("mpiexec"), "--events", "events.jsonl", *ON_DISK)
    save_at(job, "../a", "--stop")
    assert (job.wait() == 0) == is_emptied and ("has no records of that" in job.stderr) != is_emptied


@pytest.mark.parametrize("copying", ["tar c work | tar x -C backup", "cp -a work backup"], ids=["tar", "cp"])
@pytest.mark.parametrize("is_edited", [False, True])
def test_all_of_a_crashed_jobs_files_may_come_back_from_an_archive(next_run, copying, is_edited):
    def start():
        return next_run().start(STEPS, "0:head -c 4096 /dev/zero > table; echo one > old", "0*table", "0+log", "0=one", "@../a",
                                "0:mv old older; echo two > closed", "0!", "0=two", "@../b",
                                flags=[*ON_DEMAND, "--wdir", work, "--checkpoint-dir", work / "saved"])

    work = next_run().folder / "work"
    work.mkdir()
    job = start()
    save_at(job, "../a")
    go_on(job, "a", to="../b")
    kill_all(job)
    shell(job, f"sleep 0.1; mkdir backup; {copying}; rm -r work; mv backup/work .; touch b")
    insist(start())
    if is_edited:
        shell(job, "sed -i s/two/six/ work/closed; touch -d '1 minute' work/closed")
        refused = start()
        assert refused.wait() == 1 and f"somebody else has changed {work}/closed" in refused.stderr
    else:
        assert start().wait() == 0
        assert (work / "log").read_text() == "one\ntwo\n" and (work / "table").read_bytes()[0] == 1


@needs_root
def test_a_file_from_an_archive_may_get_its_old_inode_number(next_run, disk):
    def start():
        return next_run().start(STEPS, "0+log", "0=one", f"@{outside}/a", "0=two", "0:sleep 0.5", f"@{outside}/b",
                                flags=[*ON_DEMAND, "--wdir", work, "--checkpoint-dir", work / "saved"], under=disk.enter(outside))

    outside, work = next_run().folder, disk.folder / "work"
    (disk.view / "work").mkdir()
    job = start()
    save_at(job, f"{outside}/a")
    go_on(job, f"{outside}/a", to=f"{outside}/b")
    kill_all(job)
    inode = (disk.view / "work/log").stat().st_ino
    # The file that has the number keeps it while tar unpacks the rest, and gives it up to the new log.
    subprocess.run([*disk.enter(disk.folder), "sh", "-ec", f"""sleep 0.1; tar -H posix -cf {outside}/work.tar work
        mv work/log old; rm -r work/* work/.tocsin*; tar -xf {outside}/work.tar --exclude work/log
        for filler in $(seq 100); do touch work/filler$filler; done; rm old; tar -xf {outside}/work.tar work/log; rm work/filler*"""], check=True)
    if (disk.view / "work/log").stat().st_ino != inode:
        pytest.skip("the number was not used again")
    (outside / "b").touch()
    insist(start(), under=disk.enter("/"))
    assert start().wait() == 0 and (disk.view / "work/log").read_text() == "one\ntwo\n"
