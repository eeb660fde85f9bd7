"""A resume that is refused leaves what the last run wrote after its checkpoint: nothing may be able to write that again."""

import shutil
import subprocess

import pytest
from harness import processes
from protecting import await_rollback, kill_rank, needs_images
from test_protect_resuming import ON_DISK, STEPS, go_on, kill_all, own_folder, save_at, start_hosts
from test_protect_resuming import disk, next_run  # noqa: F401

pytestmark = needs_images

RESULT = "0:echo done > result"


def shell(job, script):
    subprocess.run(["sh", "-ec", script], cwd=job.folder, check=True)


def crash(job, meanwhile="true"):
    """It is saved at gate a, and gets as far as gate b."""
    save_at(job, "a")
    shell(job, meanwhile)
    go_on(job, "a", to="b")
    kill_all(job)
    (job.folder / "b").touch()
    return job


def assert_harmless(refused, reason):
    assert refused.wait() != 0 and reason in refused.stderr
    assert processes.text_of(refused.folder / "result") == "done\n"


@pytest.fixture
def start(next_run):
    return lambda *steps, **options: next_run().start(STEPS, *steps, ranks=2, nodes=2, flags=ON_DISK, **options)


@pytest.mark.parametrize("since, meanwhile, afterwards", [
    ("0:true", "true", "echo two >> log"),
    ("0:true", "true", "ln log twin; : > log"),
    ("0:mkdir old; touch old/log; mv old/log old/log.1", "true", ": > log"),
    ("0:mv log log.1", "echo eno > log", "true"),
    ("0:echo two >> twin", "ln log twin; : > log", "true"),
    ("0=two", ": > log", "true"),
    ("0:echo anew > log", "echo eno > log", "true"),
    ("0:rm log", "echo eno > log", "true"),
    ("0:echo anew > log", "rm log", "true"),
], ids=["grown", "linked", "namesake-moved", "edited-then-moved", "emptied-then-written-by-link",
        "emptied-then-written", "edited-then-overwritten", "edited-then-removed", "removed-then-made"])
def test_for_an_open_output(start, since, meanwhile, afterwards):
    steps = "0>log", "0=one", "@a", since, RESULT, "@b"
    job = crash(start(*steps), meanwhile)
    shell(job, afterwards)
    assert_harmless(start(*steps), f"{job.folder}/log has")


@pytest.mark.parametrize("change", [
    "0=two",
    "0:truncate -s 9000 log; seq 7 50000 >> log",
    "1:dd if=/dev/urandom of=log bs=1000 seek=30 count=90 conv=notrunc; : > log",
    "0:mv log log.1; echo anew > log; mv log.1 log.2; mv log log.1; echo more >> log.2",
    "0:ln log twin; rm log; echo other > twin",
])
def test_but_not_for_one_that_the_undo_puts_right(start, change):
    steps = "0>log", "0=one", "0:seq 400000 >> log", "@a", change, RESULT, "@b"
    crash(start(*steps))
    assert start(*steps).wait() == 0


def test_for_a_file_of_the_users_in_a_folder_that_the_job_has_made_and_renamed(start):
    steps = "@a", "0:mkdir draft; mv draft plots", RESULT, "@b"
    job = crash(start(*steps))
    shell(job, "touch plots/mine")
    assert_harmless(start(*steps), "plots/mine, in a folder that has to be removed")
    shell(job, "rm plots/mine")
    assert start(*steps).wait() == 0


@pytest.mark.parametrize("holding", ["exec 7<>inputs/mesh", "cd inputs"])
def test_for_an_input_that_was_open_for_writing_or_a_working_folder(next_run, holding):
    def start():
        return next_run().start("sh", "-c", f'{holding}; exec "$@"', "sh", STEPS, f"@{top}/a", f"0:echo done > {top}/result", f"@{top}/b",
                                flags=ON_DISK)

    top = next_run().folder
    (top / "inputs").mkdir()
    (top / "inputs/mesh").write_text("mesh\n")
    job = start()
    save_at(job, top / "a")
    go_on(job, top / "a", to=top / "b")
    kill_all(job)
    shutil.rmtree(top / "inputs")
    assert_harmless(start(), f"{top}/inputs")


