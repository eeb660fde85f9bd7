"""Files and checkpoints belong together: across runs, and across hosts that share no folder for them."""

import contextlib
import glob
import os
import re
import shutil
import signal
import subprocess

import pytest
from harness import HAS_ROOT, processes, program, tool
from harness.power import PoweredDisk
from harness.shared_folder import Mount
from protecting import await_rollback, kill_rank, needs_images, pid_of, tocsin

pytestmark = needs_images
needs_root = pytest.mark.skipif(not HAS_ROOT, reason="mounting needs root")

STEPS = program("file_steps")
SAVED = 85
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
ON_DISK = [*ON_DEMAND, "--checkpoint-dir", "saved"]
OWN_DISK = ["unshare", "--mount", "sh", "-c", 'mkdir -p own && mount -t tmpfs disk own && exec "$@"', "host"]


@pytest.fixture
def next_run(new_job):
    """Makes jobs that share one folder."""
    def make():
        job = new_job()
        job.folder = new_job.jobs[0].folder
        (job.folder / "events.jsonl").unlink(missing_ok=True)
        return job

    return make


@pytest.fixture
def disk(tmp_path):
    with PoweredDisk(tmp_path / "disk") as mounted:
        yield mounted


def save_at(job, gate, *flags):
    job.wait_for_output(f"^at {gate}")
    assert tocsin(job, "checkpoint", *flags).returncode == 0


def stop_at(job, gate):
    save_at(job, gate, "--stop")
    assert job.wait() == SAVED
    (job.folder / gate).touch()


def go_on(job, gate, to):
    (job.folder / gate).touch()
    job.wait_for_output(f"^at {to}")


def kill_all(job):
    processes.send(job.pids(), signal.SIGSTOP)
    job.close()


def outgrow_aged_versions(folder):
    """Makes the undo records so far too large for the job to keep any checkpoint for its age."""
    listed = [os.readlink(link).removeprefix("at:") for link in glob.glob(f"{folder}/.tocsin-undo-*/other.*")]
    journals = [f"{folder}/.tocsin-undo-*", *(glob.escape(path) for path in listed if path != ".")]
    for records in [found for journal in journals for found in glob.glob(f"{journal}/[0-9]*/")]:
        with contextlib.suppress(FileNotFoundError), open(records + "ballast", "w") as ballast:
            ballast.truncate(32 << 20)


def asks_for_adoption(job):
    """Whether the job has refused to resume without the user's word that the files are its checkpoint's."""
    return job.wait() == 1 and "add --adopt-files" in job.stderr and "resuming" not in job.stderr


def start_hosts(job, *steps, count=3, flags=ON_DISK, own_flags=lambda node: [], prefix=()):
    job.plan(STEPS, *steps, ranks=count, nodes=count, flags=flags)
    for node in range(count):
        job.start_node(node, own_flags(node), prefix)
    return job


def own_folder(node):
    return ["--checkpoint-dir", f"saved.{node}"]


def test_a_finished_jobs_results_outlast_the_power(job, disk):
    job.start(STEPS, f"1:seq 10000 > {disk.folder}/result", ranks=2, nodes=2, flags=ON_DISK, under=disk.enter(job.folder))
    assert job.wait() == 0
    disk.cut_power()
    assert processes.text_of(disk.view / "result").split() == [str(number) for number in range(1, 10001)]


@pytest.mark.parametrize("ending, result", [("", "scratch/made/result"), ("; mv scratch/made kept", "kept/result")])
def test_so_do_those_that_it_has_written_at_an_ignored_path(job, disk, ending, result):
    job.start(STEPS, f"0:cd {disk.folder}; mkdir -p scratch/made; seq 10000 > scratch/made/result{ending}",
              flags=[*ON_DISK, "--protect-ignore", disk.folder / "scratch"], under=disk.enter(job.folder))
    assert job.wait() == 0
    disk.cut_power()
    assert processes.text_of(disk.view / result).split() == [str(number) for number in range(1, 10001)]


def test_so_does_one_there_that_has_been_mapped_since_before_a_checkpoint(job, disk):
    result = disk.folder / "a result"
    job.start(STEPS, f"0:head -c 4096 /dev/zero > '{result}'", f"0*{result}", "@a", "0!",
              flags=[*ON_DISK, "--protect-ignore", disk.folder], under=disk.enter(job.folder))
    save_at(job, "a")
    (job.folder / "a").touch()
    assert job.wait() == 0
    disk.cut_power()
    assert (disk.view / result.name).read_bytes()[0] == 1


def test_a_host_that_missed_a_new_run_does_not_call_the_job_finished(next_run):
    def start(*disks):
        """Each host finds its own disk at `saved`."""
        job = next_run().plan(STEPS, "0:echo one > log", "@a", ranks=len(disks), nodes=len(disks), flags=ON_DISK)
        for node, disk in enumerate(disks):
            mount = f'mkdir -p -m 700 {disk} saved && mount --bind {disk} saved && exec "$@"'
            job.start_node(node, [], ["unshare", "--mount", "sh", "-c", mount, "host"])
        return job

    if not HAS_ROOT:
        pytest.skip("mounting needs root")
    gate = next_run().folder / "a"
    gate.touch()
    assert start("old0", "old1").wait() == 0
    gate.unlink()
    stop_at(start("new0", "new1"), "a")
    refused = start("old0", "old1")
    assert refused.wait() == 1 and "begun again on other hosts" in refused.stderr
    assert start("new0", "new1").wait() == 0
    finished = start("old0", "old1")
    assert finished.wait() == 1 and "has already finished" in finished.stderr


