"""A rollback hides the folders that the job has made from that job alone, since somebody else may be using one."""

import contextlib
import os
import subprocess
import sys

import pytest
from harness.users import PLAINLY
from protecting import kill_rank, needs_images, tocsin
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, go_on, kill_all, save_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = needs_images


@contextlib.contextmanager
def sibling_in(folder):
    """Yields a function that has it write its result."""
    with subprocess.Popen([*PLAINLY, "sh", "-c", "read _ && echo theirs > theirs"], cwd=folder, stdin=subprocess.PIPE) as sibling:
        def write():
            sibling.communicate(b"\n")
            assert sibling.returncode == 0

        yield write


def go_back(job):
    """Leaves the job at gate a, to which it has gone back from gate b."""
    (job.folder / "a").unlink()
    kill_rank(job, 0)
    job.wait_until(lambda: any(event.get("state") == "restored" for event in job.events("checkpoint")), "the job to go on")
    assert (job.folder / "results").exists() or (job.folder / "draft").exists()


def hidden_in(folder):
    return list(folder.rglob(".tocsin-*"))


@pytest.mark.parametrize("making, place", [
    ("mkdir results", "results"),
    ("mkdir results results/one; mkdir -m 700 results/one/two", "results/one/two"),
    ("mkdir draft; mv draft results; mkdir later", "results"),
    ("mkdir results; rmdir results; mkdir results", "results"),
], ids=["plain", "nested", "renamed", "twice"])
@pytest.mark.parametrize("writes_meanwhile", [False, True])
def test_the_job_makes_the_same_folder_again(job, making, place, writes_meanwhile):
    if writes_meanwhile and "rmdir" in making:
        pytest.skip("the job's own rmdir then finds their file, as it would in a slower run")
    is_unseen = "test ! -e results && ! ls -A | grep -e results -e draft"
    job.start(STEPS, "@a", f"1:{is_unseen} && {making} && echo ours >> {place}/ours", "@b", ranks=2, nodes=2, flags=ON_DEMAND)
    save_at(job, "a")
    go_on(job, "a", to="b")
    with sibling_in(job.folder / place) as write:
        go_back(job)
        if writes_meanwhile:
            write()
        (job.folder / "a").touch()
        (job.folder / "b").touch()
        assert job.wait() == 0
        if not writes_meanwhile:
            write()
    assert {path.name: path.read_text() for path in (job.folder / place).iterdir()} == {"ours": "ours\n", "theirs": "theirs\n"}
    assert hidden_in(job.folder) == []


def test_a_core_dump_there_changes_nothing(job):
    job.start(STEPS, "@a", "0:mkdir results", "@b", flags=ON_DEMAND)
    save_at(job, "a")
    go_on(job, "a", to="b")
    (job.folder / "results/core").write_bytes(b"\x7fELF".ljust(16, b"\0") + b"\4".ljust(48, b"\0"))
    with sibling_in(job.folder / "results") as write:
        kill_rank(job, 0)
        (job.folder / "b").touch()
        assert job.wait() == 0
        write()
    assert os.listdir(job.folder / "results") == ["theirs"] and (job.folder / "core").exists()


def test_a_job_that_resumes_makes_the_same_folder_too(next_run):
    def start():
        return next_run().start(STEPS, "@a", "0:mkdir results", "@b", flags=ON_DISK)

    job = start()
    save_at(job, "a")
    go_on(job, "a", to="b")
    with sibling_in(job.folder / "results") as write:
        kill_all(job)
        (job.folder / "b").touch()
        assert start().wait() == 0
        write()
    assert os.listdir(job.folder / "results") == ["theirs"]


@pytest.mark.parametrize("is_used", [False, True])
def test_a_folder_that_the_job_does_not_make_again_stays_only_if_it_is_in_use(job, is_used):
    job.start(STEPS, "@a", "0:test -e b || mkdir results results/one", "@b", flags=ON_DEMAND)
    save_at(job, "a")
    go_on(job, "a", to="b")
    with sibling_in(job.folder / "results/one") if is_used else contextlib.nullcontext() as write:
        go_back(job)
        (job.folder / "b").touch()
        (job.folder / "a").touch()
        assert job.wait() == 0
        if is_used:
            write()
    assert (job.folder / "results").exists() == (job.folder / "results/one/theirs").exists() == is_used
    assert (f"the job made {job.folder}/results before a rollback" in job.stderr) == is_used
    assert hidden_in(job.folder) == []


def test_such_a_folder_does_not_keep_the_job_from_removing_the_one_above(job):
    job.start(STEPS, "0:mkdir scratch", "@a", "0:mktemp -d -p scratch", "@b", "0:rm -r scratch", flags=ON_DEMAND)
    save_at(job, "a")
    go_on(job, "a", to="b")
    with sibling_in(next((job.folder / "scratch").iterdir())):
        kill_rank(job, 0)
        (job.folder / "b").touch()
        assert job.wait() == 0


