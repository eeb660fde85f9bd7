"""Each rank takes every second file of a folder. Nothing is removed until both have listed it. Rank 1 comes late."""
import ctypes, os, time

mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
rank = int(os.environ["TOCSIN_RANK"])


def gate(name):
    print(name, flush=True)
    while not os.path.exists(name):
        time.sleep(0.02)


if rank == 1:
    gate("gate1")
mine = os.listdir("inbox")[rank::2]
print("listed", flush=True)
mpi.MPI_Barrier(0x44000000)
with open(f"sum{rank}", "w") as out:
    print(sum(int(open(f"inbox/{name}").read()) for name in mine), file=out)
mpi.MPI_Barrier(0x44000000)
if rank == 0:
    for name in sorted(os.listdir("inbox")):
        os.remove(f"inbox/{name}")
    gate("gate2")
mpi.MPI_Finalize()
