"""Promise 19 in whole jobs. tests/snapshot/files has the cases that need no agent."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import program, tool
from harness.shared_folder import Mount
from protecting import (ORDINARY, PROTECT, await_checkpoint, await_fresh_checkpoint, await_rollback, check_files, finish,
                        kill_after_checkpoints, kill_nodes, kill_rank, needs_images, pid_of, tocsin)

pytestmark = needs_images
OPERATIONS = program("file_operations")


def behind(commands):
    return ["sh", "-c", f'{commands}; exec "$@"', "wrapper"]


def outputs(job):
    return {str(path.relative_to(job.folder)): path.is_dir() or path.read_bytes() for path in job.folder.rglob("*")
            if path.name not in ("stop", "events.jsonl", "out.0", "err.0")}


def check_against_a_run_without_faults(job, run, *command, ranks):
    def results(ended):
        return {record["rank"]: record for record in ended.records("finished")}

    (job.folder / "stop").touch()
    assert job.wait() == 0
    lines = job.stdout + "".join(path.read_text() for path in job.folder.glob("log.*"))
    # The program counts in a mapped file, and nobody can tell its stores there from somebody else's.
    assert {Path(event["path"]).name for event in job.events("kept")} <= {"mapped"}
    for kept in job.folder.glob("tocsin-kept-*"):
        shutil.rmtree(kept)
    steps = lines.rpartition("steps=")[2].split()[0]
    reference = run(*command, steps, ranks=ranks)
    assert reference.status == 0
    assert results(job) == results(reference)
    assert outputs(job) == outputs(reference)


def test_random_file_operations_come_out_as_without_faults(job, run):
    job.start(OPERATIONS, ranks=4, nodes=4, flags=PROTECT)
    kill_after_checkpoints(job, [0, 3, 1])
    await_checkpoint(job)
    kill_nodes(job, 2)
    kill_after_checkpoints(job, [2])
    check_against_a_run_without_faults(job, run, OPERATIONS, ranks=4)


def test_they_do_for_many_more_steps_than_those_faults_leave_time_for(run):
    """Among them, rank 2 renames a folder to a file inside it."""
    watched, plain = (run(OPERATIONS, 2000, ranks=4, flags=flags) for flags in (["--protect", "--checkpoint-every", "1h"], []))
    assert (watched.status, plain.status) == (0, 0) and sorted(watched.stdout.splitlines()) == sorted(plain.stdout.splitlines())


def test_what_a_wrapper_writes_comes_out_once(job, run):
    wrapper = ["sh", "-c", 'r=$TOCSIN_RANK; echo started >> starts.$r; exec > log.$r; echo first; "$@" && echo last',
               "wrapper", OPERATIONS]
    job.start(*wrapper, ranks=2, nodes=2, flags=PROTECT)
    kill_after_checkpoints(job, [0, 1])
    check_against_a_run_without_faults(job, run, *wrapper, ranks=2)


def test_fortran_records_come_out_as_without_faults(job, run, tmp_path):
    source = Path(__file__).parents[2] / "fortran" / "records.f90"
    subprocess.run([tool("mpifort"), "-o", tmp_path / "records", source], cwd=tmp_path, check=True)
    job.start(tmp_path / "records", ranks=3, nodes=3, flags=PROTECT)
    kill_after_checkpoints(job, [0, 1, 2])
    check_against_a_run_without_faults(job, run, tmp_path / "records", ranks=3)


def test_somebody_elses_change_ends_the_job_and_is_kept(job):
    job.start(*behind("echo ours > notes"), ORDINARY, "messages", flags=["--protect", "--checkpoint-every", "1h"])
    job.wait_for_output("^running")
    with (job.folder / "notes").open("a") as file:
        file.write("theirs\n")
    os.kill(pid_of(job, 0), signal.SIGKILL)
    assert job.wait() == 1
    assert f"somebody else has changed {job.folder}/notes" in job.stderr
    assert (job.folder / "notes").read_text() == "ours\ntheirs\n"
    assert list(job.folder.glob(".tocsin*")) == []


def test_ignored_files_keep_what_a_rollback_would_undo(job):
    flags = ["--protect", "--checkpoint-every", "1h", "--protect-ignore", "starts"]
    job.start(*behind("echo started >> starts; echo started >> watched"), ORDINARY, "files", flags=flags)
    job.wait_for_output("^running")
    assert kill_rank(job, 0)["version"] == 0
    check_files(job, 1, finish(job, 1))
    assert (job.folder / "starts").read_text() == "started\n" * 2
    assert (job.folder / "watched").read_text() == "started\n"


def test_a_rank_that_stays_stopped_is_rolled_back(job):
    job.start(ORDINARY, "files", ranks=2, nodes=2, flags=[*PROTECT, "--stall-timeout", "4s"])
    await_checkpoint(job)
    kill_rank(job, 1, signal.SIGSTOP)
    check_files(job, 2, finish(job, 2))


def test_a_node_whose_tracer_is_killed_leaves_the_job(job):
    job.start(ORDINARY, "files", ranks=3, nodes=3, flags=PROTECT)
    await_checkpoint(job)
    tracer = int(Path(f"/proc/{pid_of(job, 1)}/status").read_text().split("TracerPid:")[1].split()[0])
    await_rollback(job, lambda: os.kill(tracer, signal.SIGKILL))
    check_files(job, 3, finish(job, 3))


@pytest.mark.parametrize("call, named", [
    ("425, 8, ctypes.create_string_buffer(120)", "io_uring"),
    ("447, 0", "memfd_secret"),
    ("298, ctypes.create_string_buffer(b'\\1', 128), 0, -1, -1, 0", "performance counters"),
    ("323, os.O_CLOEXEC", None),
], ids=["io_uring", "memfd_secret", "perf_event_open", "userfaultfd"])
def test_a_facility_that_cannot_be_saved_is_missing_and_the_job_says_so_once(job, call, named):
    asks = f"""import ctypes, errno, os, sys
