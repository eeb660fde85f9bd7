"""Nodes that die or freeze, while they write and while they undo."""

import fcntl
import os
import random
import signal
import subprocess
import struct

import operations
import pytest
from harness import processes
from nodes import JOURNAL, Cluster, Refused, preloading, tree, wait_until

BUSY_WRITER = """
file = os.open('data', os.O_WRONLY)
while True:
    os.pwrite(file, os.urandom(100_000), 5000)
    os.pwrite(file, b'beyond', 2_000_000)
"""


def crash(cluster, node):
    node.kill()
    cluster.evict(node, may_wake=False)


def freeze(node):
    node.signal(signal.SIGSTOP)
    wait_until(lambda: processes.state(node.tracer) == "T")


def test_a_lost_nodes_changes_are_undone_by_another(new_cluster, folder):
    operations.populate(folder)
    cluster = new_cluster(3)
    cluster[0].shell("echo one > shared")
    manifests = cluster.cut(1)
    before = tree(folder, times=True)
    for node in [0, 1, 0, 2]:
        cluster[node].shell(f"echo {node} 1<> shared; echo {node} >> a; mv b c; mv c b; rm -rf d; mkdir d")
    crash(cluster, cluster[0])
    cluster.roll_back(1, manifests[:1])
    assert tree(folder, times=True) == before


STALLS_IN_SECOND_WRITE = """
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int fsync(int file) {
  static int count;
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/writes.") && ++count == 2 && unlink("../armed") == 0)
    for (;;) pause();
  return 0;
}
"""


@pytest.mark.parametrize("then", ["true", "echo three >> log"], ids=["last", "followed"])
def test_a_tracer_that_dies_as_it_records_one_write_has_not_forgotten_another(new_node, folder, tmp_path, then):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "stalls.so"], input=STALLS_IN_SECOND_WRITE,
                   text=True, check=True)
    stalls = ["env", f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
              f"LD_PRELOAD={tmp_path}/stalls.so"]
    (folder / "log").write_text("old\n")
    os.utime(folder / "log", (0, 0))
    (tmp_path / "armed").touch()
    cluster = Cluster([new_node(folder, 0, durable=True), new_node(folder, 1, durable=True, enter=stalls)])
    workers = [cluster[1].worker() for _ in range(2)]
    for worker in workers:
        worker("log = os.open('log', os.O_WRONLY | os.O_APPEND)")
    # The tracer then finds both calls at once, and so comes to the second before the first has returned.
    processes.strike(cluster[1].tracer, signal.SIGSTOP)
    wait_until(lambda: processes.state(cluster[1].tracer) == "T")
    for worker in workers:
        worker.send("os.write(log, b'new')")
        wait_until(lambda: processes.state(worker.pid) == "t")
    os.kill(cluster[1].tracer, signal.SIGCONT)
    wait_until(lambda: not (tmp_path / "armed").exists() and (folder / "log").read_text() == "old\nnew")
    crash(cluster, cluster[1])
    cluster[0].shell(then)
    cluster.roll_back(0)
    assert (folder / "log").read_text() == "old\n" and cluster.end_run() == {}


def test_a_file_on_a_lost_nodes_own_disk_is_named(new_node, folder, tmp_path):
    (tmp_path / "disk").mkdir()
    cluster = Cluster([new_node(folder, 0), new_node(tmp_path / "disk", 1)])
    cluster[1].shell("echo gone > removed; rm removed; echo only > result")
    manifests = cluster.cut(1)
    crash(cluster, cluster[1])
    (tmp_path / "disk").rename(tmp_path / "lost")
    with pytest.raises(Refused, match=f"only copy of {tmp_path}/disk/result"):
        cluster.roll_back(1, manifests[1:])


