"""A call by path is recorded exactly, whatever other processes do to the same names."""

import errno
import os
import shutil
import signal
import subprocess
import tempfile

import pytest
from harness import processes
from nodes import JOURNAL, Cluster, Refused, tree, wait_until

ROTATE = """
try: os.rename('log{0}', 'log{0}.old')
except FileNotFoundError: pass
os.close(os.open('log{0}', os.O_WRONLY | os.O_CREAT))
"""

GATED_LINK = r"""
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int linkat(int from_folder, const char* from, int to_folder, const char* to, int flags) {
  if (unlink("../armed") == 0) while (access("../open", F_OK) != 0) usleep(1000);
  return syscall(SYS_linkat, from_folder, from, to_folder, to, flags);
}
"""


@pytest.mark.parametrize("node_count", [1, 4])
def test_processes_that_race_to_rotate_a_file_do_not_lose_it(new_cluster, folder, node_count):
    for index in range(200):
        (folder / f"log{index}").write_text("original")
    before = tree(folder, times=True)
    cluster = new_cluster(node_count)
    workers = [cluster[index % node_count].worker() for index in range(4)]
    for index in range(200):
        for worker in workers:
            worker.send(ROTATE.format(index))
        assert [worker.receive() for worker in workers] == [None] * 4
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


def test_a_lost_nodes_locks_on_names_go_with_the_undo(new_cluster, folder):
    cluster = new_cluster(2)
    cluster[1].worker().send("while True: os.mkdir('made'); os.rmdir('made')")

    def stop_while_locked():
        os.kill(cluster[1].tracer, signal.SIGCONT)
        wait_until(lambda: list((folder / JOURNAL).glob("locks.*/*")))
        processes.strike(cluster[1].tracer, signal.SIGSTOP)
        wait_until(lambda: processes.state(cluster[1].tracer) == "T")
        return list((folder / JOURNAL).glob("locks.*/*"))

    wait_until(stop_while_locked)
    cluster[1].kill()
    cluster.evict(cluster[1], may_wake=False)
    cluster.roll_back(0)
    cluster[0].shell("mkdir made; rmdir made")


def test_a_path_that_is_longer_than_a_call_accepts(new_cluster, folder):
    deep, name = folder, "f" * 200
    while len(str(deep)) < 4000:
        deep /= "d" * min(200, 4000 - len(str(deep)))
    deep.mkdir(parents=True)
    subprocess.run(f"echo old > {name}; echo old > {name}.moved", shell=True, cwd=deep, check=True)
    cluster = new_cluster()
    cluster[0].shell(f"cd {deep}; rm {name}; mv {name}.moved short; echo new > {name}.new")
    cluster.roll_back(0)
    assert sorted(os.listdir(deep)) == [name, f"{name}.moved"]
    assert subprocess.check_output("cat *; rm *", shell=True, cwd=deep) == b"old\nold\n"


