"""What somebody outside the job has written is never destroyed: it stays in place, or is kept."""

import itertools
import os
import subprocess
import time

import pytest
from harness.power import PoweredDisk
from harness.processes import has_open
from nodes import JOURNAL, Cluster, Refused, tree, wait_until


def postdate(path):
    """As if more than one tick of the kernel's clock had passed since the job's write."""
    os.utime(path, ns=(0, path.stat().st_mtime_ns + 10**9))


def append(path):
    with path.open("a") as file:
        file.write("theirs\n")
    postdate(path)


def overwrite(path):
    with path.open("r+") as file:
        file.write("THE")
    postdate(path)


def overwrite_the_end(path):
    """What the job has appended, which a rollback cuts off."""
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), b"THE", path.stat().st_size - 4)
    postdate(path)


def replace(path):
    path.with_name("theirs").write_text("theirs\n")
    path.with_name("theirs").rename(path)


@pytest.mark.parametrize(("ours", "change"), [
    *itertools.product(["echo more >> out", "echo anew > out"], [append, overwrite_the_end, replace]), ("echo more >> out", os.unlink)])
def test_a_change_after_the_jobs_last_write(new_cluster, folder, change, ours):
    (folder / "out").write_text("old\n")
    cluster = new_cluster(2)
    cluster[1].shell(f"{ours}; echo > other")
    change(folder / "out")
    before = tree(folder, times=True)
    with pytest.raises(Refused, match=f"somebody else has changed {folder}/out,"):
        cluster.roll_back(0)
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("take", [os.unlink, lambda path: path.rename(path.with_name("archived"))], ids=["removed", "moved"])
@pytest.mark.parametrize("ours", ["echo anew > out", "exec /bin/echo anew > out"])
def test_a_file_that_a_finished_command_has_rewritten_may_be_taken(new_cluster, folder, take, ours):
    (folder / "out").write_text("old\n")
    cluster = new_cluster(2)
    cluster[1].shell(f"({ours}); true")
    take(folder / "out")
    cluster.roll_back(0)
    assert (folder / "out").read_text() == "old\n"
    assert take is os.unlink or (folder / "archived").read_text() == "anew\n"


def rotate_a_log(new_cluster, folder):
    (folder / "log").write_text("old\n")
    cluster = new_cluster(2)
    cluster[1].shell("(echo more >> log); true")
    (folder / "log").rename(folder / "log.1")
    return cluster


def test_the_lines_of_a_rotated_log_are_not_doubled(new_cluster, folder):
    with pytest.raises(Refused, match=f"somebody else has changed {folder}/log,"):
        rotate_a_log(new_cluster, folder).roll_back(0)
    assert not (folder / "log").exists()


# Known issue (ends): A rollback ends the job if somebody has moved away a log that the job [has reopened and added to](docs/using-output.md#limits) since the checkpoint.
@pytest.mark.xfail(raises=Refused, strict=True, reason="a known issue")
def test_a_rollback_should_go_on_after_a_log_is_rotated(new_cluster, folder):
    rotate_a_log(new_cluster, folder).roll_back(0)


@pytest.mark.parametrize("change", [append, overwrite, replace])
@pytest.mark.parametrize("then", ["echo more >> out", "rm out", "mv out renamed"])
@pytest.mark.parametrize("node", [0, 1])
def test_a_change_between_two_of_the_jobs(new_cluster, folder, change, then, node):
    cluster = new_cluster(2)
    cluster[0].shell("echo first > out")
    change(folder / "out")
    cluster[node].shell(then)
    with pytest.raises(Refused, match=f"somebody else has changed {folder}/(out|renamed),"):
        cluster.roll_back(0)


def test_a_message_that_the_job_has_read_and_cleared(new_cluster, folder):
    cluster = new_cluster()
    cluster[0].shell(": > mailbox")
    append(folder / "mailbox")
    cluster[0].shell(": > mailbox")
    check_named(cluster, folder, "mailbox")


