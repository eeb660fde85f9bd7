"""The undo records lie beside the files, so a job can tell whether they still lead back to its checkpoint."""

import os
import re
import subprocess
from functools import partial

import pytest
from harness import tool
from harness.shared_folder import Mount
from protecting import needs_images
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, asks_for_adoption, go_on, kill_all, needs_root, outgrow_aged_versions, save_at, stop_at
from test_protect_resuming import disk, next_run  # noqa: F401

pytestmark = needs_images

TAKE_FIRST_FREE_NAME = "0:if test -e part-1; then echo 1 > part-2; else echo 1 > part-1; fi"
# If these are not undone before they are repeated, it shows.
TELLTALES = "0+log", "0=one", "@a", "0=two", "0:echo two >> new; expr $(cat count) + 1 > next; mv next count", TAKE_FIRST_FREE_NAME, "@b"
WITH_MIDDLE_GATE = *TELLTALES[:-1], "@middle", "@b"
PUT_BACK = "echo one > log; echo 0 > count; rm new part-1"
ADOPT = ["--adopt-files"]


@pytest.fixture
def start(next_run):
    (next_run().folder / "count").write_text("0\n")
    return lambda *steps, flags=(): next_run().start(STEPS, *steps or TELLTALES, ranks=2, nodes=2, flags=[*ON_DISK, *flags])


def shell(job, script):
    subprocess.run(script, shell=True, cwd=job.folder, check=True)


def results(job):
    return {name: (job.folder / name).read_text() for name in ("log", "new", "count", "part-1", "part-2") if (job.folder / name).exists()}


def ends_right(job):
    (job.folder / "b").touch()
    return (job.wait() == 0 and not list(job.folder.glob(".tocsin-*"))
            and results(job) == {"log": "one\ntwo\n", "new": "two\n", "count": "1\n", "part-1": "1\n"})


def stop_far_on(earlier, start, flags=()):
    """The records of the checkpoint at gate a go once the ranks have outlived a later one on disk, and the next is confirmed."""
    (earlier.folder / "middle").unlink(missing_ok=True)
    job = start(flags=flags)
    save_at(job, "middle")
    outgrow_aged_versions(job.folder)
    marks = set(job.folder.glob(".tocsin-undo-*/saved.*"))
    go_on(job, "middle", to="b")
    save_at(job, "b")
    save_at(job, "b")
    job.wait_until(lambda: not all(mark.exists() for mark in marks), "the old records to go")
    stop_at(job, "b")


def crash_at_b(start, meanwhile="true"):
    """The script runs just after the checkpoint, at gate a."""
    job = start()
    save_at(job, "a")
    shell(job, meanwhile)
    go_on(job, "a", to="b")
    kill_all(job)
    return job


@pytest.mark.parametrize("copy", ["cp -a", "cp -r"])
def test_a_backup_of_the_checkpoint_folder_that_was_made_while_the_job_ran_misses_nothing(start, copy):
    job = crash_at_b(start, f"{copy} saved backup")
    shell(job, "rm -r saved; mv backup saved")
    assert ends_right(start())


def test_the_original_folder_takes_back_what_a_run_from_its_copy_has_done(start):
    job = start()
    stop_at(job, "a")
    shell(job, "mv saved original; cp -a original saved")
    lost = start()
    lost.wait_for_output("^at b")
    kill_all(lost)
    shell(job, "rm -r saved; mv original saved")
    assert ends_right(start())


@pytest.mark.parametrize("stand_in", ["cp -a away saved", "rm log"], ids=["copy", "afresh"])
@pytest.mark.parametrize("finishes", [False, True])
def test_a_checkpoint_that_the_files_have_left_behind_takes_the_users_word(start, stand_in, finishes):
    start = partial(start, *WITH_MIDDLE_GATE)
    job = start()
    stop_at(job, "a")
    shell(job, f"mv saved away; {stand_in}")
    stop_far_on(job, start)
    assert not finishes or ends_right(start())
    shell(job, "rm -r saved; mv away saved")
    before = results(job)
    assert asks_for_adoption(start()) and asks_for_adoption(start()) and results(job) == before
    shell(job, f"{PUT_BACK}; rm b")
    adopted = start(flags=ADOPT)
    adopted.wait_for_output("^at b")
    kill_all(adopted)
    assert ends_right(start())


