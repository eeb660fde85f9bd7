"""On a file server, the death of a process proves nothing about its calls. Nor does the end of a job about its hosts."""

import contextlib
import shutil

import pytest
from harness import processes
from harness.shared_folder import Mount
from nodes import JOURNAL, Cluster, Node, Refused, preloading, wait_until
from test_silent_callers import WAITS_IN_NTH_STEP


@pytest.fixture
def server(tmp_path):
    (tmp_path / "server").mkdir()
    return tmp_path / "server"


@pytest.fixture
def start(folder, server):
    """Starts a node on a host of that name, with a mount of its own."""
    def start(name, number=0, job=1, enter=()):
        mount = stack.enter_context(Mount(server, folder))
        named = ["unshare", "--uts", "sh", "-c", f'hostname {name} && exec "$@"', "sh"]
        node = stack.enter_context(contextlib.closing(Node(folder, number, job, durable=True, enter=[*mount.enter(folder), *named, *enter])))
        node.meet_other_hosts()
        return node

    with contextlib.ExitStack() as stack:
        yield start


def kill_in_a_rename(start, server, tmp_path, number=0):
    (server / "state").write_text("first")
    node = start("old", number, enter=preloading(WAITS_IN_NTH_STEP, tmp_path / "waits.so"))
    worker = node.worker()
    worker("pass")
    (tmp_path / "armed").write_bytes(bytes(1))
    worker.send("os.rename('state', 'state.old')")
    wait_until(lambda: not (tmp_path / "armed").exists())
    node.kill()
    return node


def test_a_killed_nodes_call_may_yet_land(start, server, folder, tmp_path):
    cluster = Cluster([start("new")])
    cluster.lost.append([kill_in_a_rename(start, server, tmp_path, 1).host, False])
    with pytest.raises(Refused, match=f"lost in the midst of changing {folder}/state"):
        cluster.roll_back(0)


@pytest.mark.parametrize("cure", ["same host", "word of the user"])
def test_so_may_that_of_an_earlier_job_until_its_host_is_known_to_have_ended(start, server, tmp_path, cure):
    kill_in_a_rename(start, server, tmp_path)
    with pytest.raises(Refused, match=r"lost in the midst of changing .*\n  Resume with old among the hosts.* remove .*/awake\..*\.old\."):
        Cluster([start("new", job=2)]).roll_back(0)
    if cure == "same host":
        start("old", 1, job=3)
    else:
        [mark] = (server / JOURNAL).glob("awake.*.old")
        mark.unlink()
    Cluster([start("new", job=3)]).roll_back(0)
    assert (server / "state").read_text() == "first"


def test_a_resume_goes_on_in_a_copy_of_what_an_old_host_may_write_or_hold(start, server):
    for name in ("result", "locked"):
        (server / name).write_text("first")
    (server / "latest").hardlink_to(server / "result")
    old = start("old")
    worker = old.worker()
    worker("import fcntl, mmap; held[0] = open('locked'); fcntl.flock(held[0], fcntl.LOCK_EX)")
    worker("held[1] = mmap.mmap(os.open('result', os.O_RDWR), 0)")
    before = {name: (server / name).stat().st_ino for name in ("result", "locked")}
    with (server / "result").open(), (server / "locked").open():  # So no copy gets one of their numbers.
        old.kill()
        wait_until(lambda: processes.is_gone(worker.pid))
        Cluster([start("new", job=2)]).roll_back(0)
    assert all((server / name).stat().st_ino != inode for name, inode in before.items()) and (server / "latest").samefile(server / "result")


@pytest.mark.parametrize("loses_folder", [False, True], ids=["log and size", "folder"])
def test_a_log_that_is_lost_with_all_beside_it_is_missed(new_node, folder, loses_folder):
    first = Cluster([new_node(folder, 0, durable=True)])
    first.cut(1)
    first[0].shell("echo row >>rows")
    first[0].kill()
    if loses_folder:
        shutil.rmtree(folder / JOURNAL / "1")
    for path in (folder / JOURNAL / "1").glob("*"):
        path.unlink()
    with pytest.raises(Refused, match="the undo log .* is missing"):
        Cluster([new_node(folder, 0, job=2, durable=True)]).roll_back(1)