@pytest.mark.parametrize("fault", ["none", "node lost", "job crashed"])
@pytest.mark.parametrize("keeps_time", [False, True])
def test_an_edit_of_old_bytes_that_the_job_has_left_alone_stays_and_ends_no_job(new_node, folder, fault, keeps_time):
    (folder / "out").write_text("old\n")
    cluster = Cluster(new_node(folder, host, durable=True) for host in range(2))
    cluster[1].shell("echo ours >> out")
    if fault != "none":
        cluster[1].kill()
        cluster.evict(cluster[1], may_wake=True)
    (overwrite_and_keep_the_time if keeps_time else overwrite)(folder / "out")
    if fault == "job crashed":
        cluster[0].kill()
        cluster = Cluster([new_node(folder, 0, job=2, durable=True)])
    cluster.roll_back(0)
    assert (folder / "out").read_text() == "THE\n" and cluster.end_run() == {}


def test_a_file_in_a_folder_that_the_job_made(new_cluster, folder):
    cluster = new_cluster()
    cluster[0].shell("mkdir results")
    (folder / "results" / "notes").write_text("theirs")
    cluster.roll_back(0)
    assert (folder / "results" / "notes").read_text() == "theirs"


def test_a_file_in_the_place_of_one_that_the_job_removed(new_cluster, folder):
    (folder / "out").write_text("old\n")
    cluster = new_cluster()
    cluster[0].shell("rm out")
    (folder / "out").write_text("theirs")
    with pytest.raises(Refused, match=f"{folder}/out,"):
        cluster.roll_back(0)


def test_changes_that_a_rollback_does_not_touch_are_left_alone(new_cluster, folder):
    cluster = new_cluster()
    cluster[0].shell("echo ours > earlier")
    cluster.cut(1)
    append(folder / "earlier")
    (folder / "notes").write_text("theirs")
    cluster[0].shell("echo ours >> earlier")
    assert cluster.roll_back(1) == []
    assert (folder / "earlier").read_text() == "ours\ntheirs\n"
    assert (folder / "notes").read_text() == "theirs"


@pytest.mark.parametrize("text", ["new\n", "old\ntheirs\n"], ids=["edited", "grown"])
def test_a_changed_input_that_would_be_read_again_is_named(new_cluster, folder, text):
    (folder / "input").write_text("old\n")
    (folder / "passed").write_text("old\n")
    cluster = new_cluster(2)
    reader = cluster[0].worker()
    cluster.cut(1)
    reader("held[0] = open('passed'), open('input', 'r+')")
    cluster[1].shell("echo ours > passed")
    (folder / "input").write_text(text)
    with pytest.raises(Refused, match=f"somebody else has changed {folder}/input since"):
        cluster.roll_back(1)
    assert (folder / "input").read_text() == text


def check_named(cluster, folder, name):
    before = tree(folder, times=True)
    with pytest.raises(Refused, match=f"somebody else has changed {folder}/{name},"):
        cluster.roll_back(0)
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("change", [append, overwrite, replace])
@pytest.mark.parametrize("renames", ["mv draft/deep draft/deeper; mv draft out", "mv draft out; mv out/deep out/deeper"])
def test_a_change_below_a_folder_that_the_job_has_renamed(new_cluster, folder, change, renames):
    cluster = new_cluster(2)
    cluster[0].shell("mkdir -p draft/deep; echo ours > draft/deep/table")
    cluster[1].shell(renames)
    change(folder / "out/deeper/table")
    check_named(cluster, folder, "out/deeper/table")


def test_a_folder_in_the_place_of_one_that_the_job_has_renamed(new_cluster, folder):
    (folder / "run").mkdir()
    cluster = new_cluster()
    cluster[0].shell("mv run done")
    (folder / "run").mkdir()
    check_named(cluster, folder, "run")


def test_an_older_file_that_was_removed_and_that_the_job_has_made_again(new_cluster, folder):
    (folder / "log").write_text("old\n")
    cluster = new_cluster()
    cluster[0].shell("echo ours >> log")
    (folder / "log").unlink()
    cluster[0].shell("echo ours >> log")
    check_named(cluster, folder, "log")


