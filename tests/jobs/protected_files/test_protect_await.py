"""Promise 27: `tocsin await` returns once the job has closed a file and no rollback can change it, and never sooner."""

import os
import shutil
import signal
import subprocess

import gating
import pytest
from gating import open_gate
from harness import BUILD, HANG_LIMIT, HAS_ROOT, processes, tool
from harness.shared_folder import Mount
from protected_runs.test_protect_upgrades import RELEASE, needs_release
from protecting import kill_nodes, kill_rank, needs_images
from storing import checkpoint

pytestmark = needs_images

FOLDER = ["--checkpoint-dir", "saved"]
PENDING = 124
NOBODY = 65534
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


def with_squeue(job, script):
    """Variables under which that script answers for Slurm. It has the id that was asked about in $id."""
    squeue = job.folder / "slurm/squeue"
    squeue.parent.mkdir(exist_ok=True)
    squeue.write_text(f'#!/bin/sh\n[ -z "$SQUEUE_PARTITION" ] || exit 0\nfor word; do id=${{word#--jobs=}}; done\n{script}\n')
    squeue.chmod(0o755)
    return {**os.environ, "PATH": f"{squeue.parent}:{os.environ['PATH']}", "SQUEUE_PARTITION": "other"}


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
    waiter = begin_waiting(job, "result")
    (job.folder / "control").touch()  # It is now the youngest of the three.
    assert wait_for(job, "control").returncode == 0
    assert look(job, "result") == look(job, "errors") == PENDING
    open_gate(job, 1)
    assert job.wait_for_exit(launcher) == 0 and wait_for(job, "--finished", "result", "errors").returncode == 0
    assert waiter.wait(HANG_LIMIT) == 0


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
    assert job.wait() == 0 and look(job, "--finished", "out") == 0 and not list(job.folder.glob(".tocsin-undo-*"))
    (job.folder / "out").write_text("somebody else's")
    assert look(job, "--finished", "out") == 1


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
    assert look(job, "--finished", "out") == 1


def test_a_job_without_protection_releases_nothing(job):
    job.start(*gating.model(job.folder, "file = open('out', 'w'); gate()"))
    job.wait_for_output("^at gate 1")
    answer = wait_for(job, "--timeout", "1ms", "out")
    assert answer.returncode == 1 and "no job with --protect" in answer.stderr


def test_a_stopped_run_is_waited_for_while_slurm_has_its_batch_job(job):
    start(job, "write('out'); gate()", flags=FOLDER, under=["env", "SLURM_JOB_ID=41"])
    checkpoint(job, "--stop")
    assert job.wait() == 85
    assert look(job, "out", env=with_squeue(job, "true")) == 1
    assert look(job, "out", env=with_squeue(job, "[ $id != 41 ] || echo 41")) == PENDING
    assert look(job, "out", env=with_squeue(job, "echo Socket timed out >&2; exit 1")) == PENDING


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
        assert wait_for(job, "--finished", "second", under=login.enter(work)).returncode == 0


def succeed_in(job, folder, script="true", variables=()):
    assert job.wait_for_exit(job.launch("env", "-C", folder, *variables, tool("mpiexec"), "--protect", "-n", 1, "sh", "-c", script)) == 0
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
    succeed_in(job, ".", "echo stale >out")
    assert look(job, "--finished", "out") == 0
    os.mkfifo(job.folder / "arguments")
    job.launch(tool(launcher[0]), *launcher[1:], "--protect", "-configfile", "arguments")
    with open(job.folder / "arguments", "w") as arguments:
        assert look(job, "--finished", "out") == PENDING
        arguments.write("-n 1 cp new out\n")
        (job.folder / "new").write_text("fresh")
    assert wait_for(job, "--finished", "out").returncode == 0 and (job.folder / "out").read_text() == "fresh"
    assert job.wait() == 0


def test_a_job_may_await_a_finished_runs_file(job):
    succeed_in(job, ".", "echo whole >out")
    assert job.start(tool("tocsin"), "await", "--finished", "out").wait() == 0


SLURMS_ANSWERS = {"queued": ("echo $id", PENDING), "silent": ("echo Socket timed out >&2; exit 1", PENDING), "cancelled": ("true", 1),
                  "forgotten": ("echo slurm_load_jobs error: Invalid job id specified >&2; exit 1", 1)}


@pytest.mark.parametrize("answer", SLURMS_ANSWERS)
def test_only_the_named_job_releases_a_file_whatever_slurm_says(job, answer):
    succeed_in(job, ".", "echo old >out", ["SLURM_JOB_ID=40", "SLURM_ARRAY_JOB_ID=38", "SLURM_ARRAY_TASK_ID=2"])
    succeed_in(job, ".", "echo next >later", ["SLURM_JOB_ID=39"])
    script, status = SLURMS_ANSWERS[answer]
    looks = {name: look(job, "--job", name, "out", env=with_squeue(job, script)) for name in ["41", "39", "38_1", "40", "38_2", "38"]}
    assert looks == {"41": status, "39": status, "38_1": status, "40": 0, "38_2": 0, "38": 0}


def test_nor_does_another_job_that_is_running(job):
    start(job, "write('out'); gate()", under=["env", "SLURM_JOB_ID=40"])
    queued = with_squeue(job, "echo $id")
    release(job, "--job", "40", "out", env=queued)
    assert look(job, "--job", "41", "out", env=queued) == PENDING


