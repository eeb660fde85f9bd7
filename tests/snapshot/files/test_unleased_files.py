"""Somebody else's writes during and after an undo that gets no lease: on a file server, or while a reader has the file open."""

import contextlib
import itertools
import os

import pytest
from harness.shared_folder import Mount
from nodes import JOURNAL, Cluster, Node, Refused, preloading, tree, wait_until
from test_parallel_file_systems import WHOLE_SECONDS

# Holds the tracer before its Nth call of these kinds, where N is the size of the file ../armed.
GATE = """
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void gate(void) {
  static int count;
  struct stat armed;
  if (stat("../armed", &armed) == 0 && ++count == armed.st_size && unlink("../armed") == 0)
    while (access("../open", F_OK) != 0) usleep(1000);
}
"""
WAITS_IN_NTH_CALL = GATE + """
#include <errno.h>
int ftruncate(int file, off_t size) { return gate(), syscall(SYS_ftruncate, file, size); }
int mkdir(const char* path, mode_t mode) { return gate(), syscall(SYS_mkdir, path, mode); }
int rmdir(const char* path) { return gate(), syscall(SYS_rmdir, path); }
int link(const char* from, const char* to) { return gate(), syscall(SYS_link, from, to); }
int symlink(const char* text, const char* path) { return gate(), syscall(SYS_symlink, text, path); }
int rename(const char* from, const char* to) { return gate(), syscall(SYS_rename, from, to); }
int renameat2(int a, const char* from, int b, const char* to, unsigned flags) { return errno = EINVAL, -1; }  // As on NFS.
"""
WAITS_BEFORE_CUTTING = GATE + "int ftruncate(int file, off_t size) { return gate(), syscall(SYS_ftruncate, file, size); }"


@pytest.fixture(params=["read locally", "served", "served by paths"])
def new_site(request, tmp_path):
    """Makes nodes that work in `top`/work. The cluster's `disk` is where other people see that folder."""
    with contextlib.ExitStack() as stack:
        def make(top, *preloads):
            disk = folder = top / "work"
            folder.mkdir(parents=True)
            enters = list(preloads)
            if request.param != "read locally":
                disk = top / "server"
                disk.mkdir()
                enters = [[*stack.enter_context(Mount(disk, folder, by_paths="paths" in request.param)).enter(folder), *each] for each in preloads]
            cluster = Cluster([stack.enter_context(contextlib.closing(Node(folder, host, enter=enter))) for host, enter in enumerate(enters)])
            cluster.disk = disk
            return cluster
        yield make


def halt_undo(cluster, undoer, top, call):
    """Starts a rollback. False if that has ended before it came to the call."""
    cluster.quiesce(0)
    (top / "armed").write_bytes(bytes(call))
    undoer.send("undo", **cluster.undo_request(0))
    wait_until(lambda: undoer.has_answer() or not (top / "armed").exists())
    return not undoer.has_answer()


@contextlib.contextmanager
def followed(path):
    """A reader that is at the end denies the undoer a lease, and the file stays in place."""
    with path.open() as follower:
        follower.read()
        yield follower


def append(path, text):
    with path.open("a") as file:
        file.write(text)


@pytest.mark.parametrize("old", ["old\n", "old\n" * (1 << 20), None], ids=["small", "large", "new"])
def test_a_line_that_comes_just_before_the_cut_is_kept(new_site, tmp_path, old):
    cluster = new_site(tmp_path, preloading(WAITS_BEFORE_CUTTING, tmp_path / "waits.so"))
    log = cluster.disk / "log"
    if old:
        log.write_text(old)
    cluster[0].shell("echo ours >>log")
    with followed(log):
        try:
            assert halt_undo(cluster, cluster[0], tmp_path, 1)
            append(log, "theirs\n")
        finally:
            (tmp_path / "open").touch()
        cluster[0].receive()
    assert (log.read_text() if log.exists() else None) == old
    assert cluster.end_run() == {tmp_path / "work/log": b"theirs\n"}


