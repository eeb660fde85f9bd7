"""Promise 27: `tocsin await` returns once the job has closed a file and no rollback can change it, and never sooner."""

import os
import signal
import subprocess

import gating
import pytest
from gating import open_gate
from harness import HANG_LIMIT, processes, tool
from harness.shared_folder import Mount
from protecting import kill_nodes, kill_rank, needs_images
from storing import checkpoint

pytestmark = needs_images

FOLDER = ["--checkpoint-dir", "saved"]
PENDING = 124
HELPERS = """
rank = int(os.environ["TOCSIN_RANK"])
def write(name, text="whole", mode="w"):
    if rank == 0:
        with open(name, mode) as file:
            file.write(text)
"""
either_store = pytest.mark.parametrize("store", [[], FOLDER], ids=["memory", "folder"])


def start(job, scenario, flags=(), nodes=1, **options):
    job.start(*gating.model(job.folder, HELPERS + scenario), ranks=max(2, nodes), nodes=nodes, flags=[*gating.ON_DEMAND, *flags], **options)
    job.wait_for_output("^at gate 1")


def go_on(job, gate):
    open_gate(job, gate)
    job.wait_for_output(f"^at gate {gate + 1}")


def wait_for(job, *words, folder=None, under=(), **options):
    return subprocess.run([*map(str, under), tool("tocsin"), "await", *words], cwd=folder or job.folder,
                          capture_output=True, text=True, timeout=HANG_LIMIT, **options)


def look(job, *files, **options):
    """The status of one look at the files."""
    return wait_for(job, "--timeout", "1ms", *files, **options).returncode


def release(job, *files, **options):
    """Takes checkpoints until the files are released."""
    job.wait_until(lambda: look(job, *files, **options) == 0 or checkpoint(job), "the release")


def begin_waiting(job, name):
    job.launch(tool("tocsin"), "await", name)
    waiter = job.launchers.pop()
    requests = ".tocsin-undo-*/awaited/file.*"
    job.wait_until(lambda: any(processes.text_of(note).endswith(name) for note in job.folder.glob(requests)), "the request")
    return waiter


def released(job):
    return [os.path.relpath(event["path"], job.folder) for event in job.events("released")]


@either_store
def test_a_file_is_released_after_a_rollback_and_outlasts_the_next(job, store):
    start(job, "gate(); write('out'); gate()", flags=store, nodes=2)
    waiter = begin_waiting(job, "out")
    checkpoint(job)
    go_on(job, 1)
    assert look(job, "out") == PENDING
    kill_rank(job, 0)
    job.wait_for_output("^at gate 2", count=4)
    assert waiter.poll() is None
    job.wait_until(lambda: waiter.poll() is not None or checkpoint(job), "the release")
    assert waiter.returncode == 0
    job.wait_until(lambda: released(job) == ["out"] or checkpoint(job), "the event")
    (job.folder / "out").rename(job.folder / "archived")
    kill_nodes(job, 0)
    open_gate(job, 2)
    assert job.wait() == 0
    assert (job.folder / "archived").read_text() == "whole" and not list(job.folder.glob("out")) + list(job.folder.glob(".tocsin-undo-*"))


HOLDS = {
    "open": ("file = open('out', 'a')", "file.close()"),
    "read": ("file = open('out')", "file.close()"),
    "linked": ("os.link('out', 'other'); file = open('other', 'a'); os.unlink('other')", "file.close()"),
    "mapped": ("number = os.open('out', os.O_RDWR); libc.mmap.restype = ctypes.c_void_p; "
               "place = ctypes.c_void_p(libc.mmap(None, 5, 3, 1, number, 0)); os.close(number)", "libc.munmap(place, 5)"),
    "mpi-io": ("file = ctypes.c_void_p(); mpi.MPI_File_open(WORLD + 1, b'out', 8, 0x1c000000, ctypes.byref(file))",
               "mpi.MPI_File_close(ctypes.byref(file))"),
    "child": ("file = open('out', 'a'); child = Worker(lambda: iter([1])); file.close()", "child.finish()"),
}


@pytest.mark.parametrize("hold, ignored", [*((hold, []) for hold in HOLDS), ("open", ["--protect-ignore", "out"])])
def test_a_file_that_any_node_still_holds_is_not_released(job, hold, ignored):
    take, let_go = HOLDS[hold]
    start(job, f"write('out'); mpi.MPI_Barrier(WORLD)\nif rank == 1: {take}\nmpi.MPI_Barrier(WORLD); write('control'); gate()\n"
               f"if rank == 1: {let_go}\ngate()", nodes=2, flags=ignored)
    release(job, "control")
    assert look(job, "out") == look(job, "control", "out") == PENDING
    go_on(job, 1)
    assert look(job, "out") == PENDING
    release(job, "control", "out")


