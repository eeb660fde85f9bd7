"""The tracer's work grows in proportion to the files that are mapped, and it lets go of those that no longer are."""

import os

import pytest
from nodes import Cluster, preloading

# Python's own `mmap` would keep a descriptor.
MAP = """libc.mmap.restype = ctypes.c_void_p
def map_file(name):
    file = os.open(name, os.O_RDWR | os.O_CREAT)
    if os.fstat(file).st_size == 0: os.ftruncate(file, 4)
    address = libc.mmap(None, 4, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, ctypes.c_long(0))
    os.close(file)
    return ctypes.c_void_p(address)"""

COUNTS_LOOKS = """#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t readlink(const char* path, char* text, size_t size) {
  const int counter = open("../looks", O_WRONLY | O_APPEND);
  if (counter >= 0) (void)!write(counter, "", 1), close(counter);
  return syscall(SYS_readlink, path, text, size);
}"""


def test_only_files_that_are_still_mapped_keep_their_descriptors(new_cluster, folder):
    (folder / "old").write_text("zero")
    cluster = new_cluster()
    worker = cluster[0].worker()
    worker(f"{MAP}\nlasting = map_file('lasting'); libc.munmap(map_file('old'), 4)")
    worker("for index in range(2000): view = map_file(f'tile{index}'); ctypes.memmove(view, b'tile', 4); libc.munmap(view, 4)")
    assert len(os.listdir(f"/proc/{cluster[0].tracer}/fd")) < 600
    worker("ctypes.memmove(lasting, b'1111', 4); ctypes.memmove(map_file('old'), b'1111', 4)")
    cluster.cut(1)
    worker("ctypes.memmove(lasting, b'2222', 4)")
    cluster.roll_back(1)
    assert [(folder / name).read_text() for name in ("lasting", "old", "tile0")] == ["1111", "1111", "tile"]
    cluster.roll_back(0)
    assert [path.read_text() for path in folder.glob("[!.]*")] == ["zero"]


@pytest.mark.parametrize("is_edited", [True, False], ids=["edited", "undisturbed"])
def test_an_edit_between_two_mappings_is_kept(new_cluster, folder, is_edited):
    cluster = new_cluster()
    worker = cluster[0].worker()
    worker(f"{MAP}\nfor index in range(600): libc.munmap(map_file(f'tile{{index}}'), 4)")
    if is_edited:
        with open(folder / "tile3", "r+") as file:
            file.write("edit")
    worker("ctypes.memset(map_file('tile3'), 0, 4)")
    cluster.roll_back(0)
    assert cluster.end_run() == ({folder / "tile3": b"edit"} if is_edited else {})


def test_another_nodes_stores_are_no_edit(new_cluster):
    cluster = new_cluster(2)
    workers = [node.worker() for node in cluster.nodes]
    for worker in workers:
        worker(MAP)
    for turn, value in enumerate([1, 2, 0]):  # An undo loses nothing with zeros.
        workers[turn % 2](f"for index in range(600): view = map_file(f'tile{{index}}'); ctypes.memset(view, {value}, 4); libc.munmap(view, 4)")
    cluster.roll_back(0)
    assert cluster.end_run() == {}


def test_lasting_mappings_leave_descriptors_for_other_files(new_node, folder):
    node = new_node(folder, 0, enter=["prlimit", "--nofile=1024"])
    worker = node.worker()
    worker(f"{MAP}\nfor index in range(940): map_file(f'tile{{index}}')")
    worker("for index in range(1000): os.close(os.open(f'result{index}', os.O_WRONLY | os.O_CREAT))")
    assert not node.refusals and len(list(folder.glob("result*"))) == 1000


def test_a_cut_looks_at_each_mapped_file_a_few_times(new_node, folder, tmp_path):
    cluster = Cluster([new_node(folder, 0, enter=["prlimit", "--nofile=8192", *preloading(COUNTS_LOOKS, tmp_path / "counts.so")])])
    worker = cluster[0].worker()
    worker(MAP)
    looks = []
    for version in (1, 2):
        worker(f"for index in range(600): map_file(f'array{version}.{{index}}')")
        (tmp_path / "looks").touch()
        cluster.cut(version)
        looks.append((tmp_path / "looks").stat().st_size)
        (tmp_path / "looks").unlink()
    assert 600 <= looks[0] and looks[1] < 3 * looks[0] and looks[1] < 30 * 1200
