"""An undo costs what a file holds, whatever its size, and still finds somebody else's bytes in its holes."""

import os
import random

import pytest
from nodes import JOURNAL, Cluster, Refused, preloading

# Makes ../read as long as all that the tracer has read or copied.
COUNTS_BYTES = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
static ssize_t counted(ssize_t count) {
  static off_t total;
  if (count > 0) syscall(SYS_truncate, "../read", total += count);
  return count;
}
ssize_t pread(int file, void* bytes, size_t size, off_t offset) { return counted(syscall(SYS_pread64, file, bytes, size, offset)); }
ssize_t copy_file_range(int from, off64_t* at, int to, off64_t* place, size_t size, unsigned flags) {
  return counted(syscall(SYS_copy_file_range, from, at, to, place, size, flags));
}
"""
# As NFS 3 does.
HIDES_HOLES = """
off_t lseek(int file, off_t offset, int whence) { return whence == SEEK_DATA ? offset : syscall(SYS_lseek, file, offset, whence); }
"""
SIZINGS = {"by its writes": "pass", "by ftruncate": "os.ftruncate(out, {})", "by posix_fallocate": "os.posix_fallocate(out, 0, {})"}


def write_parts(node, size, sizing):
    assert node.worker()(f"out = os.open('restart', os.O_WRONLY | os.O_CREAT); {SIZINGS[sizing].format(size)}\n"
                         f"for part in range(1, 5): os.pwrite(out, b'job' * 2000, part * {size // 4} - 6001)\n"
                         "os.close(out)") is None


def counting_cluster(new_node, folder, source=COUNTS_BYTES):
    (folder.parent / "read").touch()
    return Cluster([new_node(folder, 0, enter=preloading(source, folder.parent / "counts.so")), new_node(folder, 1)])


@pytest.mark.parametrize("sizing", SIZINGS)
@pytest.mark.parametrize("history", ["new", "begun", "lost writer", "held", "result"])
def test_holes_are_neither_read_nor_copied(new_node, folder, sizing, history):
    size = 128 << 20 if sizing == "by posix_fallocate" else 4 << 30
    if history == "lost writer":
        with open(folder / "restart", "wb") as begun:
            begun.write(b"old"), begun.truncate(size // 2)
    elif history == "begun":
        (folder / "restart").write_bytes(b"old")
    cluster = counting_cluster(new_node, folder)
    write_parts(cluster[1], size, sizing)
    if history == "lost writer":
        cluster.lose_in_a_write(cluster[1], folder)
    elif history in ("held", "result"):
        (folder / JOURNAL / "kept").mkdir()
        (folder / JOURNAL / "kept" / (".hold" if history == "held" else ".missed")).symlink_to("/")
    cluster.roll_back(0)
    if history == "lost writer":
        with open(folder / "restart", "rb") as restored:
            assert restored.read(4) == b"old\0" and restored.seek(0, os.SEEK_END) == size // 2
        assert ((folder / "restart").stat().st_blocks < 4096) == (sizing != "by posix_fallocate")  # Reserved space stays so.
    elif history == "begun":
        assert (folder / "restart").read_bytes() == b"old"
    else:
        assert not (folder / "restart").exists()
    write_parts(cluster[0], size, sizing)
    cluster.all("list_kept", is_final=True)
    assert [node.kept for node in cluster.nodes if node.kept] == []
    # The kernel reads ahead into reserved space, which then counts as data.
    assert (folder.parent / "read").stat().st_size < (size // 2 if sizing == "by posix_fallocate" else 8 << 20)


@pytest.mark.parametrize("sizing", SIZINGS)
@pytest.mark.parametrize("source", [COUNTS_BYTES, COUNTS_BYTES + HIDES_HOLES], ids=["holes reported", "holes hidden"])
def test_somebody_elses_bytes_in_a_hole_are_kept(new_node, folder, sizing, source):
    size = 16 << 20
    cluster = counting_cluster(new_node, folder, source)
    write_parts(cluster[0], size, sizing)
    # With a mapping, nobody can tell whose the bytes are.
    assert cluster[0].worker()("mmap.mmap(os.open('restart', os.O_RDWR), 4096).close()") is None
    offsets = random.Random(sizing).sample(range(0, size // 4 - 10_000, 4099), 5) + [size // 2, size + 300_000]
    with open(folder / "restart", "r+b") as theirs:
        for offset in offsets:
            os.pwrite(theirs.fileno(), b"theirs", offset)
    cluster.roll_back(0)
    assert b"job" not in cluster.end_run()[folder / "restart"]
    entries = [path.read_bytes() for path in folder.glob("tocsin-kept-*/restart.*")]
    assert all(b"theirs" in [entry[offset:offset + 6] for entry in entries] for offset in offsets)


def test_a_hole_that_somebody_else_has_punched_over_the_jobs_bytes_is_noticed(new_cluster, folder):
    (folder / "restart").write_bytes(b"old." * (1 << 18))
    cluster = new_cluster()
    assert cluster[0].worker()("os.pwrite(os.open('restart', os.O_WRONLY), b'job.' * (1 << 18), 0)") is None
    assert os.system(f"fallocate --punch-hole --offset 256KiB --length 512KiB {folder}/restart") == 0
    with pytest.raises(Refused, match="bytes that the job has not given it"):
        cluster.roll_back(0)


# Known issue (stalls): Where a file system reports no holes, as NFS 3 does, a rollback reads all the zeros of a sparse output.
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_nor_should_holes_be_read_that_the_file_system_hides(new_node, folder):
    cluster = counting_cluster(new_node, folder, COUNTS_BYTES + HIDES_HOLES)
    write_parts(cluster[0], 64 << 20, "by ftruncate")
    cluster.roll_back(0)
    assert (folder.parent / "read").stat().st_size < 8 << 20
