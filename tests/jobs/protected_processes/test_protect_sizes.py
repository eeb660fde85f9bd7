"""No table of a checkpoint is too small for a process that the kernel lets run."""

import pytest
from gating import roll_back_at, run_through_checkpoint_and_rollbacks, start
from protecting import needs_images

pytestmark = needs_images

MEMORY = """
libc.mmap.restype = libc.mremap.restype = ctypes.c_long
def call(function, *arguments):
    result = function(*map(ctypes.c_long, arguments))
    assert result != -1, os.strerror(ctypes.get_errno())
    return result
"""


def run_through_rollback(job, scenario, **options):
    start(job, scenario, **options)
    roll_back_at(job, 1)
    assert job.wait() == 0


def test_a_mapping_that_was_split_at_the_checkpoint_can_grow_and_move(job):
    run_through_checkpoint_and_rollbacks(job, MEMORY + """
STEP, READ_WRITE, MAY_MOVE, FIXED = 4 << 20, 3, 1, 2
def reserve(size):
    return call(libc.mmap, 0, size, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
def split_array():
    array = reserve(4 * STEP)
    call(libc.mprotect, array, 2 * STEP, READ_WRITE), ctypes.memset(array, 1, STEP), ctypes.memset(array + STEP, 2, STEP)
    call(libc.mprotect, array, STEP, mmap.PROT_READ)
    return array
def remap_all(arrays):
    for array in arrays:
        call(libc.mprotect, array, 3 * STEP, READ_WRITE)
    target = reserve(4 * STEP)
    call(libc.munmap, arrays[0] + 3 * STEP, STEP)
    moved = [call(libc.mremap, array, 3 * STEP, 4 * STEP, flags, target) for array, flags in zip(arrays, [0, MAY_MOVE, MAY_MOVE | FIXED])]
    assert moved[::2] == [arrays[0], target]
    for array in moved:
        assert ctypes.string_at(array, 4 * STEP) == b"\\1" * STEP + b"\\2" * STEP + bytes(2 * STEP)
def work():
    arrays = [split_array() for _ in range(3)]
    yield
    remap_all(arrays)
for _ in range(3):
    arrays = [split_array() for _ in range(3)]
    worker = Worker(work)
    gate()
    remap_all(arrays), worker.finish()
""")


def test_a_rank_may_map_very_many_files_and_have_much_unread(job):
    (job.folder / "even").write_text("0")
    (job.folder / "odd").write_text("1")
    run_through_rollback(job, MEMORY + """
files = [os.open(name, os.O_RDONLY) for name in ("even", "odd")]
tiles = [call(libc.mmap, 0, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, files[index % 2], 0) for index in range(17000)]
pipes, block = [os.pipe() for _ in range(17)], os.urandom(1 << 20)
for _, writer in pipes:
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, len(block)), os.write(writer, block)
gate()
assert b"".join(ctypes.string_at(tile, 1) for tile in tiles) == b"01" * 8500
assert all(os.read(reader, len(block)) == block for reader, _ in pipes)
""")


@pytest.mark.usefixtures("as_lone_user")
def test_a_pool_may_have_many_files_open_together_and_apart(job):
    (job.folder / "input").write_bytes(bytes(range(99)))
    run_through_rollback(job, """
def open_many():
    return [os.open("input", os.O_RDONLY) for _ in range(200)]
def work():
    own = open_many()
    yield
    assert all(os.read(file, 1) == b"\\0" for file in own)
    for file in shared:
        os.read(file, 1)
shared = open_many()
workers = [Worker(work) for _ in range(12)]
gate()
for worker in workers:
    worker.finish()
assert all(os.read(file, 1)[0] == len(workers) for file in shared)
""", under=["prlimit", "--nofile=1024"])


def test_a_sparse_memfd_keeps_its_holes(job):
    run_through_checkpoint_and_rollbacks(job, """
table = os.memfd_create("table")
os.write(table, b"first"), os.pwrite(table, b"middle", 32 << 20), os.ftruncate(table, 64 << 20)
for _ in range(3):
    gate()
    assert (os.pread(table, 6, 0), os.pread(table, 6, 32 << 20), os.lseek(table, 0, os.SEEK_CUR)) == (b"first\\0", b"middle", 5)
    assert os.fstat(table).st_size == 64 << 20 and os.fstat(table).st_blocks * 512 <= 4 << 20
""")


def test_a_job_may_inherit_hundreds_of_files(job):
    for number in range(10, 410):
        (job.folder / f"input.{number}").write_text("ab")
    run_through_rollback(job, """
assert os.read(409, 1) == b"a"
gate()
assert os.read(409, 1) == b"b"
""", under=["bash", "-c", 'for number in {10..409}; do eval "exec $number<input.$number"; done; exec "$@"', "bash"])


@pytest.mark.usefixtures("as_lone_user")
def test_a_family_may_view_more_removed_files_than_it_may_have_open(job):
    run_through_rollback(job, MEMORY + """
def view(number):
    with tempfile.TemporaryFile(dir=".") as file:
        file.write(b"%d" % number), file.flush()
        return call(libc.mmap, 0, 9, mmap.PROT_READ, mmap.MAP_PRIVATE, file.fileno(), 0)
views = [view(number) for number in range(300)]
def check():
    yield
    for number, address in enumerate(views):
        call(libc.madvise, address, 9, mmap.MADV_DONTNEED)
        assert int(ctypes.string_at(address)) == number
worker = Worker(check)
gate()
list(check()), worker.finish()
""", wrapper=["prlimit", "--nofile=256"])