@pytest.mark.parametrize("is_result_there", [False, True], ids=["edit", "result"])
def test_for_a_change_on_one_of_two_file_systems(start, next_run, disk, is_result_there):
    top = next_run().folder
    result, log = (disk.folder, top) if is_result_there else (top, disk.folder)
    steps = "@a", f"0:echo one > {log}/log; echo done > {result}/result", "@b"
    job = crash(start(*steps, under=disk.enter(top)))
    with open((top if is_result_there else disk.view) / "log", "a") as file:
        file.write("a note\n")
    refused = start(*steps, under=disk.enter(job.folder))
    assert refused.wait() != 0 and f"somebody else has changed {log}/log" in refused.stderr
    assert processes.text_of((disk.view if is_result_there else top) / "result") == "done\n"


@pytest.mark.parametrize("is_harmed", [True, False])
def test_by_a_host_with_an_empty_disk(next_run, is_harmed):
    def start():
        return start_hosts(next_run(), "2>log", "2=one", "@a", "0:true" if is_harmed else "2=two", RESULT, "@b", own_flags=own_folder)

    job = crash(start())
    shell(job, "rm -r saved.2" + "; : > log" * is_harmed)
    if is_harmed:
        assert_harmless(start(), f"{job.folder}/log has")
    else:
        assert start().wait() == 0 and (job.folder / "log").read_text() == "one\ntwo\n"


@pytest.mark.parametrize("resumes", [False, True], ids=["rollback", "resume"])
def test_a_core_dump_in_such_a_folder_is_no_reason_to_refuse(start, resumes):
    """Only its header is real, since hosts send their core dumps to all sorts of places."""
    dump = b"\x7fELF".ljust(16, b"\0") + b"\4".ljust(48, b"\0")
    steps = "@a", "0:mkdir stage stage/one", "@b"
    job = start(*steps)
    save_at(job, "a")
    go_on(job, "a", to="b")
    (job.folder / "core").write_text("older")
    (job.folder / "stage/one/core").write_bytes(dump)
    if resumes:
        kill_all(job)
        job = start(*steps)
    else:
        await_rollback(job, lambda: kill_rank(job, 0))
    (job.folder / "b").touch()
    assert job.wait() == 0
    assert (job.folder / "core").read_text() == "older" and (job.folder / "core.1").read_bytes() == dump


@pytest.mark.parametrize("since", ["0=two", "0:mv log log.1; mv log.1 log; echo two >> log"], ids=["written", "renamed"])
def test_for_an_open_output_that_has_been_archived_and_is_now_ignored(start, next_run, since):
    steps = "0+log", "0=one", "@a", since, RESULT, "@b"
    job = crash(start(*steps))
    shell(job, "gzip log")
    assert_harmless(refused := start(*steps), "Put it back")
    assert "name it with --protect-ignore" not in refused.stderr
    assert_harmless(next_run().start(STEPS, *steps, ranks=2, nodes=2, flags=[*ON_DISK, "--protect-ignore", "log"]), f"{job.folder}/log")
    shell(job, "gunzip log")
    assert start(*steps).wait() == 0 and (job.folder / "log").read_text() == "one\ntwo\n"


def test_but_not_for_an_open_ignored_file_that_the_job_itself_has_removed(next_run):
    def start():
        return next_run().start(STEPS, "0>scratch", "0=one", "@a", "0:cat scratch > result; rm scratch", "@b",
                                flags=[*ON_DISK, "--protect-ignore", "scratch"])

    job = crash(start())
    assert start().wait() == 0 and (job.folder / "result").read_text() == "one\n"
