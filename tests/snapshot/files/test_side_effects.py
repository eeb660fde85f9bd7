"""A rollback also takes back what the kernel has done to a file along with the job's writes."""

import os

import pytest
from nodes import JOURNAL, tree


@pytest.mark.parametrize("change", ["mmap.mmap(file, 0)[9 << 20] = 1", "os.ftruncate(file, 0); os.pwrite(file, b'new', 9 << 20)",
                                    "os.unlink('grid')"], ids=["mapped", "truncated", "removed while open"])
def test_a_sparse_file_keeps_its_holes(new_cluster, folder, change):
    (folder / "grid").write_text("old")
    os.truncate(folder / "grid", 32 << 20)
    before = tree(folder, times=True)
    cluster = new_cluster()
    assert cluster[0].worker()(f"file = os.open('grid', os.O_RDWR); {change}") is None
    assert sum(log.stat().st_size for log in folder.glob(f"{JOURNAL}/0/log.*")) < 2 << 20
    cluster.roll_back(0)
    assert (folder / "grid").stat().st_blocks * 512 < 2 << 20 and tree(folder, times=True) == before


@pytest.mark.parametrize("mode, restored", [(0o6755, 0o6755), (0o6775, 0o775)], ids=["private", "writable by others"])
def test_the_set_id_bits_that_a_write_has_cleared_come_back(new_cluster, folder, mode, restored):
    tool = folder / "tool"
    tool.write_text("old")
    tool.chmod(mode)
    cluster = new_cluster(enter=["setpriv", "--bounding-set", "-fsetid"] if os.geteuid() == 0 else [])
    cluster[0].shell("echo more >>tool")
    assert tool.stat().st_mode & 0o6000 == 0
    cluster.roll_back(0)
    assert tool.stat().st_mode & 0o7777 == restored


@pytest.mark.parametrize("making", ["touch", "mkdir", "mkfifo"])
@pytest.mark.parametrize("time", ["@1000", "@-1000.25"])
def test_any_time_of_any_entry_comes_back(new_cluster, folder, making, time):
    cluster = new_cluster()
    cluster[0].shell(f"{making} entry; touch -c -d {time} entry")
    cluster.cut(1)
    before = tree(folder, times=True)
    cluster[0].shell("touch -c entry")
    cluster.roll_back(1)
    assert tree(folder, times=True) == before


def test_a_file_gets_no_time_from_a_folder_that_had_taken_its_name(new_cluster, folder):
    cluster = new_cluster(2)
    cluster.shares = True
    cluster[0].shell("mkdir new; touch -d @1000 out new/lock new")
    cluster.cut(1)
    before = tree(folder, times=True)
    cluster[0].shell("mv out old; mv new out; exec 9<out/lock; flock -s 9")
    cluster[1].shell("touch out/part")
    cluster.roll_back(1)
    assert tree(folder, times=True) == before
