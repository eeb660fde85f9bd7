"""Calls by path take turns on a node, and a turn costs the same however many calls wait for one."""

import random
import shutil
import signal
import subprocess

import pytest
from harness import processes
from nodes import JOURNAL, Cluster, preloading, tree, wait_until

WORKER_COUNT = 24


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_a_call_that_waits_is_decoded_only_a_few_times(new_cluster, folder, tmp_path):
    """Each decoding reads the call's path from its process."""
    node = new_cluster()[0]
    workers = [node.worker() for _ in range(WORKER_COUNT)]
    log = tmp_path / "reads"
    with subprocess.Popen(["strace", "-e", "trace=process_vm_readv", "-o", log, "-p", str(node.tracer)], stderr=subprocess.PIPE) as strace:
        if b"attached" not in strace.stderr.readline():
            pytest.skip("strace cannot attach here")
        processes.send([node.tracer], signal.SIGSTOP)
        wait_until(lambda: "stopped by SIGSTOP" in log.read_text())
        for index, worker in enumerate(workers):
            worker.send(f"os.mkdir('{index}')")
        wait_until(lambda: all("tracing stop" in processes.read(worker.pid, "status") for worker in workers))
        processes.send([node.tracer], signal.SIGCONT)
        assert [worker.receive() for worker in workers] == [None] * WORKER_COUNT
        strace.terminate()
    assert WORKER_COUNT <= log.read_text().count("process_vm_readv(") <= 4 * WORKER_COUNT


def run_at_once(node, workers, statement):
    """The tracer finds all of the workers stopped in their first trapped call."""
    processes.send([node.tracer], signal.SIGSTOP)
    wait_until(lambda: processes.state(node.tracer) == "T")
    for index, worker in enumerate(workers):
        worker.send(statement.format(index))
    wait_until(lambda: all("tracing stop" in processes.read(worker.pid, "status") for worker in workers))
    processes.send([node.tracer], signal.SIGCONT)
    assert [worker.receive() for worker in workers] == [None] * len(workers)


@pytest.fixture
def before(folder):
    for index in range(WORKER_COUNT):
        (folder / f"old{index}").write_text(f"old {index}")
    return tree(folder, times=True)


@pytest.mark.parametrize("statement, turn_count", [
    ("os.open('new{0}', os.O_WRONLY | os.O_CREAT)", 1),
    ("os.open('old{0}', os.O_WRONLY | os.O_TRUNC)", 1),
    ("os.rename('old{0}', 'new{0}')", 1),
    ("os.unlink('old{0}')", 1),
    ("os.rename('old{0}', 'latest')", WORKER_COUNT)])
def test_calls_share_a_tick_of_the_clock_unless_they_share_a_name(new_cluster, folder, before, statement, turn_count):
    cluster = new_cluster()
    run_at_once(cluster[0], [cluster[0].worker() for _ in range(WORKER_COUNT)], statement)
    assert (folder / JOURNAL / "clock").stat().st_size == turn_count
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


SLOW_SYNC = "#include <unistd.h>\nint fsync(int file) { return usleep(20000); }"


@pytest.mark.parametrize("worker_count", [4, 12])
def test_calls_that_come_apart_wait_for_each_other_to_share_a_sync(new_cluster, folder, tmp_path, worker_count):
    """Those of one turn go on at once, so without the wait they would fall into two turns that alternate."""
    node = new_cluster(durable=True, enter=preloading(SLOW_SYNC, tmp_path / "slow.so"))[0]
    workers = [node.worker() for _ in range(worker_count)]
    run_at_once(node, workers, "for step in range(30): os.mkdir(f'{0}.{{step}}'), __import__('time').sleep(0.0005 * {0})")
    assert (folder / JOURNAL / "clock").stat().st_size < 50


@pytest.mark.parametrize("making", ["os.mkdir('way')", "os.symlink('.', 'way')"])
@pytest.mark.parametrize("opener", ["arrives with it", "keeps trying"])
def test_a_call_below_a_name_that_is_being_made_fails_or_is_recorded(new_cluster, folder, before, making, opener):
    cluster = new_cluster()
    workers = [cluster[0].worker() for _ in range(5)]
    opening = "os.write(os.open('way/old{0}', os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b'new')"
    tries = "[0]" if opener == "arrives with it" else "iter(int, 1)"
    run_at_once(cluster[0], workers, f"""if {{0}} == 2: {making}
for _ in {tries}:
    try: {opening}; break
    except FileNotFoundError: pass""")
    cluster.roll_back(0)
    assert tree(folder, times=True) == before


def test_a_loss_of_power_may_take_back_any_calls_of_the_last_turn(new_node, folder, before):
    node = new_node(folder, 0, durable=True)
    run_at_once(node, [node.worker() for _ in range(6)], "os.rename('old{0}', 'new{0}')")
    node.kill()
    for index in (0, 2, 5):
        (folder / f"new{index}").rename(folder / f"old{index}")
    Cluster([new_node(folder, 0, job=2, durable=True)]).roll_back(0)
    assert tree(folder, times=True) == before


CHURN = """import random
dice = random.Random({seed})
while True:
    first, second = (f'old{{dice.randrange(12)}}' for _ in range(2))
    try:
        dice.choice([os.rename, os.rename, lambda path, _: os.unlink(path), lambda path, _: open(path, 'w').write('new')])(first, second)
    except FileNotFoundError:
        pass"""


@pytest.mark.search
def test_full_turns_that_race_for_names_are_undone_after_the_loss_of_a_node(new_node, folder, before):
    for seed in range(40):
        cluster = Cluster(new_node(folder, host, job=seed + 1) for host in range(3))
        for index, worker in enumerate([node.worker() for node in cluster.nodes * 4]):
            worker.send(CHURN.format(seed=100 * seed + index))
        clock, ticks = folder / JOURNAL / "clock", random.Random(seed).randrange(300)
        wait_until(lambda: clock.exists() and clock.stat().st_size > ticks)  # noqa: B023
        cluster[2].kill()
        lost = cluster[2]
        cluster.evict(lost, may_wake=False)
        cluster.roll_back(0)
        assert tree(folder, times=True) == before, f"seed {seed}"
        cluster.end_run()
        for node in [*cluster.nodes, lost]:
            node.close()
