"""A checkpoint folder has one job at a time, and Tocsin removes and trusts only what that job has made."""

import fcntl
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
import recovering
from harness import HANG_LIMIT, HAS_ROOT, processes, program, tool
from protecting import ORDINARY, check_files, finish, needs_images, tocsin
from recovering import checkpoints, confirmed, wait_for_checkpoint

SAVED = 85
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
MARK = "mpiexec: rollback to {}; output from there on is repeated\n"
STRANGER = 61002
needs_root = pytest.mark.skipif(not HAS_ROOT, reason="it takes root to act as another user")


def on_disk(folder):
    """Status 1 then means that the folder is another run's, and 0 that it is this run's."""
    return [*ON_DEMAND, "--checkpoint-dir", folder, "--if-finished", "skip"]


def save(job, folder, flags=()):
    job.start(ORDINARY, "files", ranks=2, flags=[*on_disk(folder), *flags])
    job.wait_for_output("^running", count=2)
    job.launchers[0].terminate()
    assert job.wait() == SAVED


def next_run(new_job, job):
    later = new_job()
    later.folder = job.folder
    (job.folder / "events.jsonl").unlink()
    return later


@needs_images
def test_the_users_own_files_in_the_folder_stay(job):
    names = ["version-2.1/results", "version-notes", "job", "job.0", "lock.0", "finished", "undo"]
    job.folder.chmod(0o700)
    (job.folder / "version-2.1").mkdir()
    for name in names:
        (job.folder / name).write_text("precious")
    job.start(ORDINARY, "files", ranks=2, flags=on_disk("."))
    job.wait_for_output("^running", count=2)
    assert "is on disk" in tocsin(job, "checkpoint").stdout
    finish(job, 2)
    assert all((job.folder / name).read_text() == "precious" for name in names)
    assert not list(job.folder.glob("version-*.ranks-*"))


@needs_images
def test_a_file_of_the_users_inside_a_checkpoint_stays(job, new_job):
    save(job, "saved")
    (version, *_) = job.folder.glob("saved/version-*")
    names = {"notes", "part-0.bak", "part-00"}
    for name in names:
        (version / name).write_text("precious")
    (job.folder / "stop").touch()
    assert next_run(new_job, job).start(ORDINARY, "files", ranks=2, flags=on_disk("saved")).wait() == 0
    assert set(os.listdir(version)) == names


@needs_images
def test_a_backup_that_is_unpacked_over_a_finished_job_is_not_called_finished(job, tmp_path):
    def run_again():
        return job.wait_for_exit(job.launch(tool("mpiexec"), "-n", 2, *on_disk("saved"), ORDINARY, "files"))

    save(job, "saved")
    subprocess.run(["tar", "cf", tmp_path / "backup.tar", "saved"], cwd=job.folder, check=True)
    (job.folder / "stop").touch()
    assert [run_again(), run_again()] == [0, 0]
    subprocess.run(["tar", "xf", tmp_path / "backup.tar"], cwd=job.folder, check=True)
    assert run_again() == 1 and "has since been put back" in job.stderr


@needs_images
@pytest.mark.parametrize("flags", [["-x", "CASE=two"], ["-x", "CASE=one", "--wdir", "two"]], ids=["-x", "--wdir"])
def test_another_case_is_neither_resumed_nor_called_finished(job, new_job, flags):
    (job.folder / "two").mkdir()
    (job.folder / "two/stop").touch()

    def start(case):
        return next_run(new_job, job).start(ORDINARY, "files", ranks=2, flags=[*on_disk("saved"), *case])

    save(job, "saved", ["-x", "CASE=one"])
    (job.folder / "stop").touch()
    for _ in "stopped", "finished":
        other = start(flags)
        assert other.wait() == 1 and "belongs to another job" in other.stderr
        (job.folder / "events.jsonl").touch()
        assert start(["-x", "CASE=one"]).wait() == 0


@needs_images
@pytest.mark.parametrize("start", ["CASE=$0 exec \"$@\"", "echo $0 >input && exec \"$@\" <input",
                                   "mkdir -p $0 && cp /bin/true $0 && PATH=$PWD/$0:$PATH exec \"$@\""],
                         ids=["-x", "input", "PATH"])
