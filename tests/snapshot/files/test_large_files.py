"""A large file that a silent node was writing is replaced without being read."""

import os

import pytest
from nodes import Cluster, preloading

SIZE = 65 << 20
# Makes ../read as long as all that the tracer has read. The kernel's own copy is a clone where the disk allows.
COUNTS_BYTES = """
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  static off_t total;
  const ssize_t count = syscall(SYS_pread64, file, bytes, size, offset);
  if (count > 0) syscall(SYS_truncate, "../read", total += count);
  return count;
}
"""


@pytest.mark.parametrize("late", [None, (SIZE, b"record\n"), (5000, b"theirs")], ids=["nothing", "the node's own write", "somebody else's"])
def test_only_what_was_written_since_the_checkpoint_is_read(new_node, folder, tmp_path, late):
    contents = bytes(range(256)) * (SIZE // 256)
    (folder / "history").write_bytes(contents)
    (tmp_path / "read").touch()
    cluster = Cluster([new_node(folder, 0, enter=preloading(COUNTS_BYTES, tmp_path / "counts.so")), new_node(folder, 1)])
    cluster[1].shell("echo record >> history")
    held = os.open(folder / "history", os.O_PATH)
    cluster.lose_in_a_write(cluster[1], folder)
    cluster.roll_back(0)
    assert (tmp_path / "read").stat().st_size < 1 << 20 and (folder / "history").read_bytes() == contents
    if late:
        with open(f"/proc/self/fd/{held}", "r+b") as original:
            times = os.fstat(held)
            os.pwrite(original.fileno(), late[1], late[0])
            os.utime(original.fileno(), ns=(times.st_atime_ns, times.st_mtime_ns))
    os.close(held)
    kept = cluster.end_run()
    assert [text[5000:5006] for text in kept.values()] == [b"theirs"] * (late == (5000, b"theirs"))


def test_space_that_was_reserved_beyond_the_end_stays_so(new_cluster, folder):
    cluster = new_cluster()
    cluster[0].shell("printf old >out; fallocate --keep-size --length 4MiB out")
    cluster.cut(1)
    cluster[0].shell("printf new >>out")
    cluster.roll_back(1)
    assert (folder / "out").read_text() == "old" and (folder / "out").stat().st_blocks * 512 >= 4 << 20


def test_a_hole_before_reserved_space_is_not_filled(new_cluster, folder):
    cluster = new_cluster()
    cluster[0].shell("printf old >out")
    cluster.cut(1)
    cluster[0].shell("fallocate --keep-size --offset 64MiB --length 1MiB out; printf new >>out")
    cluster.roll_back(1)
    assert (folder / "out").read_text() == "old" and (folder / "out").stat().st_blocks * 512 < 2 << 20