for _ in range(2): assert ctypes.CDLL(None, use_errno=True).syscall({call}) == -1 and ctypes.get_errno() == errno.ENOSYS
os.execv(sys.argv[1], sys.argv[1:])"""
    job.start("/usr/bin/python3", "-c", asks, ORDINARY, "files", ranks=4, nodes=2, flags=PROTECT)
    kill_after_checkpoints(job, [1])
    check_files(job, 4, finish(job, 4))
    assert job.stderr.count("ENOSYS") == job.stderr.count(f"cannot save {named}") == 2 * bool(named)


@contextlib.contextmanager
def nodes_with_mounts(job, servers, *command):
    """Runs `command` with a rank on each node, in a folder that the node has mounted from its server."""
    (folder := job.folder / "mounted").mkdir()
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(Mount(server, folder)) for server in servers]
        stack.callback(job.close)
        job.plan(*behind("cd mounted"), *command, ranks=len(servers), nodes=len(servers), flags=PROTECT)
        for node, mount in enumerate(mounts):
            job.start_node(node, prefix=mount.enter(job.folder))
        yield mounts


def test_nodes_that_each_cache_a_shared_folder(job, new_job):
    server = new_job()
    with nodes_with_mounts(job, [server.folder] * 3, ORDINARY, "files") as mounts:
        kill_after_checkpoints(job, [1, 0])
        await_checkpoint(job)
        kill_nodes(job, 2)
        await_checkpoint(job)
        (server.folder / "stop").touch()
        for mount in mounts:
            os.listdir(mount.view)  # Until then, that node believes that there is no such file.
        assert job.wait() == 0
    check_files(server, 3, job.records("finished")[-1]["steps"])
    assert list(server.folder.glob(".tocsin*")) == []


def test_a_file_on_a_lost_nodes_own_disk_is_named(job, new_job):
    disks = [new_job().folder for _ in range(3)]
    with nodes_with_mounts(job, disks, *behind("truncate -s 1025M result"), ORDINARY, "messages"):
        await_checkpoint(job)
        job.kill_nodes(2)
        assert job.wait() == 1
    assert f"a lost node held the only copy of {job.folder}/mounted/result" in job.stderr


def test_a_companions_slow_open_does_not_span_an_undo(job):
    """A lease holds up the `open`, as a slow file server would, until the rollback has begun."""
    companion = '(until [ -e leased ]; do sleep 0.01; done; echo done | dd of=side conv=nocreat,notrunc status=none) &'
    script = f'rm -f side; : >side; {companion} "$@" || exit; wait'
    job.start("sh", "-c", script, "wrapper", ORDINARY, "files", ranks=1, flags=["--protect", "--checkpoint-every", "1h"])
    job.wait_until((job.folder / "steps.0").exists, "the program")
    assert tocsin(job, "checkpoint").returncode == 0
    with (job.folder / "side").open() as side:
        fcntl.fcntl(side, fcntl.F_SETSIG, signal.SIGURG)  # The notice of the `open`, which is then ignored.
        fcntl.fcntl(side, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        (job.folder / "leased").touch()
        job.wait_until(lambda: fcntl.fcntl(side, fcntl.F_GETLEASE) == fcntl.F_UNLCK, "the open")
        kill_rank(job, 0)
    finish(job, 1)
    assert (job.folder / "side").read_text() == "done\n"


def test_a_companion_that_waits_in_splice_does_not_hold_up_checkpoints(job):
    copy = "import os; open('waiting', 'w'); os.splice(0, 1, 99)"
    script = f'{{ "$@" >log; echo last; }} | {sys.executable} -c "{copy}" >side'
    job.start("sh", "-c", script, "wrapper", ORDINARY, "files", ranks=1, flags=PROTECT)
    job.wait_until((job.folder / "waiting").exists, "the companion")
    await_fresh_checkpoint(job)
    await_fresh_checkpoint(job)
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert (job.folder / "side").read_text() == "last\n"
