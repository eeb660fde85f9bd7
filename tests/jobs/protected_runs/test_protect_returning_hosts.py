"""After a restore, a host's own disk has just the entries that the checkpoint lists for the nodes that run there."""

import contextlib
import os
import shutil
import struct
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from harness import BUILD, Job
from joining import await_newcomer
from protecting import await_rollback, kill_nodes, kill_rank, needs_images, tocsin
from test_protect_own_disks import lasting_disks
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, go_on, kill_all, needs_root, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401
from test_protect_upgrades import install

pytestmark = [needs_images, needs_root]


@pytest.fixture
def disks(next_run):
    with lasting_disks(next_run().folder, 4) as prefixes:
        yield prefixes


def shell(disk, command):
    return subprocess.check_output([*disk, "sh", "-ec", command], text=True)


def start(job, disks, *steps, flags=ON_DEMAND, spares=0):
    job.plan(STEPS, *steps, ranks=len(disks) - spares, nodes=len(disks), flags=[*flags, "--spare-nodes", spares])
    for node, disk in enumerate(disks):
        job.start_node(node, [], disk)
    return job


def join(job, host, disk):
    return await_newcomer(job, lambda: job.start_node(host, ["--join"], disk))


def bring_back(job, host, disk):
    node = join(job, host, disk)
    job.wait_until(lambda: any(event["node"] == node for event in job.events("start")), "ranks to move to the newcomer")


def drain(job, node):
    await_rollback(job, lambda: tocsin(job, "drain", node).check_returncode())


def result_after(job, *gates):
    for gate in gates:
        (job.folder / gate).touch()
    assert job.wait() == 0
    return (job.folder / "result").read_text().split()


def refusal_after(job, gate):
    (job.folder / gate).touch()
    assert job.wait() == 1
    return job.stderr


def all_kinds(name):
    return f"mkdir -p own/{name}/inner; (cd own/{name}; echo one > inner/file; ln -s inner link; mkfifo pipe)"


def test_a_host_that_comes_back_keeps_only_what_the_checkpoint_lists(next_run, disks):
    job = start(next_run(), disks[:3], f"2:{all_kinds('old')}; echo one > own/log", "@a",
                f"2:test -e again || {{ {all_kinds('draft')}; mv own/draft own/undone; }}", "@b",
                "2:rm -r own/old; echo two >> own/log", "@c", "2:(ls own; cat own/log) > result")
    save_at(job, "a")
    go_on(job, "a", to="b")
    (job.folder / "again").touch()
    kill_nodes(job, 2)
    go_on(job, "b", to="c")
    shell(disks[2], "echo mine > own/users")
    bring_back(job, 2, disks[2])
    assert result_after(job, "c") == ["log", "users", "one", "two"]


STALLS_IN_UNDO = """
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int ftruncate(int file, off_t size) {
  if (size == 4 && mkdir(STALLED, 0755) == 0)
    while (access(STALLED "/go", F_OK) != 0) usleep(1000);
  return syscall(SYS_ftruncate, file, size);
}
"""


