"""Hosts that work in folders of their own share no lock and no clock, and any other host can still come there."""

import os
import random
import signal
import subprocess

import pytest
from harness import processes
from nodes import JOURNAL, Cluster, preloading, tree, wait_until

LOCK_COUNTER = """#include <sys/syscall.h>
#include <unistd.h>
int symlinkat(const char* target, int folder, const char* name) {
  int counts = syscall(SYS_open, "%s", 02101, 0600);
  if (write(counts, "l", 1) != 1 || close(counts) != 0) _exit(1);
  return syscall(SYS_symlinkat, target, folder, name);
}"""
OUTPUTS = """for step in range(100):
    os.mkdir(f'{0}/{{step}}')
    for name in 'abc': open(f'{0}/{{step}}/{{name}}', 'w').close()"""


def held_links(folder):
    return list((folder / JOURNAL).glob("locks.*/=*"))


def make_folders(folder, count):
    for host in range(count):
        (folder / f"own{host}/sub").mkdir(parents=True)
        for name in ("a", "b", "sub/a"):
            (folder / f"own{host}" / name).write_text(f"old {host} {name}")
    return tree(folder, times=True)


@pytest.mark.parametrize("host_count", [2, 6])
def test_locks_and_ticks_do_not_grow_with_the_new_files(new_cluster, folder, tmp_path, host_count):
    before = make_folders(folder, host_count)
    cluster = new_cluster(host_count, enter=preloading(LOCK_COUNTER % (tmp_path / "locks"), tmp_path / "counter.so"))
    workers = [node.worker() for node in cluster.nodes]
    for host, worker in enumerate(workers):
        worker.send(OUTPUTS.format(f"own{host}"))
    assert [worker.receive() for worker in workers] == [None] * host_count
    # Each host makes 400 names. One that a busy machine holds up takes its folder again.
    assert (tmp_path / "locks").stat().st_size <= 20 * host_count
    assert (folder / JOURNAL / "clock").stat().st_size <= 20 * host_count + 1024 * (host_count - 1)
    wait_until(lambda: not held_links(folder))
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


def keep_busy(node, folder):
    node.worker().send("for step in __import__('itertools').count(): os.mkdir(f'own0/{step}'); __import__('time').sleep(0.002)")
    wait_until(lambda: held_links(folder))


@pytest.mark.parametrize("statement", ["os.unlink('own0/a')", "os.rename('own0/sub/a', 'a')", "os.chmod('own0', 0o700)",
                                       "os.rename('own1', 'moved')"])
def test_a_busy_holder_gives_way(new_cluster, folder, statement):
    before = make_folders(folder, 2)
    cluster = new_cluster(2)
    keep_busy(cluster[0], folder)
    assert cluster[1].worker()(statement) is None
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


def freeze_as_holder(node, folder):
    def is_frozen_so():
        os.kill(node.tracer, signal.SIGCONT)
        wait_until(lambda: held_links(folder))
        processes.strike(node.tracer, signal.SIGSTOP)
        wait_until(lambda: processes.state(node.tracer) == "T")
        return held_links(folder)

    keep_busy(node, folder)
    wait_until(is_frozen_so)


@pytest.mark.parametrize("way", ["own0/sub", "alias"])
def test_a_frozen_holder_stops_only_the_calls_below_its_folder(new_node, folder, way):
    (folder / "alias").mkdir()
    before = make_folders(folder, 2)
    mount = ["unshare", "--mount", "sh", "-ec", 'mount --bind own0/sub alias; exec "$@"', "sh"]
    if way == "alias" and subprocess.run([*mount, "true"], cwd=folder, capture_output=True).returncode != 0:
        pytest.skip("a folder cannot be mounted here")
    cluster = Cluster([new_node(folder, 0), new_node(folder, 1, enter=mount if way == "alias" else ())])
    freeze_as_holder(cluster[0], folder)
    worker = cluster[1].worker()
    assert worker(OUTPUTS.format("own1")) is None
    worker.send(f"os.mkdir('{way}/new')")
    wait_until(lambda: list((folder / JOURNAL).glob("locks.*/!*-0")))
    assert not (folder / "own0/sub/new").exists()
    os.kill(cluster[0].tracer, signal.SIGCONT)
    assert worker.receive() is None
    assert worker(f"os.rmdir('{way}/new')") is None
    if way != "alias":
        cluster.roll_back(0)
        assert tree(folder, times=True) == before