@pytest.mark.parametrize("failure", [PoweredDisk.fail, PoweredDisk.turn_read_only])
def test_a_host_whose_checkpoint_disk_has_failed_stays_in_the_job(job, disk, failure):
    def folder_of(node):
        return ["--checkpoint-dir", disk.folder / "saved"] if node == 2 else own_folder(node)

    start_hosts(job, "0:echo one >> log", "@a", "0:echo two >> log", "@b", "2:echo three >> log", count=4,
                own_flags=folder_of, prefix=disk.enter(job.folder))
    save_at(job, "a")
    go_on(job, "a", "b")
    failure(disk)
    kill_rank(job, 1)
    (job.folder / "b").touch()
    job.wait()
    assert [launcher.returncode for launcher in job.launchers] == [0, 0, 0, 0]
    assert (job.folder / "log").read_text() == "one\ntwo\nthree\n"


def test_a_lost_hosts_first_change_is_undone(job, disk):
    start_hosts(job, "@a", f"2:echo once >> {disk.folder}/log", "@b", flags=ON_DEMAND, own_flags=own_folder,
                prefix=disk.enter(job.folder))
    save_at(job, "a")
    go_on(job, "a", to="b")
    await_rollback(job, lambda: job.kill_nodes(2))
    (job.folder / "b").touch()
    assert job.wait() == 0
    assert (disk.view / "log").read_text() == "once\n"


def test_files_go_back_though_their_writer_has_lost_its_checkpoint_folder(next_run, disk):
    def start():
        job = next_run()
        return start_hosts(job, "@a", f"0:echo once >> {disk.folder}/log", "@b", count=5, flags=ON_DEMAND,
                           own_flags=own_folder, prefix=disk.enter(job.folder))

    job = start()
    save_at(job, "a")
    go_on(job, "a", to="b")
    kill_all(job)
    shutil.rmtree(job.folder / "saved.0")
    (job.folder / "b").touch()
    assert start().wait() == 0
    assert (disk.view / "log").read_text() == "once\n"


@pytest.mark.parametrize("is_tidied", [False, True])
def test_the_journal_on_a_discarded_jobs_disk_does_no_harm(next_run, disk, is_tidied):
    def start(folders):
        job = next_run()
        (job.folder / "a").unlink(missing_ok=True)
        turns = [f"{rank}:echo {rank} >> {disk.folder}/log" for rank in (0, 2, 0, 2)]
        return start_hosts(job, *turns, "@a", *turns, "@b", flags=ON_DEMAND, prefix=disk.enter(job.folder),
                           own_flags=lambda node: own_folder(folders[node]))

    stop_at(start("pqc"), "a")
    (disk.view / "log").write_text("")
    if is_tidied:
        shutil.rmtree(*disk.view.glob(".tocsin-undo-*"))
    stop_at(start("abx"), "a")

    job = start("abc")
    job.wait_for_output("resuming from")
    go_on(job, "a", to="b")
    kill_rank(job, 1)
    (job.folder / "b").touch()
    assert job.wait() == 0
    assert (disk.view / "log").read_text().split() == ["0", "2"] * 4


@pytest.mark.parametrize("stand_in", [None, [], ["name.of-another-job", "writer.another-0"]])
def test_a_job_does_not_resume_without_its_undo_records(next_run, disk, stand_in):
    def start():
        job = next_run()
        return job.start(STEPS, "@a", f"0:echo once >> {disk.folder}/log", "@b", flags=ON_DISK, under=disk.enter(job.folder))

    job = start()
    save_at(job, "a")
    go_on(job, "a", to="b")
    kill_all(job)
    (job.folder / "b").touch()
    (journal,) = disk.view.glob(".tocsin-undo-*")
    journal.rename(disk.view / "aside")
    if stand_in is not None:
        journal.mkdir(0o700)
        for name in stand_in:
            (journal / name).touch()
    refused = start()
    assert refused.wait() == 1
    assert f"{disk.folder / journal.name} has been removed" in refused.stderr

    shutil.rmtree(journal, ignore_errors=True)
    (disk.view / "aside").rename(journal)
    assert start().wait() == 0
    assert (disk.view / "log").read_text() == "once\n"


@pytest.mark.parametrize("steps", [
    ["0>history", "0=one", "@a", "0=two"],
    ["0:echo one > history", "@a", "0:echo two >> history"],
], ids=["open", "closed"])
@pytest.mark.parametrize("change", [
    "echo 1.0 > history", "rm history", "echo 1.0 > new; touch -r history new; mv new history"])
def test_a_job_does_not_go_on_with_an_output_that_has_changed(next_run, steps, change):
    def start():
        return next_run().start(STEPS, *steps, flags=ON_DISK)

    job = start()
    stop_at(job, "a")
    assert job.launch("sh", "-c", change).wait() == 0
    changed = processes.text_of(job.folder / "history")
    refused = start()
    assert refused.wait() == 1
    assert f"{job.folder}/history has" in refused.stderr
    assert processes.text_of(job.folder / "history") == changed

    (job.folder / "history").write_text("one\n")
    assert start().wait() == 0
    assert (job.folder / "history").read_text() == "one\ntwo\n"


@pytest.mark.parametrize("command, status", [
    ("echo two >> history", 1),
    ("mv history older; echo two >> older", 1),
    ("echo one > history", 0),
])
def test_a_changed_output_is_in_doubt_on_every_node_until_the_job_replaces_it(next_run, command, status):
    def start():
        return next_run().start(STEPS, "0:echo one > history", "@a", f"1:{command}", "0:echo three >> history",
                                ranks=2, nodes=2, flags=ON_DISK)

    job = start()
    stop_at(job, "a")
    (job.folder / "history").write_text("1.0\n")
    assert start().wait() == status
    (result,) = (path for path in job.folder.iterdir() if path.name in ("history", "older"))
    assert result.read_text() == ("one\nthree\n" if status == 0 else "1.0\n")


