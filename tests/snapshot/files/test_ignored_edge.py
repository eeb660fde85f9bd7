"""What crosses the edge of --protect-ignore costs no bytes that the restored job cannot write again."""

import os
import subprocess

import pytest
from nodes import tree


@pytest.fixture
def cluster(new_cluster, folder):
    for name in "box", "run":
        (folder / name).mkdir()
    return new_cluster(2, ignored=[folder / "box"])


@pytest.mark.parametrize("taking", [
    "mv box/in/data run",
    "mv box/in/data box/claimed; mv box/claimed run/data; mv run/data run/done",
    "mv box/in/data run/old",
    "mv box/in/data run; echo more >>run/data",
    "mv box/in/data run; rm run/data",
    "mv box/in/data run; rmdir box/in",
    "ln box/in/data run; rm box/in/data",
])
def test_a_file_that_the_job_has_taken_from_there_goes_back(cluster, folder, taking):
    (folder / "run/old").write_text("old")
    before = tree(folder / "run", times=True)
    (folder / "box/in").mkdir()
    (folder / "box/in/data").write_text("the only copy")
    cluster[0].shell(taking)
    cluster.roll_back(0)
    assert tree(folder / "run", times=True) == before and cluster.end_run() == {}
    assert (folder / "box" / ("claimed" if "claimed" in taking else "in/data")).read_text() == "the only copy"


def test_it_is_kept_if_another_has_its_name_by_then(cluster, folder):
    (folder / "box/data").write_text("first")
    cluster[0].shell("mv box/data run")
    (folder / "box/data").write_text("second")
    cluster.roll_back(0)
    assert os.listdir(folder / "run") == [] and os.listdir(folder / "box") == ["data"]
    assert list(cluster.end_run().values()) == [b"first"] and (folder / "box/data").read_text() == "second"


def test_only_a_file_that_the_job_has_made_since_the_checkpoint_is_removed(cluster, folder):
    cluster[0].shell("echo early >>box/early")
    cluster.cut(1)
    cluster[0].shell("echo late >>box/draft; mv box/draft box/late; mv box/early box/late run")
    cluster.roll_back(1)
    assert os.listdir(folder / "run") == [] and os.listdir(folder / "box") == ["early"]


@pytest.mark.parametrize("by_job", [True, False], ids=["by the job", "by another"])
@pytest.mark.parametrize("change, kept", [
    ("true", []),
    ("rm -r box/day", []),
    ("rm -r box/day/sub box/day/link", []),
    ("mv box/day box/sent", []),
    ("chmod 700 box/day box/day/a", []),
    ("printf packed >box/day/a.gz; rm box/day/a", [b"packed"]),
    ("printf other >box/day/sub/b", [b"other"]),
    ("rm box/day/a; mkdir box/day/a; printf inner >box/day/a/c", [b"inner"]),
])
def test_a_folder_that_the_job_has_moved_there_comes_back_as_it_was(cluster, folder, change, kept, by_job):
    cluster[0].shell("mkdir -p run/day/sub; cd run/day; echo 42 >a; echo 43 >sub/b; ln -s a link; mkfifo pipe")
    cluster.cut(1)
    before = tree(folder / "run", times=True)
    cluster[1].shell("echo 44 >>run/day/a; echo 45 >run/day/new")
    cluster[0].shell("mv run/day box")
    cluster[1].shell(change) if by_job else subprocess.run(change, shell=True, check=True, cwd=folder)
    cluster.roll_back(1)
    assert tree(folder / "run", times=True) == before and not (folder / "box/day").exists()
    assert list(cluster.end_run().values()) == kept


@pytest.mark.parametrize("names", ["b'run/data', -100, b'box/data'", "b'box/data', -100, b'run/data'"])
def test_so_does_a_file_that_it_has_exchanged(cluster, folder, names):
    (folder / "run/data").write_text("result")
    (folder / "box/data").write_text("draft")
    before = tree(folder / "run", times=True)
    assert cluster[0].worker()(f"result = libc.renameat2(-100, {names}, 2); os.truncate('box/data', 0)") == 0
    cluster.roll_back(0)
    assert tree(folder / "run", times=True) == before and (folder / "box/data").read_text() == "draft"


@pytest.mark.parametrize("by_job", [True, False], ids=["linked by the job", "linked before"])
@pytest.mark.parametrize("change", ["echo two >>box/unit", "echo two >box/unit", "exec 3>>box/unit; rm box/unit; echo two >&3"])
def test_a_result_goes_back_though_it_is_written_by_an_ignored_name(cluster, folder, change, by_job):
    (folder / "run/result").write_text("one\n")
    os.link(folder / "run/result", folder / "box/other")
    cluster[0].shell("ln run/result box/unit") if by_job else os.link(folder / "run/result", folder / "box/unit")
    cluster.cut(1)
    cluster[0].shell(change)
    cluster.roll_back(1)
    assert (folder / "run/result").read_text() == "one\n"


@pytest.mark.parametrize("opening, naming, namer", [
    ("'run', os.O_TMPFILE", "libc.linkat(-100, b'/proc/self/fd/%d' % file, -100, b'run/sum', 0x400)", 0),
    ("'box/in/sum', os.O_CREAT", "os.rename('box/in/sum', 'run/sum')", 0),
    ("'box/in/sum', os.O_CREAT", "os.rename('box/in/sum', 'run/sum')", 1),
    ("'box/in/sum', os.O_CREAT", "os.rename('box/in', 'run')", 0),
], ids=["linked", "moved", "moved by another node", "moved with its folder"])
def test_stores_are_undone_though_the_mapping_is_older_than_the_name(cluster, folder, opening, naming, namer):
    (folder / "box/in").mkdir()
    workers = [node.worker() for node in cluster.nodes]
    workers[0](f"file = os.open({opening} | os.O_RDWR); os.write(file, b'0'); total = mmap.mmap(file, 0)")
    assert workers[namer](naming) is None
    for version in 1, 2:
        cluster.cut(version)
        workers[0]("total[0] += 1")
    cluster.roll_back(2)
    assert (folder / "run/sum").read_text() == "1"