@pytest.mark.parametrize("end", ["finished", "stopped"])
def test_a_run_that_ended_before_the_command_counts_only_if_the_user_says_so(job, end):
    start(job, "write('out'); gate()", flags=FOLDER)
    release(job, "out")
    open_gate(job, 1) if end == "finished" else checkpoint(job, "--stop")
    assert job.wait() == (0 if end == "finished" else 85)
    answer = wait_for(job, "--timeout", "1ms", "out")
    assert answer.returncode == 1 and "give --finished" in answer.stderr
    assert look(job, "--finished", "out") == 0


WRITERS = {
    "made": "write('days/out')",
    "renamed": "write('draft'); rank or os.rename('draft', 'days/out')",
    "in a renamed folder": "rank or os.mkdir('draft'); write('draft/out'); rank or (os.rename('days', 'old'), os.rename('draft', 'days'))",
    "by a child": "rank or os.system('echo whole >days/out')",
    "only read": "rank or open('days/out').close()",
    "only linked": "rank or os.link('days/out', 'backup')",
    "left alone": "pass",
    "by somebody else": "pass",
}


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("outlives_host", [False, True], ids=["at the end", "after a loss"])
def test_only_what_the_run_has_written_is_released(job, writer, outlives_host):
    (job.folder / "days").mkdir()
    (job.folder / "days/out").write_text("last week's")
    is_runs = not writer.startswith(("only", "left", "by somebody"))
    start(job, f"gate(); {WRITERS[writer]}; write('control'); gate(); gate()", nodes=3)
    if writer == "by somebody else":
        (job.folder / "days/out").write_text("a part of it, as from tee")
    go_on(job, 1)
    if outlives_host:
        checkpoint(job)
        kill_nodes(job, 0)
        go_on(job, 2)
        release(job, "control")
        assert look(job, "days/out") == (0 if is_runs else PENDING)
    else:
        waiter = begin_waiting(job, "days/out")
        for gate in 2, 3:
            open_gate(job, gate)
        assert waiter.wait(HANG_LIMIT) == (0 if is_runs else 1) and job.wait() == 0


def test_the_end_releases_an_inherited_file_and_those_of_the_output_folder(job):
    start(job, "os.write(5, b'row'); gate()", flags=["--output-dir", "logs"], under=["sh", "-c", 'exec "$@" 5>rows', "sh"])
    waiters = [begin_waiting(job, name) for name in ["rows", "logs/node-0.out"]]
    open_gate(job, 1)
    assert [waiter.wait(HANG_LIMIT) for waiter in waiters] == [0, 0] and job.wait() == 0


@needs_release
def test_a_run_of_the_last_release_can_be_awaited(job):
    command = gating.model(job.folder, HELPERS + "write('first'); file = open('second', 'w'); gate()")
    model = job.folder / "model.py"
    model.write_text(model.read_text().replace(str(BUILD / "lib"), str(RELEASE / "0.4.0-rc/lib")))
    launcher = job.launch(RELEASE / "0.4.0-rc/bin/mpiexec", "--protect", "--checkpoint-every", "200ms", "-n", 1, *command)
    job.wait_for_output("^at gate 1")
    waiter = begin_waiting(job, "second")
    assert wait_for(job, "first").returncode == 0
    open_gate(job, 1)
    assert job.wait_for_exit(launcher) == 0 and waiter.wait(HANG_LIMIT) == 0 and look(job, "--finished", "second") == 0


@pytest.mark.skipif(not HAS_ROOT, reason="acting as another user needs root")
@pytest.mark.parametrize("owner, mode", [(NOBODY, 0o755), (-1, 0o777)], ids=["another's", "open to all"])
def test_the_notes_on_a_folder_that_others_can_change_count_for_nothing(job, owner, mode):
    (work := job.folder / "scratch/work").mkdir(parents=True)
    succeed_in(job, work, "echo whole >whole")
    (work / "half").write_text("half")
    for kind, text in ("runs", f"1 {2**62} 7"), ("finished", f"{2**62}"):
        os.setxattr(work.parent, f"user.tocsin.{kind}.{os.geteuid()}", text.encode())
    os.chown(work.parent, owner, -1)
    work.parent.chmod(mode)
    assert look(job, "--finished", "half", folder=work) == look(job, "--job", "7", "half", folder=work) == 1
    os.setxattr(work.parent, f"user.tocsin.failed.{os.geteuid()}", f"{2**62}".encode())
    assert look(job, "--finished", "whole", folder=work) == 0


def test_what_an_abandoned_run_has_written_does_not_count_for_the_one_that_replaces_it(job):
    start(job, "os.path.exists('gates/again') or write('log'); write('control'); gate()", flags=FOLDER)
    checkpoint(job, "--stop")
    assert job.wait() == 85
    shutil.rmtree(job.folder / "saved")
    for name in "events.jsonl", "log":
        (job.folder / name).unlink()
    (job.folder / "gates/again").touch()
    job.launch(*job.launchers[0].command)
    job.wait_for_output("^at gate 1", count=4)
    (job.folder / "log").write_text("a part of it, as from tee")
    release(job, "control")
    for _ in range(4):
        assert look(job, "log") == PENDING
        checkpoint(job)
