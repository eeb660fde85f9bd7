"""A node falls silent just before one of its undo's system calls, which lands after the job has gone on."""

import itertools
import os

import pytest
from nodes import Cluster, Refused, preloading, tree, wait_until

# Holds the tracer before its Nth call that changes a name or an attribute, where N is the size of the file ../armed.
WAITS_IN_NTH_CALL = """
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void gate(void) {
  static int count;
  struct stat armed;
  if (stat("../armed", &armed) == 0 && ++count == armed.st_size && unlink("../armed") == 0)
    while (access("../open", F_OK) != 0) usleep(1000);
}
int mkdir(const char* path, mode_t mode) { return gate(), syscall(SYS_mkdir, path, mode); }
int rmdir(const char* path) { return gate(), syscall(SYS_rmdir, path); }
int chmod(const char* path, mode_t mode) { return gate(), syscall(SYS_chmod, path, mode); }
int symlink(const char* text, const char* path) { return gate(), syscall(SYS_symlink, text, path); }
int rename(const char* from, const char* to) { return gate(), syscall(SYS_rename, from, to); }
int removexattr(const char* path, const char* name) { return gate(), syscall(SYS_removexattr, path, name); }
int lremovexattr(const char* path, const char* name) { return gate(), syscall(SYS_lremovexattr, path, name); }
"""


def state(folder):
    return {name: (found, os.listxattr(folder / name, follow_symlinks=False)) for name, found in tree(folder).items()}


@pytest.mark.parametrize("work", [
    "os.chmod('data', 0o600)", "os.chmod('full', 0o700)", "os.setxattr('data', 'user.step', b'1')", "os.rename('full', 'moved')",
    "os.rmdir('empty')", "os.mkdir('scratch'); os.rmdir('scratch'); os.mkdir('kept')", "os.symlink('data', 'link'); os.unlink('link')"])
def test_it_ends_no_job_and_does_no_harm(new_node, tmp_path, work):
    waits = preloading(WAITS_IN_NTH_CALL, tmp_path / "waits.so")
    for count in itertools.count(1):
        top = tmp_path / str(count)
        folder = top / "work"
        for name in "empty", "full/inner":
            (folder / name).mkdir(parents=True)
        for name in "data", "full/part":
            (folder / name).write_text("old")
        before = state(folder)
        undoer = new_node(folder, 1, enter=waits)
        cluster = Cluster([new_node(folder, 0), undoer])
        cluster[0].worker()(work)
        after = state(folder)
        cluster.quiesce(0)
        (top / "armed").write_bytes(bytes(count))
        undoer.send("undo", **cluster.undo_request(0))
        wait_until(lambda: undoer.has_answer() or not (top / "armed").exists())
        if undoer.has_answer():
            assert count > 3 and undoer.receive() and state(folder) == before
            return
        try:
            cluster.evict(undoer, may_wake=True)
            cluster.roll_back(0)
            assert state(folder) == before, f"call {count}"
            cluster[0].worker()(work)
        finally:
            (top / "open").touch()
        try:
            undoer.receive()
        except Refused:
            pass
        assert state(folder) == after, f"call {count}"
        cluster[0].shell("touch later; rm later")  # The locks on names still work.
        cluster.cut(1)
        cluster.roll_back(1)
        assert state(folder) == after, f"call {count}"
        for node in undoer, cluster[0]:
            node.close()


WAITS_BEFORE_OLD_BYTES = """
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  if (size == 9 && memcmp(bytes, "old bytes", size) == 0 && unlink("../armed") == 0)
    while (access("../open", F_OK) != 0) usleep(1000);
  return syscall(SYS_pwrite64, file, bytes, size, offset);
}
"""


@pytest.mark.parametrize("then", ["true", ": > made", "mv data moved", "mkdir one two"])
def test_old_bytes_that_it_writes_late_miss_the_jobs_file(new_node, folder, tmp_path, then):
    (folder / "data").write_text("old bytes")
    undoer = new_node(folder, 1, enter=preloading(WAITS_BEFORE_OLD_BYTES, tmp_path / "waits.so"))
    cluster = Cluster([new_node(folder, 0), undoer])
    cluster[0].shell(f"echo first try 1<> data; {then}")
    cluster.quiesce(0)
    (tmp_path / "armed").touch()
    with next(folder.glob("moved"), folder / "data").open("a"):  # So that the undoer gets no lease, as on a file server.
        undoer.send("undo", **cluster.undo_request(0))
        wait_until(lambda: not (tmp_path / "armed").exists())
    try:
        cluster.evict(undoer, may_wake=True)
        cluster.roll_back(0)
        assert (folder / "data").read_text() == "old bytes"
        cluster[0].shell("echo the result 1<> data")
    finally:
        (tmp_path / "open").touch()
    with pytest.raises(Refused):
        undoer.receive()
    assert (folder / "data").read_text() == "the result\n"


def test_one_that_dies_in_the_midst_of_an_exchange_is_not_somebody_else(new_node, tmp_path):
    waits = preloading(WAITS_IN_NTH_CALL, tmp_path / "waits.so")
    for count in itertools.count(1):
        folder = tmp_path / str(count)
        (folder / "full").mkdir(parents=True)
        (folder / "link").symlink_to("full")
        before = tree(folder)
        undoer = new_node(folder, 1, enter=waits)
        cluster = Cluster([new_node(folder, 0), undoer])
        assert cluster[0].worker()("open('full/part', 'w').close(); result = libc.renameat2(-100, b'full', -100, b'link', 2)") == 0
        cluster.quiesce(0)
        (tmp_path / "armed").write_bytes(bytes(count))
        undoer.send("undo", **cluster.undo_request(0))
        wait_until(lambda: undoer.has_answer() or not (tmp_path / "armed").exists())
        if undoer.has_answer():
            return
        undoer.kill()
        cluster.evict(undoer, may_wake=False)
        cluster.roll_back(0)
        assert tree(folder) == before, f"call {count}"
        cluster[0].close()