def test_the_word_does_not_hold_for_a_second_time(start):
    start = partial(start, *WITH_MIDDLE_GATE)
    job = start()
    stop_at(job, "a")
    shell(job, "cp -a saved backup")
    for flags in [], ADOPT:
        stop_far_on(job, start, flags)
        shell(job, f"rm -r saved b; cp -a backup saved; {PUT_BACK}")
        assert asks_for_adoption(start())


def test_even_the_word_does_not_make_a_job_go_on_with_an_open_output_that_differs(start):
    job = start()
    stop_at(job, "a")
    shell(job, "rm -r .tocsin-undo-*; echo 1.0 > log")
    refused = start(flags=ADOPT)
    assert refused.wait() == 1 and f"{job.folder}/log has been changed" in refused.stderr


def test_a_job_does_not_resume_while_its_undo_records_are_away(start):
    job = crash_at_b(start)
    shell(job, "mkdir aside; mv .tocsin-undo-* aside")
    before = results(job)
    assert asks_for_adoption(start()) and results(job) == before
    shell(job, "rm -r .tocsin-undo-*; mv aside/.tocsin-undo-* .; chmod g+r .tocsin-undo-*")
    refused = start()
    assert refused.wait() != 0 and "chmod" in refused.stderr
    shell(job, "chmod g-r .tocsin-undo-*")
    assert ends_right(start())


def test_a_run_that_begins_afresh_undoes_nothing_of_the_last(start):
    job = crash_at_b(start)
    shell(job, "rm -r saved; touch b")
    assert start().wait() == 0 and not list(job.folder.glob(".tocsin-*"))
    assert results(job) == {"log": "one\ntwo\n" * 2, "new": "two\n" * 2, "count": "2\n", "part-1": "1\n", "part-2": "1\n"}


def test_an_output_that_is_open_for_reading_must_not_change_either(next_run):
    def start():
        return next_run().start("sh", "-c", f'echo 1 > out; exec {STEPS} @a 3< out', flags=ON_DISK)

    job = start()
    stop_at(job, "a")
    shell(job, "echo 2 > out")
    refused = start()
    assert refused.wait() == 1 and f"{job.folder}/out has been changed" in refused.stderr


@pytest.mark.parametrize("ending", ["rm -r work", "mv work done"])
def test_the_undo_records_do_not_keep_a_job_from_giving_up_its_working_folder(job, ending):
    (job.folder / "work").mkdir()
    job.start(STEPS, "0:echo 1 > out", "@../a", f"0:cd ..; {ending}", flags=[*ON_DISK, "--wdir", "work"])
    save_at(job, "../a")
    (job.folder / "a").touch()
    assert job.wait() == 0 and not list(job.folder.rglob(".tocsin-undo-*"))


@pytest.mark.parametrize("script", ["chgrp -hR $(id -g) {}", "cp -al {} $(mktemp -d -p .)", "find {} | xargs touch -h"],
                         ids=["chgrp", "hard links", "against a purge"])
def test_the_records_themselves_need_no_word_after_a_crash_whatever_has_touched_them(start, script):
    steps = "@a", TAKE_FIRST_FREE_NAME, "@b"
    job = start(*steps)
    save_at(job, "a")
    go_on(job, "a", to="b")
    for _ in range(2):
        kill_all(job)
        shell(job, "sleep 0.1; " + script.format("saved .tocsin-undo-*"))
        job = start(*steps)
        job.wait_for_output("^at b")
    shell(job, "touch b")
    assert job.wait() == 0 and not (job.folder / "part-2").exists()


@needs_root
def test_nor_after_their_file_system_has_been_mounted_again(next_run, tmp_path):
    """FUSE gives its files other handles each time."""
    def start(mount):
        return next_run().start(STEPS, f"@{top}/a", "0:echo once >> log", f"@{top}/b", flags=[*ON_DISK, "--wdir", "served"], under=mount.enter(top))

    top, server = next_run().folder, tmp_path / "server"
    server.mkdir()
    (top / "served").mkdir()
    with Mount(server, top / "served", by_paths=True) as mount:
        job = start(mount)
        save_at(job, top / "a")
        go_on(job, top / "a", to=top / "b")
        kill_all(job)
    (top / "b").touch()
    with Mount(server, top / "served", by_paths=True) as mount:
        assert start(mount).wait() == 0 and (server / "log").read_text() == "once\n"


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


