import ctypes, os
from one_rollback import roll_back


def steps():
    file = os.open("output", os.O_WRONLY | os.O_CREAT, 0o644)
    assert ctypes.CDLL(None).fallocate(file, 1, ctypes.c_long(0), ctypes.c_long(4 << 20)) == 0
    yield
    reserved = os.fstat(file).st_blocks // 2048
    os.write(file, b"x")
    yield f"{reserved} MiB reserved"


roll_back(steps())