def test_a_checkpoint_folder_that_has_moved_to_another_disk_brings_removed_files_back(next_run, disk):
    def start(folder):
        job = next_run()
        return job.start(STEPS, "0:echo one > state; chmod 640 state; ln -s state latest", "@a", "0:cp -a state latest found",
                         "0:echo two >> state; echo three > new; mv new state; rm latest", "@b",
                         flags=[*ON_DEMAND, "--checkpoint-dir", folder], under=disk.enter(job.folder))

    found = next_run().folder / "found"
    found.mkdir()
    job = start("saved")
    save_at(job, "a")
    go_on(job, "a", "b")
    kill_all(job)
    subprocess.run(["mv", job.folder / "saved", disk.view], check=True)
    (job.folder / "b").touch()
    assert start(disk.folder / "saved").wait() == 0
    assert (found / "latest").is_symlink() and (found / "latest").read_text() == "one\n"
    assert (found / "state").stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize("later_checkpoints", [0, 2])
def test_a_whole_backup_resumes_on_the_users_word_though_a_journal_elsewhere_has_gone_on(next_run, disk, later_checkpoints):
    def start():
        job = next_run()
        return job.start(STEPS, f"0:echo one > {log}", "@a", f"0:echo two >> {log}", "@middle", "@b", flags=ON_DISK, under=disk.enter(job.folder))

    log = disk.folder / "log"
    job = start()
    stop_at(job, "a")
    subprocess.run(["sh", "-ec", f"mkdir backup; cp -a saved .tocsin-undo-* {disk.view}/log backup"], cwd=job.folder, check=True)
    job = start()
    if later_checkpoints:  # The first version stays until the ranks have outlived another.
        save_at(job, "middle")
        outgrow_aged_versions(disk.view)
    go_on(job, "middle", to="b")
    for _ in range(later_checkpoints):
        save_at(job, "b")
    job.wait_until(lambda: not later_checkpoints or list(disk.view.glob(".tocsin-undo-*/oldest.*")), "the old records to go")
    kill_all(job)
    shutil.move(job.folder / "backup/log", disk.view / "new").replace(disk.view / "log")  # So that it has a new inode.
    subprocess.run(["sh", "-ec", "rm -r saved .tocsin-undo-* a middle; cp -a backup/. .; touch a middle"], cwd=job.folder, check=True)
    if later_checkpoints:  # Otherwise that journal can still take the log back, which changes no byte of it.
        refused = start()
        assert refused.wait() == 1
        (disk.view / os.path.relpath(re.search("`touch (.*)`", refused.stderr)[1], disk.folder)).touch()
    job = start()
    job.wait_for_output("^at b")
    kill_rank(job, 0)
    (job.folder / "b").touch()
    assert job.wait() == 0 and (disk.view / "log").read_text() == "one\ntwo\n"
    assert not list(disk.view.glob(".tocsin-*"))


def leave_a_result(next_run, change, nodes=2):
    """Returns how to start a job that has been saved, made `change`, written a result and crashed."""
    def start():
        return next_run().start("sh", "-c", 'exec 7<input; ./model "$@"; true', "sh", "@a", f"0:{change}; echo done >> result", "@b",
                                ranks=2, nodes=nodes, flags=ON_DISK)

    folder = next_run().folder
    shutil.copy(STEPS, folder / "model")
    (folder / "input").write_text("one\n")
    job = start()
    save_at(job, "a")
    go_on(job, "a", "b")
    kill_all(job)
    (folder / "b").touch()
    return folder, start


@pytest.mark.parametrize("name, is_replaced", [("model", True), ("input", False)], ids=["rebuilt", "removed"])
def test_a_resume_that_cannot_restore_its_ranks_leaves_the_results_alone(next_run, name, is_replaced):
    folder, start = leave_a_result(next_run, "true")
    (folder / name).rename(folder / "original")
    if is_replaced:
        shutil.copy("/bin/true", folder / name)
    refused = start()
    assert refused.wait() != 0 and "cannot be restored" in refused.stderr and f"{folder}/{name}" in refused.stderr
    assert processes.text_of(folder / "result") == "done\n"
    (folder / "original").replace(folder / name)
    assert start().wait() == 0 and (folder / "result").read_text() == "done\n"


def test_a_resume_that_is_refused_for_a_rebuild_marks_no_rollback(next_run):
    """With more nodes, the job does try again without the first that is unfit."""
    folder, start = leave_a_result(next_run, "true", nodes=1)
    (folder / "model").unlink()
    shutil.copy("/bin/true", folder / "model")
    refused = start()
    assert refused.wait() != 0 and "cannot be restored" in refused.stderr and "is repeated" not in refused.stdout + refused.stderr


def leave_a_result_and_a_log(next_run, change, opening=("0+logs/log",), under=()):
    def start():
        return next_run().start(STEPS, "0:mkdir -p logs", *opening, "0=one", "@a", *change, "0:echo done > result", "@b",
                                ranks=2, nodes=2, flags=ON_DISK, under=under)

    job = start()
    save_at(job, "a")
    go_on(job, "a", "b")
    kill_all(job)
    (job.folder / "b").touch()
    return job.folder, start


@pytest.mark.parametrize("since", [[], ["0=two"]], ids=["idle", "written"])
@pytest.mark.parametrize("harm", ["rm logs/log", "echo other > logs/log"])
@pytest.mark.parametrize("opening", [["0+logs/log"], ["0>logs/log"], ["1+logs/log", "1=zero", "0+logs/log"]], ids=["appends", "writes", "shares"])
def test_a_resume_that_is_refused_for_an_open_output_undoes_nothing_and_marks_nothing(next_run, since, harm, opening):
    folder, start = leave_a_result_and_a_log(next_run, since, opening)
    subprocess.run(harm, shell=True, cwd=folder, check=True)
    refused = start()
    assert refused.wait() != 0 and f"{folder}/logs/log" in refused.stderr
    assert processes.text_of(folder / "result") == "done\n"
    assert "is repeated" not in refused.stdout + refused.stderr


@pytest.mark.parametrize("change", ["rm -r logs", "mv logs old", "echo other > logs/log", "ln logs/log twin; echo other > twin; rm twin"])
def test_an_open_output_that_the_job_has_itself_changed_is_no_reason_to_refuse(next_run, change):
    folder, start = leave_a_result_and_a_log(next_run, [f"1:{change}"])
    later = start()
    assert later.wait() == 0 and "is repeated" in later.stdout


