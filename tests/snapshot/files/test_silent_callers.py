"""A node falls silent in one of the program's calls, which may land after the job has gone on."""

import contextlib
import itertools

import pytest
from harness import processes
from harness.shared_folder import Mount
from nodes import Cluster, Node, Refused, preloading, tree, wait_until

# Holds the tracer before its Nth step, where N is the size of the file ../armed. To let a call by path run is a step too.
WAITS_IN_NTH_STEP = """
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <unistd.h>
#include <linux/ptrace.h>
static void gate(void) {
  static int count;
  struct stat armed;
  if (stat("../armed", &armed) == 0 && ++count == armed.st_size && unlink("../armed") == 0)
    while (access("../open", F_OK) != 0) usleep(1000);
}
int mknod(const char* path, mode_t mode, dev_t device) { return gate(), syscall(SYS_mknod, path, mode, device); }
int link(const char* from, const char* to) { return gate(), syscall(SYS_link, from, to); }
int rename(const char* from, const char* to) { return gate(), syscall(SYS_rename, from, to); }
int ftruncate(int file, off_t size) { return gate(), syscall(SYS_ftruncate, file, size); }
long ptrace(long request, pid_t thread, void* address, void* data) {
  struct user_regs_struct r = {0};
  if ((int)request == PTRACE_SYSCALL) syscall(SYS_ptrace, PTRACE_GETREGS, thread, 0, &r);
  if (r.orig_rax == SYS_openat || r.orig_rax == SYS_open || r.orig_rax == SYS_pwrite64 || (r.orig_rax >= SYS_truncate && r.orig_rax <= SYS_chmod)) gate();
  return syscall(SYS_ptrace, (int)request, thread, address, data);
}
"""
CALLS = ["os.close(os.open('new', os.O_WRONLY | os.O_CREAT | os.O_EXCL))", "open('data', 'w').close()", "os.close(libc.creat(b'data', 0o644))",
         "os.truncate('data', 1)", "os.unlink('data')", "os.rename('draft', 'data')",
         "file = os.open('linked', os.O_WRONLY); os.pwrite(file, b'late', 0); os.close(file)"]


@pytest.fixture
def served(folder, tmp_path):
    """Gives the server's folder, and a function that starts a node with a mount of its own."""
    def start(host, enter=()):
        mount = stack.enter_context(Mount(tmp_path / "server", folder))
        node = stack.enter_context(contextlib.closing(Node(folder, host, enter=[*mount.enter(folder), *enter])))
        node.meet_other_hosts()
        return node

    (tmp_path / "server").mkdir()
    with contextlib.ExitStack() as stack:
        yield tmp_path / "server", start


def lose_a_node_in_each_step(disk, start, tmp_path, call, mounted_at=None):
    waits = preloading(WAITS_IN_NTH_STEP, tmp_path / "waits.so")
    cluster = Cluster([start(0)])
    cluster.roll_back(0)
    cluster[0].shell("mkdir far; touch linked; ln linked far/twin")
    for count in itertools.count(1):
        cluster[0].shell("rm -f draft; printf old | tee data >linked")
        cluster.cut(2 * count)
        before = tree(disk, mounted_at=mounted_at)
        silent = start(count, waits)
        silent.request("cut", version=2 * count)
        worker = silent.worker()
        worker("open('draft', 'w').write('first try')")
        (tmp_path / "armed").write_bytes(bytes(count))
        worker.send(call + "; os._exit(0)")
        wait_until(lambda: processes.is_gone(worker.pid) or not (tmp_path / "armed").exists())
        if (tmp_path / "armed").exists():
            assert count > 1
            return (tmp_path / "armed").unlink()
        try:
            cluster.lost.append([silent.host, True])
            cluster.roll_back(2 * count)
            assert tree(disk, mounted_at=mounted_at) == before, f"step {count}"
            cluster[0].shell("printf 'second try' | tee data draft >linked")
            cluster.cut(2 * count + 1)
            after = tree(disk, mounted_at=mounted_at)
        finally:
            (tmp_path / "open").touch()
        wait_until(lambda: silent.refusals or processes.is_gone(worker.pid))
        silent.kill()
        assert tree(disk, mounted_at=mounted_at) == after, f"step {count}"
        (tmp_path / "open").unlink()


@pytest.mark.parametrize("call", CALLS)
def test_on_a_file_server_it_ends_no_job_and_does_no_harm(served, folder, tmp_path, call):
    lose_a_node_in_each_step(*served, tmp_path, call, mounted_at=folder)


# Known issue (ends): On a file server, a host ends the job if it falls silent in `mkdir`, `rmdir`, `link`, `chmod`, the rename of
# an older file, the removal of an open one, or [a similar call](journal/harmless-calls.md#what-is-left).
@pytest.mark.xfail(raises=Refused, strict=True, reason="a known issue")
@pytest.mark.parametrize("call", ["os.chmod('data', 0o600)", "os.rename('data', 'new')", "os.mkdir('new')"])
def test_nor_should_the_rarer_calls(served, folder, tmp_path, call):
    lose_a_node_in_each_step(*served, tmp_path, call, mounted_at=folder)


@pytest.mark.parametrize("call", [*CALLS, "os.chmod('data', 0o600)", "os.rename('far', 'near')", "os.symlink('data', 'new')"])
def test_nor_does_it_on_a_local_disk(new_node, folder, tmp_path, call):
    lose_a_node_in_each_step(folder, lambda host, enter=(): new_node(folder, host, enter=enter), tmp_path, call)


def test_the_program_gets_the_results_of_its_own_calls(served):
    disk, start = served
    worker = start(0).worker()
    worker("import resource; os.umask(0o027); os.mkdir('folder'); open('data', 'w').write('old')")
    assert (disk / "data").stat().st_mode & 0o777 == 0o640 and worker("result = os.stat('data').st_nlink") == 1
    assert worker("result = os.write(os.open('sealed', os.O_WRONLY | os.O_CREAT, 0o444), b'a')") == 1
    assert [worker(call) for call in ("os.unlink('data/')", "os.rename('data', 'new/')", "os.rename('data', 'folder')", "open('new/', 'w')")] == [
        "errno 20", "errno 20", "errno 21", "errno 21"]
    worker("resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))")
    assert worker("open('new', 'w')") == worker("open('data', 'w')") == "errno 24"
    assert sorted(tree(disk)) == ["data", "folder", "sealed"] and (disk / "data").read_text() == "old"
