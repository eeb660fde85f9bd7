"""Random operations by several nodes on one folder, with cuts and rollbacks between them."""

import random
import subprocess

import operations
import pytest
from nodes import JOURNAL, Cluster, Worker, tree


def workers_of(cluster):
    workers = [node.worker() for node in cluster.nodes]
    for worker in workers:
        worker(operations.SETUP)
    return workers


@pytest.fixture(params=range(4))
def seeds(request, full):
    return range(request.param, 400 if full else 4, 4)


def test_a_rollback_restores_the_folder_as_it_was_at_the_cut(new_node, tmp_path, seeds):
    for seed in seeds:
        dice = random.Random(seed)
        folder = tmp_path / str(seed)
        folder.mkdir()
        operations.populate(folder)
        cluster = Cluster(new_node(folder, host) for host in range(3))
        trees, version = {0: tree(folder, times=True)}, 0
        workers = workers_of(cluster)
        for _ in range(12):
            for _ in range(dice.randrange(80)):
                dice.choice(workers)(operations.draw(dice))
            if dice.random() < 0.6:
                version += 1
                cluster.cut(version)
                trees[version] = tree(folder, times=True)
                if dice.random() < 0.3:
                    oldest = dice.choice(list(trees))
                    cluster.all("forget", version=oldest)
                    trees = {kept: state for kept, state in trees.items() if kept >= oldest}
                continue
            target = dice.choice(list(trees))
            assert cluster.roll_back(target) == [], f"seed {seed}"
            assert tree(folder, times=True) == trees[target], f"seed {seed}"
            trees = {kept: state for kept, state in trees.items() if kept <= target}
            workers = workers_of(cluster)
        cluster.end_run()
        assert not (folder / JOURNAL).exists()
        for node in cluster.nodes:
            node.close()
        subprocess.run(["rm", "-r", folder], check=True)


def test_watching_changes_no_result(new_cluster, folder, tmp_path, seeds):
    plain_folder = tmp_path / "plain"
    plain_folder.mkdir()
    for place in folder, plain_folder:
        operations.populate(place)
    started = []
    plain = Worker(lambda *command: started.append(subprocess.Popen(command, cwd=plain_folder)))
    plain(operations.SETUP)
    cluster = new_cluster()
    (watched,) = workers_of(cluster)
    for seed in seeds:
        dice = random.Random(seed)
        for step in range(500):
            statements = operations.draw(dice)
            assert watched(statements) == plain(statements), statements
            if step % 100 == 0:
                cluster.cut(seed * 1000 + step + 1)
        assert tree(folder) == tree(plain_folder)
    plain.close()
    started[0].wait()