@needs_root
@pytest.mark.parametrize("change", ["rm alias/log", "mv alias/log alias/old"])
def test_nor_is_one_that_it_has_moved_by_way_of_another_mount(next_run, change):
    mounted = ["unshare", "--mount", "sh", "-c", 'mkdir -p logs alias && mount --bind logs alias && exec "$@"', "sh"]
    _, start = leave_a_result_and_a_log(next_run, [f"1:{change}"], under=mounted)
    assert start().wait() == 0


@pytest.mark.parametrize("change", ["rm model input", "cp /bin/true new; mv new model; mv input used"])
def test_what_the_job_has_itself_changed_is_no_reason_to_refuse(next_run, change):
    folder, start = leave_a_result(next_run, change)
    assert start().wait() == 0 and (folder / "result").read_text() == "done\n"


def test_results_may_be_moved_away_and_a_log_added_to_between_runs(next_run):
    def start():
        return next_run().start(STEPS, "0+log", "0=one", "0:echo 1 > day; echo 1 > latest", "@a", "0=two", "0:echo 2 > latest",
                                flags=ON_DISK)

    job = start()
    stop_at(job, "a")
    assert job.launch("sh", "-c", "rm day latest; echo resumed >> log").wait() == 0
    assert start().wait() == 0
    assert (job.folder / "log").read_text() == "one\nresumed\ntwo\n"


@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_a_log_may_be_added_to_between_any_runs_on_one_folder(next_run, disk, is_elsewhere):
    def start():
        job = next_run()
        return job.start(STEPS, "0+log", "0=one", "@a", "@b", "0=two", "@c", "0=three", ranks=2, nodes=2, under=disk.enter(job.folder),
                         flags=[*ON_DEMAND, "--checkpoint-dir", disk.folder / "saved" if is_elsewhere else "saved"])

    def add_note():
        with open(job.folder / "log", "a") as log:
            log.write("note\n")

    job = start()
    stop_at(job, "a")
    lost = start()
    lost.wait_for_output("^at b")
    kill_all(lost)
    add_note()
    (job.folder / "b").touch()
    stop_at(start(), "c")
    add_note()
    assert start().wait() == 0
    assert (job.folder / "log").read_text().split() == ["one", "note", "two", "note", "three"]


@needs_root
def test_an_old_mark_does_not_finish_a_new_run_that_writes_to_another_disk(next_run, disk):
    def start(own):
        mount = f'mkdir -p -m 700 {own} saved && mount --bind {own} saved && exec "$@"'
        job = next_run()
        return job.start(STEPS, f"0:echo one > {disk.folder}/log", "@a", flags=ON_DISK,
                         under=[*disk.enter(job.folder), "unshare", "--mount", "sh", "-c", mount, "host"])

    gate = next_run().folder / "a"
    gate.touch()
    assert start("old").wait() == 0
    gate.unlink()
    stop_at(start("new"), "a")
    refused = start("old")
    assert refused.wait() == 1 and "begun again" in refused.stderr


def test_a_job_resumes_from_an_archive_of_all_its_files(next_run):
    def start():
        return next_run().start(STEPS, "0+log", "0=one", "@a", "0:echo new >> table", flags=ON_DISK)

    job = next_run()
    (job.folder / "table").write_text("old\n")
    stop_at(start(), "a")
    assert job.launch("sh", "-c", "sleep 0.1; mkdir kept; mv saved .tocsin-undo-* table log kept; cp -a kept/. .").wait() == 0
    assert start().wait() == 0 and (job.folder / "table").read_text() == "old\nnew\n"


@needs_root
def test_a_job_does_not_resume_without_a_hosts_own_disk(next_run):
    def start():
        return start_hosts(next_run(), "2:truncate -s 1025M own/out", "@a", prefix=OWN_DISK)

    stop_at(start(), "a")
    refused = start()
    assert refused.wait() == 1
    assert f"{refused.folder}/own/out has gone" in refused.stderr


@needs_root
def test_a_file_in_a_renamed_folder_on_a_lost_hosts_own_disk_is_named(job):
    start_hosts(job, "2:cd own; mkdir new; truncate -s 1025M new/out; mv new part", "@a", flags=ON_DEMAND, prefix=OWN_DISK)
    save_at(job, "a")
    job.kill_nodes(2)
    (job.folder / "a").touch()
    assert job.wait() == 1
    assert f"only copy of {job.folder}/own/part/out" in job.stderr


@needs_root
@pytest.mark.parametrize("flags", [ON_DEMAND, ON_DISK])
def test_a_host_that_has_the_only_copy_of_a_file_is_not_drained(job, flags):
    start_hosts(job, "1:echo one > shared", "2:echo one > own/out; truncate -s 1025M own/out", "@a", "2:head -n 1 own/out > result",
                flags=flags, prefix=OWN_DISK)
    job.wait_for_output("^at a")
    refused = tocsin(job, "drain", 2)
    assert refused.returncode != 0 and f"only copy of {job.folder}/own/out" in refused.stderr
    assert tocsin(job, "drain", 1).returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 0 and (job.folder / "result").read_text() == "one\n"


def start_on_own_inputs(job, script, *flags):
    job.plan("sh", "-c", f'{script}; exec "$@"', "sh", STEPS, "@a", ranks=3, nodes=3, flags=[*ON_DEMAND, *flags])
    for node in range(3):
        job.start_node(node, prefix=OWN_DISK + ["sh", "-c", f'echo {node} | tee own/part >own/part.{node}; exec "$@"', "sh"])
    job.wait_for_output("^at a")


@needs_root
@pytest.mark.parametrize("script, reason", [("exec 7<own/part", "is another file"), ("exec <own/part.$TOCSIN_RANK", "lacks")],
                         ids=["namesake", "stdin"])
def test_a_host_that_has_an_input_of_its_own_is_not_drained(job, script, reason):
    start_on_own_inputs(job, script)
    refused = tocsin(job, "drain", 2)
    assert refused.returncode != 0 and reason in refused.stderr
    (job.folder / "a").touch()
    assert job.wait() == 0