@pytest.mark.parametrize("is_saved_meanwhile", [False, True])
@pytest.mark.parametrize("fault", ["rank", "all"])
def test_a_protected_sibling_takes_back_what_it_wrote_in_a_hidden_folder(new_job, fault, is_saved_meanwhile):
    job, sibling = new_job(), new_job()
    c, d, e = (sibling.folder / gate for gate in "cde")

    def start(run):
        run.folder = sibling.folder
        (run.folder / "events.jsonl").unlink(missing_ok=True)
        return run.start("sh", "-c", f'cd {job.folder}/results; exec "$@"', "sh", STEPS, f"@{c}", "0+log", "0=one",
                         "0:echo one >> dump", f"@{d}", "0=two", "0:echo two >> dump", f"@{e}", flags=ON_DISK)

    job.start(STEPS, "@a", "0:mkdir results", "@b", flags=ON_DEMAND)
    save_at(job, "a")
    go_on(job, "a", to="b")
    save_at(start(sibling), c)
    go_back(job)
    go_on(sibling, c, to=d)
    if is_saved_meanwhile:
        assert tocsin(sibling, "checkpoint").returncode == 0
    for gate in "a", "b":
        (job.folder / gate).touch()
    assert job.wait() == 0
    go_on(sibling, d, to=e)
    if fault == "rank":
        kill_rank(sibling, 0)
    else:
        kill_all(sibling)
        sibling = start(new_job())
    e.touch()
    assert sibling.wait() == 0
    assert [(job.folder / "results" / name).read_text() for name in ("log", "dump")] == ["one\ntwo\n"] * 2


def test_a_protected_sibling_goes_back_while_the_folder_is_hidden(new_job):
    job, sibling = new_job(), new_job()
    gate = sibling.folder / "c"
    job.start(STEPS, "@a", "0:mkdir results", "@b", flags=ON_DEMAND)
    save_at(job, "a")
    go_on(job, "a", to="b")
    sibling.start("sh", "-c", f'cd {job.folder}/results; exec "$@"', "sh", STEPS, f"@{gate}", "0:echo theirs > theirs", flags=ON_DEMAND)
    save_at(sibling, gate)
    go_back(job)
    kill_rank(sibling, 0)
    gate.touch()
    assert sibling.wait() == 0 and (job.folder / "results/theirs").exists()


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_files_that_do_not_go_back_stay_in_such_a_folder(job, has_checkpoint):
    """One is somebody else's, and one is ignored. The rank is a restored process if there is a checkpoint, and else a new one."""
    looking = "test -e results || test -r results/theirs || cd results || echo * | grep -q results || cat results/theirs"
    job.start(STEPS, "@a", f"0:! {{ {looking}; }} 2> /dev/null && mkdir results && echo line >> results/log", "@b",
              flags=[*ON_DEMAND, "--protect-ignore", "results/log"])
    if has_checkpoint:
        save_at(job, "a")
    go_on(job, "a", to="b")
    (job.folder / "results/theirs").write_text("theirs")
    kill_rank(job, 0)
    (job.folder / "b").touch()
    assert job.wait() == 0
    assert {path.name: path.read_text() for path in (job.folder / "results").iterdir()} == {"theirs": "theirs", "log": "line\nline\n"}


def test_scratch_folders_end_as_they_would_without_a_fault(job):
    scratch = "for name in $(mktemp -d -p .) run.$$ fixed; do mkdir -p $name/deep; echo 1 > $name/deep/file; echo $name; done > list"
    job.start(STEPS, "@a", f"0:{scratch}; rm -r $(cat list); {scratch}", "@b", "0:rm -r $(cat list) list", flags=ON_DEMAND)
    save_at(job, "a")
    go_on(job, "a", to="b")
    kill_rank(job, 0)
    (job.folder / "b").touch()
    assert job.wait() == 0 and not [path for path in job.folder.iterdir() if path.is_dir()]


def test_a_restored_script_and_its_commands_do_not_count_a_hidden_folder(job):
    script = f"""import os, subprocess
count = lambda: print("links", os.stat("parent").st_nlink, subprocess.getoutput("stat -c %h parent"), flush=True)
count()
steps = subprocess.Popen(["{STEPS}", "@a", "0:test -e again || mkdir results parent/made", "@b"], close_fds=False)
steps.wait()
count()"""
    (job.folder / "parent").mkdir()
    job.start(sys.executable, "-c", script, flags=ON_DEMAND)
    save_at(job, "a")
    go_on(job, "a", to="b")
    go_back(job)
    for name in "again", "b", "a":
        (job.folder / name).touch()
    assert job.wait() == 0
    before, after = [line for line in job.stdout.splitlines() if line.startswith("links")]
    assert before == after