def test_a_reader_goes_on_following_the_file(new_site, tmp_path):
    cluster = new_site(tmp_path, ())
    (cluster.disk / "logs").mkdir()
    (cluster.disk / "logs/log").write_text("old\n")
    os.utime(cluster.disk / "logs", (1, 1))
    cluster[0].shell("echo first try >>logs/log")
    with followed(cluster.disk / "logs/log") as follower:
        cluster.roll_back(0)
        cluster[0].shell("echo result >>logs/log")
        follower.seek(0)  # As `tail` does when a file has shrunk.
        assert follower.read() == "old\nresult\n"
    assert cluster.end_run() == {} and (cluster.disk / "logs").stat().st_mtime == 1 and set(tree(cluster.disk)) == {"logs", "logs/log"}


def test_a_folder_keeps_the_time_of_a_file_that_comes_meanwhile(new_site, tmp_path):
    cluster = new_site(tmp_path, preloading(WAITS_BEFORE_CUTTING, tmp_path / "waits.so"))
    logs = cluster.disk / "logs"
    logs.mkdir()
    (logs / "log").write_text("old\n")
    os.utime(logs, (1, 1))
    cluster[0].shell("echo ours >>logs/log")
    with followed(logs / "log"):
        try:
            assert halt_undo(cluster, cluster[0], tmp_path, 1)
            (logs / "theirs").touch()
        finally:
            (tmp_path / "open").touch()
        cluster[0].receive()
    assert logs.stat().st_mtime_ns >= (logs / "theirs").stat().st_mtime_ns


@pytest.mark.parametrize("new_site", ["served"], indirect=True)
def test_an_undoer_may_fall_silent_in_any_call_while_somebody_appends(new_site, tmp_path):
    waits = preloading(WAITS_IN_NTH_CALL, tmp_path / "waits.so")
    vacancies = 0
    for call in itertools.count(1):
        top = tmp_path / str(call)
        cluster = new_site(top, (), waits)
        undoer, log = cluster[1], cluster.disk / "log"
        log.write_text("old\n")
        cluster[0].shell("echo first try >>log")
        if not halt_undo(cluster, undoer, top, call):
            break
        try:
            is_vacant = not os.path.lexists(log)
            if is_vacant:
                append(log, "theirs\n")
            cluster.evict(undoer, may_wake=True)
            cluster.roll_back(0)
            assert log.read_text() == "old\n" and set(tree(cluster.disk)) == {"log"}, f"call {call}"
            cluster[0].shell("rm log")
        finally:
            (top / "open").touch()
        with contextlib.suppress(Refused):
            undoer.receive()
        assert tree(cluster.disk) == {}, f"call {call}"
        assert (b"theirs\n" in cluster.end_run().get(top / "work/log", b"")) == is_vacant, f"call {call}"
        vacancies += is_vacant
    assert vacancies >= 3


@pytest.mark.parametrize("new_site", ["served"], indirect=True)
def test_a_job_that_ends_after_its_undoer_has_died_leaves_no_file_aside(new_site, tmp_path):
    cluster = new_site(tmp_path, (), preloading(WAITS_BEFORE_CUTTING, tmp_path / "waits.so"))
    (cluster.disk / "log").write_text("old\n")
    cluster[0].shell("echo ours >>log")
    assert halt_undo(cluster, cluster[1], tmp_path, 1)
    cluster[1].kill()
    cluster.evict(cluster[1], may_wake=False)
    assert cluster.end_run() == {}
    assert set(tree(cluster.disk)) == {"log"} and (cluster.disk / "log").read_text() == "old\nours\n"