def test_a_file_that_loses_its_last_link_as_it_is_written(new_node, folder, tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", tmp_path / "gate.so", "-"], input=GATED_LINK, text=True, check=True)
    sanitizer = f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0"
    cluster = Cluster([new_node(folder, 0, enter=["env", sanitizer, f"LD_PRELOAD={tmp_path}/gate.so"]), new_node(folder, 1)])
    (folder / "scratch").touch()
    os.truncate(folder / "scratch", shutil.disk_usage(folder).total)  # With no room for a copy, the journal links it.
    worker = cluster[0].worker()
    worker("file = os.open('scratch', os.O_WRONLY); os.unlink('scratch')")
    cluster.cut(1)
    (tmp_path / "armed").touch()
    worker.send("os.write(file, b'new'); os.mkdir('written')")
    wait_until(lambda: not (tmp_path / "armed").exists())
    cluster[1].request("forget", version=1)
    (tmp_path / "open").touch()
    wait_until(lambda: (folder / "written").exists() or cluster[0].refusals)
    assert cluster[0].refusals == []


def test_openmps_marker_is_not_missed_with_a_lost_nodes_disk(new_node, folder, tmp_path):
    (tmp_path / "disk").mkdir()
    cluster = Cluster([new_node(folder, 0), new_node(tmp_path / "disk", 1)])
    cluster[1].shell("echo libomp.so > __KMP_REGISTERED_LIB_4711_1000")
    manifests = cluster.cut(1)
    cluster[1].kill()
    cluster.evict(cluster[1], may_wake=False)
    (tmp_path / "disk").rename(tmp_path / "lost")
    cluster.roll_back(1, manifests[1:])


def test_jobs_in_one_folder_share_no_temporary_name(new_node, folder):
    """Each replaces a file by a copy, at the same time."""
    clusters = {name: Cluster(new_node(folder, host, job=job, journal=f"{JOURNAL}-{name}") for host in range(2))
                for job, name in enumerate("ab", 1)}
    for name, cluster in clusters.items():
        (folder / name).write_bytes(name.encode() * 30_000_000)
        cluster[1].worker()(f"open('{name}', 'a').write('more')")
        cluster[1].kill()
        cluster.evict(cluster[1], may_wake=True)
        cluster.quiesce(0)
    for cluster in clusters.values():
        cluster[0].send("undo", **cluster.undo_request(0))
    for name, cluster in clusters.items():
        cluster[0].receive()
        assert (folder / name).read_bytes() == name.encode() * 30_000_000
    assert set(tree(folder)) == {"a", "b"}


def test_an_undo_follows_no_link_of_another_user(new_cluster, folder, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("a second user needs root")
    (tmp_path / "private").mkdir()
    (tmp_path / "private" / "made").mkdir()
    (folder / "shared").mkdir()
    cluster = new_cluster()
    cluster[0].shell("mkdir shared/made")
    (folder / "shared").rename(folder / "aside")
    (folder / "shared").symlink_to(tmp_path / "private")
    os.lchown(folder / "shared", 61002, -1)
    with pytest.raises(Refused, match=f"somebody else has changed {folder}/shared/made,"):
        cluster.roll_back(0)
    assert (tmp_path / "private" / "made").exists()


def test_a_rename_between_file_systems_leaves_no_record(new_cluster, folder):
    """A rank that is killed in it would leave that record standing."""
    if os.stat("/dev/shm").st_dev == folder.stat().st_dev:
        pytest.skip("the test's folder is in /dev/shm")
    cluster = new_cluster(job=os.getpid())
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as source:
        result = cluster[0].worker()(f"os.rename({source.name!r}, 'result')")
    logs = list((folder / JOURNAL).glob("*/log.*"))
    cluster.all("finish")
    assert (result, logs) == (f"errno {errno.EXDEV}", [])


def test_a_removed_folder_comes_back_with_its_extended_attributes(new_cluster, folder):
    (folder / "batch").mkdir()
    try:
        os.setxattr(folder / "batch", "user.origin", b"buoy 7")
    except OSError as error:
        pytest.skip(str(error))
    cluster = new_cluster()
    cluster[0].shell("rmdir batch")
    cluster.roll_back(0)
    assert os.getxattr(folder / "batch", "user.origin") == b"buoy 7"


@pytest.mark.parametrize("change", ["chattr +A result", "echo more >>result; chattr -d result", "chattr -d batch", "rmdir batch"])
def test_the_flags_of_chattr_go_back(new_cluster, folder, change):
    def flags():
        return subprocess.run(["lsattr", "-d", "result", "batch"], cwd=folder, capture_output=True, check=True).stdout

    if subprocess.run("touch result; mkdir batch; chattr +d result batch", shell=True, cwd=folder).returncode != 0:
        pytest.skip("needs chattr, and a file system with its flags")
    before = flags()
    cluster = new_cluster()
    cluster[0].shell(change)
    cluster.roll_back(0)
    assert flags() == before


def test_a_copy_has_the_flags_of_the_file_that_it_replaces(new_cluster, folder):
    if subprocess.run("touch result; chattr +d result", shell=True, cwd=folder).returncode != 0:
        pytest.skip("needs chattr, and a file system with its flags")
    before = subprocess.check_output(["lsattr", folder / "result"]), (folder / "result").stat().st_ino
    cluster = new_cluster(2)
    cluster[1].worker()("held[0] = open('result', 'r+b'); fcntl.flock(held[0], fcntl.LOCK_EX)")
    cluster[1].signal(signal.SIGSTOP)
    cluster.evict(cluster[1], may_wake=True)
    cluster.roll_back(0)
    assert subprocess.check_output(["lsattr", folder / "result"]) == before[0]
    assert (folder / "result").stat().st_ino != before[1]


@pytest.mark.parametrize("call, error", [
    ("os.rmdir('restart')", errno.ENOTDIR),
    ("os.rmdir('restart', dir_fd=os.open('.', 0))", errno.ENOTDIR),
    ("os.rename('d', 'restart')", errno.ENOTDIR),
    ("if libc.renameat2(-100, b'draft', -100, b'restart', 1): raise OSError(ctypes.get_errno(), '')", errno.EEXIST),
])
def test_a_call_that_cannot_remove_a_file_leaves_its_ctime(new_cluster, folder, call, error):
    subprocess.run("mkdir d; touch draft restart; sleep 0.02", shell=True, cwd=folder, check=True)
    before = (folder / "restart").stat().st_ctime_ns
    assert new_cluster()[0].worker()(call) == f"errno {error}"
    assert (folder / "restart").stat().st_ctime_ns == before


@pytest.mark.parametrize("change", ["rm inbox/theirs", "mv inbox/theirs inbox/done"])
def test_a_folder_keeps_a_new_time_for_somebody_elses_change_in_the_jobs_tick(new_cluster, folder, change):
    subprocess.run("mkdir inbox; touch inbox/theirs; touch -d 2001-01-01 inbox", shell=True, cwd=folder, check=True)
    cluster = new_cluster()
    cluster[0].shell("touch inbox/ours")
    tick = (folder / "inbox").stat().st_mtime_ns
    subprocess.run(change, shell=True, cwd=folder, check=True)
    os.utime(folder / "inbox", ns=(tick, tick))
    cluster.roll_back(0)
    assert (folder / "inbox").stat().st_mtime_ns == tick and not (folder / "inbox/ours").exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="giving files away and mounting need root")
@pytest.mark.parametrize("call, error", [
    ("os.unlink('closed/restart')", errno.EACCES),
    ("os.rename('draft', 'closed/restart')", errno.EACCES),
    ("os.rename('closed/restart', 'draft')", errno.EACCES),
    ("os.unlink('sticky/restart')", errno.EPERM),
    ("os.rename('mounted/restart', 'draft')", errno.EXDEV),
])
def test_a_removal_that_is_forbidden_moves_no_ctime(new_cluster, folder, call, error):
    subprocess.run("mkdir closed sticky mounted; touch draft closed/restart sticky/restart mounted/restart; chmod a-w closed;"
                   "chmod 1777 sticky; chmod 666 sticky/restart; chown -R nobody sticky; sleep 0.02", shell=True, cwd=folder, check=True)
    files = [folder / "draft", *folder.glob("*/restart")]
    before = [path.stat().st_ctime_ns for path in files]
    as_user = ["unshare", "--mount", "sh", "-ec", 'mount --bind mounted mounted; exec "$@"', "sh",
               "setpriv", "--bounding-set", "-dac_override,-fowner"]
    assert new_cluster(enter=as_user)[0].worker()(call) == f"errno {error}"
    assert [path.stat().st_ctime_ns for path in files] == before


@pytest.mark.parametrize("linked", ["before the cut", "after the cut"])
@pytest.mark.parametrize("then", ["", "rm restart.old"])
def test_a_file_that_still_has_a_name_gets_no_further_link(new_cluster, folder, linked, then):
    (folder / "restart").write_text("day 1")
    cluster = new_cluster(2)
    if linked == "before the cut":
        cluster[0].shell("ln restart restart.old")
    cluster.cut(1)
    before = tree(folder, times=True)
    if linked == "after the cut":
        cluster[0].shell("ln restart restart.old")
    cluster[1].shell("echo day 2 > new; mv new restart")
    assert (folder / "restart.old").stat().st_nlink == 1
    cluster[0].shell(then)
    cluster.roll_back(1)
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("first, second", [("restart", "archive/restart"), ("archive/restart", "restart"), ("a/restart", "b/c/old")])
def test_a_file_with_a_name_in_another_folder_gets_no_further_link(new_cluster, folder, first, second):
    for name in first, second:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
    (folder / first).write_text("day 1")
    (folder / second).hardlink_to(folder / first)
    before = tree(folder, times=True)
    cluster = new_cluster()
    cluster[0].shell(f"echo day 2 > new; mv new {first}; gzip {second}")
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("then", [":", "mv ../archive/1 ../archive/moved", "rm ../archive/1", "echo more >> ../archive/1"])
@pytest.mark.parametrize("first", [":", "echo more >> 1"])
def test_names_come_back_as_links_to_distant_ones(new_cluster, folder, tmp_path, first, then):
    subprocess.run("mkdir ../archive; for n in 1 2 3; do echo $n > $n; ln $n ../archive; done", shell=True, cwd=folder, check=True)
    before = tree(folder), tree(tmp_path / "archive")
    cluster = new_cluster()
    cluster[0].shell(f"{first}; rm 1 2 3; test $(stat -c %h ../archive/1) = 1; {then}")
    cluster.roll_back(0)
    assert (tree(folder), tree(tmp_path / "archive")) == before
    assert all((folder / name).samefile(tmp_path / "archive" / name) for name in "123")


def test_a_new_link_to_a_distant_input_is_removed_without_a_copy(new_cluster, folder, tmp_path):
    (tmp_path / "input").write_text("depths")
    cluster = new_cluster()
    cluster[0].shell("ln ../input input; rm input")
    assert not list((folder / JOURNAL).glob("0/kept.*"))
    cluster.roll_back(0)
    assert tree(folder) == {} and (tmp_path / "input").read_text() == "depths"


def test_a_backup_outside_the_working_folder_is_not_relied_on(new_cluster, folder, tmp_path):
    (folder / "restart").write_text("day 1")
    (tmp_path / "backup").hardlink_to(folder / "restart")
    cluster = new_cluster()
    cluster[0].shell("rm restart")
    (tmp_path / "backup").unlink()
    cluster.roll_back(0)
    assert (folder / "restart").read_text() == "day 1"


@pytest.mark.parametrize("call", ["libc.renameat2(-100, b'new', -100, b'result', 1)", "os.rmdir('result')",
                                  "os.rename('folder', 'result')"])
def test_a_call_that_fails_to_remove_a_file_leaves_no_further_link(new_cluster, folder, call):
    (folder / "folder").mkdir()
    for name in "result", "new":
        (folder / name).write_text(name)
    before = tree(folder, times=True)
    cluster = new_cluster()
    cluster[0].worker()("open('result', 'a').write('more'); " + call)
    assert (folder / "result").stat().st_nlink == 1
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("then", ["mkdir scratch/draft/day", "rmdir scratch/draft"])
def test_a_folder_leaves_though_its_old_place_in_an_ignored_one_is_taken_or_gone(new_cluster, folder, then):
    (folder / "scratch").mkdir()
    cluster = new_cluster(ignored=[folder / "scratch"])
    cluster[0].shell(f"mkdir -p scratch/draft/day; echo > scratch/draft/day/field; mv scratch/draft/day day1; {then}")
    cluster.roll_back(0)
    assert not (folder / "day1").exists()


@pytest.mark.parametrize("change", ["rm -r backup", "echo theirs >> backup/restart", "sed -i s/day/night/ backup/restart"])
def test_a_removed_file_comes_back_whatever_becomes_of_its_other_name(new_cluster, folder, change):
    subprocess.run("echo day 1 > restart; mkdir backup; ln restart backup", shell=True, cwd=folder, check=True)
    before = tree(folder, times=True)["restart"] | {"same as": "restart"}
    cluster = new_cluster()
    cluster[0].shell("rm restart")
    subprocess.run(change, shell=True, cwd=folder, check=True)
    theirs = tree(folder, times=True)
    cluster.roll_back(0)
    assert tree(folder, times=True) == theirs | {"restart": before}


def test_a_file_that_loses_a_name_amid_another_nodes_writes_keeps_both(new_cluster, folder):
    (folder / "log").write_text("old")
    (folder / "twin").hardlink_to(folder / "log")
    before = tree(folder, times=True)
    cluster = new_cluster(2)
    writer = cluster[1].worker()
    writer("mapping = mmap.mmap(os.open('twin', os.O_RDWR), 0); file = os.open('twin', os.O_WRONLY | os.O_APPEND); os.write(file, b'1')")
    cluster[0].shell("rm log")
    writer("os.write(file, b'2')")
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("linked, copies", [("before the cut", 1), ("after the cut", 0)])
@pytest.mark.parametrize("then", ["", "rm input"])
def test_the_removal_of_many_links_copies_their_file_at_most_once(new_cluster, folder, linked, copies, then):
    (folder / "input").write_text("depths")
    cluster = new_cluster()
    link = "for case in 1 2 3; do ln input link$case; done"
    cluster[0].shell(link if linked == "before the cut" else "")
    cluster.cut(1)
    expected = {name: "depths" for name in tree(folder) if name != "input" or not then}
    cluster[0].shell(f"{link if linked == 'after the cut' else ':'}; rm link?")
    assert len(list((folder / JOURNAL).glob("1/kept.*"))) == copies
    subprocess.run(then, shell=True, cwd=folder, check=True)
    cluster.roll_back(1)
    assert {name: (folder / name).read_text() for name in tree(folder)} == expected
    assert len({(folder / name).stat().st_ino for name in expected}) <= 1


@pytest.mark.parametrize("between", [":", "echo more >> b"])
def test_names_that_two_nodes_have_removed_come_back_as_one_file(new_cluster, folder, between):
    (folder / "a").write_text("depths")
    for name in "bc":
        (folder / name).hardlink_to(folder / "a")
    cluster = new_cluster(2)
    cluster[0].shell(f"rm a; {between}")
    cluster[1].shell("rm b")
    (folder / "c").unlink()
    cluster.roll_back(0)
    assert (folder / "a").samefile(folder / "b") and (folder / "a").read_text() == "depths"


def test_a_link_from_nowhere_fails_as_it_would_unwatched(new_cluster, folder):
    (folder / "loop").symlink_to("loop")
    (folder / "taken").touch()
    assert new_cluster()[0].worker()("os.link('loop/file', 'taken')") == f"errno {errno.ELOOP}"


@pytest.mark.parametrize("change", ["touch d/new", "rm d/old", "mv d/old e", "rm -r d e", "touch -h d d/link", "echo more >> d/old"])
def test_the_times_of_folders_and_links_go_back(new_cluster, folder, change):
    """The node may wake, so a file that it was writing is replaced by a copy."""
    subprocess.run("mkdir d e; touch d/old; ln -s old d/link; touch -hd 2001-01-01 d/* d e", shell=True, cwd=folder, check=True)
    before = tree(folder, times=True)
    cluster = new_cluster(2)
    cluster[1].shell(change)
    cluster[1].kill()
    cluster.evict(cluster[1], may_wake=True)
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("then", [":", "rm d/request", "mv d/request d/done; touch d/next"])
@pytest.mark.parametrize("theirs", ["touch d/answer", "rm d/old"])
def test_a_folder_keeps_the_time_of_somebody_elses_change(new_cluster, folder, theirs, then):
    """Python's importer, for one, lists a folder again only if its time has moved."""
    subprocess.run("mkdir d; touch d/old", shell=True, cwd=folder, check=True)
    cluster = new_cluster(2)
    cluster[0].shell("touch d/request")
    subprocess.run(f"sleep 0.02; {theirs}; sleep 0.02", shell=True, cwd=folder, check=True)
    cluster[1].shell(then)
    changed = (folder / "d").stat().st_mtime_ns  # Somebody else may have made another change in that tick.
    cluster.roll_back(0)
    assert (folder / "d").stat().st_mtime_ns == changed


@pytest.mark.parametrize("ours", ["touch d", "touch -d 2001-01-01 d", "touch -d 2101-01-01 d"])
def test_it_does_so_if_the_job_had_set_its_time(new_cluster, folder, ours):
    (folder / "d").mkdir()
    cluster = new_cluster()
    cluster[0].shell(ours)
    subprocess.run("sleep 0.02; touch d/answer", shell=True, cwd=folder, check=True)
    changed = (folder / "d").stat().st_mtime_ns
    cluster.roll_back(0)
    assert (folder / "d").stat().st_mtime_ns == changed


def test_it_does_so_if_their_new_file_fell_in_the_same_tick_as_a_call_of_the_jobs(new_cluster, folder):
    """Ticks are too short here to aim at, so the time is put back as if it had not moved."""
    (folder / "d").mkdir()
    cluster = new_cluster()
    cluster[0].shell("sleep 0.02; touch d/request")
    before = (folder / "d").stat().st_mtime_ns
    subprocess.run("sleep 0.02; touch d/answer; sleep 0.02", shell=True, cwd=folder, check=True)
    os.utime(folder / "d", ns=(0, before))
    if subprocess.check_output(["stat", "-c", "%W", folder / "d/answer"]) == b"0\n":
        pytest.skip("needs a file system with times of birth")
    cluster[0].shell("rm d/request")
    cluster.roll_back(0)
    assert (folder / "d").stat().st_mtime_ns >= before


@pytest.mark.parametrize("command, left", [("mv work done", ["done"]), ("rm -r work", [])])
def test_a_job_may_rename_or_remove_its_working_folder(new_cluster, folder, command, left):
    cluster = new_cluster(2)
    cluster[0].shell(f"echo 42 >result; cd ..; {command}")
    cluster.all("finish")
    assert os.listdir(folder.parent) == left


def test_renames_of_a_folder_with_a_hard_link_do_not_grow_the_tracer(new_cluster, folder):
    (folder / "input").write_text("data")
    (node,) = new_cluster().nodes
    worker = node.worker()
    worker("os.mkdir('d'), os.link('input', 'd/link')")
    before = processes.resident_bytes(node.tracer)
    for name in "ef" * 9:
        assert worker(f"os.rename('d', 'd/{name}')") == f"errno {errno.EINVAL}"
    assert processes.resident_bytes(node.tracer) - before < 8 << 20
