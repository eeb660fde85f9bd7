"""What a process knew at the checkpoint of its files, and of its peers' signals, still holds after a rollback."""

import os
import signal
import subprocess
import sys
import tempfile
import time

import pytest
from harness import BUILD, processes, tool
from harness.power import PoweredDisk
from protecting import kill_rank, needs_images, pid_of, tocsin

pytestmark = needs_images

PRELUDE = f"""import ctypes, os, shutil, signal, time
mpi = ctypes.CDLL("{BUILD}/lib/libmpi.so.12", ctypes.RTLD_GLOBAL)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
mpi.MPI_Init(None, None)
rank, world = int(os.environ["TOCSIN_RANK"]), 0x44000000
def gate(name):
    mpi.MPI_Barrier(world)
    if rank == 0: print("at", name, flush=True)
    while not os.path.exists(name): time.sleep(0.01)
"""
ON_DISK = ["--checkpoint-dir", "saved"]


def start(job, script, ranks=1, flags=()):
    job.start(sys.executable, "-c", f"{PRELUDE}{script}\nmpi.MPI_Finalize()", ranks=ranks, flags=["--protect", "--checkpoint-every", "1h", *flags])


def resume(job, new_job, script):
    processes.send(job.pids(), signal.SIGSTOP)
    job.close()
    later = new_job()
    later.folder = job.folder
    (job.folder / "events.jsonl").unlink()
    start(later, script, flags=ON_DISK)
    return later


def save_at(job, gate):
    job.wait_for_output(f"^at {gate}")
    assert tocsin(job, "checkpoint").returncode == 0


def open_gate(job, gate):
    (job.folder / gate).touch()


def test_a_folder_that_an_undo_makes_anew_keeps_its_inode_number(job):
    """Other folders take the numbers as they are freed."""
    start(job, """os.makedirs("tree/branch")
known = [os.lstat(path) for path in ("tree", "tree/branch")]
gate("a")
assert all(map(os.path.samestat, known, map(os.lstat, ("tree", "tree/branch"))))
os.rename("tree", "old")
shutil.rmtree("old")
gate("b")""")
    save_at(job, "a")
    open_gate(job, "a")
    for round in 1, 2:
        job.wait_for_output("^at b", count=round)
        for index in range(8):
            (job.folder / f"other.{round}.{index}").mkdir()
        if round == 2:
            (job.folder / "a").unlink()
        kill_rank(job, 0)
    assert tocsin(job, "checkpoint").returncode == 0
    kill_rank(job, 0)
    open_gate(job, "a")
    open_gate(job, "b")
    assert job.wait() == 0


def test_all_folders_of_a_large_tree_keep_their_inode_numbers(job):
    """Handles keep the old numbers taken. The second rollback finds the new ones in the image alone."""
    for index in range(4300):
        (job.folder / f"tree/{index}").mkdir(parents=True)
    last = [os.open(job.folder / f"tree/{index}", os.O_PATH) for index in range(4100, 4300)]
    start(job, """def numbers(): return [os.stat(f"tree/{index}").st_ino for index in range(4300)]
known = numbers()
gate("a")
if not os.path.exists("keep"):
    for index in range(4300): os.rmdir(f"tree/{index}")
gate("b")
gate("c")
assert numbers() == known""")
    save_at(job, "a")
    open_gate(job, "a")
    job.wait_for_output("^at b")
    open_gate(job, "keep")
    kill_rank(job, 0)
    open_gate(job, "b")
    save_at(job, "c")
    kill_rank(job, 0)
    open_gate(job, "c")
    assert job.wait() == 0
    for handle in last:
        os.close(handle)