# Known issue (other): If a job without `--checkpoint-dir` is killed just as a rollback has
# [a file aside](journal/cutting-without-a-lease.md), that file stays beside its name as `.tocsin-*/entry`. The next job neither
# finds nor names it, so move it back yourself.
@pytest.mark.xfail(raises=FileNotFoundError, strict=True, reason="a known issue")
def test_the_next_job_finds_a_file_that_a_killed_job_had_aside(new_node, folder, tmp_path):
    (folder / "log").write_text("old\n")
    cluster = Cluster([new_node(folder, 0, enter=preloading(WAITS_BEFORE_CUTTING, tmp_path / "waits.so"))])
    cluster[0].shell("echo ours >>log")
    with followed(folder / "log"):
        assert halt_undo(cluster, cluster[0], tmp_path, 1)
        cluster[0].kill()
    new_node(folder, 0, job=2, journal=JOURNAL + "-2").shell("touch started")
    assert (folder / "log").read_text().startswith("old\n")


@pytest.mark.parametrize("new_site", ["served", "served by paths"], indirect=True)
@pytest.mark.parametrize("maker", [0, 1], ids=["same node", "other node"])
def test_a_file_that_the_job_makes_again_is_the_one_that_another_host_has_open(new_site, tmp_path, maker):
    cluster = new_site(tmp_path, (), ())
    cluster[0].shell("echo first try >log")
    with (cluster.disk / "log").open("a") as theirs:
        for _ in range(2):
            cluster.quiesce(0)
            cluster[0].request("undo", **cluster.undo_request(0))
            cluster.all("refresh")
            assert tree(cluster.disk) == {}
            cluster[maker].shell("set -C; echo result >log")
        assert cluster.end_run() == {}
        theirs.write("theirs\n")
    assert (cluster.disk / "log").read_text() == "result\ntheirs\n" and (cluster.disk / "log").stat().st_nlink == 1


@pytest.mark.parametrize("new_site", ["served"], indirect=True)
@pytest.mark.parametrize("work, again, is_early", [
    ("echo ours >log", "echo ours >log", True), ("echo ours >log", "umask 077; echo ours >log; test $(stat -c %a log) = 600", False),
    (": >log; rm log; echo ours >log", ": >log; rm log; echo ours >log", False)], ids=["written", "other mode", "made twice"])
def test_otherwise_a_write_to_the_old_file_is_kept(new_site, tmp_path, work, again, is_early):
    cluster = new_site(tmp_path, ())
    cluster[0].shell(work)
    with (cluster.disk / "log").open("ab", buffering=0) as theirs:
        cluster.roll_back(0)
        if is_early:
            theirs.write(b"theirs\n")
        cluster[0].shell(again)
        if not is_early:
            theirs.write(b"theirs\n")
    assert (cluster.disk / "log").read_text() == "ours\n" and cluster.end_run() == {tmp_path / "work/log": b"theirs\n"}


# Somebody overwrites the file as soon as the tracer has read it.
OVERWRITES_AFTER_READING = WHOLE_SECONDS + """
#include <fcntl.h>
#include <string.h>
ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  const ssize_t count = syscall(SYS_pread64, file, bytes, size, offset);
  if (count == 9 && memcmp(bytes, "old\\nours\\n", 9) == 0 && (fcntl(file, F_GETFL) & O_NONBLOCK) == 0 && unlink("../armed") == 0) {
    const int theirs = open("log", O_WRONLY);
    pwrite(theirs, "EDIT", 4, 4), close(theirs);
  }
  return count;
}
"""


def test_whole_seconds_hide_no_overwrite_after_the_undo_has_read_the_file(new_node, folder, tmp_path):
    (folder / "log").write_text("old\n")
    cluster = Cluster([new_node(folder, 0, enter=preloading(OVERWRITES_AFTER_READING, tmp_path / "seconds.so"))])
    cluster[0].shell("echo ours >>log")
    cluster.quiesce(0)
    (tmp_path / "armed").touch()
    cluster[0].request("undo", **cluster.undo_request(0))
    assert not (tmp_path / "armed").exists() and (folder / "log").read_text() == "old\n"
    assert b"EDIT" in cluster.end_run()[folder / "log"]