def test_a_frozen_writer_that_wakes_changes_nothing(new_cluster, folder):
    (folder / "data").write_bytes(bytes(1_000_000))
    (folder / "idle").write_text("old")
    before = tree(folder, times=True)
    cluster = new_cluster(2)
    frozen = cluster[1]
    later = [frozen.worker() for _ in range(3)]
    later[0]("file = os.open('idle', os.O_WRONLY)")
    mapper = frozen.worker()
    mapper("mapping = mmap.mmap(os.open('data', os.O_RDWR), 100)")
    frozen.worker().send(BUSY_WRITER)
    wait_until(lambda: (folder / "data").stat().st_size > 2_000_000)
    with open(folder / "data", "rb") as original:
        freeze(frozen)
        cluster.evict(frozen, may_wake=True)
        cluster.roll_back(0)
        assert tree(folder, times=True) == before

        for worker, statements in zip(later, ["os.write(file, b'new')", "os.unlink('idle')", "open('data', 'w')"]):
            worker.send(statements)
        frozen.signal(signal.SIGCONT)
        mapper("mapping[:4] = b'late'")
        wait_until(lambda: len(frozen.refusals) >= len(later))
        (kept,) = (folder / JOURNAL / "kept").glob("data.replaced-*")
        assert os.path.samestat(os.fstat(original.fileno()), kept.stat())
    frozen.kill()
    assert tree(folder, times=True) == before
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("durable", [False, True])
@pytest.mark.parametrize("late", ["os.write(file, b'late')", "os.ftruncate(file, 1)", "mmap.mmap(file, 0)[:] = b'bad'"])
def test_a_node_that_froze_between_two_writes_is_fenced_without_a_copy(new_cluster, folder, late, durable):
    (folder / "data").write_text("old")
    inode = (folder / "data").stat().st_ino
    cluster = new_cluster(2, durable=durable)
    frozen = cluster[1]
    writer = frozen.worker()
    writer("file = os.open('data', os.O_RDWR); os.write(file, b'new')")
    freeze(frozen)
    cluster.evict(frozen, may_wake=True)
    cluster.roll_back(0)
    writer.send(late)
    frozen.signal(signal.SIGCONT)
    assert "fenced" in wait_until(lambda: frozen.refusals)[0]
    assert (folder / "data").read_text() == "old" and (folder / "data").stat().st_ino == inode


@pytest.mark.parametrize("versions", [[0], [1, 0]], ids=["at once", "in two rollbacks"])
def test_a_removed_file_that_a_lost_node_wrote_in_a_later_version_comes_back(new_cluster, folder, versions):
    (folder / "data").write_text("old")
    cluster = new_cluster(2)
    writer = cluster[1].worker()
    writer("file = os.open('data', os.O_WRONLY); os.unlink('data')")
    cluster.cut(1)
    writer("os.write(file, b'new')")
    cluster.lose_in_a_write(cluster[1], folder)
    for version in versions:
        cluster.roll_back(version)
    assert (folder / "data").read_text() == "old" and cluster.end_run() == {}


@pytest.mark.parametrize("lock", ["flock", "lockf"])
@pytest.mark.parametrize("cuts_since", [0, 2])
def test_a_frozen_nodes_lock_does_not_outlast_the_rollback(new_cluster, folder, lock, cuts_since):
    (folder / "data").write_text("old")
    before = tree(folder, times=True)
    cluster = new_cluster(2)
    frozen = cluster[1]
    take_it = f"file = open('data', 'r+'); fcntl.{lock}(file, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    assert frozen.worker()(take_it) is None
    for version in range(1, cuts_since + 1):
        cluster.cut(version)
    freeze(frozen)
    cluster.evict(frozen, may_wake=True)
    cluster.roll_back(cuts_since)
    assert cluster[0].worker()(take_it) is None
    assert tree(folder, times=True) == before


def test_the_copy_of_its_file_has_the_space_that_was_reserved(new_cluster, folder):
    with open(folder / "data", "w") as file:
        os.posix_fallocate(file.fileno(), 0, 64 << 20)
    before = (folder / "data").stat()
    cluster = new_cluster(2)
    frozen = cluster[1]
    frozen.worker()("file = open('data', 'r+'); fcntl.flock(file, fcntl.LOCK_EX)")
    freeze(frozen)
    cluster.evict(frozen, may_wake=True)
    cluster.roll_back(0)
    after = (folder / "data").stat()
    assert after.st_ino != before.st_ino and after.st_blocks * 512 >= 64 << 20


