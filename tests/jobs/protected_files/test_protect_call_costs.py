"""What calls by path cost under --protect, by counts that do not depend on the machine's speed."""

import subprocess
import sys

import pytest
from gating import ON_DEMAND, open_gate, roll_back_at, start
from harness import processes
from protecting import needs_images, tocsin

pytestmark = needs_images

# A thread gives up its core each time that it stops for the tracer, so getrusage counts the stops. The disk may add a few.
COUNTING = """
import resource
def stops(call, count=300):
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    for number in range(count): call(number)
    return (resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before) / count
"""


def test_an_open_stops_no_more_often_after_a_rollback(job):
    start(job, COUNTING + """
gate()
count = stops(lambda _: os.close(os.open("model.py", os.O_RDONLY)))
assert count < 1.5, count
assert open(f"/proc/self/task/{libc.gettid()}/comm").read() == open("/proc/self/comm").read()
""")
    roll_back_at(job, 1)
    assert job.wait() == 0


@pytest.mark.parametrize("count", [50, 400])
def test_a_new_plugin_costs_no_look_at_the_older_ones(job, count):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", job.folder / "plugin.so"], input=b"int number;", check=True)
    for number in range(count + 20):
        (job.folder / f"{number}.so").write_bytes((job.folder / "plugin.so").read_bytes())
    start(job, f"""
def bytes_read_to_load(numbers):
    def bytes_read(): return int(open("/proc/self/io").read().split()[1])
    before = bytes_read()
    for number in numbers:
        ctypes.CDLL(f"./{{number}}.so"), libc.dlclose(ctypes.c_void_p(ctypes.CDLL("libm.so.6")._handle)), mpi.MPI_Barrier(WORLD)
    return (bytes_read() - before) / len(numbers)
bytes_read_to_load(range({count}))
size = bytes_read_to_load(range({count}, {count} + 20))
assert size < 64 << 10, size
gate()
""")
    open_gate(job, 1)
    assert job.wait() == 0


@pytest.mark.parametrize("flags", [[], ["--checkpoint-dir", "saved"]], ids=["memory", "folder"])
def test_calls_that_fail_seldom_stop(job, flags):
    start(job, COUNTING + """
os.mkdir("out")
for _ in range(2):
    counts = [stops(lambda number: fails(call, f"out/{number}") or 1 / 0) for call in (os.stat, os.lstat)]
    counts += stops(lambda number: os.access(f"out/{number}", os.R_OK) and 1 / 0), stops(lambda _: fails(os.mkdir, "out") or 1 / 0)
    assert max(counts) < 0.2, counts
    gate()
""", flags=flags)
    roll_back_at(job, 1)
    open_gate(job, 2)
    assert job.wait() == 0


# Each call is made by the C library, and as a raw system call, which always reaches the tracer and the kernel.
RESULTS = """
import random
os.mkdir("top"), os.chdir("top")
paths = [os.path.join(start, *parts) + end for start in ("", os.getcwd()) for end in ("", "/", "/.") for size in (1, 2)
         for parts in itertools.product(("folder", "file", "link", "dangling", "closed", "new", ".", "x" * 240, "x" * 300), repeat=size)]
os.mkdir("folder"), os.mkdir("closed", 0), open("file", "w").close()
os.symlink("folder", "link"), os.symlink("nowhere", "dangling")
paths = [path.encode() for path in paths] + [b"", b"/", b"/proc/0", None]
status = ctypes.create_string_buffer(256)
def outcome(call, path, *rest):
    ctypes.set_errno(0)
    result = call(path, *rest), ctypes.get_errno()
    if rest == (0o700,) and result[0] == 0: os.rmdir(path)
    return result
dice = random.Random(1)
for _ in range(2):
    for path in dice.sample(paths, len(paths)):
        for name, number, last in ("stat", 4, status), ("lstat", 6, status), ("access", 21, 4), ("access", 21, 64), ("mkdir", 83, 0o700):
            expected = outcome(lambda *words: libc.syscall(number, *words), path, last)
            assert outcome(getattr(libc, name), path, last) == expected, (name, path, expected)
    os.chdir(".."), gate(), os.chdir("top")
os.chmod("closed", 0o700)
"""


@pytest.mark.parametrize("flags", [[], ["--checkpoint-dir", "saved"]], ids=["memory", "folder"])
def test_each_gives_the_result_of_the_system_call(job, flags):
    start(job, RESULTS, flags=flags)
    roll_back_at(job, 1)
    open_gate(job, 2)
    assert job.wait() == 0


@pytest.mark.parametrize("added", [1, 70, 149])
def test_a_resume_knows_of_each_file_that_was_missed_without_a_stop(job, added):
    """No stop comes between the last miss and the checkpoint."""
    (job.folder / "options").mkdir()
    flags = ["--checkpoint-dir", "saved"]
    start(job, """
for number in range(150):
    os.path.exists(f"options/{number}")
    if number == 140: print("at gate 1", flush=True)
time.sleep(1000)
""", flags=flags)
    job.wait_for_output("^at gate 1")
    job.wait_until(lambda: "nanosleep" in processes.read(job.rank_pid(0), "wchan"), "the rank to sleep")
    (job.folder / f"options/{added}").write_text("a new input")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    job.wait()
    job.start(sys.executable, "-B", "model.py", ranks=1, flags=[*ON_DEMAND, *flags])
    job.wait()
    assert f"options/{added}, which the run had looked for and gone on without" in job.stderr