def test_a_folder_that_has_been_given_such_a_number_keeps_the_one_that_it_goes_by(job, tmp_path):
    """On a disk of its own, a new folder soon gets the number that `old` had before the first undo."""
    with PoweredDisk(tmp_path / "disk") as disk:
        tree = disk.view / "tree"
        (tree / "old").mkdir(parents=True)
        first = (tree / "old").stat().st_ino
        job.plan(sys.executable, "-c", f"""{PRELUDE}
tree = "{disk.folder}/tree"
def numbers(): return {{name: os.stat(f"{{tree}}/{{name}}").st_ino for name in os.listdir(tree) if name != "old"}}
def remove_old():
    if os.path.exists("keep"): return
    os.rmdir(f"{{tree}}/old")
    print("removed", flush=True)
    signal.pause()
gate("a")
remove_old()
known = numbers()
gate("b")
remove_old()
assert numbers() == known
mpi.MPI_Finalize()""", ranks=1, nodes=1, flags=["--protect", "--checkpoint-every", "1h"])
        job.start_node(0, prefix=disk.enter(job.folder))

        def lose_old(gate, count):
            save_at(job, gate)
            held = os.open(tree / "old", os.O_RDONLY)  # So the undo gets another number.
            (job.folder / "keep").unlink(missing_ok=True)
            open_gate(job, gate)
            job.wait_for_output("^removed", count=count)
            (job.folder / gate).unlink()
            open_gate(job, "keep")
            kill_rank(job, 0)
            return held

        held = lose_old("a", 1)
        job.freeze_nodes(0)  # Or a file of the tracer's could take the number.
        os.close(held)
        for index in range(40):
            (tree / str(index)).mkdir()
        job.thaw_nodes(0)
        assert first in {path.stat().st_ino for path in tree.iterdir()}
        open_gate(job, "a")
        os.close(lose_old("b", 2))
        open_gate(job, "b")
        assert job.wait() == 0


def test_a_new_file_is_not_taken_for_a_plugin_that_was_removed(job):
    """It shows on a file system that soon uses an inode again, as ext4 does."""
    subprocess.run([tool("mpicc"), "-shared", "-fPIC", "-x", "c", "-", "-o", job.folder / "model.so"], input=b"int value;", check=True)
    start(job, """def load(index):
    plugin = ctypes.CDLL(shutil.copy("model.so", f"./plugin{index}.so"))
    value = ctypes.c_int.in_dll(plugin, "value")
    assert value.value == 0
    value.value = 1
for index in range(30): load(index)
for index in range(30): os.unlink(f"plugin{index}.so")
gate("a")
for index in range(30, 130): load(index)""")
    for _ in range(2):
        save_at(job, "a")
        save_at(job, "a")  # The undo log lets go of the files.
        kill_rank(job, 0)
    open_gate(job, "a")
    assert job.wait() == 0


def test_a_reader_still_sees_the_stores_to_a_mapped_file_that_has_another_name_now(job):
    (job.folder / "table.new").write_bytes(bytes(4096))
    start(job, """libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.POINTER(ctypes.c_int)
file = os.open("table.new", os.O_RDONLY if rank else os.O_RDWR)
table = libc.mmap(None, 4096, 1 if rank else 3, 1, file, 0)
os.close(file)
mpi.MPI_Barrier(world)
if rank == 0: os.link("table.new", "table"), os.unlink("table.new")
gate("a")
if rank == 0: table[0] = 2
mpi.MPI_Barrier(world)
assert table[0] == 2""", ranks=2)
    save_at(job, "a")
    kill_rank(job, 0)
    open_gate(job, "a")
    assert job.wait() == 0


@pytest.mark.parametrize("rollbacks", [1, 2])
def test_a_signal_from_another_rank_goes_on_waiting(job, rollbacks):
    start(job, """pids = (ctypes.c_int * 2)()
mpi.MPI_Allgather(ctypes.byref(ctypes.c_int(os.getpid())), 4, 0x4c00010d, pids, 4, 0x4c00010d, world)
if rank == 0: os.kill(pids[1], signal.SIGHUP)
gate("a")
if rank == 1: assert signal.sigtimedwait([signal.SIGHUP], 0).si_pid == pids[0]
gate("b")""", ranks=2)
    for _ in range(rollbacks):
        save_at(job, "a")
        kill_rank(job, 0)
    open_gate(job, "a")
    save_at(job, "b")
    open_gate(job, "b")
    assert job.wait() == 0


