"""A node copies old bytes in proportion to what it overwrites."""

import os

from nodes import JOURNAL


def test_a_node_that_writes_one_column_of_a_file_does_not_copy_the_others(new_cluster, folder):
    old = os.urandom(8 << 20)
    (folder / "restart").write_bytes(old)
    cluster = new_cluster()
    cluster[0].shell("for row in $(seq 0 31); do"
                     " dd if=/dev/zero of=restart bs=8K count=1 seek=$((32 * row)) conv=notrunc status=none; done")
    assert sum(path.lstat().st_size for path in (folder / JOURNAL).rglob("*")) < 1 << 20
    cluster.roll_back(0)
    assert (folder / "restart").read_bytes() == old