AS_FORTRAN = """set -- /usr/bin/python3 -c 'import os, sys
os.set_inheritable(os.open("own/part", os.O_RDWR), True)
os.execv(sys.argv[1], sys.argv[1:])' "$@" """


@needs_root
@pytest.mark.parametrize("opens", ["exec 7<own/part", AS_FORTRAN], ids=["to read", "to write too"])
def test_a_rank_that_has_moved_does_not_read_on_in_a_namesake(job, opens):
    start_on_own_inputs(job, opens)
    assert tocsin(job, "checkpoint").returncode == 0
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    (job.folder / "a").touch()
    assert job.wait() != 0 and "own/part here is another file" in job.stderr


# Of 3 MB and of one time, with a byte that is the node's own, or with a length that is.
NEARLY_ALIKE = {"byte": "truncate -s 3M own/part; printf $0 | dd of=own/part bs=1 seek=2000000 conv=notrunc status=none",
                "length": "truncate -s $((3000000 - $0)) own/part"}
MAPS_IT = """/usr/bin/python3 -c 'import ctypes, os, sys
ctypes.CDLL(None).mmap(None, 3 << 20, 1, 2, file := os.open("own/part", os.O_RDONLY), 0)
os.close(file)
sys.exit(os.spawnv(os.P_WAIT, sys.argv[1], sys.argv[1:]))' "$@"; exit"""


@needs_root
@pytest.mark.parametrize("flags", [ON_DEMAND, ON_DISK], ids=["in memory", "on disk"])
def test_an_input_that_is_opened_as_fortran_does_is_an_output_only_once_it_is_written(job, flags):
    """The shell's <> has O_RDWR and O_CREAT too."""
    start_hosts(job, "2:cat <>own/part", "3:cat <>own/part", "@a", "1:echo two 1<>own/part", "@b", count=5, flags=flags,
                prefix=OWN_DISK + ["sh", "-c", 'echo one >own/part; exec "$@"', "sh"])
    for node in (2, 3):
        save_at(job, "a")
        await_rollback(job, lambda: job.kill_nodes(node))
    go_on(job, "a", "b")
    save_at(job, "b")
    job.kill_nodes(1)
    assert job.wait() == 1 and f"had written {job.folder}/own/part on another host's disk" in job.stderr


def start_on_large_inputs(job, script, making):
    job.plan("sh", "-c", f'{script}; exec "$@"', "sh", STEPS, "@a", ranks=3, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=OWN_DISK + ["sh", "-c", f'{making}; exec "$@"', str(node)])
    job.wait_for_output("^at a")


@needs_root
@pytest.mark.parametrize("opens, difference", [("exec 7<own/part", "byte"), (AS_FORTRAN, "byte"), (MAPS_IT, "byte"),
                                               ("exec 7<own/part", "length")], ids=["read", "writable", "mapped", "length"])
def test_a_namesake_that_is_nearly_alike_is_no_copy(job, opens, difference):
    start_on_large_inputs(job, opens, NEARLY_ALIKE[difference] + "; touch -d 2020-01-01 own/part")
    assert tocsin(job, "checkpoint").returncode == 0
    assert "is another file" in tocsin(job, "drain", 2).stderr
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    (job.folder / "a").touch()
    assert job.wait() != 0 and re.search("own/part( here is another file|.* is not the same file)", job.stderr)


@needs_root
@pytest.mark.parametrize("is_copy", [False, True], ids=["namesake", "copy"])
def test_an_input_that_is_read_directly_is_compared_too(job, is_copy):
    """Only a real disk has O_DIRECT. Each host has its own folder of it, and its own name."""
    for node in range(3):
        (job.folder / f"disk{node}").mkdir()
        (job.folder / f"disk{node}/part").write_text("0" * 9000 + str(0 if is_copy else node))
    (job.folder / "own").mkdir()
    if subprocess.run(["dd", "if=disk0/part", "iflag=direct"], cwd=job.folder, capture_output=True).returncode != 0:
        pytest.skip("needs O_DIRECT")
    opens = AS_FORTRAN.replace("os.O_RDWR", "os.O_DIRECT")
    job.plan("sh", "-c", f'{opens}; exec "$@"', "sh", STEPS, "@a", ranks=3, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=["unshare", "--mount", "--uts", "sh", "-c",
                                     'mount --bind disk$0 own; hostname host$0; exec "$@"', str(node)])
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    (job.folder / "a").touch()
    assert (job.wait() == 0) == is_copy and ("is another file" in job.stderr) != is_copy


MAPS_IT_SHARED = MAPS_IT.replace("1, 2, file", "1, 1, file").replace("O_RDONLY", "O_RDWR")


@needs_root
@pytest.mark.parametrize("mounting", ["mount --bind disk$0 own", "touch own/part; mount --bind disk$0/part own/part"], ids=["folder", "file"])
@pytest.mark.parametrize("opens", ["exec 7<own/part", MAPS_IT_SHARED], ids=["open", "mapped"])
def test_a_namesake_is_noticed_between_hosts_of_one_name_and_one_device(job, opens, mounting):
    if "touch" in mounting and tuple(map(int, os.uname().release.split(".")[:2])) < (5, 8):
        pytest.skip("needs Linux 5.8")
    for node in range(3):
        (job.folder / f"disk{node}").mkdir()
        (job.folder / f"disk{node}/part").write_text(str(node))
    (job.folder / "own").mkdir()
    job.plan("sh", "-c", f'{opens}; exec "$@"', "sh", STEPS, "@a", ranks=3, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=["unshare", "--mount", "sh", "-ec", f'{mounting}; exec "$@"', str(node)])
    save_at(job, "a")
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    (job.folder / "a").touch()
    assert job.wait() != 0 and "own/part here is another file" in job.stderr


@needs_root
@pytest.mark.parametrize("change, refusal", [("cp clone $device", "own/part, which the job was reading"), ("stage edited", "has overwritten"),
                                             ("stage 'own\nmore'", None)], ids=["clone", "edit-after-reboot", "addition-after-reboot"])
