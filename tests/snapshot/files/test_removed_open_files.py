"""A program counts no link of the journal's on a file that has lost its name."""

import pytest
from nodes import tree


@pytest.mark.parametrize("size", [0, 1 << 20])
@pytest.mark.parametrize("remover", [0, 1], ids=["same node", "other node"])
@pytest.mark.parametrize("removal", ["rm data", "echo new >draft; mv draft data"])
def test_an_open_file_has_no_links_once_it_is_removed(new_cluster, folder, removal, remover, size):
    (folder / "data").write_bytes(b"x" * size)
    before = tree(folder, times=True)
    cluster = new_cluster(2)
    holder = cluster[0].worker()
    holder("file = os.open('data', os.O_RDWR); os.write(file, b'before')")
    cluster[remover].shell(removal)
    assert holder("os.write(file, b'after'); result = os.fstat(file).st_nlink") == 0
    cluster.roll_back(0)
    assert tree(folder, times=True) == before and cluster.end_run() == {}


@pytest.mark.parametrize("waiting", ["pass", "while os.access('one', os.F_OK): pass"], ids=["sleeping", "computing"])
def test_a_file_whose_other_name_is_ignored_counts_only_that(new_cluster, folder, waiting):
    cluster = new_cluster(ignored=[folder / "box"])
    cluster[0].shell("mkdir box; echo old >one; ln one two")
    cluster.cut(1)
    reader, writer = cluster[0].worker(), cluster[0].worker()
    reader("file = os.open('one', os.O_RDONLY)")
    reader.send(waiting)
    writer("file = os.open('one', os.O_WRONLY); os.rename('two', 'box/two'); os.unlink('one'); os.write(file, b'new')")
    reader.receive()
    assert (folder / "box/two").stat().st_nlink == 2
    assert writer("result = os.fstat(file).st_nlink") == 1
    assert reader("FSTAT = 5; libc.syscall(FSTAT, file, status := (ctypes.c_long * 18)()); result = status[2]") == 1


def test_a_symbolic_link_loses_one_of_its_two_names(new_cluster, folder):
    cluster = new_cluster()
    cluster[0].shell("ln -s nowhere one; ln -P one two")
    cluster.cut(1)
    cluster[0].shell("rm one; test $(stat -c %h two) = 1; rm two")
    cluster.roll_back(1)
    assert (folder / "one").lstat().st_ino == (folder / "two").lstat().st_ino


@pytest.mark.parametrize("change", ["true", "echo more >>one"], ids=["unchanged", "written"])
def test_an_open_file_that_loses_all_its_names_comes_back_as_one_file(new_cluster, folder, change):
    cluster = new_cluster(2)
    cluster[0].shell("seq 9 >one; ln one two; ln one three")
    cluster.cut(1)
    before = tree(folder, times=True)
    with open(folder / "three"):
        cluster[0].shell(f"{change}; rm one two")
        cluster[1].shell("rm three")
        cluster.roll_back(1)
    assert tree(folder, times=True) == before and cluster.end_run() == {}


def test_a_symbolic_link_comes_back_as_a_twin_of_its_ignored_name(new_cluster, folder):
    cluster = new_cluster(ignored=[folder / "box"])
    cluster[0].shell("mkdir box; ln -s nowhere one; ln -P one box/two")
    cluster.cut(1)
    cluster[0].shell("rm one")
    cluster.roll_back(1)
    assert (folder / "one").lstat().st_ino == (folder / "box/two").lstat().st_ino


@pytest.mark.parametrize("changes", [
    "pass", "os.write(file, b'new')", "os.unlink('one'); os.write(file, b'new')", "os.unlink('one'); os.write(file, b'much longer')",
    "os.write(file, b'new'); os.unlink('box/two')", "os.unlink('box/two'); os.write(file, b'new')",
    "os.rename('box/two', 'box/three'); os.write(file, b'new')", "os.unlink('one'); os.write(file, b'new'); os.unlink('box/two')",
    "os.rename('one', 'box/one'); os.write(file, b'new')"])
def test_a_file_goes_back_whole_after_one_of_its_names_has_moved_to_an_ignored_folder(new_cluster, folder, changes):
    cluster = new_cluster(ignored=[folder / "box"])
    cluster[0].shell("mkdir box; echo old >one; ln one two")
    cluster.cut(1)
    for _ in range(2):
        assert cluster[0].worker()(f"file = os.open('one', os.O_WRONLY); os.rename('two', 'box/two'); {changes}") is None
        cluster.roll_back(1)
        assert (folder / "one").samefile(folder / "two") and (folder / "one").read_text() == "old\n"
        assert not (folder / "box/two").exists()
        for left in (folder / "box").iterdir():
            left.unlink()
