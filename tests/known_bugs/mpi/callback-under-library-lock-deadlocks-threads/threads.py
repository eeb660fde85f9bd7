# The same hang in plain mpi4py, with no callback of the program's own: mpiexec -n 2 python3 threads.py
import threading
from mpi4py import MPI

def work(comm):
    for step in range(300):
        part = comm.Dup()
        part.allreduce(part.Get_rank())
        part.Free()

threads = [threading.Thread(target=work, args=(MPI.COMM_WORLD.Dup(),)) for _ in range(2)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
print("finished")
