"""`fstat` of an open file counts no link by which the journal keeps it."""

import contextlib
import os

import pytest
from gating import ON_DEMAND, model, open_gate, roll_back_at
from harness import HAS_ROOT
from harness.shared_folder import Mount
from protecting import needs_images

pytestmark = [needs_images, pytest.mark.skipif(not HAS_ROOT, reason="another user's file needs root")]


@pytest.mark.parametrize("remover, nodes", [(0, 1), (1, 1), (1, 2)], ids=["itself", "neighbour", "other node"])
@pytest.mark.parametrize("removal", ["os.unlink(name)", "os.system(f'echo new >draft; mv -f draft {name}')"], ids=["unlink", "mv"])
def test_another_users_open_file_has_no_link_once_it_is_removed(job, remover, nodes, removal):
    command = model(job.folder, f"""
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank := ctypes.c_int()))
for name in "first", "second":
    before = os.fstat(file := os.open(f"tickets/{{name}}", os.O_RDONLY))
    gate()
    if rank.value == {remover}: name = f"tickets/{{name}}"; {removal}
    mpi.MPI_Barrier(WORLD)
    after = os.fstat(file)
    assert (before.st_nlink, after.st_nlink, after.st_ino) == (1, 0, before.st_ino), (before, after)
gate()
""")
    (job.folder / "tickets").mkdir()
    (job.folder / "tickets").chmod(0o777)
    for name in "first", "second":
        (job.folder / "tickets" / name).write_text("ticket")
        (job.folder / "tickets" / name).chmod(0o666)
        os.chown(job.folder / "tickets" / name, 65534, 65534)
    job.start(*command, ranks=2, nodes=nodes, flags=ON_DEMAND)
    open_gate(job, 1)
    roll_back_at(job, 2)
    open_gate(job, 3)
    assert job.wait() == 0


@pytest.mark.parametrize("opened, removal, links", [
    ("one", "os.rename('two', 'box/two'); os.unlink('one')", 1),
    ("box/three", "os.rename('two', 'box/two'); file = os.open('one', os.O_WRONLY); os.unlink('one')", 2),
    ("alone", "os.link('alone', 'box/other'); os.unlink('alone')", 1),
], ids=["a name is moved there", "opened by that name", "linked after the open"])
def test_another_node_counts_only_the_names_in_an_ignored_folder(job, opened, removal, links):
    command = model(job.folder, f"""
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank := ctypes.c_int()))
file = os.open("{opened}", os.O_WRONLY)
mpi.MPI_Barrier(WORLD)
if rank.value == 0: {removal}; os.write(file, b"new")
mpi.MPI_Barrier(WORLD)
assert os.fstat(file).st_nlink == {links}, os.fstat(file)
""")
    (job.folder / "box").mkdir()
    for name in "one", "alone":
        (job.folder / name).write_text("old")
    for name in ["two", "box/three"][:links]:
        os.link(job.folder / "one", job.folder / name)
    job.start(*command, ranks=2, nodes=2, flags=[*ON_DEMAND, "--protect-ignore", job.folder / "box"])
    assert job.wait() == 0


@pytest.mark.parametrize("is_new", [False, True], ids=["old", "new"])
def test_another_host_counts_no_link_of_a_removed_file_on_fuse(job, new_job, is_new):
    """The sync makes that host's client ask the server about the open file."""
    command = model(job.folder, """
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank := ctypes.c_int()))
if rank.value == 1: file = os.open("mounted/ticket", os.O_RDWR | os.O_CREAT)
mpi.MPI_Barrier(WORLD)
if rank.value == 0: os.unlink("mounted/ticket")
mpi.MPI_Barrier(WORLD)
if rank.value == 1: os.fsync(file); assert os.fstat(file).st_nlink == 0, os.fstat(file)
""")
    server = new_job().folder
    if not is_new:
        (server / "ticket").write_text("ticket")
    (folder := job.folder / "mounted").mkdir()
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(Mount(server, folder)) for _ in range(2)]
        stack.callback(job.close)
        job.plan(*command, ranks=2, nodes=2, flags=ON_DEMAND)
        for node, mount in enumerate(mounts):
            job.start_node(node, prefix=mount.enter(job.folder))
        assert job.wait() == 0