@pytest.mark.parametrize("lock", ["flock", "lockf"])
@pytest.mark.parametrize("cuts_since", [0, 2])
def test_a_frozen_nodes_shared_lock_does_not_outlast_the_rollback(new_cluster, folder, lock, cuts_since):
    for name in "data", "released":
        (folder / name).write_text("old")
    before, inode = tree(folder, times=True), (folder / "released").stat().st_ino
    cluster = new_cluster(2)
    frozen = cluster[1]
    worker = frozen.worker()
    assert worker(f"file = open('data'); fcntl.{lock}(file, fcntl.LOCK_SH)") is None
    for version in range(1, cuts_since + 1):
        cluster.cut(version)
    assert worker(f"with open('released') as other: fcntl.{lock}(other, fcntl.LOCK_SH)") is None
    freeze(frozen)
    cluster.evict(frozen, may_wake=True)
    cluster.roll_back(cuts_since)
    assert cluster[0].worker()(f"file = open('data', 'r+'); fcntl.{lock}(file, fcntl.LOCK_EX | fcntl.LOCK_NB)") is None
    assert tree(folder, times=True) == before and (folder / "released").stat().st_ino == inode


@pytest.mark.parametrize("cuts_since", [0, 2])
def test_a_frozen_node_does_not_share_a_named_pipe_with_the_restored_job(new_cluster, folder, cuts_since):
    os.mkfifo(folder / "pipe", 0o640)
    before = tree(folder)
    cluster = new_cluster(2)
    frozen = cluster[1]
    worker = frozen.worker()
    worker("pipe = os.open('pipe', os.O_RDWR)")
    for version in range(1, cuts_since + 1):
        cluster.cut(version)
    worker("os.write(pipe, b'stale')")
    freeze(frozen)
    cluster.evict(frozen, may_wake=True)
    cluster.roll_back(cuts_since)
    assert cluster[0].worker()("pipe = os.open('pipe', os.O_RDWR); os.write(pipe, b'new'); result = os.read(pipe, 99).decode()") == "new"
    assert tree(folder) == before


@pytest.mark.parametrize("then", ["", "; os.close(pipe)"])
def test_a_named_pipe_that_leads_out_of_the_job_stays(new_cluster, folder, then):
    os.mkfifo(folder / "pipe")
    cluster = new_cluster(2)
    with open(folder / "pipe", "r+b", buffering=0) as logger:
        inode = os.fstat(logger.fileno()).st_ino
        cluster[1].worker()("pipe = os.open('pipe', os.O_WRONLY)" + then)
        if then:
            logger.close()  # As between two runs of `cat`.
        cluster.evict(cluster[1], may_wake=True)
        cluster.roll_back(0)
    assert (folder / "pipe").stat().st_ino == inode


def test_a_fenced_node_cannot_open_a_named_pipe_again(new_cluster, folder):
    os.mkfifo(folder / "pipe")
    cluster = new_cluster(2)
    fenced = cluster[1]
    worker = fenced.worker()
    worker("os.close(os.open('pipe', os.O_RDWR))")
    cluster.evict(fenced, may_wake=True)
    cluster.roll_back(0)
    worker.send("os.open('pipe', os.O_RDWR); os._exit(0)")
    with pytest.raises(Refused, match="fenced"):
        fenced.wait(worker.pid)


def test_a_node_that_wakes_after_the_jobs_end_changes_nothing(new_cluster, folder):
    cluster = new_cluster(2)
    frozen = cluster[1]
    worker = frozen.worker()
    freeze(frozen)
    cluster.evict(frozen, may_wake=True)
    cluster.roll_back(0)
    cluster.all("finish")
    frozen.signal(signal.SIGCONT)
    worker.send("open('late', 'w')")
    assert "fenced" in wait_until(lambda: frozen.refusals)[0]
    assert os.listdir(folder) == []


def test_the_last_node_to_leave_removes_the_journal(new_cluster, folder):
    cluster = new_cluster(2)
    cluster[0].shell("echo > out")
    cluster[0].request("leave")
    assert (folder / JOURNAL / "0").exists()
    cluster[1].request("leave")
    assert os.listdir(folder) == ["out"]