def test_a_case_may_differ_outside_the_command_line(job, start):
    def run_case(case):
        return job.wait_for_exit(job.launch("sh", "-c", start, case, tool("mpiexec"), *on_disk("saved"), "-x", "CASE", "true"))

    assert [run_case(case) for case in ("one", "two", "one")] == [0, 1, 0]
    assert job.stderr.count("belongs to another job") == job.stderr.count("already finished") == 1


@needs_images
@pytest.mark.parametrize("start, command", [
    ('CASE=$0 exec "$@"', ["sh", "-c", ': "$CASE"']),
    ('CASE=$0 exec "$@"', ["./script"]),
    ('[ $0 = one ] || export CASE=$0; exec "$@"', ["sh", "script"]),
    ('exec < <(echo $0); wait $!; exec "$@"', ["true"]),
], ids=["command", "script", "unset", "pipe"])
def test_a_case_may_differ_in_what_it_inherits(job, start, command):
    (job.folder / "script").write_text('#!/bin/sh\n: "${CASE:-default}" $SLURM_JOB_ID\n')
    (job.folder / "script").chmod(0o700)

    def run_case(case):
        site = f"export SLURM_JOB_ID=$$; {start}"
        return job.wait_for_exit(job.launch("bash", "-c", site, case, tool("mpiexec"), *on_disk("saved"), *command))

    assert [run_case(case) for case in ("one", "two", "one")] == [0, 1, 0]
    assert job.stderr.count("belongs to another job") == job.stderr.count("already finished") == 1


@needs_images
@pytest.mark.parametrize("start", [
    '{ sleep 1; echo $0; } | "$@"',
    '{ sleep 1; echo $0; sleep 1; } | "$@"',
    '{ seq 300000; echo $0; } | "$@"',
    '{ seq 300000; echo $0; } >input; "$@" <input',
], ids=["slow", "slow to end", "long", "long file"])
def test_all_of_the_input_tells_cases_apart_however_late_it_comes(job, start):
    def run_case(case):
        return job.wait_for_exit(job.launch("sh", "-c", start, case, tool("mpiexec"), *on_disk("saved"), "wc", "-l"))

    assert [run_case(case) for case in ("one", "two", "one")] == [0, 1, 0]
    assert job.stderr.count("had another standard input") == job.stderr.count("already finished") == 1


@needs_images
@pytest.mark.parametrize("first, second", [
    ('"$@" <input', '{ sleep 1; echo two; } | "$@"'),
    ('"$@" </dev/null', '{ sleep 1; echo two; } | "$@"'),
    ('"$@" </dev/null', '"$@" <input'),
    (': | "$@"', 'echo two | "$@"'),
], ids=["file then pipe", "none then pipe", "none then file", "empty pipe then pipe"])
def test_the_input_of_another_case_may_come_in_another_way(job, first, second):
    (job.folder / "input").write_text("one\n")
    same = '{ sleep 1; cat input; } | "$@"' if "input" in first else ': | "$@"'
    statuses = [job.wait_for_exit(job.launch("sh", "-c", start, "sh", tool("mpiexec"), *on_disk("saved"), "cat"))
                for start in (first, second, same, first)]
    assert statuses == [0, 1, 0, 0] and job.stderr.count("had another standard input") == 1


@needs_images
def test_a_case_may_differ_in_an_inherited_file(job):
    """The same name will do, as for a list of the caller's that has grown. So will the same contents, as for a lock."""
    starts = ['echo 1 >one; "$@" 3<one', 'echo 2 >two; "$@" 3<two', 'echo 1 >copy; "$@" 3<copy', 'echo 3 >>one; "$@" 3<one']
    statuses = [job.wait_for_exit(job.launch("sh", "-c", start, "sh", tool("mpiexec"), *on_disk("saved"), "sh", "-c", "cat <&3"))
                for start in starts]
    assert statuses == [0, 1, 0, 0] and job.stderr.count("had another file on descriptor 3") == 1


@needs_images
def test_a_run_that_failed_for_want_of_input_may_be_given_some(job):
    statuses = [job.wait_for_exit(job.launch("sh", "-c", start, "sh", tool("mpiexec"), *on_disk("saved"), "grep", "one"))
                for start in ('"$@" </dev/null', 'echo one | "$@"')]
    assert statuses == [1, 0] and job.stdout == MARK.format("the start") + "one\n"