def test_a_new_file_with_the_inode_of_an_earlier_one_is_the_jobs(new_cluster, folder):
    cluster = new_cluster()
    worker = cluster[0].worker()
    for _ in range(20):
        assert worker("open('status', 'w').write('running'); os.unlink('status')\n"
                      "file = os.open('.', os.O_TMPFILE | os.O_WRONLY); os.write(file, b'done')\n"
                      "libc.linkat(-100, b'/proc/self/fd/%d' % file, -100, b'status', 0x400)\n"
                      "os.close(file); os.unlink('status')") is None
        cluster.all("quiesce", version=0)  # Ends the bursts, which hold their inodes.
        cluster.all("refresh")
    cluster.roll_back(0)
    assert tree(folder) == {}


@pytest.mark.parametrize("change", [append, overwrite_the_end, replace])
@pytest.mark.parametrize("may_wake", [False, True])
def test_a_change_to_a_file_that_a_lost_node_was_writing(new_cluster, folder, change, may_wake):
    (folder / "out").write_text("old\n")
    cluster = new_cluster(2)
    cluster[1].shell("echo ours >> out")
    cluster[1].kill()
    cluster.evict(cluster[1], may_wake)
    change(folder / "out")
    check_named(cluster, folder, "out")


def test_a_node_that_is_cut_off_and_writes_on_is_not_somebody_else(new_cluster, folder):
    (folder / "out").write_text("old\n")
    cluster = new_cluster(2)
    cluster[1].worker().send("file = os.open('out', os.O_WRONLY | os.O_APPEND)\nwhile True: os.write(file, b'ours')")
    wait_until(lambda: (folder / "out").stat().st_size > 100)
    cluster.evict(cluster[1], may_wake=True)
    cluster.roll_back(0)
    assert (folder / "out").read_text() == "old\n"


@pytest.mark.parametrize("seconds_later", [0, 5])
def test_a_change_between_a_crash_and_the_next_job(new_node, folder, seconds_later):
    (folder / "out").write_text("old\n")
    first = new_node(folder, 0, durable=True)
    first.shell("echo ours >> out")
    first.kill()
    with (folder / "out").open("r+" if seconds_later else "a") as file:
        file.seek(len("old\n"))
        file.write("THE")
    os.utime(folder / "out", ns=(0, time.time_ns() + seconds_later * 10**9))
    check_named(Cluster([new_node(folder, 0, job=2, durable=True)]), folder, "out")


@pytest.mark.parametrize("change", [append, overwrite, replace])
def test_a_change_after_an_undo_was_interrupted(new_cluster, new_node, folder, change):
    cluster = new_cluster()
    cluster[0].shell("echo ours > out; touch results; rm results; mkdir results")
    (folder / "results" / "out").write_text("theirs")
    # That stops the undo halfway, since the check before it takes any `out` for the job's.
    with pytest.raises(Refused, match="results/out"):
        cluster.roll_back(0)
    (folder / "results" / "out").unlink()
    change(folder / "out")
    check_named(cluster, folder, "out")


def test_an_append_to_a_log_that_nodes_write_in_turns(new_cluster, folder):
    cluster = new_cluster(2)
    workers = [node.worker() for node in cluster.nodes]
    for turn in range(90):
        workers[turn % 2]("with open('log', 'a') as log: log.write('ours')")
        if turn == 80:
            append(folder / "log")
    check_named(cluster, folder, "log")


@pytest.mark.parametrize("swap", ["ln -s ../private out", "truncate -r aside out; touch -r aside out; chown 61002 out"])
def test_another_users_file_or_link_in_the_place_of_the_jobs(new_cluster, folder, tmp_path, swap):
    if os.geteuid() != 0:
        pytest.skip("a second user needs root")
    (folder / "out").write_text("confidential")
    cluster = new_cluster()
    cluster[0].shell("echo 1<> out")
    subprocess.run(f"mv out aside; {swap}", shell=True, cwd=folder, check=True)
    check_named(cluster, folder, "out")