@pytest.mark.parametrize("shares", [False, True], ids=["one undo", "shared undo"])
@pytest.mark.parametrize("mover, taking", [(1, "mv box/in/part run"), (1, "ln box/in/part run; rm box/in/part"),
                                           (0, "mv box/in box/done; mv box/done/part run")])
def test_the_jobs_own_new_file_is_removed_whoever_has_moved_it(cluster, folder, mover, taking, shares):
    cluster.shares = shares
    cluster[0].shell("mkdir box/in; echo line >>box/in/part")
    cluster[mover].shell(f"{taking}; rmdir box/*; echo more >>run/part")
    cluster.roll_back(0)
    assert os.listdir(folder / "run") == os.listdir(folder / "box") == []


@pytest.mark.parametrize("sealing", ["chmod 555 box/day/sub", "chmod -R a-w box/day"])
def test_a_folder_that_has_been_made_read_only_there_comes_back(new_cluster, folder, sealing):
    as_user = ["setpriv", "--bounding-set", "-dac_override,-fowner"] if os.geteuid() == 0 else []
    cluster = new_cluster(ignored=[folder / "box"], enter=as_user)
    cluster[0].shell("mkdir -p box run/day/sub; echo 42 >run/day/sub/a")
    cluster.cut(1)
    before = tree(folder / "run", times=True)
    cluster[0].shell(f"mv run/day box; mkdir box/day/sub/new; printf ok >box/day/sub/new/done; {sealing}")
    cluster.roll_back(1)
    assert tree(folder / "run", times=True) == before and list(cluster.end_run().values()) == [b"ok"]


@pytest.mark.parametrize("mover", [0, 1], ids=["same node", "other node"])
@pytest.mark.parametrize("making, users, taking, kept", [
    ("touch box/queue", "printf order >>box/queue", "mv box/queue run", [b"order"]),
    ("touch box/queue", "printf order >>box/queue", "printf . >>box/queue; mv box/queue run; : >run/queue; rm run/queue", [b"order."]),
    ("printf draft >box/queue", "printf order 1<>box/queue; touch -d @1 box/queue", "mv box/queue run", [b"order"]),
    ("printf draft >box/queue; truncate -s 3 box/queue; touch -d @1 box/queue", "true", "mv box/queue run", []),
], ids=["added to", "consumed", "overwritten", "undisturbed"])
def test_what_a_user_has_put_into_the_jobs_own_file_there_is_kept(cluster, folder, making, users, taking, kept, mover):
    cluster[0].shell(making)
    subprocess.run(users, shell=True, check=True, cwd=folder)
    cluster[mover].shell(taking)
    cluster.roll_back(0)
    assert os.listdir(folder / "run") == os.listdir(folder / "box") == [] and list(cluster.end_run().values()) == kept


def test_so_is_a_file_that_a_user_has_put_in_its_place(cluster, folder):
    cluster[0].shell("printf draft >queue; mv queue box")
    subprocess.run(["sed", "-i", "s/draft/order/", folder / "box/queue"], check=True)
    cluster[0].shell("mv box/queue run")
    cluster.roll_back(0)
    assert list(cluster.end_run().values()) == [b"order"]


@pytest.mark.parametrize("size", [700, 200_000])
@pytest.mark.parametrize("edit, kept", [("true", []), ("printf order 1<>run/part", [b"order"])], ids=["undisturbed", "edited"])
@pytest.mark.parametrize("change", ["echo shorter >run/part", "mv run/part box/done", "printf '%4096s' 1<>run/part"])
def test_the_jobs_own_bytes_from_there_are_not_kept_once_it_has_overwritten_them(cluster, folder, change, edit, kept, size):
    cluster[0].shell(f"seq {size} | head -c {size} >box/part; mv box/part run/part")
    subprocess.run(edit, shell=True, check=True, cwd=folder)
    cluster[0].shell(change)
    cluster.roll_back(0)
    assert os.listdir(folder / "run") == [] and [data[:5] for data in cluster.end_run().values()] == kept


def test_nor_after_so_many_writes_that_their_hashes_are_folded(cluster):
    cluster[0].shell("seq 100 >box/part; mv box/part run/part")
    worker = cluster[0].worker()
    worker("file = os.open('run/part', os.O_WRONLY)")
    worker("for step in range(20000): os.pwrite(file, b'%08d' % step, 0)")
    cluster.roll_back(0)
    assert cluster.end_run() == {}


def test_a_removed_file_comes_back_only_if_it_was_open_at_the_checkpoint(cluster, folder):
    worker = cluster[0].worker()
    worker("os.mkdir('box/logs'); log = open('box/logs/log', 'w'); print('one', file=log, flush=True); open('box/flag', 'w').close()")
    cluster.cut(1)
    for _ in range(2):
        cluster[0].shell("rm -rf box/*")
        cluster.roll_back(1)
        assert os.listdir(folder / "box") == ["logs"] and (folder / "box/logs/log").read_text() == "one\n"