def test_a_namesake_is_noticed_between_clones_of_one_disk(job, change, refusal):
    """Both runs have one host name and one device, and kernels that seem to differ."""
    script = f"""
        truncate -s 16M disk; mkfs.ext4 -q -I 256 disk; mkdir own
        device=$(losetup --find --show disk); exec 9<$device; losetup --detach $device  # Once it is closed.
        stage() {{ mount $device own; echo "$1" > own/part; umount own; sleep 0.05; }}
        boot() {{ cat /proc/sys/kernel/random/uuid > $1; mount --bind $1 /proc/sys/kernel/random/boot_id; mount $device own; }}
        run() {{ "$@" sh -c 'exec 7<own/part; exec {STEPS} @a' 9<&-; }}
        stage first; cp $device image; stage other; cp $device clone; cp image $device; stage own
        boot once; run "$@"; umount own; touch a
        {change}
        boot again; run "$@"
    """
    job.launch("unshare", "--mount", "sh", "-c", script, "sh", tool("mpiexec"), "--events", "events.jsonl", *ON_DISK)
    save_at(job, "a", "--stop")
    assert (job.wait() != 0) == bool(refusal) and (refusal or "") in job.stderr


@needs_root
def test_hosts_of_different_names_that_share_a_disk_do_not_compare_its_files(job):
    """Stores to a page that is already dirty change none of the file's times, so a checksum of it goes stale."""
    (job.folder / "data").write_bytes(bytes(1 << 20))
    job.plan("sh", "-c", 'exec 7<data; exec "$@"', "sh", STEPS, "0*data", "0!", "@a", "0!", "@b", ranks=3, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=["unshare", "--uts", "sh", "-c", 'hostname host$0; exec "$@"', str(node)])
    save_at(job, "a")
    go_on(job, "a", to="b")
    save_at(job, "b")
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    (job.folder / "b").touch()
    assert job.wait() == 0


@needs_root
def test_a_drain_looks_at_all_of_many_open_files(job):
    opens = 'set -- bash -c \'for i in {10..600}; do eval "exec $i>>shared$i"; done; exec 601<own/part; exec "$@"\' bash "$@"'
    start_on_own_inputs(job, opens)
    assert "is another file" in tocsin(job, "drain", 2).stderr
    (job.folder / "a").touch()
    assert job.wait() == 0


@needs_root
def test_a_scratch_disk_below_a_folder_of_the_system_holds_inputs(job):
    job.plan("sh", "-c", 'exec 7</usr/src/part; exec "$@"', "sh", STEPS, "@a", ranks=3, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=["unshare", "--mount", "sh", "-c",
                                     'mount -t tmpfs disk /usr/src && echo $0 >/usr/src/part; exec "$@"', str(node)])
    job.wait_for_output("^at a")
    assert "/usr/src/part, which is another file" in tocsin(job, "drain", 2).stderr
    (job.folder / "a").touch()
    assert job.wait() == 0


@needs_root
def test_a_copy_of_an_input_will_do_whatever_its_time(job):
    start_on_large_inputs(job, "exec 7<own/part", "seq 100000 >own/part; touch -d 202$0-01-01 own/part")
    assert tocsin(job, "drain", 2).returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 0


@needs_root
@pytest.mark.parametrize("move", [lambda job: job.kill_nodes(2), lambda job: tocsin(job, "drain", 2)], ids=["lost", "drained"])
def test_a_namesake_that_is_ignored_will_do(job, move):
    start_on_own_inputs(job, "exec 7<own/part", "--protect-ignore", "own")
    assert tocsin(job, "checkpoint").returncode == 0
    move(job)
    job.wait_until(lambda: job.events("eviction"), "the node to go")
    (job.folder / "a").touch()
    assert job.wait() == 0


@needs_root
def test_a_host_whose_ranks_hold_a_file_that_the_others_lack_is_not_drained(job):
    start_hosts(job, "2+own/log", "@a", flags=[*ON_DEMAND, "--protect-ignore", "own"], prefix=OWN_DISK)
    job.wait_for_output("^at a")
    refused = tocsin(job, "drain", 2)
    assert refused.returncode != 0 and f"{job.folder}/own/log, which another node lacks" in refused.stderr
    (job.folder / "a").touch()
    assert job.wait() == 0


@needs_root
def test_a_host_whose_ranks_hold_a_named_pipe_on_its_own_disk_is_not_drained(job):
    wrapper = ["sh", "-c", '[ $TOCSIN_RANK != 2 ] || { mkfifo own/pipe && exec 9<>own/pipe; }; exec "$@"', "sh"]
    job.plan(*wrapper, STEPS, "@a", ranks=3, nodes=3, flags=[*ON_DEMAND, "--protect-ignore", "own"])
    for node in range(3):
        job.start_node(node, prefix=OWN_DISK)
    job.wait_for_output("^at a")
    refused = tocsin(job, "drain", 2)
    assert refused.returncode != 0 and f"{job.folder}/own/pipe, which another node lacks" in refused.stderr
    (job.folder / "a").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("editing", ["echo true >>job.sh", "sed -i '$atrue' job.sh"], ids=["in place", "replaced"])
def test_no_host_is_drained_while_the_jobs_script_is_edited(job, editing):
    script, text = job.folder / "job.sh", 'exec "$@"\n'
    script.write_text(text)
    job.start("sh", "job.sh", STEPS, "@a", ranks=3, nodes=3, flags=ON_DEMAND).wait_for_output("^at a")
    subprocess.run(editing, shell=True, cwd=job.folder, check=True)
    refused = tocsin(job, "drain", 2)
    assert refused.returncode != 0 and f"{script} is not what it was" in refused.stderr
    script.write_text(text)
    assert tocsin(job, "drain", 2).returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 0


READS_ON = ["sh", "-c", 'exec 5<forcing; read first <&5; "$@"; echo $first $(cat <&5) >result', "sh", STEPS, "@a"]


