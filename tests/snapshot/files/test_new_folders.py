"""What a job's only host makes costs few syncs, and goes back after a loss of power too."""

import contextlib
import itertools
import os
import random
import shutil
import subprocess

import operations
import pytest
from harness.power import PoweredDisk
from nodes import JOURNAL, Cluster, Node, Refused, preloading, tree

COUNTER = """#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  if (write(syscall(SYS_open, "%s", 02101, 0600), "s", 1) != 1) _exit(1);
  return syscall(SYS_fsync, file);
}"""


class Host:
    """Runs one job after another on a disk that can lose its power."""

    def __init__(self, disk, enter=()):
        self.disk, self.view, self._enter = disk, disk.view, enter
        self._jobs = itertools.count(1)
        self._start()

    def _start(self):
        enter = [*self.disk.enter(self.disk.folder), "env", "IS_ONLY_HOST=1", *self._enter]
        self.node = Node(self.disk.folder, 0, job=next(self._jobs), durable=True, enter=enter)
        self.cluster = Cluster([self.node])

    def crash(self, cuts_power):
        if cuts_power:
            self.disk.cut_power(self.node.pids())
        self.node.kill()
        self.node.close()
        self._start()

    def sync(self, name):
        """As the kernel may at any time. On ext4 that takes all names to the disk, but no other file's bytes."""
        file = os.open(self.view / name, os.O_RDONLY)
        os.fsync(file)
        os.close(file)

    def has_record_of(self, name):
        return any(name.encode() in log.read_bytes() for log in self.view.glob(f"{JOURNAL}/*/log.*"))

    def kept(self):
        return [path.read_bytes() for path in self.view.glob(f"{JOURNAL}/kept/**/*") if path.is_file() and not path.is_symlink()]

    def tree(self):
        """With the files in folders that a rollback has hidden, which the job would meet once it makes those again."""
        files = [path for path in self.view.rglob("*") if path.is_file() and JOURNAL not in path.parts]
        return tree(self.view), sorted(files)


@pytest.fixture
def new_host(tmp_path):
    with PoweredDisk(tmp_path / "disk") as disk, contextlib.ExitStack() as hosts:
        def start(*enter):
            host = Host(disk, enter)
            hosts.callback(lambda: host.node.close())
            return host
        yield start


def test_a_new_file_costs_one_sync_at_most(new_host, tmp_path):
    syncs = tmp_path / "syncs"
    host = new_host(*preloading(COUNTER % syncs, tmp_path / "counter.so"))
    worker = host.node.worker()
    worker("os.mkdir('out')")
    before = syncs.stat().st_size
    assert worker("for step in range(100): os.mkdir(f'out/{step}'), open(f'out/file{step}', 'x').close()") is None
    assert syncs.stat().st_size - before < 250


@pytest.mark.parametrize("script, name", [
    ("os.mkdir('new')", "new/late"),
    ("os.mkdir('new'); os.rename('old', 'new')", "new/late"),
    ("os.makedirs('new/deep/deeper')", "new/deep/deeper/late"),
    ("os.mkdir('new'); os.rename('old', 'new/old'); os.mkdir('new/b')", "new/old/late"),
    ("os.mkdir('new'); open('new/a', 'x').close(); os.rename('new/a', 'old/data')", "new/a/late"),
    ("os.mkdir('new'); os.mkdir('new/b'); os.rename('new/b', 'b'); os.mkdir('new/c')", "new/c/late"),
])
def test_a_new_file_that_outlasts_the_power_has_its_record(new_host, script, name):
    host = new_host()
    host.node.shell("mkdir old; echo results > old/data")
    host.cluster.cut(1)
    at_cut = host.tree()
    host.node.worker()(f"{script}; os.makedirs(os.path.dirname({name!r}), exist_ok=True); open({name!r}, 'x').close()")
    host.sync(name)
    host.crash(cuts_power=True)
    assert (host.view / name).exists() and host.has_record_of(name)
    host.cluster.roll_back(1)
    assert host.tree() == at_cut


@pytest.mark.parametrize("cuts_power", [False, True], ids=["a kill", "a loss of power"])
def test_another_jobs_file_in_a_new_folder_stays_in_place(new_host, cuts_power):
    host = new_host()
    host.node.worker()("os.mkdir('new'); open('new/own', 'x').close()")
    (host.view / "new/theirs").write_text("results")
    host.sync("new/theirs")
    host.crash(cuts_power)
    host.cluster.roll_back(0)
    assert os.listdir(host.view / "new") == ["theirs"]


def run_job(host, dice, has_outsider):
    trees, version = {0: host.tree()}, 0
    for life in range(4):
        worker, theirs, last = host.node.worker(), {}, None
        worker(operations.SETUP)
        names = [*operations.NAMES[:5], *(f"n{life}{rest}" for rest in ("", "/a", "/b", "/e", "/e/a"))]
        for step in range(dice.randrange(5, 60)):
            folder, draw = f"n{life}{dice.choice(['', '/e', '/e/f', 'x'])}", dice.random()
            if draw < 0.6:
                last = f"{folder}/file{step}"
                data = b"results" if dice.random() < 0.2 else b""
                worker(f"os.makedirs({folder!r}, exist_ok=True)\nwith open({last!r}, 'ab') as file: file.write({data})")
            elif draw < 0.95:
                worker(operations.draw(dice, networked=True, names=names))
            elif not theirs:
                version += 1
                host.cluster.cut(version)
                trees[version] = host.tree()
            if has_outsider and dice.random() < 0.03 and (host.view / folder).is_dir():
                name = f"{folder}/theirs{step}"
                theirs[name] = dice.randbytes(20).hex().encode()
                (host.view / name).write_bytes(theirs[name])
                host.sync(name)
            elif dice.random() < 0.1:
                host.sync(".")
        for index in range(dice.randrange(4)):
            last = f"{folder}/last{index}/file"
            worker(f"os.makedirs(os.path.dirname({last!r})); open({last!r}, 'x').close()")
        if last and (host.view / last).is_file() and dice.random() < 0.8:
            host.sync(last)
        cuts_power = dice.random() < 0.8
        host.crash(cuts_power)
        target = dice.choice(list(trees))
        try:
            host.cluster.roll_back(target)
        except Refused:
            if not theirs:
                raise
        in_place = [path.read_bytes() for path in host.view.rglob("theirs*") if JOURNAL not in path.parts]
        assert set(theirs.values()) <= {*in_place, *(host.kept() if cuts_power else [])}
        if theirs:
            break
        assert host.tree() == trees[target]
        trees = {number: state for number, state in trees.items() if number <= target}


@pytest.mark.parametrize("part", range(2))
def test_random_jobs_lose_their_power_and_an_outsider_no_byte(tmp_path, full, part):
    first = int(os.environ.get("FIRST_SEED", 0))
    for seed in range(first + part, first + (100 if full else 6), 2):
        folder = tmp_path / f"seed-{seed}"
        folder.mkdir()
        with PoweredDisk(folder / "disk") as disk:
            operations.populate(disk.view)
            subprocess.run(["sync", "--file-system", disk.view], check=True)
            host = Host(disk)
            try:
                run_job(host, random.Random(seed), has_outsider=seed % 3 == 2)
            finally:
                host.node.close()
        shutil.rmtree(folder)
