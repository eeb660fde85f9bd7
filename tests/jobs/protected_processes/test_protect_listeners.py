"""A rank's own processes may talk through a Unix socket with a path, as Python's forkserver and Manager do."""

import shutil
import socket
import tempfile
from pathlib import Path

import pytest
from gating import ON_DEMAND, checkpoint_at, model, open_gate, refusal_of, roll_back_at, run_through_checkpoint_and_rollbacks
from protecting import kill_nodes, kill_rank, needs_images

pytestmark = needs_images

SCENARIO = """
import multiprocessing
del sys.modules["__main__"].__file__  # The workers are not to run this script.
tempfile.tempdir = {scratch!r}
context = multiprocessing.get_context("forkserver")
with context.Pool(2) as pool, context.Manager() as manager:
    numbers = manager.list()
    for count in range(3):
        numbers.append(count)
        gate()
        connection = socket.socket(fileno=os.dup(numbers._tls.connection.fileno()))
        assert connection.getpeername() == manager.address
        newcomer = context.Process(target=numbers.append, args=[-1])
        newcomer.start(), newcomer.join()
        assert numbers.pop() == -1 and pool.map(abs, numbers[:]) == list(range(count + 1))
"""


@pytest.fixture
def scratch():
    """A socket's path must be short."""
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        yield Path(name)


@pytest.fixture
def command(job, scratch):
    return model(job.folder, SCENARIO.format(scratch=str(scratch)))


def test_a_forkserver_and_a_manager_go_through_rollbacks_and_a_move(job, command):
    job.start(*command, ranks=2, nodes=3, flags=ON_DEMAND)
    roll_back_at(job, 1, 2)
    job.wait_for_output("^at gate 3")
    kill_rank(job, 1)  # This also undoes what the last restore has done to the sockets' files.
    job.wait_for_output("^at gate 3", count=3)
    checkpoint_at(job, 3)
    kill_nodes(job, 1)
    open_gate(job, 3)
    assert job.wait() == 0


def test_they_resume_after_their_temporary_folder_has_been_cleaned(job, command, scratch):
    def start():
        job.start(*command, flags=[*ON_DEMAND, "--checkpoint-dir", "saved", "--protect-ignore", "gates"], env={"TMPDIR": str(scratch)})

    start()
    job.wait_for_output("^at gate 1")
    job.launchers[0].terminate()
    assert job.wait() == 85
    job.launchers.clear()
    shutil.rmtree(next(scratch.glob("pymp-*")))
    for gate in 1, 2, 3:
        open_gate(job, gate)
    start()
    assert job.wait() == 0 and "resuming from checkpoint" in job.stderr


@pytest.mark.parametrize("child", ["", "worker = Worker(idle)"], ids=["alone", "a child has the listener"])
def test_a_process_may_be_connected_to_its_own_listener(job, scratch, child):
    run_through_checkpoint_and_rollbacks(job, f"""
def idle():
    yield
def connect():
    client = socket.socket(socket.AF_UNIX)
    client.connect(path)
    return client, listener.accept()[0]
path = f"{scratch}/{{os.getpid()}}"
listener = socket.socket(socket.AF_UNIX)
listener.bind(path), listener.listen()
{child}
pairs = [connect(), connect()]
pairs.append((pairs[0][0].dup(), pairs[0][1].dup()))
for _ in range(3):
    for index, (client, server) in enumerate(pairs):
        client.send(b"?%d" % index), server.send(b"!%d" % index)
    gate()
    for index, (client, server) in enumerate(pairs):
        assert (server.recv(2), client.recv(2)) == (b"?%d" % index, b"!%d" % index)
        assert client.getpeername() == server.getsockname() == path
    pairs.append(connect())
{child and "worker.finish()"}
""")


@pytest.mark.parametrize("change, reason", [("os.unlink(path); newer = listen()", "two sockets that listen"),
                                            ("os.chmod(path, 0o400)", "socket of its own"),
                                            ("os.chmod(os.path.dirname(path), 0o500)", "socket of its own")])
def test_a_listener_that_could_not_be_restored_is_not_saved(job, scratch, change, reason):
    assert reason in refusal_of(job, f"""
def listen():
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(path), listener.listen()
    return listener
path = "{scratch}/s"
listener = listen()
{change}
""")


def test_nor_is_one_whose_path_another_process_has_taken(job, scratch):
    assert "two sockets that listen" in refusal_of(job, f"""
def listen():
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(path), listener.listen()
    return listener
def take_over():
    older.close(), os.unlink(path)
    newer = listen()
    yield
path = "{scratch}/s"
older = listen()
worker = Worker(take_over)
""")


def test_but_a_strangers_older_listener_at_that_path_does_no_harm(job, scratch):
    with socket.socket(socket.AF_UNIX) as older:
        older.bind(f"{scratch}/s"), older.listen()
        run_through_checkpoint_and_rollbacks(job, f"""
os.unlink("{scratch}/s")
listener = socket.socket(socket.AF_UNIX)
listener.bind("{scratch}/s"), listener.listen()
for _ in range(3):
    gate()
""")
