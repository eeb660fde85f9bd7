"""On NFS, an open file that has lost its name counts as many links as it does unprotected, and leaves once it is closed."""

from gating import model
from harness import tool
from protecting import needs_images

pytestmark = needs_images

# A command removes or replaces each file, which is too large to be copied, while it is open here.
PROGRAM = """
import os, subprocess
for name, command in ("removed", "rm removed"), ("replaced", "echo new >draft; mv draft replaced"), ("new", "rm new"):
    file = os.open(name, os.O_RDWR | os.O_CREAT)
    subprocess.run(command, shell=True, check=True)
    before = os.fstat(file).st_nlink
    os.write(file, b"more"), os.fsync(file)
    print(name, before, os.fstat(file).st_nlink)
    os.close(file)
os.system("for try in $(seq 200); do ls -A | grep -q '^.nfs' || break; sleep 0.1; done; ls -A")
"""


def test_an_open_file_counts_no_link_of_the_journals(new_guests, tmp_path):
    (tmp_path / "count.py").write_text(PROGRAM)
    guests = new_guests(2).start_nfs()
    for version in 3, 4:
        plain, protected = (guests.run(1, f"""mkdir /nfs{version}/{version}{len(prefix)}; cd $_; truncate -s 1M removed replaced
                                              {prefix} /usr/bin/python3 -uS {tmp_path}/count.py 2>{tmp_path}/errors""")
                            for prefix in ["", f"{tool('mpiexec')} -n 1 --protect --checkpoint-every 1h"])
        assert protected == plain and plain.endswith("\nreplaced\n") and ".nfs" not in plain


def test_nor_does_one_that_another_client_has_removed(job, new_guests):
    """The answer to the read tells the client how many links the server counts."""
    *python, script = model(job.folder, """
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank := ctypes.c_int()))
if rank.value == 1: file = os.open("large", os.O_RDONLY); assert os.fstat(file).st_nlink == 1
mpi.MPI_Barrier(WORLD)
if rank.value == 0: os.unlink("large")
mpi.MPI_Barrier(WORLD)
if rank.value == 1: os.read(file, 1); assert os.fstat(file).st_nlink == 0, os.fstat(file)
""")
    guests = new_guests(2).start_nfs()
    guests.run(0, "modprobe nfsv3; mkdir /nfs3; mount -t nfs -o vers=3 g0:/disk/export /nfs3; truncate -s 1M /nfs3/large")
    job.start_nodes(*python, job.folder / script, ranks=2, nodes=2, network=guests,
                    flags=["--protect", "--checkpoint-every", "1h", "--pause-tolerance", "25s", "--wdir", "/nfs3"])
    assert job.wait() == 0
