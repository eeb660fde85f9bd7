import ctypes, fcntl, os
from one_rollback import roll_back


def steps():
    prctl = ctypes.CDLL(None).prctl
    memory = os.memfd_create("table", os.MFD_ALLOW_SEALING)
    fcntl.fcntl(memory, fcntl.F_ADD_SEALS, fcntl.F_SEAL_GROW)
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    prctl(29, 77, 0, 0, 0)  # PR_SET_TIMERSLACK
    prctl(41, 1, 0, 0, 0)  # PR_SET_THP_DISABLE
    yield
    yield (f"seals {ctypes.CDLL(None).fcntl(memory, fcntl.F_GET_SEALS)}, policy {os.sched_getscheduler(0)}, "
           f"slack {prctl(30, 0, 0, 0, 0)}, no huge pages {prctl(42, 0, 0, 0, 0)}")


roll_back(steps())