@pytest.mark.parametrize("restoring", [
    "rm -r .tocsin-undo-*; cp -a backup/. .",
    "cp -a backup/. .",
    "cp -r backup/. .",
    "cd .tocsin-undo-*; rm -r [0-9]* clock; cp -a ../backup/.tocsin-undo-*/clock ../backup/.tocsin-undo-*/[0-9]* .",
], ids=["in its place", "over it", "over it with new times", "by differences"])
def test_a_copy_of_them_that_was_made_while_the_job_ran_does_need_it(start, restoring):
    steps = "@a", "0:echo 1 > early", "@b", TAKE_FIRST_FREE_NAME, "@c"
    job = start(*steps)
    save_at(job, "a")
    go_on(job, "a", to="b")
    shell(job, "mkdir backup; cp -a saved .tocsin-undo-* backup")
    go_on(job, "b", to="c")
    kill_all(job)
    shell(job, f"sleep 0.1; {restoring}")
    assert asks_for_adoption(start(*steps))
    shell(job, "rm -f part-1")
    adopted = start(*steps, flags=ADOPT)
    adopted.wait_for_output("^at c")
    kill_all(adopted)
    shell(job, "touch c")
    assert start(*steps).wait() == 0 and not (job.folder / "part-2").exists()


def test_one_that_was_made_after_a_clean_stop_does_not_even_if_a_spare_was_lost(next_run):
    def start():
        return next_run().start(STEPS, *TELLTALES, ranks=2, nodes=3, flags=[*ON_DISK, "--spare-nodes", 1])

    (next_run().folder / "count").write_text("0\n")
    job = start()
    job.wait_for_output("^at a")
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("eviction"), "the spare's eviction")
    stop_at(job, "a")
    shell(job, "mkdir backup; mv saved .tocsin-undo-* log count backup; cp -a backup/. .")
    assert ends_right(start())


@pytest.mark.parametrize(("packing", "unpacking"), [
    ("tar -cf backup.tar -C work .", "tar -xf backup.tar -C work"),
    ("cp -a work backup", "cp -a backup/. work"),
], ids=["tar", "cp"])
def test_a_clean_backup_that_is_unpacked_over_a_finished_run_is_refused(next_run, packing, unpacking):
    def start():
        return next_run().start(STEPS, "0:mkdir parts", "@../a", "0:cd parts; " + TAKE_FIRST_FREE_NAME[2:], flags=[*ON_DISK, "--wdir", "work"])

    (next_run().folder / "work").mkdir()
    job = start()
    stop_at(job, "../a")
    shell(job, f"cp -a saved saved-backup; {packing}; touch a")
    assert start().wait() == 0
    shell(job, f"rm -r saved; mv saved-backup saved; {unpacking}")
    refused = start()
    assert asks_for_adoption(refused) and f"such as {job.folder}/work/parts/part-1" in refused.stderr
    shell(job, f"find work -mindepth 1 -delete; {unpacking}; echo notes > work/notes")
    assert start().wait() == 0 and os.listdir(job.folder / "work/parts") == ["part-1"]


@pytest.mark.parametrize("file_system", [None, pytest.param("ramfs", marks=needs_root)], ids=["with-attributes", "without"])
@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_run_that_has_finished_from_a_copy_looks_like_a_working_folder_that_was_emptied(job, file_system, is_emptied):
    script = f"""
        {f"mount -t {file_system} disk work; chown $(id -u) work" if file_system else ""}
        run() {{ "$@" --wdir work {STEPS} @../a "$STEP"; }}
        run "$@"; touch a
        if {str(is_emptied).lower()}; then
          find work -mindepth 1 -delete
        else
          mv saved away; cp -a away saved; run "$@"; rm -r saved; mv away saved
        fi
        run "$@" || echo refused $(ls work)
        rm -f work/part-1; run "$@" --adopt-files && echo adopted $(ls -A work)
    """
    (job.folder / "work").mkdir()
    job.launch(*(["unshare", "--mount"] if file_system else []), "env", f"STEP={TAKE_FIRST_FREE_NAME}", "sh", "-c", script, "sh",
               tool("mpiexec"), "--events", "events.jsonl", *ON_DISK)
    save_at(job, "../a", "--stop")
    assert job.wait() == 0 and "add --adopt-files" in job.stderr
    assert ("refused\n" if is_emptied else "refused part-1\n") in job.stdout and "adopted part-1\n" in job.stdout


