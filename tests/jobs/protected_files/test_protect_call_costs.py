"""What calls by path cost under --protect, by counts that do not depend on the machine's speed."""

import subprocess

import pytest
from gating import open_gate, roll_back_at, start
from protecting import needs_images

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