@pytest.mark.parametrize("saves_again", [False, True])
def test_files_keep_their_times_through_rollbacks(job, saves_again):
    """Programs go on from their newest file or folder, by either time."""
    start(job, """paths = ["removed", "renamed", "rewritten", "private", "tree/leaf", "grown/old", "tree", "grown", "link"]
for folder in "tree", "grown": os.mkdir(folder)
for path in paths[:6]: open(path, "w").close()
os.symlink("removed", "link")
times = lambda: [(status.st_mtime_ns, status.st_ctime_ns) for status in map(os.lstat, paths)]
known = times()
time.sleep(0.02)
gate("a")
assert times() == known
os.remove("removed")
os.remove("link")
os.rename("renamed", "aside")
with open("rewritten", "w") as file: file.write("new")
os.chmod("private", 0o600)
shutil.rmtree("tree")
os.mkdir("grown/new")
assert os.stat("grown").st_ctime_ns > known[-2][1]
gate("b")""")
    save_at(job, "a")
    for round in 1, 2:
        open_gate(job, "a")
        job.wait_for_output("^at b", count=round)
        (job.folder / "a").unlink()
        kill_rank(job, 0)
        if saves_again:
            assert tocsin(job, "checkpoint").returncode == 0
    open_gate(job, "a")
    open_gate(job, "b")
    assert job.wait() == 0


@pytest.mark.parametrize("then", ["nothing", "rollback", "resume"])
@pytest.mark.parametrize("goes_back_to", ["start", "checkpoint"])
def test_a_program_that_starts_after_a_rollback_sees_the_old_ctimes(new_job, goes_back_to, then):
    """The rank is such a program if it goes back to its start, and `stat` always is. A later undo touches only one of the files."""
    job, paths = new_job(), ["removed", "twice"]
    for path in paths:
        (job.folder / path).touch()
    known = [(job.folder / path).stat().st_ctime_ns for path in paths]
    script = f"""import subprocess
def check():
    assert [os.stat(path).st_ctime_ns for path in {paths}] == {known}
    assert [int(line.replace(b".", b"")) for line in subprocess.check_output(["stat", "-c", "%.9Z", *{paths}]).split()] == {known}
gate("a")
check()
if not os.path.exists("b"):
    for path in {paths}: os.remove(path)
    print("removed", flush=True)
    signal.pause()
gate("c")
check()
os.remove("twice")
gate("d")"""
    start(job, script, flags=ON_DISK)
    if goes_back_to == "checkpoint":
        save_at(job, "a")
    open_gate(job, "a")
    job.wait_for_output("^removed")
    open_gate(job, "b")
    kill_rank(job, 0)
    save_at(job, "c")
    assert tocsin(job, "checkpoint").returncode == 0  # The records of the first undo go.
    open_gate(job, "c")
    job.wait_for_output("^at d")
    if then == "rollback":
        kill_rank(job, 0)
    if then == "resume":
        job = resume(job, new_job, script)
    open_gate(job, "d")
    assert job.wait() == 0


@pytest.mark.parametrize("then", ["rollback", "resume"])
def test_a_folder_lists_its_entries_in_one_order_through_rollbacks(new_job, then):
    """Ranks share out a listing. On tmpfs it goes by age. The second checkpoint falls in the midst of one."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as inbox:
        for number in range(2000):
            open(f"{inbox}/file-{number}", "w").close()
        script = f"""inbox = "{inbox}"
order = os.listdir(inbox)
gate("a")
assert os.listdir(inbox) == order
if not os.path.exists("b"):
    for name in order[5::100]: os.remove(f"{{inbox}}/{{name}}")
    print("removed", flush=True)
    signal.pause()
