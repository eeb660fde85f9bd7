"""roll_back(steps): runs a generator up to its first yield, takes a checkpoint, runs the rest, and dies once."""
import ctypes, os, time


def roll_back(steps):
    mpi = ctypes.CDLL("libmpi.so.12")
    mpi.MPI_Init(None, None)
    next(steps)
    open("gates/ready", "w").close()
    while not os.path.exists("gates/saved"):
        time.sleep(0.02)
    answer = next(steps)
    if not os.environ.get("CONTROL") and not os.path.exists("gates/died"):
        open("gates/died", "w").close()
        os.kill(os.getpid(), 9)
    print(answer)
    mpi.MPI_Finalize()
