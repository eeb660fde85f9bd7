"""Between two file systems, a move out of an ignored folder is a copy and a removal. It goes back as a rename does."""

import gzip
import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from nodes import tree


@pytest.fixture
def box(folder):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        if os.stat(path).st_dev == folder.stat().st_dev:
            pytest.skip("there is only one file system")
        (folder / "box").symlink_to(path)
        (folder / "run").mkdir()
        yield Path(path)


@pytest.fixture(params=[False, True], ids=["one undo", "shared undo"])
def cluster(new_cluster, box, request):
    nodes = new_cluster(2, ignored=[box])
    nodes.shares = request.param
    return nodes


@pytest.mark.parametrize("taking, by_other_node", [
    ("mv box/in/data run", ""),
    ("mv box/in run", ""),
    ("mv box/in/data run; echo other >run/data; mv run/data run/done; rm run/done", ""),
    ("mv box/in/data run", "echo other >run/data; rm run/data"),
    ("cat box/in/data >run/old; rm box/in/data; echo other >run/old", ""),
    ("cp -r box/in run/draft; mv run/draft run/in; rm -r box/in", ""),
])
def test_the_file_goes_back(cluster, folder, box, taking, by_other_node):
    subprocess.run("echo old >run/old; mkdir -m 750 box/in; echo the only copy >box/in/data; chmod 640 box/in/data;"
                   "touch -d @1000 box/in/data", shell=True, check=True, cwd=folder)
    before = tree(folder, times=True), tree(box)
    cluster[0].shell(taking)
    cluster[1].shell(by_other_node)
    cluster.roll_back(0)
    assert (tree(folder, times=True), tree(box)) == before and (box / "in/data").stat().st_mtime == 1000
    assert cluster.end_run() == {}


def test_so_do_the_entries_of_a_folder_that_have_no_bytes(cluster, folder, box):
    subprocess.run("mkdir -p in/empty; touch in/flag; ln -s nowhere in/link; mkfifo in/pipe", shell=True, check=True, cwd=box)
    before = tree(box / "in", times=True)
    cluster[0].shell("mv box/in run; rm -r run/in")
    cluster.roll_back(0)
    assert tree(box / "in", times=True) == before


def test_it_is_kept_if_another_has_its_name_by_then(cluster, box):
    (box / "data").write_text("first")
    cluster[0].shell("mv box/data run")
    (box / "data").write_text("other")
    cluster.roll_back(0)
    assert list(cluster.end_run().values()) == [b"first"] and (box / "data").read_text() == "other"


@pytest.mark.parametrize("remover", [0, 1], ids=["same node", "other node"])
@pytest.mark.parametrize("change", ["echo checked >>run/data", "printf X 1<>run/data", "sed -i s/1/one/ run/data",
                                    "mv run/data draft; sed -i s/1/one/ draft; mv draft run/done",
                                    "rm run/data; dd if=box/data of=run/done bs=1000 status=none; echo checked >>run/done"])
def test_a_copy_that_has_been_changed_is_kept(cluster, folder, box, change, remover):
    (box / "data").write_text("".join(f"{line}\n" for line in range(5000)))
    cluster[0].shell(f"cp box/data run; {change}; head -c 5000 box/data >run/start")
    cluster[remover].shell("rm box/data")
    (copy,) = folder.glob("run/d*")
    changed, start = copy.read_bytes(), (folder / "run/start").read_bytes()
    cluster.roll_back(0)
    assert os.listdir(folder / "run") == [] and cluster.end_run() == {copy: changed, folder / "run/start": start}


def test_so_is_another_nodes_copy_on_a_file_system_that_the_remover_has_never_used(new_cluster, folder, box):
    (folder / "run/data").write_text("the only copy")
    cluster = new_cluster(2, ignored=[folder / "run"])
    cluster[0].shell("cp run/data box")
    cluster[1].shell("rm run/data")
    cluster.roll_back(0)
    assert cluster.end_run() == {box / "data": b"the only copy"}


@pytest.mark.parametrize("remover", [0, 1], ids=["same node", "other node"])
def test_so_is_a_result_that_is_all_that_is_left_of_the_file(cluster, folder, box, remover):
    (box / "data").write_text("the only copy")
    cluster[0].shell("gzip <box/data >run/data.gz")
    cluster[remover].shell("rm box/data")
    cluster.roll_back(0)
    assert os.listdir(box) == [] and gzip.decompress(cluster.end_run()[folder / "run/data.gz"]) == b"the only copy"


def test_nothing_is_kept_for_a_file_that_the_job_has_made_or_has_not_read(cluster, box):
    (box / "order").write_text("stop\n")
    (box / "flag").touch()
    os.utime(box / "flag", (1000, 1000))
    cluster[0].shell("echo own >box/scratch; tr a-z A-Z <box/scratch >run/order; cat box/flag >run/flag; rm box/*")
    cluster.roll_back(0)
    assert os.listdir(box) == [] and cluster.end_run() == {}


@pytest.mark.parametrize("mover", [0, 1], ids=["same node", "other node"])
@pytest.mark.parametrize("addition", ["", "order"])
def test_the_jobs_own_new_file_is_dropped_unless_somebody_has_added_to_it(cluster, folder, box, mover, addition):
    cluster[0].shell("printf draft >>box/part")
    with open(box / "part", "a") as file:
        file.write(addition)
    cluster[mover].shell("mv box/part run")
    cluster.roll_back(0)
    assert os.listdir(box) == os.listdir(folder / "run") == []
    cluster[0].shell("printf draft >>box/part; mv box/part run")
    assert list(cluster.end_run().values()) == ([b"draftorder"] if addition else [])


@pytest.mark.parametrize("place", ["box", "near"])
@pytest.mark.parametrize("mover", [0, 1], ids=["same node", "other node"])
@pytest.mark.parametrize("addition, left", [("", "1"), ("order", "12order")])
def test_an_older_file_goes_back_without_the_jobs_last_additions(new_cluster, folder, box, place, mover, addition, left):
    cluster = new_cluster(2, ignored=[box, folder / "near"])
    cluster[0].shell(f"mkdir near; printf 1 >{place}/part")
    cluster.cut(1)
    cluster[0].shell(f"printf 2 >>{place}/part")
    with open(folder / place / "part", "a") as file:
        file.write(addition)
    cluster.cut(2)
    cluster[0].shell(f"printf 3 >>{place}/part")
    cluster[mover].shell(f"mv {place}/part run")
    cluster.roll_back(1)
    assert (folder / place / "part").read_text() == left and cluster.end_run() == {}