OUTAGE = """#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int refuses(void) {
  int refusals = syscall(SYS_open, "%s", 02001);
  if (refusals < 0 || write(refusals, "r", 1) != 1 || close(refusals) != 0) return 0;
  return errno = %s, 1;
}
int unlinkat(int folder, const char* name, int flags) {
  return *name == '=' && refuses() ? -1 : syscall(SYS_unlinkat, folder, name, flags);
}
int statx(int folder, const char* path, int flags, unsigned mask, void* status) {
  return strstr(path, "/!") && refuses() ? -1 : syscall(SYS_statx, folder, path, flags, mask, status);
}"""


@pytest.mark.parametrize("error", ["ESTALE", "EACCES"])
def test_an_idle_holder_lets_go_once_its_server_answers_again(new_cluster, folder, tmp_path, error):
    make_folders(folder, 1)
    refusals = tmp_path / "refusals"
    refusals.touch()
    node = new_cluster(enter=preloading(OUTAGE % (refusals, error), tmp_path / "outage.so"))[0]
    node.shell("mkdir own0/x own0/y own0/z")
    wait_until(lambda: refusals.stat().st_size > (25 if error == "ESTALE" else 3) or node.refusals)
    refusals.unlink()
    assert node.refusals == []
    wait_until(lambda: not held_links(folder))


def test_a_host_that_leaves_holds_nothing(new_cluster, folder):
    make_folders(folder, 2)
    cluster = new_cluster(2)
    cluster[0].shell("mkdir own0/x own0/y own0/z")
    cluster[0].request("leave")
    assert not held_links(folder)


ROAMING = """import random
dice = random.Random({seed})
def name():
    host = {host} if dice.random() < {loyalty} else dice.randrange(3)
    return f"own{{host}}/{{dice.choice(['', '', 'sub/', 'new/'])}}{{dice.choice('abcd')}}"
def write(path, mode):
    with open(path, mode) as file: file.write('new')
def act():
    try:
        dice.choice([lambda: write(name(), 'w'), lambda: write(name(), 'a'), lambda: open(name(), 'x').close(),
                     lambda: os.mkdir(os.path.dirname(name())), lambda: os.rename(name(), name()),
                     lambda: os.unlink(name()), lambda: os.unlink(name())])()
    except (FileNotFoundError, FileExistsError):
        pass"""


@pytest.mark.parametrize("is_racing", [False, True], ids=["in turn", "racing"])
def test_random_hosts_that_come_into_each_others_folders_are_undone(new_node, folder, full, is_racing):
    make_folders(folder, 3)
    first = int(os.environ.get("FIRST_SEED", 0))
    for seed in range(first, first + (100 if full else 5)):
        dice, before = random.Random(seed), tree(folder, times=True)
        cluster = Cluster((new_node(folder, host, job=seed + 1) for host in range(3)), shares=seed % 2 == 1)
        workers = [node.worker() for node in cluster.nodes]
        for host, worker in enumerate(workers):
            worker(ROAMING.format(seed=3 * seed + host, host=host, loyalty=dice.choice([0.9, 0.98, 1])))
        for version in (1, 2):
            for _ in range(6):
                some = workers if is_racing else [dice.choice(workers)]
                for worker in some:
                    worker.send(f"for _ in range({dice.randrange(20)}): act()")
                assert [worker.receive() for worker in some] == [None] * len(some)
            cluster.cut(version)
        cluster.roll_back(0)
        assert tree(folder, times=True) == before, f"seed {seed}"
        assert cluster.end_run() == {}, f"seed {seed}"
        for node in cluster.nodes:
            node.close()
        # All nodes have tidied up at once. It takes many seeds to meet a race between them.
        assert not full or tree(folder, times=True) == before, f"seed {seed}, after the job's end"