@pytest.mark.parametrize("ours, ignored", [
    ("echo ours >> logs/log", "logs/log"),
    ("echo ours > draft; mv draft logs/log", "logs/log"),
    ("rm -r logs; mkdir draft; echo ours > draft/log; mv draft logs", "logs"),
])
def test_the_next_job_can_ignore_a_file_that_has_been_changed(new_node, folder, ours, ignored):
    (folder / "logs").mkdir()
    (folder / "logs/log").write_text("old\n")
    first = new_node(folder, 0, durable=True)
    first.shell(f"{ours}; echo ours > out")
    first.request("quiesce", version=0)
    first.kill()
    append(folder / "logs/log")
    check_named(Cluster([new_node(folder, 0, job=2, durable=True)]), folder, "logs/log")
    Cluster([new_node(folder, 0, job=3, durable=True, ignored=[ignored])]).roll_back(0)
    assert set(tree(folder)) == {"logs", "logs/log"}
    assert (folder / "logs/log").read_text().endswith("ours\ntheirs\n")


def test_a_folder_that_has_been_in_an_ignored_one_goes_back(new_cluster, folder):
    (folder / "scratch").mkdir()
    cluster = new_cluster(ignored=["scratch"])
    cluster[0].shell("mkdir run; echo ours > run/log; mv run scratch; echo more >> scratch/run/log;"
                     "mv scratch/run .; echo last >> run/log")
    cluster.roll_back(0)
    assert set(tree(folder)) == {"scratch"}


def test_a_file_is_not_replaced_under_another_writer(new_cluster, folder):
    with (folder / "log").open("a") as theirs:
        cluster = new_cluster(2)
        cluster[1].shell("echo ours >> log")
        cluster.lose_in_a_write(cluster[1], folder)
        with pytest.raises(Refused, match=f"{folder}/log has to be replaced .* process {os.getpid()} "):
            cluster.roll_back(0)
        theirs.write("theirs")
    assert (folder / "log").read_text() == "ours\ntheirs"


def test_a_file_is_not_replaced_under_another_protected_job(new_cluster, new_node, folder):
    theirs = new_node(folder, 0, job=2, journal=f"{JOURNAL}-other").worker()
    theirs("log = open('log', 'a')")
    cluster = new_cluster(2)
    cluster[1].shell("echo ours >> log")
    cluster.lose_in_a_write(cluster[1], folder)
    with pytest.raises(Refused, match=f"{folder}/log has to be replaced .* process {theirs.pid} "):
        cluster.roll_back(0)


@pytest.mark.parametrize("is_made_writable", [False, True])
def test_a_change_to_a_file_that_the_job_has_mapped_to_read(new_cluster, folder, is_made_writable):
    (folder / "settings").write_text("old\n")
    cluster = new_cluster()
    worker = cluster[0].worker()
    worker("libc.mmap.restype = ctypes.c_void_p;"
           "at = libc.mmap(None, 4096, 1, 1, os.open('settings', os.O_RDWR), ctypes.c_long(0))")
    cluster.cut(1)
    overwrite(folder / "settings")
    if is_made_writable:
        worker("libc.mprotect(ctypes.c_void_p(at), 4096, 3); ctypes.memset(at, 7, 2)")
    cluster.roll_back(1)
    assert (folder / "settings").read_text() == "THE\n"


@pytest.mark.parametrize("change", ["echo new > out", "echo new and longer > new; mv new out"])
def test_a_file_that_is_written_anew_at_once_after_a_crash(new_node, folder, change):
    (folder / "out").write_text("old contents\n")
    first = new_node(folder, 0, durable=True)
    first.shell("echo ours >> out")
    first.kill()
    subprocess.run(change, shell=True, cwd=folder, check=True)
    check_named(Cluster([new_node(folder, 0, job=2, durable=True)]), folder, "out")