@pytest.mark.parametrize("layout", [[], ["--local-nodes", 2], ["--hosts", "127.0.0.1,127.0.0.2"]], ids=["one node", "two", "two hosts"])
def test_nor_is_one_that_takes_the_jobs_standard_output_or_error(job, layout):
    command = gating.model(job.folder, HELPERS + "print('first', file=sys.stderr); write('control'); gate()")
    launcher = job.launch("sh", "-c", 'exec "$@" >result 2>errors', "sh", tool("mpiexec"), "--protect", "--checkpoint-every", "200ms",
                          "-n", 2, *layout, *command)
    job.wait_until(lambda: processes.text_of(job.folder / "result").count("at gate 1") == 2, "the gate")
    (job.folder / "control").touch()  # It is now the youngest of the three.
    assert wait_for(job, "control").returncode == 0
    assert look(job, "result") == look(job, "errors") == PENDING
    open_gate(job, 1)
    assert job.wait_for_exit(launcher) == 0 and wait_for(job, "result").returncode == 0


CHANGES = {
    "appended": ("write('days/out', 'more', 'a')", "days/out"),
    "folder renamed": ("os.rename('days', 'done')", "done/out"),
    "folder linked": ("os.symlink('days', 'latest')", "latest/../days/out"),
    "file linked": ("os.symlink('out', 'days/latest')", "days/latest"),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_later_change_of_a_file_or_of_the_way_to_it_is_waited_for(job, change):
    call, path = CHANGES[change]
    start(job, f"os.makedirs('days', exist_ok=True); write('days/out'); gate()\nif rank == 0: {call}\ngate()")
    release(job, "days/out")
    go_on(job, 1)
    assert look(job, path) == PENDING
    release(job, str(job.folder / path), folder="/")


def test_work_beside_a_file_does_not_hold_it_back(job):
    start(job, "os.makedirs('days', exist_ok=True); write('days/1'); gate(); libc.mkdir(b'days', 0o700); write('days/2'); gate()")
    release(job, "days/1")
    go_on(job, 1)
    assert wait_for(job, "days/1").returncode == 0


def test_an_earlier_runs_file_is_released_only_once_this_run_has_written_it(job):
    (job.folder / "out").write_text("stale")
    start(job, "write('control'); gate(); write('out'); gate()")
    release(job, "control")
    assert look(job, "out") == PENDING
    go_on(job, 1)
    release(job, "out")


@pytest.mark.parametrize("idle_rank", [None, 1])
def test_no_rewind_or_resume_goes_behind_a_released_file(job, idle_rank):
    """The folder would keep a checkpoint from before the file for its age, and another for a rank that stays out of MPI."""
    start(job, "gate(); write('out'); print('at gate 2', flush=True)\nwhile not os.path.exists('gates/2'):\n"
               f"    rank == {idle_rank} or mpi.MPI_Sendrecv(None, 0, INT, 0, 0, None, 0, INT, 0, 0, WORLD + 1, ctypes.c_void_p(1))\n"
               "    time.sleep(0.01)", flags=FOLDER)
    for _ in range(3):
        checkpoint(job)
    go_on(job, 1)
    release(job, "out")
    (job.folder / "out").rename(job.folder / "archived")
    checkpoint(job, "--stop")
    assert job.wait() == 85
    rewinds = 0
    while subprocess.run([tool("tocsin"), "rewind", "saved"], cwd=job.folder, capture_output=True).returncode == 0:
        rewinds += 1
    assert rewinds > 0
    open_gate(job, 2)
    assert job.wait_for_exit(job.launch(*job.launchers[0].command)) == 0
    assert not (job.folder / "out").exists()


@either_store
def test_a_job_that_succeeds_releases_all_that_it_has_written(job, store):
    start(job, "file = open('out', 'a'); gate()", flags=store)
    waiter, in_vain = begin_waiting(job, "out"), begin_waiting(job, "never")
    open_gate(job, 1)
    assert waiter.wait(HANG_LIMIT) == 0 and in_vain.wait(HANG_LIMIT) == 1
    assert job.wait() == 0 and look(job, "out") == 0 and not list(job.folder.glob(".tocsin-undo-*"))
    (job.folder / "out").write_text("somebody else's")
    assert look(job, "out") == 1


@either_store
@pytest.mark.parametrize("end", ["abort", "kill"])
def test_a_job_that_fails_releases_nothing_even_once_another_has_succeeded(job, store, end):
    start(job, "write('out', 'half'); gate(); mpi.MPI_Abort(WORLD, 3)", flags=store)
    pids = job.pids()
    waiter = begin_waiting(job, "out")
    if end == "abort":
        open_gate(job, 1)
    else:
        processes.send(pids, signal.SIGSTOP)
        processes.send(pids, signal.SIGKILL)
    assert waiter.wait(HANG_LIMIT) == 1 and job.wait() != 0
    assert job.wait_for_exit(job.launch(tool("mpiexec"), "--protect", "-n", 1, "true")) == 0
    assert look(job, "out") == 1


def test_a_job_without_protection_releases_nothing(job):
    job.start(*gating.model(job.folder, "file = open('out', 'w'); gate()"))
    job.wait_for_output("^at gate 1")
    answer = wait_for(job, "--timeout", "1ms", "out")
    assert answer.returncode == 1 and "no job with --protect" in answer.stderr


def test_a_stopped_run_is_waited_for_while_slurm_has_its_batch_job(job):
    start(job, "write('out'); gate()", flags=FOLDER, under=["env", "SLURM_JOB_ID=41"])
    checkpoint(job, "--stop")
    assert job.wait() == 85
    squeue = job.folder / "gates/squeue"
    squeue.write_text(f'#!/bin/sh\n[ "$2" = --jobs=41 ] && cat {job.folder}/queue\n')
    squeue.chmod(0o755)
    with_slurm = {**os.environ, "PATH": f"{squeue.parent}:{os.environ['PATH']}"}
    assert look(job, "out", env=with_slurm) == 1
    (job.folder / "queue").write_text("41 PENDING\n")
    assert look(job, "out", env=with_slurm) == PENDING


@either_store
def test_a_machine_that_has_only_the_file_server_can_wait(job, store, tmp_path):
    (server := tmp_path / "server").mkdir()
    (work := tmp_path / "work").mkdir()
    with Mount(server, work) as host, Mount(server, work) as login:
        command = gating.model(server, HELPERS + "write('first'); file = open('second', 'w'); gate()")
        job.start(*command, flags=[*gating.ON_DEMAND, *store, "--events", job.folder / "events.jsonl"], under=host.enter(work))
        job.wait_for_output("^at gate 1")
        release(job, "first", under=login.enter(work))
        assert look(job, "second", under=login.enter(work)) == PENDING
        (host.view / "gates/1").touch()
        assert job.wait() == 0
        assert wait_for(job, "second", under=login.enter(work)).returncode == 0


def succeed_in(job, folder):
    assert job.wait_for_exit(job.launch("env", "-C", folder, tool("mpiexec"), "--protect", "-n", 1, "true")) == 0
    job.launchers.pop()


@pytest.mark.parametrize("state", ["open", "unwritten", "failed"])
def test_a_job_that_ends_in_a_nearer_folder_does_not_hide_the_writer(job, state):
    (job.folder / "days").mkdir()
    (job.folder / "days/out").write_text("stale")
    opens = "pass" if state == "unwritten" else "file = open('days/out', 'w')"
    start(job, f"{opens}; write('control'); gate()\nif {state == 'failed'}: mpi.MPI_Abort(WORLD, 3)\nfile = None; write('days/out'); gate()")
    release(job, "control")
    if state == "failed":
        open_gate(job, 1)
        assert job.wait() == 3
    succeed_in(job, "days")
    assert look(job, "days/out") == look(job, "out", folder=job.folder / "days") == (1 if state == "failed" else PENDING)
    if state != "failed":
        go_on(job, 1)
        release(job, "days/out")


@pytest.mark.parametrize("launcher", [["mpiexec"], ["tocsin", "run"]], ids=" ".join)
def test_a_finished_runs_file_is_not_released_while_the_next_job_starts(job, launcher):
    """The launcher stands still before it has made anything, as it reads its arguments from a pipe."""
    (job.folder / "out").write_text("stale")
    succeed_in(job, ".")
    assert look(job, "out") == 0
    os.mkfifo(job.folder / "arguments")
    job.launch(tool(launcher[0]), *launcher[1:], "--protect", "-configfile", "arguments")
    with open(job.folder / "arguments", "w") as arguments:
        assert look(job, "out") == PENDING
        arguments.write("-n 1 cp new out\n")
        (job.folder / "new").write_text("fresh")
    assert wait_for(job, "out").returncode == 0 and (job.folder / "out").read_text() == "fresh"
    assert job.wait() == 0


def test_a_job_may_await_a_finished_runs_file(job):
    (job.folder / "out").write_text("whole")
    succeed_in(job, ".")
    assert job.start(tool("tocsin"), "await", "out").wait() == 0


@pytest.mark.parametrize("looks_before", [0, 1])
def test_a_finished_runs_file_is_not_released_while_slurm_has_the_named_job(job, looks_before):
    """The job may also show only at the second look."""
    (job.folder / "out").write_text("stale")
    succeed_in(job, ".")
    squeue = job.folder / "squeue"
    squeue.write_text(f'#!/bin/sh\n[ "$2" = --jobs=41 ] && echo >>looks && [ $(wc -l <looks) -gt {looks_before} ] && echo 41 PENDING\n')
    squeue.chmod(0o755)
    with_slurm = {**os.environ, "PATH": f"{job.folder}:{os.environ['PATH']}"}
    assert look(job, "--job", "41", "out", env=with_slurm) == PENDING
    assert look(job, "--job", "40", "out", env=with_slurm) == 0
