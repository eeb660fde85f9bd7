"""A rollback leaves the folders that the job has made in place, and no node of the job sees them."""

import os
import random
import subprocess

import operations
import pytest
from nodes import Cluster, Refused, Worker, hidden_folders, tree

LOOKUPS = ["os.stat", "os.lstat", "os.chdir", "os.listdir", "os.statvfs", "os.readlink", "os.listxattr", "os.rmdir", "os.utime",
           "open", "(lambda path: os.open(path, os.O_PATH))", "(lambda path: os.rename(path, 'other'))",
           "(lambda path: os.execv(path, ['x']))", "(lambda path: checked(libc.access(path.encode(), 0)))"]


def test_every_call_finds_nothing_there(new_cluster, folder):
    (folder / "link").symlink_to("made")
    cluster = new_cluster(2)
    cluster[0].shell("mkdir made")
    (folder / "made/theirs").write_text("theirs")
    cluster.roll_back(0)
    worker = cluster[1].worker()
    worker(operations.SETUP)
    for call in LOOKUPS:
        for path in "made", "made/theirs", f"{folder}/made/", "link/theirs", "made/..", "made/../link":
            assert worker(f"{call}({path!r})") == "errno 2", (call, path)
    assert worker("open('made/ours', 'w')") == worker("open('made/../ours', 'w')") == "errno 2"
    assert worker("result = os.listdir()") == ["link"]
    cluster[0].shell("mkdir -m 750 made")
    assert worker("result = os.listdir('made'), oct(os.stat('made').st_mode)") == [["theirs"], "0o40750"]
    assert worker("os.mkdir('made')") == "errno 17"


@pytest.mark.parametrize("making", ["mkdir made; rmdir made; mkdir made", "mkdir draft; mv draft made", "rm old; mv made old; mkdir made"])
def test_their_file_is_not_moved_or_left_for_the_job_to_remove(new_cluster, folder, making):
    (folder / "old").touch()
    if "mv made" in making:
        (folder / "made").mkdir()
    cluster = new_cluster()
    cluster[0].shell(making)
    (folder / "made/theirs").touch()
    before = tree(folder)
    with pytest.raises(Refused, match="somebody else has made .*made/theirs"):
        cluster.roll_back(0)
    assert tree(folder) == before


def test_the_removal_that_the_job_had_not_reached_is_a_real_one(new_cluster, folder):
    """Another job may be waiting for such a lock."""
    cluster = new_cluster()
    cluster[0].shell("mkdir lock; rmdir lock; mkdir lock")
    held = os.open(folder / "lock", os.O_PATH)
    cluster.roll_back(0)
    cluster[0].shell("mkdir lock; rmdir lock; test ! -e lock; mkdir lock")
    assert os.path.samestat(os.fstat(held), (folder / "lock").stat())
    cluster[0].shell("rmdir lock")
    assert not (folder / "lock").exists()
    os.close(held)


@pytest.mark.parametrize("seed", range(4))
def test_random_calls_after_rollbacks_give_what_they_would_unwatched(new_node, tmp_path, seed, full):
    """The plain folder gets only the calls that no rollback takes back."""
    dice = random.Random(seed)
    folder, plain_folder = tmp_path / "watched", tmp_path / "plain"
    for place in folder, plain_folder:
        place.mkdir()
    cluster = Cluster(new_node(folder, host) for host in range(2))
    started = []
    plain = Worker(lambda *command: started.append(subprocess.Popen(command, cwd=plain_folder)))

    def draw():
        name, other = dice.choice(operations.NAMES[3:]), dice.choice(operations.NAMES[3:])
        return dice.choice([*[f"os.mkdir({name!r}, {dice.choice([0o700, 0o777])})"] * 5, *[f"os.rmdir({name!r})"] * 4,
                            f"os.rename({name!r}, {other!r})", f"open({name!r}, 'w').close()", *[f"os.unlink({name!r})"] * 2,
                            f"os.setxattr({name!r}, 'user.mark', b'1')", f"result = os.listxattr({name!r})",
                            f"result = os.stat({name!r}).st_mode", f"result = sorted(os.listdir({os.path.dirname(name) or '.'!r}))"])

    hidden_count = 0
    for version in range(1, 300 if full else 12):
        cluster.cut(version)
        workers = [node.worker() for node in cluster.nodes]
        undone = [draw() for _ in range(30)]
        for statements in undone:
            dice.choice(workers)(statements)
        cluster.roll_back(version)
        hidden_count += len(hidden_folders(folder))
        workers = [node.worker() for node in cluster.nodes]
        for statements in undone if dice.random() < 0.5 else [draw() for _ in range(30)]:
            assert dice.choice(workers)(statements) == plain(statements), statements
        assert tree(folder) == tree(plain_folder)
    assert hidden_count > 0
    for node in cluster.nodes:
        node.kill_children()
    cluster.all("finish")
    assert tree(folder) == tree(plain_folder)
    plain.close()
    started[0].wait()


def test_the_folder_above_does_not_count_a_hidden_one(new_cluster, folder):
    (folder / "parent/old").mkdir(parents=True)
    before = (folder / "parent").stat().st_nlink
    cluster = new_cluster(2)
    cluster[0].shell("mkdir parent/one parent/two")
    step = ((folder / "parent").stat().st_nlink - before) // 2  # Btrfs counts no folders.
    cluster.roll_back(0)
    worker = cluster[1].worker()
    for made, making in enumerate(["true", "mkdir parent/one", "mkdir parent/two"]):
        cluster[0].shell(f"{making}; test $(stat -c %h parent) = {before + made * step}")
        assert worker("result = os.stat('parent').st_nlink, os.fstat(os.open('parent', 0)).st_nlink") == [before + made * step] * 2


@pytest.mark.parametrize("call", [
    "syscall(437, -100, b'made', os.O_DIRECTORY.to_bytes(24, 'little'), ctypes.c_size_t(24))",
    "inotify_add_watch(libc.inotify_init(), b'made', 2)",
    "name_to_handle_at(-100, b'made', ctypes.create_string_buffer(bytes([128]), 136), ctypes.create_string_buffer(4), 0)",
], ids=["openat2", "inotify", "handle"])
def test_the_rarer_calls_find_nothing_there_either(new_cluster, folder, call):
    look = f"result = libc.{call}, ctypes.get_errno()"
    cluster = new_cluster()
    missing = cluster[0].worker()(look)
    cluster[0].shell("mkdir made")
    cluster.roll_back(0)
    assert missing[0] == -1 and cluster[0].worker()(look) == missing