def overwrite_and_keep_the_time(path, offset=0):
    before = path.stat()
    while path.stat().st_ctime_ns <= before.st_ctime_ns + 2 * 10**7:  # Past any tick of the kernel's clock.
        with path.open("r+") as file:
            file.seek(offset)
            file.write("THE")
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("ours, then", [
    ("echo ours > out", ":"),
    ("echo ours > out", "echo more >> out"),
    ("echo ours > draft; mv draft out; chmod 600 out", ":"),
])
@pytest.mark.parametrize("is_lost", [False, True])
def test_an_edit_that_keeps_the_size_and_the_time(new_cluster, folder, ours, then, is_lost):
    cluster = new_cluster(2)
    cluster[1].shell(ours)
    overwrite_and_keep_the_time(folder / "out")
    cluster[1].shell(then)
    if is_lost:
        cluster[1].kill()
        cluster.evict(cluster[1], may_wake=False)
    check_named(cluster, folder, "out")


@pytest.mark.parametrize("ours, theirs", [
    (":", "chmod 600 out"),
    (":", "ln out ../backup"),
    ("chmod u+rw out; mv out aside; mv aside out; ln out twin; rm twin", ":"),
    ("ln out scratch/twin; rm scratch/twin", ":"),
])
def test_a_later_ctime_alone_is_no_edit(new_cluster, folder, ours, theirs):
    (folder / "scratch").mkdir()
    (folder / "out").write_text("old\n")
    cluster = new_cluster(2, ignored=["scratch"])
    cluster[0].shell("echo ours >> out; sleep 0.02")
    cluster[1].shell(ours)
    subprocess.run(theirs, shell=True, cwd=folder, check=True)
    cluster.roll_back(0)
    assert (folder / "out").read_text() == "old\n"


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize("before, after", [("ln out ../twin", ":"), (":", "ln out ../backup"), (":", "chmod 600 out")])
def test_a_link_or_a_new_mode_hides_no_edit(new_cluster, folder, before, after, is_edited):
    subprocess.run(f"echo old > out; {before}", shell=True, cwd=folder, check=True)
    cluster = new_cluster()
    cluster[0].shell("echo ours > out; mv out aside; mv aside out")  # That ends the burst.
    (overwrite_and_keep_the_time if is_edited else move_only_the_ctime)(folder / "out")
    subprocess.run(after, shell=True, cwd=folder, check=True)
    if is_edited:
        return check_named(cluster, folder, "out")
    cluster.roll_back(0)
    assert (folder / "out").read_text() == "old\n"


def move_only_the_ctime(path):
    before = path.stat()
    while path.stat().st_ctime_ns <= before.st_ctime_ns + 2 * 10**7:
        path.chmod(before.st_mode)
        os.link(path, path.with_name("backup"))
        path.with_name("backup").unlink()


def overwrite_our_line_and_keep_the_time(path):
    overwrite_and_keep_the_time(path, len("old\n"))


@pytest.mark.parametrize("theirs", [move_only_the_ctime, overwrite_our_line_and_keep_the_time])
@pytest.mark.parametrize("when", ["after a rename", "between writes", "between jobs"])
def test_a_checksum_tells_an_idle_chmod_from_an_edit(new_node, folder, theirs, when):
    (folder / "out").write_text("old\n")
    node = new_node(folder, 0, durable=True)
    node.shell("echo ours >> out")
    if when == "between jobs":
        node.close()
        node = new_node(folder, 0, job=2, durable=True)
    else:
        node.shell("mv out aside; mv aside out")  # That ends the burst.
    theirs(folder / "out")
    if when == "between writes":
        node.shell("echo more >> out")
    if theirs is overwrite_our_line_and_keep_the_time:
        return check_named(Cluster([node]), folder, "out")
    Cluster([node]).roll_back(0)
    assert (folder / "out").read_text() == "old\n"


@pytest.mark.parametrize("theirs", [move_only_the_ctime, overwrite_our_line_and_keep_the_time])
def test_so_it_does_before_a_rename_that_was_an_earlier_jobs_last_call(new_node, folder, theirs):
    (folder / "out").write_text("old\n")
    node = new_node(folder, 0, durable=True)
    node.shell("echo ours >> out; mv out aside; mv aside out")
    theirs(folder / "out")
    node.shell("mv out result")
    node.close()
    cluster = Cluster([new_node(folder, 0, job=2, durable=True)])
    if theirs is overwrite_our_line_and_keep_the_time:
        return check_named(cluster, folder, "result")
    cluster.roll_back(0)
    assert (folder / "out").read_text() == "old\n"


