"""What somebody outside the job has written is named, and never undone."""

import os

import pytest
from nodes import Refused, tree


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


def replace(path):
    path.with_name("theirs").write_text("theirs\n")
    path.with_name("theirs").rename(path)


@pytest.mark.parametrize("change", [append, overwrite, replace, os.unlink])
@pytest.mark.parametrize("ours", ["echo more >> out", "echo anew > out"])
def test_a_change_after_the_jobs_last_write(new_cluster, folder, change, ours):
    (folder / "out").write_text("old\n")
    cluster = new_cluster(2)
    cluster[1].shell(f"{ours}; echo > other")
    change(folder / "out")
    before = tree(folder, times=True)
    with pytest.raises(Refused, match=f"somebody else has changed {folder}/out,"):
        cluster.roll_back(0)
    assert tree(folder, times=True) == before


@pytest.mark.parametrize("change", [append, overwrite])
@pytest.mark.parametrize("then", ["echo more >> out", "rm out", "mv out renamed"])
@pytest.mark.parametrize("node", [0, 1])
def test_a_change_between_two_of_the_jobs(new_cluster, folder, change, then, node):
    cluster = new_cluster(2)
    cluster[0].shell("echo first > out")
    change(folder / "out")
    cluster[node].shell(then)
    with pytest.raises(Refused, match=f"somebody else has changed {folder}/out,"):
        cluster.roll_back(0)


def test_a_file_in_a_folder_that_the_job_made(new_cluster, folder):
    cluster = new_cluster()
    cluster[0].shell("mkdir results")
    (folder / "results" / "notes").write_text("theirs")
    with pytest.raises(Refused, match=f"{folder}/results/notes"):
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


@pytest.mark.parametrize("opened", ["before the cut", "after the cut"])
def test_a_changed_input_is_named_once(new_cluster, folder, opened):
    (folder / "input").write_text("old\n")
    (folder / "passed").write_text("old\n")
    cluster = new_cluster(2)
    reader = cluster[0].worker()
    if opened == "after the cut":
        cluster.cut(1)
    reader("held[0] = open('input', 'r+'), open('passed')")
    if opened == "before the cut":
        cluster.cut(1)
    cluster[1].shell("echo ours >> passed")
    append(folder / "input")
    (warning,) = cluster.roll_back(1)
    assert f"somebody else has changed {folder}/input " in warning
    assert (folder / "input").read_text() == "old\ntheirs\n"
    assert cluster.roll_back(1) == []