def replace_forcing(job, text):
    (job.folder / "new").write_text(text)
    (job.folder / "new").rename(job.folder / "forcing")


def test_a_resumed_rank_reads_on_only_in_the_edition_that_it_had_open(next_run):
    job = next_run()
    replace_forcing(job, "10\n11\n")
    stop_at(job.start(*READS_ON, flags=ON_DISK), "a")
    (job.folder / "forcing").rename(job.folder / "old")  # Or its inode could be used again.
    replace_forcing(job, "20\n21\n")
    refused = next_run().start(*READS_ON, flags=ON_DISK)
    assert refused.wait() != 0 and f"has replaced {job.folder}/forcing" in refused.stderr
    replace_forcing(job, "10\n11\n")
    assert next_run().start(*READS_ON, flags=ON_DISK).wait() == 0 and (job.folder / "result").read_text() == "10 11\n"


@pytest.mark.parametrize("replacing", ["sed -i 9000s/1/5/ forcing", "sed s/1/5/ forcing >new; rm forcing; cp new forcing",
                                       "sed 9000s/1/5/ forcing >new; touch -r forcing new; mv new forcing"],
                         ids=["one value", "same inode", "same time"])
def test_an_edition_is_noticed_that_is_nearly_alike_or_has_the_old_inode(next_run, replacing):
    job = next_run()
    replace_forcing(job, "1\n" * 500000)
    stop_at(job.start(*READS_ON, flags=ON_DISK), "a")
    subprocess.run(replacing, shell=True, cwd=job.folder, check=True)
    refused = next_run().start(*READS_ON, flags=ON_DISK)
    assert refused.wait() != 0 and f"has replaced {job.folder}/forcing" in refused.stderr


@pytest.mark.parametrize("editing, is_same", [("cat", True), ("sed 9000s/1/5/", False)], ids=["same", "edited"])
def test_an_input_on_a_file_server_may_be_staged_again(next_run, tmp_path, editing, is_same):
    job, server = next_run(), tmp_path / "server"
    server.mkdir()
    (job.folder / "served").mkdir()
    (server / "forcing").write_text("1\n" * 50000)
    os.utime(server / "forcing", (1e9, 1e9))
    command = [word.replace("<forcing", "<served/forcing") for word in map(str, READS_ON)]
    with Mount(server, job.folder / "served", by_paths=True) as mount:
        stop_at(job.start(*command, flags=ON_DISK, under=mount.enter(job.folder)), "a")
        subprocess.run(f"{editing} forcing >new; mv new forcing", shell=True, cwd=server, check=True)
        resumed = next_run().start(*command, flags=ON_DISK, under=mount.enter(job.folder))
        assert (resumed.wait() == 0) == is_same and ("has replaced" in resumed.stderr) != is_same


@pytest.mark.parametrize("opening, editing", [("5<", "s/1/5/"), ("5<", "9000s/1/5/"), ("5<", "9000q"), ("5<>", "9000s/1/5/")],
                         ids=["all values", "one value", "shorter", "open for writing too"])
def test_a_resume_does_not_read_on_in_an_input_that_was_overwritten(next_run, opening, editing):
    job, text = next_run(), "1\n" * 50000
    command = [str(word).replace("5<forcing", opening + "forcing") for word in READS_ON]
    replace_forcing(job, text)
    stop_at(job.start(*command, flags=ON_DISK), "a")
    subprocess.run(f"sed {editing} forcing >new; cp new forcing", shell=True, cwd=job.folder, check=True)
    refused = next_run().start(*command, flags=ON_DISK)
    assert refused.wait() != 0 and f"has overwritten {job.folder}/forcing" in refused.stderr
    (job.folder / "forcing").write_text(text + "2\n")
    assert next_run().start(*command, flags=ON_DISK).wait() == 0
    assert (job.folder / "result").read_text().split() == [*text.split(), "2"]


def test_a_resume_reads_on_in_an_overwritten_input_that_is_ignored(next_run):
    job = next_run()
    replace_forcing(job, "10\n11\n")
    stop_at(job.start(*READS_ON, flags=ON_DISK), "a")
    (job.folder / "forcing").write_text("20\n21\n")
    assert next_run().start(*READS_ON, flags=[*ON_DISK, "--protect-ignore", "forcing"]).wait() == 0
    assert (job.folder / "result").read_text() == "10 21\n"


@pytest.mark.parametrize("before, after", [([], "1:echo 20 >forcing"), ([], "1:echo 20 >link"), (["1*forcing", "1!", "1!"], "1!")],
                         ids=["written", "by a link", "mapped"])
def test_a_resume_goes_on_in_an_input_that_the_job_itself_has_overwritten(next_run, before, after):
    job, command = next_run(), ["sh", "-c", 'exec "$@" 5<forcing', "sh", STEPS, *before, "@a", "0:tail -1 <&5 >last", after, "@b"]
    replace_forcing(job, "10\n11\n")
    os.link(job.folder / "forcing", job.folder / "link")
    save_at(job.start(*command, ranks=2, nodes=2, flags=ON_DISK), "a")
    go_on(job, "a", "b")
    kill_all(job)
    (job.folder / "b").touch()
    assert next_run().start(*command, ranks=2, nodes=2, flags=ON_DISK).wait() == 0
    assert (job.folder / "last").read_text() == "11\n"


@pytest.mark.parametrize("end", ["rm other", "echo >new; mv new other"], ids=["removed", "replaced"])
def test_a_resume_knows_what_was_written_by_a_name_that_has_gone(next_run, end):
    job = next_run()
    command = [STEPS, "0:echo 1 >output; ln output other", "@a", f"0:echo 22 >other; {end}", "@b", "0:cat output >result"]
    save_at(job.start(*command, flags=ON_DISK), "a")
    (job.folder / "a").touch()
    save_at(job, "b")
    kill_all(job)
    (job.folder / "b").touch()
    assert next_run().start(*command, flags=ON_DISK).wait() == 0
    assert (job.folder / "result").read_text() == "22\n"


