"""Jobs of random file operations and faults, half of them with an outsider who edits their files."""

import contextlib
import mmap
import os
import random
import shutil

import operations
import pytest
from nodes import JOURNAL, Cluster, Node, Refused, tree, wait_until

BUSY_LOGGER = "log = os.open('log', os.O_WRONLY | os.O_APPEND | os.O_CREAT)\nwhile True: os.write(log, os.urandom(20).hex().encode())"


def files_in(folder):
    return sorted(path for path in folder.rglob("*") if path.is_file() and not path.is_symlink())


def visible_files(folder):
    return [path for path in files_in(folder) if JOURNAL not in path.parts]


def edit(dice, folder):
    """Changes one file as an outsider. Returns the offset and the bytes, or None."""
    if not (paths := visible_files(folder)):
        return None
    path, data = dice.choice(paths), bytes(dice.randrange(1, 256) for _ in range(dice.choice([16, 40, 5000])))
    before = path.stat()
    way = dice.choice(["append", "overwrite", "overwrite near the end", "store", "rewrite", "replace"])
    offset = {"append": before.st_size, "overwrite near the end": max(before.st_size - 2 * len(data), 0),
              "rewrite": 0, "replace": 0}.get(way, dice.randrange(before.st_size + 1))
    if way == "replace":
        path.unlink()
    with path.open("wb" if way in ("rewrite", "replace") else "r+b") as file:
        if way == "store" and offset + len(data) <= before.st_size:
            with mmap.mmap(file.fileno(), 0) as mapping:
                mapping[offset:offset + len(data)] = data
        else:
            os.pwrite(file.fileno(), data, offset)
    if dice.random() < 0.5:
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    return offset, data


def parts_at(paths, offset, size):
    for path in paths:
        with path.open("rb") as file:
            yield os.pread(file.fileno(), size, offset)


def is_whole_in(paths, offset, data):
    """Some of an edit may stay in place while the rest is kept, and each byte keeps its offset."""
    parts = list(parts_at(paths, offset, len(data)))
    return all(any(part[index:index + 1] == data[index:index + 1] for part in parts) for index in range(len(data)))


def run_job(seed, folder, nodes):
    """Returns how many edits have stayed in place by a refusal, stayed in a job that went on, and been kept."""
    dice, has_outsider = random.Random(seed), seed % 2 == 1
    hosts = iter(range(100))

    def new_node():
        return nodes.enter_context(contextlib.closing(Node(folder, next(hosts))))

    cluster = Cluster([new_node() for _ in range(3)])
    trees, version, kept_edits, stayed = {0: tree(folder)}, 0, [], 0
    for _ in range(4):
        edits = []
        workers = [node.worker() for node in cluster.nodes]
        for worker in workers:
            worker(operations.SETUP)
        for _ in range(dice.randrange(10, 120)):
            statements = operations.draw(dice)
            # Nobody can tell the job's stores through a mapping from an outsider's.
            if has_outsider or "mmap" not in statements:
                dice.choice(workers)(statements)
            if has_outsider and dice.random() < 0.005:
                edits.append(edit(dice, folder))
            if dice.random() < 0.02:
                version += 1
                cluster.cut(version)
                trees[version] = tree(folder)

        victim, logged = dice.randrange(3), (folder / "log").stat().st_size if (folder / "log").exists() else 0
        workers[victim].send(BUSY_LOGGER)
        wait_until(lambda: (folder / "log").exists() and (folder / "log").stat().st_size > logged)
        if dice.random() < 0.5:
            cluster[victim].kill()
            cluster.evict(cluster[victim], may_wake=dice.random() < 0.5)
            cluster.nodes.append(new_node())
        target = dice.choice(list(trees))
        cluster.quiesce(target)
        edits += [edit(dice, folder) for _ in range(has_outsider)]
        # The job itself may have overwritten or removed the earlier ones.
        edits = [(offset, data) for offset, data in filter(None, edits) if data in parts_at(visible_files(folder), offset, len(data))]

        try:
            cluster.all("undo", **cluster.undo_request(target))
        except Refused as error:
            assert has_outsider or "which has hard links" in str(error), error
            assert all(is_whole_in(visible_files(folder) + files_in(folder / JOURNAL / "kept"), *each) for each in edits), error
            return len(edits), stayed, len(kept_edits)
        cluster.all("refresh")
        for each in edits:
            assert is_whole_in(visible_files(folder) + files_in(folder / JOURNAL / "kept"), *each)
            if is_whole_in(files_in(folder / JOURNAL / "kept"), *each):
                kept_edits.append(each)
            else:
                stayed += 1
        assert has_outsider or tree(folder) == trees[target]
        trees = {number: state for number, state in trees.items() if number <= target}

    kept = cluster.end_run()
    assert has_outsider or kept == {}
    assert all(is_whole_in(files_in(folder), *each) for each in kept_edits)
    assert not (folder / JOURNAL).exists() and bool(kept) == bool(list(folder.glob("tocsin-kept-*")))
    return 0, stayed, len(kept_edits)


@pytest.mark.parametrize("part", range(5))
def test_an_outsider_loses_no_byte_and_a_job_left_alone_keeps_none(tmp_path, full, record_property, part):
    for seed in range(part, 500 if full else 10, 5):
        folder = tmp_path / f"seed-{seed}"
        folder.mkdir()
        operations.populate(folder)
        with contextlib.ExitStack() as nodes:
            record_property(folder.name, run_job(seed, folder, nodes))
        shutil.rmtree(folder)