@needs_root
def test_files_on_another_disk_go_back_though_the_working_folder_has_been_emptied(next_run, disk):
    def start(*flags):
        return next_run().start(STEPS, "@../a", f"0:echo once >> {disk.folder}/log", "@../b",
                                flags=[*ON_DISK, "--wdir", "work", *flags], under=disk.enter(top))

    top = next_run().folder
    (top / "work").mkdir()
    job = start()
    save_at(job, "../a")
    go_on(job, "a", to="../b")
    kill_all(job)
    shell(job, "find work -mindepth 1 -delete; touch b")
    assert asks_for_adoption(start())
    assert start(*ADOPT).wait() == 0 and (disk.view / "log").read_text() == "once\n"


@pytest.mark.parametrize("tidy", ["find . -type f -empty -delete", "chmod -R g+rX ."])
def test_a_job_may_tidy_a_working_folder_that_holds_its_checkpoints(start, tidy):
    job = start("@a", f"0:{tidy}")
    save_at(job, "a")
    (job.folder / "a").write_text("go")
    assert job.wait() == 0 and (job.folder / "saved/.tocsin-finished").exists()


def test_a_run_whose_checkpoint_folder_was_renamed_under_it_does_not_begin_afresh(start):
    job = start()
    job.wait_for_output("^at a")
    os.rename(job.folder / "saved", job.folder / "renamed")
    stop_at(job, "a")
    refused = start()
    assert refused.wait() == 1 and "was renamed while the job ran" in refused.stderr
    assert ends_right(start(flags=["--checkpoint-dir", "renamed"]))


@pytest.mark.parametrize("is_running", [False, True])
def test_a_run_whose_working_folder_was_renamed_goes_on_behind_a_link(next_run, is_running):
    def start(folder):
        return next_run().start(STEPS, "0+log", "0=one", f"@{top}/a", "0=two", "0:echo two >> new", f"@{top}/b", flags=[*ON_DISK, "--wdir", folder])

    top = next_run().folder
    (top / "work").mkdir()
    job = start("work")
    job.wait_for_output(f"^at {top}/a")
    if is_running:
        os.rename(top / "work", top / "renamed")
    save_at(job, top / "a")
    go_on(job, top / "a", to=top / "b")
    kill_all(job)
    shell(job, "touch b; test -e renamed || mv work renamed")
    refused = start("renamed")
    assert refused.wait() == 1
    shell(job, re.search("`(ln -s .*)`", refused.stderr)[1])
    assert start("renamed").wait() == 0
    assert [(top / "renamed" / name).read_text() for name in ("log", "new")] == ["one\ntwo\n", "two\n"]


@pytest.mark.parametrize("copying", ["tar c work | tar x -C backup", "cp -a work backup"], ids=["tar", "cp"])
@pytest.mark.parametrize("is_edited", [False, True])
def test_all_of_a_crashed_jobs_files_may_come_back_from_an_archive(next_run, copying, is_edited):
    def start(*flags):
        return next_run().start(STEPS, "0:head -c 4096 /dev/zero > table; echo one > old", "0*table", "0+log", "0=one", "@../a",
                                "0:mv old older; echo two > closed", "0!", "0=two", "@../b",
                                flags=[*ON_DEMAND, "--wdir", work, "--checkpoint-dir", work / "saved", *flags])

    work = next_run().folder / "work"
    work.mkdir()
    job = start()
    save_at(job, "../a")
    go_on(job, "a", to="../b")
    kill_all(job)
    shell(job, f"sleep 0.1; mkdir backup; {copying}; rm -r work; mv backup/work .; touch b")
    assert asks_for_adoption(start())
    if is_edited:
        shell(job, "sed -i s/two/six/ work/closed; touch -d '1 minute' work/closed")
        refused = start(*ADOPT)
        assert refused.wait() == 1 and f"somebody else has changed {work}/closed" in refused.stderr
    else:
        assert start(*ADOPT).wait() == 0
        assert (work / "log").read_text() == "one\ntwo\n" and (work / "table").read_bytes()[0] == 1


@needs_root
def test_a_file_from_an_archive_may_get_its_old_inode_number(next_run, disk):
    def start(*flags):
        return next_run().start(STEPS, "0+log", "0=one", f"@{outside}/a", "0=two", "0:sleep 0.5", f"@{outside}/b",
                                flags=[*ON_DEMAND, "--wdir", work, "--checkpoint-dir", work / "saved", *flags], under=disk.enter(outside))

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
    assert asks_for_adoption(start())
    assert start(*ADOPT).wait() == 0 and (disk.view / "work/log").read_text() == "one\ntwo\n"