def test_an_edit_just_after_a_crash(new_node, folder):
    (folder / "out").write_text("old\n")
    first = new_node(folder, 0, durable=True)
    first.shell("printf O 1<> out")
    first.kill()
    written = (folder / "out").stat().st_mtime_ns
    overwrite(folder / "out")
    os.utime(folder / "out", ns=(0, written + 10**8))
    check_named(Cluster([new_node(folder, 0, job=2, durable=True)]), folder, "out")


@pytest.mark.parametrize("twin", [":", "ln out twin"])
@pytest.mark.parametrize("size", [4, 100 << 20])
@pytest.mark.parametrize("theirs", [move_only_the_ctime, postdate, overwrite_and_keep_the_time])
def test_the_bytes_decide_at_once_and_in_a_file_of_any_size(new_cluster, folder, twin, size, theirs):
    subprocess.run(f"echo old > out; truncate -s {size} out; {twin}", shell=True, cwd=folder, check=True)
    cluster = new_cluster()
    cluster[0].shell("echo job 1<> out")
    theirs(folder / "out")
    if theirs is overwrite_and_keep_the_time:
        with pytest.raises(Refused, match=f"somebody else has changed {folder}/out,"):
            cluster.roll_back(0)
    else:
        cluster.roll_back(0)
        assert cluster.end_run() == {}
    with (folder / "out").open() as file:
        assert file.read(4) == ("THE\n" if theirs is overwrite_and_keep_the_time else "old\n")


def check_kept(cluster, folder):
    """Nobody can tell an edit of a mapped file from the job's own stores."""
    cluster.roll_back(0)
    assert (folder / "out").read_text() == "old\n" and cluster.end_run() == {folder / "out": b"THE!"}


MAP = "file = os.open('out', os.O_RDWR); mapping = mmap.mmap(file, 0); mapping[3:4] = b'!'"


@pytest.mark.parametrize("mappers", [1, 2])
@pytest.mark.parametrize("is_lost", [False, True])
def test_an_edit_of_a_file_that_is_mapped_for_writing(new_cluster, folder, mappers, is_lost):
    (folder / "out").write_text("old\n")
    cluster = new_cluster(3)
    for node in cluster.nodes[-mappers:]:
        node.worker()(MAP)
    cluster.cut(1)
    overwrite(folder / "out")
    if is_lost:
        cluster[2].shell(":")  # Its tracer has had a turn.
        cluster[2].kill()
        cluster.evict(cluster[2], may_wake=False)
    check_kept(cluster, folder)


@pytest.mark.parametrize("writer", [0, 1])
def test_the_jobs_own_writes_to_a_file_that_it_has_mapped(new_cluster, folder, writer):
    (folder / "out").write_text("old\n")
    cluster = new_cluster(2)
    cluster[0].worker()(MAP)
    cluster[writer].shell("printf O 1<> out; touch out; truncate -s 9 out")
    cluster.roll_back(0)
    assert (folder / "out").read_text() == "old\n"


def test_an_edit_of_a_mapped_file_long_after_a_crash(new_node, folder):
    (folder / "out").write_text("old\n")
    first = new_node(folder, 0, durable=True)
    first.worker()(MAP)
    first.kill()
    overwrite(folder / "out")
    os.utime(folder / "out", ns=(0, time.time_ns() + 100 * 10**9))
    check_kept(Cluster([new_node(folder, 0, job=2, durable=True)]), folder)