@needs_images
def test_a_slow_input_is_compared_before_a_job_goes_on(job):
    def run_case(case, status):
        (job.folder / "end").write_text(f"sleep 1; exit {status}")
        return job.wait_for_exit(job.launch("sh", "-c", '{ sleep 1; echo $0; } | "$@"', case,
                                            tool("mpiexec"), *on_disk("saved"), "sh", "-c", "cat; . ./end"))

    assert [run_case("one", 3), run_case("two", 0), run_case("one", 0)] == [3, 1, 0]
    assert job.stdout == "one\n" + MARK.format("the start") + "one\n"


@needs_images
@pytest.mark.parametrize("rest", ["", "seq 200000"], ids=["read to its end", "read in part"])
def test_all_input_that_a_checkpoint_stands_on_is_compared_before_a_job_goes_on(job, new_job, rest):
    def start(job, case):
        under = ["sh", "-c", f'{{ seq 30000; echo $0; {rest or ":"}; }} | "$@"', case]
        return job.start(program("file_steps"), "0:head -c 168898 > first", "@a", "0:cat > second", flags=on_disk("saved"), under=under)

    start(job, "one").wait_for_output("^at a")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == SAVED
    (job.folder / "a").touch()
    other = start(next_run(new_job, job), "two")
    assert other.wait() == 1 and "had another standard input" in other.stderr
    (job.folder / "events.jsonl").touch()
    assert start(next_run(new_job, job), "one").wait() == 0
    assert (job.folder / "first").read_text().endswith("30000\none\n")
    assert (job.folder / "second").read_text().split() == [str(number + 1) for number in range(200000 if rest else 0)]


@needs_images
def test_the_death_of_what_brings_the_input_again_is_not_its_end(job, new_job):
    def start(job):
        return job.start(program("file_steps"), "0:head -c 100000 > first", "@a", "0:cat > second", flags=on_disk("saved"),
                         under=["bash", "-c", 'exec "$@" < <(seq 900000)', "bash"])

    start(job).wait_for_output("^at a")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == SAVED
    later = start(next_run(new_job, job))
    later.wait_until(lambda: "resuming" in later.stderr, "the resume")
    pipe = os.readlink(f"/proc/{later.launchers[0].pid}/fd/0")
    writers = subprocess.run(["find", *Path("/proc").glob("[0-9]*/fd/1"), "-lname", pipe.replace("[", r"\[")],
                             capture_output=True, text=True).stdout.split()
    (feeder,) = (int(Path(link).parts[2]) for link in writers)
    os.kill(feeder, signal.SIGKILL)
    (job.folder / "a").touch()
    assert later.wait() == 1 and "standard input" in later.stderr


@needs_images
def test_saved_ranks_are_not_resumed_with_other_links(job, new_job):
    save(job, "saved", ["--checksums", "off"])
    (job.folder / "stop").touch()
    later = next_run(new_job, job).start(ORDINARY, "files", ranks=2, flags=on_disk("saved"))
    assert later.wait() == 1 and "ran with --checksums off" in later.stderr
    later.start(ORDINARY, "files", ranks=2, flags=[*on_disk("saved"), "--checksums", "off"])
    assert later.wait_for_exit(later.launchers[-1]) == 0


@needs_images
def test_a_copy_of_a_run_does_not_write_to_the_original(job, new_job):
    save(job, "saved")
    (job.folder / "stop").touch()
    copy = new_job()
    shutil.copytree(job.folder, copy.folder, symlinks=True, dirs_exist_ok=True)
    copy.start(ORDINARY, "files", ranks=2, flags=on_disk("saved"))
    assert copy.wait() == 1 and "another working folder" in copy.stderr


ABORTS = """
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  MPI_Init(NULL, NULL);
  dprintf(1, "running\\n");
  while (access("go", F_OK) != 0) MPI_Barrier(MPI_COMM_WORLD), usleep(1000);
  if (access("input", F_OK) != 0) MPI_Abort(MPI_COMM_WORLD, 0);
  puts("done");
  return MPI_Finalize();
}"""


