"""A folder lists its entries after a rollback as it did at the cut, though tmpfs lists them by age."""

import os
import random
import tempfile
from pathlib import Path

import operations
import pytest
from nodes import Cluster

LIST_ALL = "result = {path: os.listdir(path) for path, _, _ in os.walk('.')}"

STREAM = """
class Entry(ctypes.Structure):
    _fields_ = [("inode", ctypes.c_long), ("next", ctypes.c_long), ("size", ctypes.c_short), ("type", ctypes.c_char), ("name", ctypes.c_char * 256)]
libc.opendir.restype = libc.telldir.restype = ctypes.c_void_p
libc.readdir.restype = ctypes.POINTER(Entry)
stream = ctypes.c_void_p(libc.opendir(b"."))
def read(count=-1):
    names = []
    while len(names) != count and (entry := libc.readdir(stream)):
        names.append(entry.contents.name.decode())
    return names
"""


@pytest.fixture
def folder():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        yield Path(path)


@pytest.fixture
def shuffled(new_cluster, folder):
    """A worker in a folder that takes several calls to list, after an undo has brought files back. And the old order."""
    names = [f"file-{number}" for number in range(3000)]
    for name in names:
        (folder / name).touch()
    cluster = new_cluster()
    worker = cluster[0].worker()
    order = worker("result = os.listdir()")
    worker(f"for name in {random.Random(1).sample(names, 40)}: os.remove(name)")
    cluster.roll_back(0)
    assert [name for name in os.listdir(folder) if name.startswith("file-")] != order
    return cluster[0].worker(), order


@pytest.mark.parametrize("seed", [0, 1, 6])
def test_listings_go_back_after_random_operations(new_node, folder, seed):
    def start_workers():
        workers = [node.worker() for node in cluster.nodes]
        for worker in workers:
            worker(operations.SETUP)
        return workers

    dice = random.Random(seed)
    operations.populate(folder)
    cluster = Cluster(new_node(folder, host) for host in range(2))
    workers, version = start_workers(), 0
    listings = {0: workers[0](LIST_ALL)}
    for _ in range(12):
        for _ in range(dice.randrange(60)):
            dice.choice(workers)(operations.draw(dice))
        if dice.random() < 0.5:
            version += 1
            cluster.cut(version)
            listings[version] = workers[0](LIST_ALL)
            continue
        target = dice.choice(list(listings))
        cluster.roll_back(target)
        listings = {kept: state for kept, state in listings.items() if kept <= target}
        workers = start_workers()
        assert [worker(LIST_ALL) for worker in workers] == [listings[target]] * 2


def test_a_position_in_such_a_listing_holds(shuffled):
    worker, order = shuffled
    worker(STREAM)
    first = worker("result = read(1500); middle = ctypes.c_long(libc.telldir(stream))")
    rest = worker("result = read()")
    assert first + rest == [".", "..", *order]
    assert worker("open('new', 'w').close(); os.listdir(); libc.seekdir(stream, middle); result = read()") == rest
    again = worker("libc.rewinddir(stream); result = read()")
    again.remove("new")
    assert again == first + rest


def test_such_a_folder_can_be_emptied_as_it_is_listed(shuffled):
    worker, order = shuffled
    assert worker("result = [os.remove(entry.name) or entry.name for entry in os.scandir()]") == order
    assert worker("result = os.listdir()") == []