TEARS = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int folder, const char* path, int flags, unsigned mask, struct statx* status) {
  static int looks;
  const int result = syscall(SYS_statx, folder, path, flags, mask, status);
  if (result == 0 && status->stx_size == 777 && ++looks == atoi(getenv("TORN_LOOK"))) status->stx_mtime.tv_sec += 1;
  return result;
}"""


def test_a_time_that_the_kernel_has_read_in_halves_is_not_somebody_elses(new_node, folder, tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "tears.so"], input=TEARS, text=True, check=True)
    sanitizer = f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0"
    for look in range(1, 11):
        tears = ["env", sanitizer, f"LD_PRELOAD={tmp_path}/tears.so", f"TORN_LOOK={look}"]
        cluster = Cluster([new_node(folder, 0, job=look), new_node(folder, 1, job=look, enter=tears)])
        cluster[0].shell("head -c 777 /dev/zero > field")
        cluster[1].shell("echo >> field")
        cluster.quiesce(0)
        cluster[0].request("undo", **cluster.undo_request(0))
        cluster.all("finish")


def deliver_with_inode(path, inode):
    """Makes files until one gets that number. ext4 gives out its lowest free one, so the drafts below it must stay."""
    def try_a_draft():
        draft = path.with_name(f"draft{next(indexes)}")
        draft.write_text("theirs\n")
        if draft.stat().st_ino > inode:
            draft.unlink()
        elif draft.stat().st_ino == inode:
            draft.rename(path)
        return path.exists()

    indexes = itertools.count()
    wait_until(try_a_draft)
    for draft in path.parent.glob("draft*"):
        draft.unlink()


@pytest.mark.parametrize("then", ["rm input", "echo anew > input", "echo JOB 1<> input"])
@pytest.mark.parametrize("remover", ["job", "somebody else"])
def test_a_new_input_is_not_taken_for_the_jobs_file_whose_inode_it_has(new_node, tmp_path, remover, then):
    with PoweredDisk(tmp_path / "disk") as disk:  # On a disk of its own, no other test can take the number.
        cluster = Cluster([new_node(disk.folder, 0, enter=disk.enter(disk.folder))])
        cluster[0].shell("echo request > request")
        inode = (disk.view / "request").stat().st_ino
        wait_until(lambda: not has_open(cluster[0].tracer, disk.folder / "request"))
        cluster[0].shell("rm request") if remover == "job" else (disk.view / "request").unlink()
        deliver_with_inode(disk.view / "input", inode)
        cluster[0].shell(then)
        cluster.roll_back(0)
        assert (disk.view / "input").read_text() == "theirs\n"


@pytest.mark.parametrize("make", [os.mkdir, os.mknod, lambda path: path.symlink_to("elsewhere")], ids=["folder", "empty", "link"])
@pytest.mark.parametrize("ours", ["mv out renamed", "mv out other", "rm out"])
def test_something_under_the_name_that_a_crashed_job_gave_up_last(new_node, folder, make, ours):
    for name in "out", "other":
        (folder / name).write_text("old\n")
    first = new_node(folder, 0, durable=True)
    first.shell(ours)
    first.kill()
    make(folder / "out")
    check_named(Cluster([new_node(folder, 0, job=2, durable=True)]), folder, "out")


GATED_CALLS = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void gate(const char* name) {
  if (strcmp(name, getenv("GATED")) == 0 && unlink("../armed") == 0)
    while (access("../open", F_OK) != 0) usleep(1000);
}
int fsync(int file) { return gate("fsync"), syscall(SYS_fsync, file); }
int rename(const char* from, const char* to) {
  if (!strstr(to, "/kept/")) gate("rename");
  return syscall(SYS_rename, from, to);
}
"""


def roll_back_around(cluster, folder, action):
    """Calls `action` while the first node waits in its gated call. Returns the error, if any."""
    cluster.quiesce(0)
    (folder / "../armed").touch()
    cluster[0].send("undo", **cluster.undo_request(0))
    wait_until(lambda: not (folder / "../armed").exists())
    action()
    (folder / "../open").touch()
    try:
        cluster[0].receive()
    except Refused as error:
        return str(error)


