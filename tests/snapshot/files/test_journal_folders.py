"""A journal's name may lie where others can write, so nothing that is found under it is trusted."""

import os
import shutil

import pytest
from nodes import JOURNAL, Cluster, tree

NOBODY = 65534


def test_a_journal_that_is_swapped_for_a_link_is_not_followed(new_cluster, folder, tmp_path):
    (home := tmp_path / "home").mkdir()
    for name in "thesis", "clock":
        (home / name).write_text("precious")
    (folder / "data").write_text("old")
    before = tree(home, times=True)
    cluster = new_cluster()
    cluster[0].shell("echo new > data; rm data")
    (folder / JOURNAL).rename(tmp_path / "aside")
    (folder / JOURNAL).symlink_to(home)
    cluster.all("finish")
    assert tree(home, times=True) == before
    assert not (tmp_path / "aside").exists()


def test_no_record_is_written_to_or_read_from_a_folder_that_has_taken_the_journals_name(new_cluster, folder, tmp_path):
    (folder / "data").write_text("old")
    cluster = new_cluster()
    (folder / JOURNAL).rename(tmp_path / "aside")
    shutil.copytree(tmp_path / "aside", folder / JOURNAL)
    planted = tree(folder / JOURNAL)
    cluster[0].shell("rm data")
    assert tree(folder / JOURNAL) == planted
    cluster.roll_back(0)
    assert (folder / "data").read_text() == "old"


@pytest.mark.parametrize("owner, mode", [(NOBODY, 0o700), (os.geteuid(), 0o777)])
def test_a_name_that_is_taken_is_passed_over(new_node, folder, owner, mode):
    if owner != os.geteuid() != 0:
        pytest.skip("acting as another user needs root")
    (taken := folder / JOURNAL).mkdir()
    (taken / f"writer.{1:016x}-0").touch()
    taken.chmod(mode)
    os.chown(taken, owner, -1)
    planted = tree(taken)
    cluster = Cluster([new_node(folder, 0)])
    cluster[0].shell("echo new > data")
    assert tree(taken) == planted
    cluster.roll_back(0)
    cluster.all("finish")
    assert (os.listdir(folder), tree(taken)) == ([JOURNAL], planted)


def test_only_a_journals_own_entries_are_removed(new_cluster, folder):
    cluster = new_cluster(durable=True)
    cluster[0].shell("echo new > data")
    (folder / JOURNAL / "patch.diff").write_text("precious")
    cluster.all("finish")
    assert os.listdir(folder / JOURNAL) == ["patch.diff"]


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_a_lost_node_is_fenced_on_a_full_disk(new_node, folder):
    fill = f'mount -t tmpfs -o size=64k full {folder} && cd {folder} && ! cat /dev/zero > filler 2> /dev/null && exec "$@"'
    cluster = Cluster([new_node(folder, 0, durable=True, enter=["unshare", "--mount", "sh", "-c", fill, "node"])])
    cluster.lost.append([1, True])
    cluster.roll_back(0)