def test_a_rollback_does_not_splice_two_editions_of_an_input(job):
    replace_forcing(job, "10\n11\n")
    save_at(job.start(*READS_ON, flags=ON_DEMAND), "a")
    replace_forcing(job, "20\n21\n")
    os.kill(pid_of(job, 0), signal.SIGKILL)
    (job.folder / "a").touch()
    assert job.wait() != 0 and f"has replaced {job.folder}/forcing" in job.stderr


@pytest.mark.parametrize("byte", [b"a", b"b"], ids=["copy", "edition"])
def test_a_rollback_compares_all_of_a_huge_input(job, byte):
    for name, value in ("forcing", b"a"), ("new", byte):
        with (job.folder / name).open("wb") as file:
            file.truncate(1 << 40)
            os.pwrite(file.fileno(), value, 1000 << 30)
        os.utime(job.folder / name, (1e9, 1e9))
    try:
        save_at(job.start("sh", "-c", 'exec "$@" 5<forcing', "sh", STEPS, "@a", flags=ON_DEMAND), "a")
        (job.folder / "new").rename(job.folder / "forcing")
        kill_rank(job, 0)
        (job.folder / "a").touch()
        assert (job.wait() == 0) == (byte == b"a") == ("has replaced" not in job.stderr)
    finally:
        for name in "forcing", "new":
            (job.folder / name).unlink(missing_ok=True)


def test_a_huge_input_that_the_job_has_removed_is_not_held_open_for_it(job):
    """Its space may be needed for the results."""
    with (job.folder / "forcing").open("wb") as file:
        file.truncate(1 << 40)
    job.start(STEPS, "0:sleep 1000 <forcing & echo $! >reader", "@a", "0:rm forcing; kill $(cat reader)", "@b", flags=ON_DEMAND)

    def holders():
        found = subprocess.run(["find", *(f"/proc/{pid}/fd" for pid in job.pids()), "-lname", "*/forcing*"],
                               capture_output=True, text=True)
        return len(found.stdout.split())

    job.wait_until(lambda: holders() == 1, "the reader")
    save_at(job, "a")
    assert holders() == 1
    go_on(job, "a", to="b")
    job.wait_until(lambda: holders() == 0, "the reader to end")
    (job.folder / "b").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("name", ["job.sh", "job"])
def test_a_resumed_wrapper_does_not_read_on_in_a_script_that_was_edited_in_place(next_run, name):
    job, body = next_run(), '"$@"\ntouch copied\ntouch removed\n'
    (job.folder / name).write_text("# Check me.\n# Twice.\n" + body)
    stop_at(job.start("bash", name, STEPS, "@a", flags=ON_DISK), "a")
    (job.folder / name).write_text("# Check\n" + body + "# Done.\n" * 2)
    later = next_run().start("bash", name, STEPS, "@a", flags=ON_DISK)
    assert later.wait() != 0 and f"has overwritten {job.folder}/{name}" in later.stderr


@pytest.mark.parametrize("value", [b"@old", b"@new"], ids=["copied", "patched"])
def test_a_library_is_not_known_by_its_build_id_alone(next_run, value):
    job = next_run()
    library = job.folder / "libtable.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-Wl,--build-id", "-x", "c", "-", "-o", library], check=True,
                   input=b"const char table[2 << 20] = {[1000000] = '@', 'o', 'l', 'd'};")
    command = ["sh", "-c", f'LD_PRELOAD={library} exec "$@"', "sh", STEPS, "@a"]
    stop_at(job.start(*command, flags=ON_DISK), "a")
    modified = library.stat().st_mtime_ns
    library.write_bytes(library.read_bytes().replace(b"@old", value))
    os.utime(library, ns=(modified, modified))
    resumed = next_run().start(*command, flags=ON_DISK)
    assert (resumed.wait() == 0) == (value == b"@old") == ("libtable.so" not in resumed.stderr)


def test_an_open_that_could_have_made_an_input_does_not_hide_that_it_was_overwritten(next_run):
    job, command = next_run(), [*READS_ON, "0:true <>forcing", "@b"]
    replace_forcing(job, "10\n11\n")
    save_at(job.start(*command, flags=ON_DISK), "a")
    go_on(job, "a", "b")
    kill_all(job)
    (job.folder / "forcing").write_text("20\n21\n")
    (job.folder / "b").touch()
    refused = next_run().start(*command, flags=ON_DISK)
    assert refused.wait() != 0 and f"has overwritten {job.folder}/forcing" in refused.stderr


@needs_root
@pytest.mark.parametrize("copied", ["work", "work/saved"])
def test_a_checkpoint_of_a_run_that_has_just_been_copied_outlasts_the_power(job, disk, copied):
    def start():
        (job.folder / "events.jsonl").unlink(missing_ok=True)
        return job.launch(*disk.enter(job.folder), "env", "-C", "work", f"PWD={job.folder}/work", tool("mpiexec"), *ON_DISK, "--events",
                          job.folder / "events.jsonl", "--protect-ignore", job.folder / "gates", STEPS, "0:seq 50000 >day",
                          f"@{job.folder}/gates/a", f"@{job.folder}/gates/b")

    for name in "work", "gates":
        (job.folder / name).mkdir()
    first = start()
    save_at(job, ".*a$", "--stop")
    assert job.wait_for_exit(first) == SAVED
    subprocess.run([*disk.enter(job.folder), "sh", "-ec", f"mv {copied} {disk.folder}/moved; ln -s {disk.folder}/moved {copied}"], check=True)
    (job.folder / "gates/a").touch()
    second = start()
    save_at(job, ".*b$")
    disk.cut_power(job.pids())
    job.wait_for_exit(second)
    (job.folder / "gates/b").touch()
    assert job.wait_for_exit(start()) == 0
    day = disk.view / "moved/day" if copied == "work" else job.folder / "work/day"
    assert len(processes.text_of(day).split()) == 50000