@pytest.fixture
def gated_cluster(new_node, folder, tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "gate.so"], input=GATED_CALLS, text=True, check=True)
    enter = ["env", f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0", f"LD_PRELOAD={tmp_path}/gate.so"]
    return lambda call: Cluster([new_node(folder, 0, enter=[*enter, f"GATED={call}"]), new_node(folder, 1)])


@pytest.mark.parametrize("out", ["old", "new"])
def test_a_change_in_the_course_of_an_undo(gated_cluster, folder, out):
    for name in "old", "input":
        (folder / name).write_text("old\n")
    cluster = gated_cluster("rename")
    cluster[0].shell(f"echo ours >> {out}; mv input read")
    assert f"somebody else has changed {folder}/{out}," in roll_back_around(cluster, folder, lambda: append(folder / out))
    assert (folder / out).read_text().endswith("ours\ntheirs\n")


@pytest.mark.parametrize("call", ["fsync", "rename"])
def test_an_append_to_a_locked_input_while_it_is_being_replaced(gated_cluster, folder, call):
    (folder / "input").write_text("old\n")
    cluster = gated_cluster(call)
    cluster[1].worker()("file = open('input'); fcntl.flock(file, fcntl.LOCK_SH)")
    cluster.evict(cluster[1], may_wake=True)
    error = roll_back_around(cluster, folder, lambda: append(folder / "input"))
    if call == "rename":
        assert error is None and cluster.end_run() == {folder / "input": b"old\ntheirs\n"}
    else:
        assert (folder / "input").read_text() == "old\ntheirs\n"


@pytest.mark.parametrize("then", [":", "mv out moved", "ln out twin", "echo RE 1<> out", "rm out"])
@pytest.mark.parametrize("cuts", [False, True])
def test_a_new_result_that_the_user_has_kept_by_a_link_is_not_emptied(new_cluster, folder, tmp_path, then, cuts):
    cluster = new_cluster()
    cluster[0].shell("echo result > out")
    if cuts:
        cluster.cut(1)
    (tmp_path / "kept").hardlink_to(folder / "out")
    cluster[0].shell(then)
    kept = (tmp_path / "kept").read_text()
    cluster.roll_back(0)
    assert tree(folder) == {} and (tmp_path / "kept").read_text() == kept


def test_an_edit_in_the_same_second_of_files_that_have_come_back_from_an_archive(new_node, folder):
    first = new_node(folder, 0, durable=True)
    first.shell("echo two > out")
    first.close()
    subprocess.run("tar cf all work; rm -r work; tar xf all", shell=True, cwd=folder.parent, check=True)
    overwrite_and_keep_the_time(folder / "out")
    check_named(Cluster([new_node(folder, 0, job=2, durable=True)]), folder, "out")


def test_a_transfer_that_nobody_can_divert_leaves_a_distant_edit_in_place(new_cluster, folder):
    (folder / "out").write_bytes(bytes(1 << 20))
    (folder / "source").write_text("ours")
    cluster = new_cluster()
    assert cluster[0].worker()("file = os.open('out', os.O_RDWR); os.lseek(file, 1 << 19, 0)\n"
                               "result = os.sendfile(file, os.open('source', os.O_RDONLY), 0, 4)") == 4
    overwrite(folder / "out")
    cluster.roll_back(0)
    assert (folder / "out").read_bytes() == b"THE".ljust(1 << 20, b"\0")


@pytest.mark.parametrize("cache", ["__pycache__", ".cache/fonts"])
@pytest.mark.parametrize("was_there", [False, True], ids=["made", "renewed"])
def test_another_programs_file_in_a_cache_stays_and_ends_no_rollback(new_cluster, folder, cache, was_there):
    (folder / cache).mkdir(parents=True)
    if was_there:
        (folder / cache / "entry").write_text("outdated")
    cluster = new_cluster(2)
    cluster[0].shell(f"echo ours >{cache}/draft; mv {cache}/draft {cache}/entry; echo row >result")
    (folder / cache / "theirs").write_text("theirs")
    (folder / cache / "theirs").rename(folder / cache / "entry")
    cluster.roll_back(0)
    assert (folder / cache / "entry").read_text() == "theirs" and not (folder / "result").exists() and cluster.end_run() == {}