def stalling_in_undo(job, disks):
    """The first host to cut a file to four bytes makes the folder `stalled`, and waits for `stalled/go`."""
    library = job.folder / "stalls.so"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DSTALLED="{job.folder}/stalled"', "-xc", "-", "-o", library],
                   input=STALLS_IN_UNDO, text=True, check=True)
    return [[*disk, "env", f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0", f"LD_PRELOAD={library}"] for disk in disks]


@pytest.mark.parametrize("resumes", [False, True], ids=["it joins", "a later job has it"])
def test_a_host_that_was_lost_amid_an_undo_comes_back(next_run, disks, resumes):
    job = next_run()
    disks = stalling_in_undo(job, disks)
    steps = "2:echo one > own/log", "@a", "2:echo two >> own/log; touch own/new", "@b", "2:echo three >> own/log", "@c", "2:(ls own; cat own/log) > result"
    start(job, disks[:3], *steps, flags=ON_DISK)
    save_at(job, "a")
    go_on(job, "a", to="b")
    kill_rank(job, 0)
    job.wait_until((job.folder / "stalled").exists, "the undo to stall")
    kill_nodes(job, 2)
    go_on(job, "b", to="c")
    if resumes:
        stop_at(job, "c")
        job = start(next_run(), disks[:3], *steps, flags=ON_DISK)
    else:
        bring_back(job, 2, disks[2])
    assert result_after(job, "c") == ["log", "new", "one", "two", "three"]


@pytest.mark.parametrize("reboot", ["true", "find own -mindepth 1 -delete; mkdir own/tmp"], ids=["old disk", "emptied disk"])
def test_the_files_of_a_host_that_has_come_back_are_carried(next_run, disks, reboot):
    job = start(next_run(), disks[:3], "2:mkdir own/tmp; echo one > own/tmp/log", "@a", "2:echo two >> own/tmp/log", "@b", "2:cp own/tmp/log result")
    save_at(job, "a")
    kill_nodes(job, 2)
    shell(disks[2], reboot)
    bring_back(job, 2, disks[2])
    go_on(job, "a", to="b")
    save_at(job, "b")
    kill_nodes(job, 2)
    assert result_after(job, "b") == ["one", "two"]


def test_a_host_keeps_nothing_of_a_node_that_has_moved_on(next_run, disks):
    job = start(next_run(), disks[:3], *(f"{rank}:{all_kinds(rank)}" for rank in range(3)), "@a", *(f"{rank}:ls own >> result" for rank in range(3)))
    save_at(job, "a")
    kill_nodes(job, 2)
    bring_back(job, 2, disks[3])
    assert result_after(job, "a") == ["0", "1", "2"]


@pytest.mark.parametrize("is_edited", [False, True], ids=["untouched", "edited by the user"])
def test_a_resume_on_a_first_host_does_not_find_a_file_that_the_job_has_removed(next_run, disks, is_edited):
    def run_with(third):
        return start(next_run(), [*disks[:2], third], "2:echo one > own/batch", "@a", "2:rm own/batch", "@b",
                     "2:echo two >> own/batch; cp own/batch result", flags=ON_DISK)

    stop_at(run_with(disks[2]), "a")
    stop_at(run_with(disks[3]), "b")
    if is_edited:
        time.sleep(1.1)  # Sooner than that, an edit passes for the job's last write.
        shell(disks[2], "echo users >> own/batch")
    job = run_with(disks[2])
    assert result_after(job) == ["two"] and ("It is kept as" in job.stderr) == is_edited
    assert ("users" in shell(disks[2], "find own -type f -exec cat {} +")) == is_edited


@pytest.mark.parametrize("ending", ["stopped", "killed"])
def test_a_resume_makes_again_what_the_scheduler_has_cleaned(next_run, disks, ending):
    def run():
        shell(disks[2], "rm -rf own/tmp; mkdir own/tmp")
        return start(next_run(), disks[:3], f"2:{all_kinds('tmp/work')}", "@a", "2:echo two >> own/tmp/work/link/file", "@b",
                     "2:test -p own/tmp/work/pipe && cp own/tmp/work/inner/file result", flags=ON_DISK)

    stop_at(run(), "a")
    if ending == "killed":
        job = run()
        job.wait_for_output("^at b")
        kill_all(job)
    assert result_after(run(), "b") == ["one", "two"]


def test_entries_move_with_their_modes_and_times_and_the_folders_above(next_run, disks):
    shell(disks[2], "mkdir -m 710 own/tmp")
    look = "find own/tmp -printf '%p,%y,%m,%T@,%l\\n' | sort"
    job = start(next_run(), disks, f"2:{all_kinds('tmp/work')}; chmod 550 own/tmp/work; {look} > before", "@a", f"2:{look} > result", spares=1)
    job.wait_for_output("^at a")
    drain(job, 2)
    assert result_after(job, "a") == (job.folder / "before").read_text().split() != []


def test_a_folder_that_a_rollback_has_hidden_is_not_carried(next_run, disks):
    job = start(next_run(), disks, "@a", "2:mkdir own/step && echo done > result", "@b", spares=1)
    save_at(job, "a")
    go_on(job, "a", to="b")
    (job.folder / "a").unlink()
    kill_rank(job, 0)
    drain(job, 2)
    assert result_after(job, "a", "b") == ["done"]


EXCHANGE = """/usr/bin/python3 -IBc 'import ctypes; ctypes.CDLL(None).renameat2(-100, b"own/a", -100, b"own/b", 2)'"""


@pytest.mark.parametrize("before, after", [
    ("mkdir own/__pycache__; echo one > own/__pycache__/a.pyc", "cp own/__pycache__/a.pyc result"),
    ("echo one > own/part; ln -s part own/latest", "mv own/latest own/previous; cp own/previous result"),
    (f"mkdir own/a own/b; touch own/a/x; echo one > own/b/y; {EXCHANGE}", "cp own/a/y result"),
], ids=["a cache", "a link that is renamed", "an exchanged folder"])
def test_a_rank_goes_on_with_any_entry_of_its_own(next_run, disks, before, after):
    job = start(next_run(), disks, f"2:{before}", "@a", f"2:{after}", spares=1)
    save_at(job, "a")
    kill_nodes(job, 2)
    assert result_after(job, "a") == ["one"]


def test_a_write_counts_for_its_own_rank_and_not_for_the_last_to_have_made_a_call(next_run, disks):
    writes = [f"{rank}=line" for rank in (0, 1, 2) for _ in range(100)]
    job = start(next_run(), disks[:3], *(f"{rank}>own/log.{rank}" for rank in range(3)), "@a", *writes, "@b", "2:cat /dev/null", *writes,
                *(f"{rank}:wc -l < own/log.{rank} >> result" for rank in range(3)))
    save_at(job, "a")
    kill_nodes(job, 2)
    go_on(job, "a", to="b")
    save_at(job, "b")
    assert result_after(job, "b") == ["200"] * 3


@pytest.mark.parametrize("are_alike", [False, True], ids=["to other inputs", "to one input"])
def test_ranks_of_two_hosts_share_a_link_only_while_it_leads_where_each_has_put_it(next_run, disks, are_alike):
    shell(disks[0], "for n in 0 1 2; do echo $n > input.$n; done")
    job = start(next_run(), disks[:3], "@a", *(f"{rank}:ln -sf ../input.{0 if are_alike else rank} own/fort.10" for rank in range(3)),
                *(f"{rank}:cat own/fort.10 >> result" for rank in range(3)))
    save_at(job, "a")
    kill_nodes(job, 2)
    assert result_after(job, "a") == ["0"] * 3 if are_alike else "own/fort.10 here is another link" in refusal_after(job, "a")


@pytest.mark.parametrize("on_spare", ["ln -s ../input.2 own/in", "ln -s ../input.3 own/in", "true"], ids=["the same", "another", "none"])
def test_a_guest_follows_only_a_link_that_its_first_host_had(next_run, disks, on_spare):
    shell(disks[2], "echo 2 > input.2; echo 3 > input.3; ln -s ../input.2 own/in")
    shell(disks[3], on_spare)
    job = start(next_run(), disks, "2:cat own/in", "@a", "2:cat own/in > result; true", spares=1)
    save_at(job, "a")
    kill_nodes(job, 2)
    assert result_after(job, "a") == ["2"] if "input.3" not in on_spare else "own/in here is another link" in refusal_after(job, "a")


def test_a_staged_file_that_a_lost_host_had_changed_is_not_taken_for_the_original(next_run, disks):
    shell(disks[2], "echo staged > own/table")
    job = start(next_run(), disks[:3], "@a", "2:echo more >> own/table", "@b", "2:cp own/table result")
    save_at(job, "a")
    go_on(job, "a", to="b")
    (job.folder / "a").unlink()
    kill_nodes(job, 2)
    bring_back(job, 2, disks[2])
    (job.folder / "b").touch()
    assert "own/table was on this host's disk before the job" in refusal_after(job, "a")


def test_a_node_is_not_drained_away_from_a_file_that_its_neighbor_has_written(next_run, disks):
    job = start(next_run(), [disks[0], disks[1], disks[1], disks[3]], "1:echo 42 > own/table", "@a", "2:cp own/table result", spares=1)
    job.wait_for_output("^at a")
    assert f"parted from {job.folder}/own/table" in tocsin(job, "drain", 2).stderr
    assert result_after(job, "a") == ["42"]


@pytest.mark.parametrize("before, after, is_missed", [
    ("1:echo 42 > own/table", ["2:cat own/table"], True),
    ("1:true", ["1:echo 42 > own/table", "2:cat own/table"], True),
    ("1:true", ["2:echo 42 > own/table", "1:cat own/table"], True),
    ("1:echo 42 > own/table", ["1:rm own/table", "2:cat own/table"], False),
], ids=["written before", "written after", "by the guest", "removed again"])
def test_a_loss_does_not_part_two_nodes_from_each_others_files_unseen(next_run, disks, before, after, is_missed):
    job = start(next_run(), [disks[0], disks[1], disks[1], disks[3]], before, "@a", *(f"{step}; true" for step in after), "0:touch result", spares=1)
    save_at(job, "a")
    kill_nodes(job, 2)
    assert "own/table, which a rank of its first host has" in refusal_after(job, "a") if is_missed else result_after(job, "a") == []


def test_nor_if_something_was_mounted_between_their_starts(next_run, disks):
    later = [*disks[1], "unshare", "--mount", "sh", "-c", 'mkdir -p extra && mount -t tmpfs disk extra && exec "$@"', "host"]
    job = start(next_run(), [disks[0], disks[1], later, disks[3]], "1:echo 42 > own/table", "@a", "2:cat own/table; true", spares=1)
    save_at(job, "a")
    kill_nodes(job, 2)
    assert "own/table, which a rank of its first host has" in refusal_after(job, "a")


def test_a_guest_does_not_miss_a_staged_input_that_it_had_read_since_the_checkpoint(next_run, disks):
    shell(disks[2], "echo 42 > own/table")
    job = start(next_run(), disks, "@a", "2:cat own/table > result; true", "@b", spares=1)
    save_at(job, "a")
    go_on(job, "a", to="b")
    kill_nodes(job, 2)
    assert result_after(job, "b") == ["42"]


def test_staged_files_move_with_a_folder_that_the_job_has_renamed(next_run, disks):
    shell(disks[2], "mkdir -p own/staged/inner; echo 42 > own/staged/inner/table")
    job = start(next_run(), disks, "2:mv own/staged own/work", "@a", "2:cat own/work/inner/table > result; true", spares=1)
    save_at(job, "a")
    kill_nodes(job, 2)
    assert result_after(job, "a") == ["42"]


@pytest.mark.parametrize("small", [[3], [0, 1, 3]], ids=["on the spare", "anywhere"])
def test_a_drain_is_refused_only_if_the_files_would_fit_nowhere(next_run, disks, small):
    for host in small:
        shell(disks[host], "mount -o remount,size=1m own")
    job = start(next_run(), disks, "2:head -c 2000000 /dev/zero > own/part", "@a", "2:wc -c < own/part > result", spares=1)
    job.wait_for_output("^at a")
    answer = tocsin(job, "drain", 2)
    assert answer.returncode == 0 if small == [3] else f"no room for {job.folder}/own/part" in answer.stderr
    assert result_after(job, "a") == ["2000000"] and not job.events("exclusion")


@pytest.mark.parametrize("flaw", ["mount -o remount,size=1m own", "echo other > own/part", "rm own/mesh"], ids=["no room", "name taken", "no input"])
def test_after_a_loss_a_host_that_cannot_have_the_files_is_passed_over(next_run, disks, flaw):
    for disk in disks:
        shell(disk, "echo mesh > own/mesh")
    shell(disks[3], flaw)
    job = next_run().plan("sh", "-c", 'exec 7< own/mesh "$@"', "sh", STEPS, "2:head -c 2000000 /dev/zero > own/part", "@a",
                          "2:wc -c < own/part > result", ranks=3, nodes=4, flags=[*ON_DEMAND, "--spare-nodes", 1])
    for node, disk in enumerate(disks):
        job.start_node(node, [], disk)
    save_at(job, "a")
    kill_nodes(job, 2)
    assert result_after(job, "a") == ["2000000"]


def test_a_host_that_joins_from_another_folder_is_sent_away(next_run):
    job = start(next_run(), [[]] * 3, "@a", "2:echo one > result")
    save_at(job, "a")
    kill_nodes(job, 2)
    (job.folder / "home").mkdir()
    shutil.copy(job.folder / "key", job.folder / "home")
    joiner = job.start_node(2, ["--join"], ["env", "-C", "home"])
    job.wait_until(lambda: joiner.poll() is not None, "the newcomer to leave")
    assert joiner.returncode == 1 and "is not the working folder that the other nodes share" in job.stderr
    assert result_after(job, "a") == ["one"] and not list(job.folder.glob("home/.tocsin*"))


def test_a_newcomer_uses_the_jobs_journal_though_an_earlier_one_never_began(next_run):
    """A join that is cut short takes a seat and leaves no mark in the journal. Removing a mark gives that state for certain."""
    job = start(next_run(), [[]] * 3, "@a", "2:echo one > result", "@b")
    save_at(job, "a")
    kill_nodes(job, 2)
    bring_back(job, 2, [])
    save_at(job, "a")
    kill_nodes(job, 2)
    (mark,) = job.folder.glob(".tocsin-undo-*/home.*-3")
    mark.unlink()
    bring_back(job, 2, [])
    go_on(job, "a", to="b")
    assert list(mark.parent.glob("*/log.*-4.*")) and result_after(job, "b") == ["one"]


OWNER, OTHER, USERS, PROJECT = 52201, 52202, 52200, 52210
AS_OWNER = ["setpriv", f"--reuid={OWNER}", f"--regid={USERS}", f"--groups={PROJECT}"]
AS_OTHER = ["setpriv", f"--reuid={OTHER}", f"--regid={USERS}", "--clear-groups"]


@contextlib.contextmanager
def saved_job_of_a_user(*steps, prolog="true"):
    """Yields the job, which has a checkpoint at gate `a`, and the disks of its three hosts and its spare."""
    with tempfile.TemporaryDirectory(dir="/tmp") as name, contextlib.closing(Job(Path(name) / "job")) as job:
        install(BUILD, Path(name) / "build")
        job.plan(shutil.copy(STEPS, name), *steps, ranks=3, nodes=4, flags=[*ON_DEMAND, "--spare-nodes", 1])
        subprocess.run(["chown", "-R", f"{OWNER}:{USERS}", name], check=True)
        os.chmod(name, 0o755)
        with lasting_disks(job.folder, 4) as disks:
            shell([*disks[2], *AS_OWNER], prolog)
            for node, disk in enumerate(disks):
                job.start_node(node, [], [*disk, *AS_OWNER, "sh", "-c", 'exec ../build/bin/mpiexec "$@"'], env={"TMPDIR": name})
            job.wait_for_output("^at a")
            subprocess.run([*AS_OWNER, f"{name}/build/bin/tocsin", "checkpoint", "--job", job.events("agent_start")[0]["job"]], check=True)
            yield job, disks


@pytest.mark.usefixtures("as_root")
def test_an_ordinary_users_entries_keep_their_groups_and_access_lists():
    entries = [(1, 7, -1), (2, 7, 52209), (4, 0, -1), (16, 7, -1), (32, 0, -1)]  # Only the owner and one colleague.
    access_list = (struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)).hex()
    share = f"/usr/bin/python3 -IBc \"import os; os.setxattr('shared', 'system.posix_acl_access', bytes.fromhex('{access_list}'))\""
    with saved_job_of_a_user(f"2:cd own; echo one > data; chgrp {PROJECT} data; chmod 660 data; mkdir shared fixed; {share}; "
                             "echo two > shared/data; echo three > fixed/data; chmod 500 fixed", "@a",
                             "2:cat own/data own/shared/data own/fixed/data > result") as (job, disks):
        kill_nodes(job, 2)
        assert result_after(job, "a") == ["one", "two", "three"]
        assert shell(disks[3], "stat -c %g,%a own/data own/shared own/fixed").split() == [f"{PROJECT},660", f"{USERS},770", f"{USERS},500"]
        assert shell([*disks[3], *AS_OTHER], "cat own/data own/shared/data || true") == ""


@pytest.mark.usefixtures("as_root")
@pytest.mark.parametrize("trap", ["mkdir -m 777 own/tmp", "mkdir -m 777 own/made", "ln -s ../private own/tmp", "mkfifo -m 666 own/pipe"])
def test_a_restore_adopts_nothing_of_another_user(trap):
    with saved_job_of_a_user("2:mkdir own/made own/tmp/steps; mkfifo own/pipe; echo secret > own/made/state", "@a",
                             "2:stat -c %u own/tmp own/made own/pipe > result", prolog="mkdir -m 700 own/tmp private") as (job, disks):
        shell([*disks[3], *AS_OTHER], trap)
        kill_nodes(job, 2)
        assert result_after(job, "a") == [str(OWNER)] * 3 and not os.listdir(job.folder / "private")
        assert shell(disks[3], f"find own -type d -user {OTHER} -not -empty") == ""


def test_a_rank_that_resumes_on_its_first_host_again_may_make_what_it_has_removed_elsewhere(next_run, disks):
    def run(*order):
        return start(next_run(), [disks[host] for host in order], "1:echo old > own/scratch", "@a", "1:rm own/scratch", "@b",
                     "1:echo new >> own/scratch; cp own/scratch result", flags=ON_DISK)

    stop_at(run(0, 1), "a")
    job = run(1, 0)
    (job.folder / "a").touch()
    stop_at(job, "b")
    assert result_after(run(0, 1), "b") == ["new"]