stream = os.scandir(inbox)
first = next(stream).name
gate("c")
assert [first, *(entry.name for entry in stream)] == order == os.listdir(inbox)
for name in order[7::100]: os.remove(f"{{inbox}}/{{name}}")
gate("d")"""
        job = new_job()
        start(job, script, flags=ON_DISK)
        save_at(job, "a")
        open_gate(job, "a")
        job.wait_for_output("^removed")
        open_gate(job, "b")
        kill_rank(job, 0)
        save_at(job, "c")
        open_gate(job, "c")
        job.wait_for_output("^at d")
        if then == "rollback":
            kill_rank(job, 0)
        else:
            job = resume(job, new_job, script)
        open_gate(job, "d")
        assert job.wait() == 0


def test_a_change_just_after_a_rollback_shows_in_times_of_whole_seconds(job, tmp_path):
    """Lustre has such times, and so does ext4 with small inodes."""
    with PoweredDisk(tmp_path / "disk", "-I 128") as disk:
        job.plan(sys.executable, "-c", f"""{PRELUDE}
paths = ["{disk.folder}/written", "{disk.folder}/private"]
for path in paths: open(path, "w").close()
known = max(map(os.path.getctime, paths))
time.sleep(1.1)
gate("a")
with open(paths[0], "w") as file: file.write("new")
os.chmod(paths[1], 0o600)
assert min(map(os.path.getctime, paths)) > known
gate("b")
mpi.MPI_Finalize()""", ranks=1, nodes=1, flags=["--protect", "--checkpoint-every", "1h"])
        job.start_node(0, prefix=disk.enter(job.folder))
        save_at(job, "a")
        open_gate(job, "a")
        job.wait_for_output("^at b")
        time.sleep(1.02 - time.time() % 1)  # The whole rollback is to fit in one second.
        kill_rank(job, 0)
        open_gate(job, "b")
        assert job.wait() == 0


@pytest.mark.parametrize("taken_by", ["sigwait", "signalfd"])
def test_a_signal_from_the_job_does_not_vouch_for_the_schedulers(job, taken_by):
    job.start(sys.executable, "-c", f"""import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
{PRELUDE}
os.kill(os.getpid(), signal.SIGTERM)
if "{taken_by}" == "sigwait": signal.sigwait([signal.SIGTERM])
else: os.read(ctypes.CDLL(None).signalfd(-1, (1 << signal.SIGTERM - 1).to_bytes(128, "little"), 0), 128)
gate("a")
assert signal.sigtimedwait([signal.SIGTERM], 0) is None
mpi.MPI_Finalize()""", ranks=1, flags=["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved"])
    job.wait_for_output("^at a")
    os.kill(pid_of(job, 0), signal.SIGTERM)
    open_gate(job, "a")
    assert job.wait() == 0


def test_calls_that_a_handler_jumps_out_of_cost_no_memory(job):
    """After a rollback, `open` runs on a stack from a pool."""
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", job.folder / "jump.so"], check=True, input=b"""
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <unistd.h>
static sigjmp_buf back;
static void jump(int signal) { siglongjmp(back, 1); }
void time_out(void) {
  signal(SIGALRM, jump);
  if (sigsetjmp(back, 1) == 0) ualarm(2000, 0), open("pipe", O_RDONLY);
}""")
    start(job, """time_out = ctypes.CDLL("./jump.so").time_out
size = lambda: int(open("/proc/self/statm").read().split()[0]) * 4096
os.mkfifo("pipe")
gate("a")
before = size()
for _ in range(400): time_out()
assert size() - before < 4 << 20""")
    save_at(job, "a")
    kill_rank(job, 0)
    open_gate(job, "a")
    assert job.wait() == 0


def test_a_scratch_file_whose_folder_was_removed_stays_on_its_file_system(job):
    start(job, """os.makedirs("scratch/inner")
file = open("scratch/inner/data", "w+")
shutil.rmtree("scratch")
gate("a")
assert os.fstatvfs(file.fileno()).f_fsid == os.statvfs(".").f_fsid""")
    save_at(job, "a")
    kill_rank(job, 0)
    open_gate(job, "a")
    assert job.wait() == 0