@pytest.mark.parametrize("seed", range(2))
def test_a_node_that_freezes_among_calls_by_path_is_harmless(new_cluster, folder, seed):
    (folder / "a").write_text("old")
    before = tree(folder, times=True)
    cluster = new_cluster(2)
    frozen = cluster[1]
    worker = frozen.worker()
    worker.send("while True: os.rename('a', 'b'); open('a', 'w').close(); os.rename('b', 'a')")
    worker.send("os._exit(0)")  # Once a call has failed.
    wait_until(lambda: (folder / JOURNAL / "clock").exists() and (folder / JOURNAL / "clock").stat().st_size > 50 + seed)
    freeze(frozen)
    cluster.evict(frozen, may_wake=True)
    cluster.roll_back(0)
    frozen.signal(signal.SIGCONT)
    wait_until(lambda: frozen.refusals or processes.is_gone(worker.pid))
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("seed", range(3))
def test_an_undo_that_is_killed_again_and_again_is_completed(new_node, folder, seed):
    dice = random.Random(seed)
    operations.populate(folder)
    before = tree(folder, times=True)
    cluster = Cluster(new_node(folder, host) for host in range(2))
    workers = [node.worker() for node in cluster.nodes]
    for worker in workers:
        worker(operations.SETUP)
    for step in range(600):
        dice.choice(workers)(operations.draw(dice))
        if step % 200 == 199:
            cluster.cut(step)
    cluster.quiesce(0)

    def progress():
        return sum(len(processes.text_of(path)) for path in (folder / JOURNAL).glob("progress.*"))

    for host in range(2, 12):
        undoer = new_node(folder, host)
        goal = progress() + dice.randrange(4000)
        undoer.send("undo", **cluster.undo_request(0))
        while progress() <= goal and not undoer.has_answer():
            pass
        undoer.kill()
        cluster.lost.append([host, False])
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


WAITS_BEFORE_REMOVING = """
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void gate(const char* path) {
  if (strstr(path, "/result") && syscall(SYS_unlink, "../armed") == 0)
    while (access("../open", F_OK) != 0) usleep(1000);
}
int remove(const char* path) { return gate(path), syscall(SYS_unlink, path); }
int rename(const char* from, const char* to) { return gate(from), syscall(SYS_rename, from, to); }
"""