@needs_images
def test_an_abort_with_code_0_keeps_the_checkpoints(job, new_job):
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", "aborts"], input=ABORTS, text=True, cwd=job.folder, check=True)
    job.start("./aborts", flags=on_disk("saved"))
    job.wait_for_output("^running")
    assert "is on disk" in tocsin(job, "checkpoint").stdout
    (job.folder / "go").touch()
    assert job.wait() == 0
    (job.folder / "input").touch()
    later = next_run(new_job, job).start("./aborts", flags=on_disk("saved"))
    assert later.wait() == 0 and later.stdout == MARK.format("checkpoint 1") + "done\n"


@pytest.mark.parametrize("flag", ["--protect-ignore", "--checkpoint-dir", "--wdir", "--output-dir"])
def test_an_empty_path_is_refused(run, flag):
    job = run("true", flags=["--protect", flag, ""])
    assert job.status == 1 and f"{flag} was given an empty value" in job.stderr


@needs_images
def test_a_node_that_stops_alone_leaves_the_undo_records_to_the_others(job, new_network):
    network = new_network(3)
    job.start_nodes(ORDINARY, "files", ranks=3, nodes=3, network=network, flags=ON_DEMAND)
    job.wait_for_output("^running", count=3)
    identity = job.wait_until(lambda: job.events("agent_start"), "the job to form")[0]["job"]
    assert "in memory" in subprocess.run(
        [*map(str, network.enter(0)), tool("tocsin"), "checkpoint", "--job", identity,
         "--timeout", "3m"], capture_output=True, text=True).stdout
    network.isolate(2)
    job.launchers[2].send_signal(signal.SIGINT)
    job.wait_for_exit(job.launchers[2])
    job.wait_until(lambda: [event for event in job.events("checkpoint") if event["state"] == "restored"], "the rollback")
    check_files(job, 3, finish(job, 3))


@needs_images
def test_a_majority_that_stops_without_a_frozen_node_removes_the_undo_records(job):
    """With few links, no node's neighbors are a majority."""
    job.start(ORDINARY, "files", ranks=9, nodes=9, flags=[*ON_DEMAND, "--overlay-degree", 2])
    job.wait_for_output("^running", count=9)
    job.freeze_nodes(1)
    job.launchers[0].send_signal(signal.SIGINT)
    job.wait()
    assert not list(job.folder.glob(".tocsin*"))


@needs_images
def test_the_folder_stays_held_when_the_first_host_is_lost(job, new_job):
    job.start_nodes(ORDINARY, "files", ranks=3, nodes=3, flags=on_disk("saved"))
    job.wait_for_output("^running", count=3)
    job.launchers[0].terminate()
    job.wait_for_exit(job.launchers[0])
    second = new_job().start(ORDINARY, "files", ranks=3, nodes=3, flags=[*on_disk(job.folder / "saved"), "--wdir", job.folder])
    second.wait_until(lambda: "resuming" in second.stderr or not second.running(), "its answer")
    assert "held by a job that is running" in second.stderr


@pytest.mark.parametrize("is_suspended", [False, True], ids=["running", "suspended"])
def test_a_second_program_that_names_the_folder_is_refused(job, run, tmp_path, is_suspended):
    job.start(*checkpoints(folder=tmp_path / "saved", wait=2), ranks=3, nodes=3)
    wait_for_checkpoint(job, "on_disk")
    if is_suspended:
        job.freeze_nodes(0, 1, 2)
    second = run(*checkpoints(folder=tmp_path / "saved", steps=10), ranks=3, nodes=3)
    assert second.status != 0 and "held by a job that is running" in second.stderr
    assert not second.records("restored") and len(second.stderr.splitlines()) == 2


@needs_images
def test_a_suspended_job_keeps_its_folder_after_half_of_its_nodes_have_left(job, run, tmp_path):
    job.start(ORDINARY, "files", ranks=2, nodes=2, flags=on_disk(tmp_path / "saved"))
    job.agent_pid(0)  # While both are there to be counted.
    assert tocsin(job, "drain", 1).returncode == 0 and tocsin(job, "checkpoint").returncode == 0
    job.wait_until(lambda: len(list(tmp_path.glob("saved/.tocsin-lock.*"))) == 1, "one lock to go")
    assert tocsin(job, "checkpoint").returncode == 0
    job.freeze_nodes(0)
    second = run(ORDINARY, "files", ranks=2, nodes=2, flags=on_disk(tmp_path / "saved"))
    assert second.status != 0 and "held by a job that is running" in second.stderr


