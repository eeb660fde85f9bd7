"""Nodes that share a folder, and each cache it for themselves."""

import contextlib
import random
import signal

import operations
import pytest
from harness import processes
from harness.power import PoweredDisk
from harness.shared_folder import Mount
from nodes import Cluster, Node, Refused, tree, wait_until


@pytest.fixture
def server(tmp_path):
    (tmp_path / "server").mkdir()
    return tmp_path / "server"


@pytest.fixture
def cluster(server, folder, request):
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(Mount(server, folder, **getattr(request, "param", {}))) for _ in range(2)]
        nodes = [stack.enter_context(contextlib.closing(Node(folder, host, enter=mount.enter(folder))))
                 for host, mount in enumerate(mounts)]
        for node, mount in zip(nodes, mounts):
            node.mount = mount
            node.meet_other_hosts()
        yield Cluster(nodes)


def test_a_cut_flushes_what_a_node_has_cached(cluster, server):
    cluster[0].worker()("held[0] = os.open('out', os.O_WRONLY | os.O_CREAT); os.write(held[0], b'saved')")
    cluster.cut(1)
    assert (server / "out").read_text() == "saved"


def test_the_last_sync_flushes_a_mapped_file(cluster, server):
    (server / "out").write_text("stale")
    cluster[0].worker()("mapping = mmap.mmap(os.open('out', os.O_RDWR), 0); mapping[:] = b'saved'")
    cluster.all("sync", is_last=True)
    assert (server / "out").read_text() == "saved"


def test_one_nodes_old_bytes_are_anothers_new_ones(cluster, server):
    (server / "data").write_text("0000")
    workers = [node.worker() for node in cluster.nodes]
    for worker in workers:
        worker("file = os.open('data', os.O_RDWR); os.read(file, 4)")
    workers[0]("os.pwrite(file, b'11111', 0)")
    cluster.cut(1)
    for turn, node in enumerate([1, 0, 1]):
        workers[node](f"os.pwrite(file, b'{turn + 2}' * 9, {turn}); os.fsync(file)")
    cluster.roll_back(1)
    assert (server / "data").read_text() == "11111"


def test_a_node_sees_what_another_has_undone(cluster, server):
    (server / "removed").write_text("old")
    (server / "grown").write_text("old")
    cluster[1].shell("rm removed; test ! -e removed; echo more >> grown; echo new > made")
    cluster.quiesce(0)
    request = cluster.undo_request(0)
    for node in cluster.nodes:
        node.request("undo", **request)
    cluster.all("refresh")
    view = cluster[1].mount.view
    assert [(view / name).exists() and (view / name).stat().st_size for name in ("removed", "grown", "made")] == [3, 3, False]


def test_what_a_frozen_node_flushes_when_it_wakes_changes_nothing(cluster, server):
    (server / "data").write_text("old")
    frozen = cluster[1]
    writer = frozen.worker()
    writer("file = os.open('data', os.O_WRONLY); os.write(file, b'late and longer')")
    frozen.signal(signal.SIGSTOP)
    wait_until(lambda: processes.state(frozen.tracer) == "T")
    cluster.evict(frozen, may_wake=True)
    cluster.roll_back(0)
    frozen.signal(signal.SIGCONT)
    writer("os.fsync(file)")
    assert (server / "data").read_text() == "old"


def test_somebody_elses_append_is_named(cluster, server, folder):
    cluster[0].worker()("file = os.open('out', os.O_WRONLY | os.O_CREAT); os.write(file, b'ours'); os.fsync(file)")
    with (server / "out").open("a") as file:
        file.write("theirs")
    with pytest.raises(Refused, match=f"somebody else has changed {folder}/out,"):
        cluster.roll_back(0)


def undo_random_operations(cluster, server, folder, seeds):
    """Nodes take turns, and close their files and look at the folders between turns, as NFS asks of them."""
    operations.populate(server)
    trees, version = {0: tree(server)}, 0
    for seed in seeds:
        dice = random.Random(seed)
        for node in dice.choices(cluster.nodes, k=3):
            worker = node.worker()
            worker(operations.SETUP + "[None for _ in os.walk('.')]")
            for _ in range(15):
                worker(operations.draw(dice, networked=True))
                if dice.random() < 0.03:
                    version += 1
                    cluster.cut(version)
                    trees[version] = tree(server, mounted_at=folder)
            node.kill_children()
            wait_until(lambda: not list(server.rglob(".fuse_hidden*")))
        target = dice.choice(list(trees)[-3:])
        cluster.roll_back(target)
        trees = {kept: state for kept, state in trees.items() if kept <= target}
        assert tree(server, mounted_at=folder) == trees[target], f"seed {seed}"


@pytest.mark.parametrize("first_seed", [0, 1, 80])
def test_random_operations_are_undone(cluster, server, folder, first_seed, full):
    """Each seed works on the tree that those before it have left. The even ones stop short of 78, which has the next test."""
    end = min(200 if full else first_seed + 8, 78 if first_seed == 0 else 200)
    undo_random_operations(cluster, server, folder, range(first_seed, end, 2))


def test_random_operations_are_undone_up_to_seed_78(cluster, server, folder, full):
    if not full:
        pytest.skip("needs --full")
    try:
        undo_random_operations(cluster, server, folder, range(0, 80, 2))
    except Refused as refusal:
        if "d/e: Input/output error" not in str(refusal):
            raise
        # Known issue (ends): On FUSE, a checkpoint can end the job with "cannot sync", probably if another
        # host has put a folder in the place of a file that this one wrote.
        pytest.xfail("a known issue: a sync on FUSE gives EIO")