def test_a_node_that_is_lost_as_its_undo_removes_a_file_ends_no_job_and_removes_no_later_one(new_node, folder, tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "waits.so"], input=WAITS_BEFORE_REMOVING, text=True, check=True)
    waits = ["env", f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0", f"LD_PRELOAD={tmp_path}/waits.so"]
    undoer = new_node(folder, 1, enter=waits)
    cluster = Cluster([new_node(folder, 0), undoer])
    cluster[0].shell("echo first > result")
    cluster.quiesce(0)
    (tmp_path / "armed").touch()
    undoer.send("undo", **cluster.undo_request(0))
    wait_until(lambda: not (tmp_path / "armed").exists())
    try:
        cluster.evict(undoer, may_wake=True)
        cluster.roll_back(0)
        assert tree(folder) == {}
        cluster[0].shell("echo again > result")
    finally:
        (tmp_path / "open").touch()
    with pytest.raises(Refused, match="fenced"):
        undoer.receive()
    assert (folder / "result").read_text() == "again\n" and cluster.end_run() == {}


@pytest.mark.parametrize("torn_bytes", [1, 20])
def test_a_later_job_undoes_a_durable_journal_whose_tail_is_torn(new_node, folder, torn_bytes):
    operations.populate(folder)
    first = Cluster(new_node(folder, host, durable=True) for host in range(2))
    first[0].shell("echo saved >> a")
    first.cut(7)
    before = tree(folder, times=True)
    first[0].shell("echo lost > a; rm b")
    first[1].shell("mv d e; echo lost >> a; mkdir f")
    for node in first.nodes:
        node.kill()
    # The end of its last call is all that each log had not synced.
    for log in (folder / JOURNAL / "7").glob("log.*"):
        os.truncate(log, log.stat().st_size - torn_bytes)

    second = Cluster([new_node(folder, 0, job=2, durable=True)])
    second.quiesce(7)
    second[0].shell(": > a")  # As a wrapper script would.
    second.roll_back(7)
    assert tree(folder, times=True) == before


def test_a_node_that_was_frozen_when_its_job_ended_does_not_reach_the_next_jobs_files(new_node, folder):
    (folder / "data").write_text("old")
    frozen = new_node(folder, 0, durable=True)
    mapper = frozen.worker()
    mapper("mapping = mmap.mmap(os.open('data', os.O_RDWR), 0); mapping[:] = b'new'")
    freeze(frozen)
    Cluster([new_node(folder, 0, job=2, durable=True)]).roll_back(0)
    frozen.signal(signal.SIGCONT)
    mapper("mapping[:] = b'bad'")
    assert (folder / "data").read_text() == "old"


def test_a_later_job_undoes_a_journal_that_has_been_moved(new_node, folder, tmp_path):
    (tmp_path / "saved").mkdir()
    (folder / "restart").write_text("old")
    before = tree(folder, times=True)
    first = new_node(folder, 0, durable=True, journal=tmp_path / "saved/undo")
    first.shell("exec 3>> restart; echo new > draft; mv draft restart; echo late >&3")
    first.kill()
    assert not [path for path in (tmp_path / "saved/undo").glob("place.*") if path.is_symlink()]  # A backup would follow it.
    (tmp_path / "saved").rename(tmp_path / "moved")
    Cluster([new_node(folder, 0, job=2, durable=True, journal=tmp_path / "moved/undo")]).roll_back(0)
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("work", ["echo more >> draft; rm draft", "rm draft"])
def test_a_later_job_links_a_removed_name_again_though_the_inodes_are_new(new_node, folder, work):
    (folder / "draft").write_text("old")
    (folder / "result").hardlink_to(folder / "draft")
    before = tree(folder, times=True)
    first = new_node(folder, 0, durable=True)
    first.shell(work)
    first.kill()
    subprocess.run("cp -a work staged; rm -r work; mv staged work", shell=True, cwd=folder.parent, check=True)
    Cluster([new_node(folder, 0, job=2, durable=True)]).roll_back(0)
    assert tree(folder, times=True) == before


def test_a_nodes_last_rename_of_a_folder_has_happened_if_others_went_on_from_it(new_node, folder):
    first = [new_node(folder, host, durable=True) for host in range(2)]
    first[0].shell("mkdir draft; mv draft final")
    first[1].shell("rmdir final; mkdir draft; echo > draft/part; mv draft final; echo > last")
    first[1].shell("mv final done; mkdir draft; echo > very-last")
    for node in first:
        node.kill()
    Cluster([new_node(folder, 0, job=2, durable=True)]).roll_back(0)
    assert tree(folder) == {}


@pytest.mark.parametrize("damage", [lambda log: log.write_bytes(bytes(log.stat().st_size)),
                                    lambda log: os.truncate(log, log.stat().st_size // 2), os.unlink],
                         ids=["zeroed", "cut short", "removed"])
def test_a_log_whose_synced_end_is_lost_is_named(new_node, folder, damage):
    (folder / "out").write_text("day 1\n")
    first = new_node(folder, 0, durable=True)
    first.shell("echo day 2 >> out; echo DAY 1<> out")
    first.kill()
    (log,) = (folder / JOURNAL / "0").glob("log.*")
    damage(log)
    with pytest.raises(Refused, match=f"the undo log {log} is (damaged|missing)"):
        Cluster([new_node(folder, 0, job=2, durable=True)]).roll_back(0)


def test_a_copy_that_fails_is_not_left_behind(new_node, folder):
    (folder / "history").write_bytes(bytes(2 << 20))
    cluster = Cluster([new_node(folder, 0, enter=["prlimit", f"--fsize={1 << 20}"]), new_node(folder, 1)])
    cluster[1].shell("echo record >> history")
    cluster.lose_in_a_write(cluster[1], folder)
    with pytest.raises(Refused, match="File too large"):
        cluster.roll_back(0)
    assert set(tree(folder)) == {"history"}


def test_what_an_undo_makes_inherits_no_access_control_list(new_cluster, folder):
    (folder / "private").write_text("old")
    (folder / "removed").mkdir()
    owner, user, group, mask, others, nobody = 1, 2, 4, 16, 32, 0xFFFFFFFF
    entries = [(owner, 7, nobody), (user, 7, 61002), (group, 5, nobody), (mask, 7, nobody), (others, 0, nobody)]
    try:
        os.setxattr(folder, "system.posix_acl_default", struct.pack("I", 2) + b"".join(struct.pack("HHI", *e) for e in entries))
    except OSError:
        pytest.skip("this file system has no access control lists")
    cluster = new_cluster(2)
    cluster[1].shell("rmdir removed; echo more >> private")
    cluster.lose_in_a_write(cluster[1], folder)
    cluster.roll_back(0)
    assert not [name for path in ("private", "removed") for name in os.listxattr(folder / path) if "acl" in name]


WAITS_IN_A_CALL = """
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void gate(const char* from, const char* to) {
  static int count;
  if ((strstr(from, NAME) || strstr(to, NAME)) && access("../armed", F_OK) == 0 && ++count == COUNT && unlink("../armed") == 0)
    while (access("../open", F_OK) != 0) usleep(1000);
}
int link(const char* from, const char* to) { return gate(from, to), syscall(SYS_link, from, to); }
int rename(const char* from, const char* to) { return gate(from, to), syscall(SYS_rename, from, to); }
int renameat2(int a, const char* from, int b, const char* to, unsigned flags) {
  return gate(from, to), syscall(SYS_renameat2, a, from, b, to, flags);
}
"""


@pytest.mark.parametrize(("work", "name", "count"), [
    *(("mv data data.old", "/data", count) for count in (1, 2, 3)),
    ("rm data", "/data", 1), ("mkdir made", "/left/", 1), ("rm data", "/kept.", 2)])
def test_a_node_that_is_lost_as_its_undo_gives_a_name_back_ends_no_job_and_does_no_harm(new_node, folder, tmp_path, work, name, count):
    (folder / "data").write_text("old")
    before = tree(folder)
    undoer = new_node(folder, 1, enter=preloading(f'#define NAME "{name}"\n#define COUNT {count}{WAITS_IN_A_CALL}', tmp_path / "waits.so"))
    cluster = Cluster([new_node(folder, 0), undoer])
    cluster[0].shell(work)
    after = tree(folder)
    cluster.quiesce(0)
    (tmp_path / "armed").touch()
    undoer.send("undo", **cluster.undo_request(0))
    wait_until(lambda: not (tmp_path / "armed").exists())
    try:
        cluster.evict(undoer, may_wake=True)
        cluster.roll_back(0)
        assert tree(folder) == before
        cluster[0].shell(work)
    finally:
        (tmp_path / "open").touch()
    with pytest.raises(Refused):
        undoer.receive()
    assert tree(folder) == after
    cluster.roll_back(0)
    assert tree(folder) == before


def test_a_node_that_is_lost_as_it_reopens_a_file_ends_no_job(new_cluster, folder):
    (folder / "log").write_text("old")
    cluster = new_cluster(2)
    lost = cluster[1]
    worker = lost.worker()
    with (folder / "log").open() as leased:  # The lease holds the call in the kernel.
        fcntl.fcntl(leased, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        worker.send("os.write(os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND), b'late')")
        wait_until(lambda: fcntl.fcntl(leased, fcntl.F_GETLEASE) == fcntl.F_UNLCK)
        cluster.evict(lost, may_wake=True)
        cluster.roll_back(0)
    assert "fenced" in wait_until(lambda: lost.refusals)[0] and (folder / "log").read_text() == "old"


def test_a_file_that_goes_as_it_is_reopened_is_made_anew(new_cluster, folder):
    cluster = new_cluster(2)
    cluster[1].worker().send("while True: libc.unlink(b'log')")
    assert cluster[0].worker()("for _ in range(2000): os.close(os.open('log', os.O_WRONLY | os.O_CREAT))") is None
    cluster.roll_back(0)
    assert tree(folder) == {}
