import fcntl, os, signal, time
from one_rollback import roll_back


def steps():
    signals = []
    signal.signal(signal.SIGIO, lambda *_: signals.append(1))
    reading, writing = os.pipe()
    fcntl.fcntl(reading, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(reading, fcntl.F_SETFL, os.O_ASYNC)
    yield
    os.write(writing, b"x")
    time.sleep(0.5)
    yield f"signals {len(signals)}"


roll_back(steps())