def test_a_look_up_that_fails_does_not_make_a_file_new(cluster, server):
    names = [f"flaky-{failures}" for failures in range(1, 40)]
    for name in names:
        (server / name).write_text("old\n")
    before = tree(server)
    cluster[0].shell(f"exec 2> /dev/null; for name in {' '.join(names)}; do until echo new >> $name; do :; done; done")
    cluster.roll_back(0)
    assert tree(server) == before


def test_a_node_sees_what_the_file_server_has_undone(cluster, server, folder, new_node):
    exported = ["unshare", "--mount", "sh", "-c", f'mount --bind {server} {folder} && cd {folder} && exec "$@"', "-"]
    cluster.nodes.insert(0, new_node(folder, 2, enter=exported))
    cluster[1].shell("mkdir out")
    cluster.cut(1)
    cluster[1].shell("echo result > out/done; test -e out/done")
    cluster.quiesce(1)
    request = cluster.undo_request(1)
    for node in cluster.nodes:
        node.request("undo", **request)
    cluster.all("refresh")
    assert not (cluster[1].mount.view / "out/done").exists()


@pytest.mark.parametrize("cluster", [{"by_paths": True}], indirect=True, ids=["bindfs"])
@pytest.mark.parametrize("move", ["mv log log.1; echo new > log", "mv log log.1", "rm log; echo new > log"])
@pytest.mark.parametrize("moved", ["before the cut", "after the cut", "amid writes"])
def test_a_write_to_a_file_that_another_host_has_moved(cluster, server, folder, move, moved):
    (server / "log").write_bytes(bytes(9000))
    writer = cluster[1].worker()
    writer("file = os.open('log', os.O_WRONLY)")
    if moved == "before the cut":
        cluster[0].shell(move)
    cluster.cut(1)
    before = tree(server)
    if moved == "amid writes":
        writer("os.write(file, b'first')")
    if moved != "before the cut":
        cluster[0].shell(move)
    writer.send("os.pwrite(file, b'x' * 2000, 8000); os.mkdir('written')")
    wait_until(lambda: (server / "written").exists() or cluster[1].refusals)
    assert cluster[1].refusals == []
    cluster.roll_back(1)
    assert tree(server, mounted_at=folder) == before


@pytest.mark.parametrize("cluster", [{"by_paths": True}], indirect=True, ids=["bindfs"])
@pytest.mark.parametrize("cuts", [0, 2])
def test_writes_to_a_removed_file_and_to_its_successor_are_told_apart(cluster, server, cuts):
    (server / "log").write_text("old")
    before = tree(server)
    writer = cluster[1].worker()
    writer("first = os.open('log', os.O_WRONLY | os.O_APPEND)")
    cluster[0].shell("rm log")
    for version in range(cuts):
        cluster.cut(version + 1)
    writer("second = os.open('log', os.O_WRONLY | os.O_APPEND | os.O_CREAT)")
    for file in "second", "first", "second":
        writer(f"os.write({file}, b'more')")
    cluster.roll_back(0)
    assert tree(server) == before


@pytest.mark.parametrize("cluster", [{"by_paths": True}], indirect=True, ids=["bindfs"])
def test_a_file_that_is_held_for_its_sync_does_not_keep_its_folder(cluster, server):
    worker = cluster[0].worker()
    worker("os.mkdir('scratch'); file = os.open('scratch/part', os.O_RDWR | os.O_CREAT); os.write(file, b'old')")
    worker("mapping = mmap.mmap(file, 0); mapping[:] = b'new'; mapping.close(); os.close(file); os.unlink('scratch/part')")
    wait_until(lambda: not list((server / "scratch").iterdir()))


@pytest.mark.parametrize("cluster", [{"by_paths": True}], indirect=True, ids=["bindfs"])
def test_nor_does_one_that_another_node_on_the_same_mount_holds(cluster, server, folder, new_node):
    neighbor = new_node(folder, 2, enter=cluster[0].mount.enter(folder))
    remover = cluster[0].worker()
    neighbor.shell("mkdir scratch; echo data > scratch/part")
    remover("os.unlink('scratch/part'); assert not os.listdir('scratch'); os.rmdir('scratch')")
    assert not (server / "scratch").exists()


@pytest.mark.parametrize("write, move", [
    ("seq 9999 > new/part", "mv new frame"),
    ("seq 9999 > new/part", "mv new frame; mkdir new; : > new/part"),
    ("mkdir frame; : > frame/part; ln frame/part new/part; exec >> new/part; rm new/part; seq 9999", ":"),
], ids=["renamed", "replaced", "unlinked"])
def test_a_cut_syncs_a_file_that_has_lost_its_name(tmp_path, folder, new_node, write, move):
    with contextlib.ExitStack() as stack:
        disk = stack.enter_context(PoweredDisk(tmp_path / "disk"))
        mounts = [stack.enter_context(Mount(disk.folder, folder, by_paths=True, enter=disk.enter("/"))) for _ in range(2)]
        cluster = Cluster(new_node(folder, host, durable=True, enter=mount.enter(folder)) for host, mount in enumerate(mounts))
        cluster[0].shell(f"mkdir new; {write}")
        cluster[1].shell(move)
        cluster.cut(1)
        for node in cluster.nodes:
            node.kill()
        disk.cut_power([mount.pid for mount in mounts])
        assert (disk.view / "frame/part").read_text().split() == [str(number + 1) for number in range(9999)]