@needs_images
def test_a_case_that_starts_with_another_leaves_no_mark_and_takes_no_checkpoint(job, new_job, tmp_path):
    """The slow one has checked the empty folder, and then waits for its second host."""
    flags, slow = on_disk(tmp_path / "saved"), new_job()
    slow.plan(ORDINARY, "files", ranks=2, nodes=2, flags=flags)
    first_host = slow.start_node(0)
    slow.wait_until(lambda: processes.children(first_host.pid) and (tmp_path / "saved/.tocsin-job").exists(), "the check")
    job.start(ORDINARY, "files", ranks=2, nodes=2, flags=flags)
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == SAVED
    (slow.folder / "stop").touch()
    slow.start_node(1, ["--checkpoint-dir", "own"])
    assert slow.wait() == 1 and "started at the same time" in slow.stderr
    again = next_run(new_job, slow).start(ORDINARY, "files", ranks=2, nodes=2, flags=flags)
    assert again.wait() == 1 and "belongs to another job" in again.stderr


@needs_images
@pytest.mark.parametrize("left, said", [("finished", "has finished"), ("undo", "Finish it with that release")])
def test_the_folder_of_an_older_release_is_named_and_left_alone(run, tmp_path, left, said):
    (tmp_path / "saved").mkdir(mode=0o700)
    (tmp_path / "saved/job").write_text("1 ranks on 1 nodes: true\n")
    (tmp_path / "saved" / left).touch()
    job = run("true", flags=on_disk(tmp_path / "saved"))
    assert job.status == 1 and said in job.stderr
    assert {path.name for path in (tmp_path / "saved").iterdir()} == {"job", left}


def start_on_own_disks(job, top, *command, flags=()):
    job.plan(*command, ranks=3, nodes=3, flags=flags)
    for node in range(3):
        (top / f"disk{node}").mkdir(exist_ok=True)
        job.start_node(node, flags=["--wdir", top / f"disk{node}", "--key-file", job.folder / "key"])
    return job


@pytest.mark.parametrize("frozen", [(0, 1, 2), (1,)], ids=["suspended", "one frozen node"])
def test_only_a_suspended_job_keeps_the_folders_on_its_own_disks(job, new_job, tmp_path, frozen):
    start_on_own_disks(job, tmp_path, *checkpoints(folder="saved", wait=2))
    wait_for_checkpoint(job, "on_disk")
    job.freeze_nodes(0, 1, 2)
    job.kill_nodes(*{0, 1, 2} - {*frozen})
    second = start_on_own_disks(new_job(), tmp_path, *checkpoints(folder="saved", steps=10))
    if len(frozen) == 1:
        assert second.wait() == 0
    else:
        assert second.wait() != 0 and "held by a job that is running" in second.stderr
        assert not second.records("restored")


RENEWS = """
import os, sys, time
while True:
    os.utime(sys.argv[1])
    time.sleep(0.01)"""


def test_a_lease_holds_the_folder_where_flock_does_not_reach(job, run, tmp_path):
    """The other job's node is on another machine, and its flock is not seen here."""
    lock = tmp_path / "saved/.tocsin-lock.0123456789abcdef.0"
    lock.parent.mkdir()
    lock.write_text("1 0 another machine\n")
    job.launch(sys.executable, "-c", RENEWS, lock)
    assert "held by a job" in run(*checkpoints(folder=lock.parent, steps=10)).stderr
    job.close()
    assert run(*checkpoints(folder=lock.parent, steps=10, wait=2)).status == 0 and not lock.exists()


def test_an_flock_that_outlives_its_host_keeps_no_job_out(run, tmp_path):
    """This test holds the lock, as an NFS server does for a client that has lost power."""
    lock = tmp_path / "saved/.tocsin-lock.0123456789abcdef.0"
    lock.parent.mkdir()
    lock.write_text("1 0 another machine\n")
    with lock.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert run(*checkpoints(folder=lock.parent, steps=10, wait=2)).status == 0 and not lock.exists()


