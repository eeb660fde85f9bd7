"""`fstat` of an open file counts no link by which the journal keeps it."""

import os

import pytest
from gating import ON_DEMAND, model, open_gate, roll_back_at
from harness import HAS_ROOT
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