@needs_images
def test_an_evicted_node_keeps_no_later_job_out(job, new_job):
    flags = [*on_disk("saved"), "--stall-timeout", "5s"]
    job.start_nodes(ORDINARY, "files", ranks=3, nodes=3, flags=flags)
    job.wait_for_output("^running", count=3)
    assert "is on disk" in tocsin(job, "checkpoint").stdout
    job.freeze_nodes(0)
    job.wait_until(lambda: job.events("rollback"), "the rollback")
    job.kill_nodes(1, 2)
    later = new_job().start(ORDINARY, "files", ranks=3, nodes=3, flags=[*on_disk(job.folder / "saved"), "--wdir", job.folder])
    later.wait_for_output("resuming from checkpoint")


def test_of_programs_that_start_together_one_gets_the_folder(new_job, tmp_path):
    jobs = [new_job().start(*checkpoints(folder=tmp_path / "saved", wait=2), ranks=2, nodes=2) for _ in range(3)]
    deadline = time.monotonic() + HANG_LIMIT
    while len(left := [job for job in jobs if job.running()]) > 1:
        assert time.monotonic() < deadline
        time.sleep(0.05)
    (winner,) = left
    wait_for_checkpoint(winner, "on_disk")
    assert not [job for job in jobs if job is not winner and confirmed(job, "on_disk")]


def test_a_node_whose_lock_was_taken_touches_no_checkpoint(job, run, tmp_path):
    """Its folder is removed while it is paused, and used by another job."""
    folder = tmp_path / "saved"
    job.start(*checkpoints(folder=folder, wait=2))
    wait_for_checkpoint(job, "on_disk")
    job.freeze_nodes(0)
    folder.rename(tmp_path / "aside")
    assert run(*checkpoints(folder=folder, steps=10, wait=2)).status == 0
    before = sorted(folder.rglob("*"))
    flushes = len(confirmed(job, "on_disk"))
    job.thaw_nodes(0)
    job.wait_until(lambda: job.records("undrained") or len(confirmed(job, "on_disk")) > flushes + 2, "a flush")
    assert sorted(folder.rglob("*")) == before


def test_a_folder_that_was_removed_is_made_again(job, tmp_path):
    """Each removal comes as a flush begins, so that some nodes write to the old folder, and some to the new."""
    job.start(*checkpoints(folder=tmp_path / "saved", wait=2), ranks=3, nodes=3)
    wait_for_checkpoint(job, "on_disk")
    for removal in range(40):
        before, deadline = set(os.listdir(tmp_path / "saved")), time.monotonic() + HANG_LIMIT
        while before.issuperset(os.listdir(tmp_path / "saved")):
            assert time.monotonic() < deadline, "no flush has begun"
        (tmp_path / "saved").rename(tmp_path / f"aside-{removal}")
        for _ in range(3):
            wait_for_checkpoint(job, "on_disk")
    recovering.finish(job, 3)
    assert job.status == 0 and list(tmp_path.glob("saved/version-*/committed"))


@needs_root
@pytest.mark.parametrize("pattern", ["version-*", "version-*/part-*"])
def test_another_users_checkpoint_is_not_restored(run, tmp_path, pattern):
    run(*checkpoints(folder=tmp_path / "saved", steps=10, wait=2))
    for path in (tmp_path / "saved").glob(pattern):
        os.chown(path, STRANGER, STRANGER)
    job = run(*checkpoints(folder=tmp_path / "saved", steps=0))
    assert job.status != 0 and not job.records("restored")


@needs_images
def test_a_job_keeps_to_the_folder_that_it_has_checked(job, new_job):
    """The folder is swapped while the first host waits for the second."""
    job.plan(ORDINARY, "files", ranks=2, nodes=2, flags=on_disk(job.folder / "saved"))
    job.start_node(0)
    job.wait_until(lambda: (job.folder / "events.jsonl").exists(), "the check of the folder")
    (job.folder / "saved").rename(job.folder / "checked")
    (job.folder / "saved").mkdir(mode=0o700)
    job.start_node(1, flags=["--checkpoint-dir", "other"])
    job.wait_until(lambda: list(job.folder.glob("*/.tocsin-branch.*"))[1:], "the job to form")
    assert not list(job.folder.glob("saved/.tocsin-branch.*"))
