"""Writes at a descriptor's own offset, which anybody who shares the open file can move without a stop."""

import errno
import os
import signal
import socket
import uuid

import pytest
from harness import processes
from nodes import JOURNAL, preloading, wait_until

# The tracer stops itself when it has recorded a write to descriptor 77, just before it lets that run.
STOPPING = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/user.h>
enum { GET_REGISTERS = 12, RUN_CALL = 24 };
long ptrace(int request, int thread, void* address, void* data) {
  long (*real)(int, int, void*, void*) = dlsym(RTLD_NEXT, "ptrace");
  struct user_regs_struct r;
  if (request == RUN_CALL && real(GET_REGISTERS, thread, 0, &r) == 0 && r.rax == -ENOSYS) {
    const long call = r.orig_rax;
    const int writes = call == SYS_write || call == SYS_writev || call == SYS_pwrite64 || call == SYS_pwritev;
    if (((writes || (call == SYS_sendfile && r.r10 > 0)) && r.rdi == 77) ||
        ((call == SYS_splice || call == SYS_copy_file_range) && r.rdx == 77))
      raise(SIGSTOP);
  }
  return real(request, thread, address, data);
}"""
OPENING = """import socket
source, (pipe, inlet) = os.open('source', os.O_RDONLY), os.pipe()
os.write(inlet, b'ours'), os.dup2(os.open('out', os.O_RDWR), 77), os.lseek(77, 5000, 0)
"""
CALLS = {
    "write": "os.write(77, b'ours')",
    "writev": "os.writev(77, [b'ou', b'rs'])",
    "sendfile": "os.sendfile(77, source, None, 99)",
    "splice": "os.splice(pipe, 77, 99)",
    "copy_file_range": "os.copy_file_range(source, 77, 99)",
}


def descriptor_of(worker, number):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as inbox:
        inbox.bind(address := "\0" + uuid.uuid4().hex)
        worker(f"outbox = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); outbox.connect({address!r}); socket.send_fds(outbox, [b'.'], [{number}])")
        return socket.recv_fds(inbox, 1, 1)[1][0]


@pytest.mark.parametrize("call", CALLS)
def test_a_seek_between_the_record_and_the_write_leaves_nothing_behind(new_cluster, folder, tmp_path, call):
    far = 300 << 20
    (folder / "source").write_text("ours")
    (folder / "out").touch()
    os.truncate(folder / "out", 2 * far)
    cluster = new_cluster(enter=preloading(STOPPING, tmp_path / "stopping.so"))
    worker = cluster[0].worker()
    worker(OPENING)
    with open(descriptor_of(worker, 77), "rb", buffering=0) as shared:
        worker.send("result = " + CALLS[call])
        wait_until(lambda: processes.state(cluster[0].tracer) == "T")
        shared.seek(far)
        os.kill(cluster[0].tracer, signal.SIGCONT)
        assert worker.receive() == 4
        written = os.pread(shared.fileno(), 4, 5000), os.pread(shared.fileno(), 4, far)
    assert sorted(written) == [bytes(4), b"ours"]
    assert sum(path.stat().st_size for path in folder.glob(f"{JOURNAL}/*/log.*")) < 1 << 16
    cluster.roll_back(0)
    with open(folder / "out", "rb") as restored:
        assert os.pread(restored.fileno(), 4, 5000) == os.pread(restored.fileno(), 4, far) == bytes(4)


def test_a_transfer_over_old_bytes_has_the_kernels_results(new_cluster, folder):
    data, old = os.urandom(9 << 20), b"o" * (32 << 20)
    (folder / "source").write_bytes(data)
    (folder / "out").write_bytes(old)
    cluster = new_cluster()
    worker = cluster[0].worker()
    worker(OPENING + """import ctypes, resource, signal
def outcome(call, *arguments):
    try: result = call(*arguments)
    except OSError as error: result = -error.errno
    return [result, os.lseek(source, 0, 1), os.lseek(77, 0, 1) - 5000]
""")
    size = len(data)
    for call, expected in [
        ("os.sendfile, 77, source, None, 10", [10, 10, 10]),
        ("os.sendfile, 77, source, None, 1 << 40", [size - 10, size, size]),
        ("os.sendfile, 77, source, None, 1", [0, size, size]),
        ("ctypes.CDLL(None).sendfile, 77, source, ctypes.byref(place := ctypes.c_long(3)), 5 << 20", [5 << 20, size, size + (5 << 20)]),
        ("lambda: (os.lseek(77, 5000 + place.value, 0), os.lseek(source, 1, 0))[1],", [1, 1, 3 + (5 << 20)]),
        ("os.sendfile, 77, 999, None, 1", [-errno.EBADF, 1, 3 + (5 << 20)]),
        ("os.copy_file_range, source, 77, 6", [6, 7, 9 + (5 << 20)]),
        ("os.splice, pipe, 77, 99", [4, 7, 13 + (5 << 20)]),
        ("os.splice, source, 77, 99", [-errno.EINVAL, 7, 13 + (5 << 20)]),
        ("lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (5020 + (5 << 20), -1)),", [None, 7, 13 + (5 << 20)]),
        ("os.sendfile, 77, source, None, 99", [7, 14, 20 + (5 << 20)]),
        ("os.sendfile, 77, source, None, 99", [-errno.EFBIG, 14, 20 + (5 << 20)]),
    ]:
        assert worker(f"result = outcome({call})") == expected, call
    new = bytearray(data + data[3:3 + (5 << 20)])
    new[3 + (5 << 20):20 + (5 << 20)] = data[1:7] + b"ours" + data[7:14]
    assert (folder / "out").read_bytes() == old[:5000] + new + old[5000 + len(new):]
    cluster.roll_back(0)
    assert (folder / "out").read_bytes() == old and cluster.end_run() == {}


EDGES = {
    "negative count": "result = send(source, -1)",
    "empty device": "result = send(os.open('/dev/null', os.O_RDONLY), 99)",
    "size limit": "resource.setrlimit(resource.RLIMIT_FSIZE, (8199, -1)); result = send(source, 99)",
    "overlap": "result = send(os.open(name, os.O_RDONLY), 1 << 19)",
    "overlap within a page": "os.lseek(own := os.open(name, os.O_RDONLY), 8190, 0); result = send(own, 70000)",
    "unaligned direct end": "result = send(os.open('source', os.O_RDONLY | os.O_DIRECT), 81930)",
}


@pytest.mark.parametrize("edge", EDGES)
def test_an_odd_sendfile_over_old_bytes_does_what_it_does_to_a_new_file(new_cluster, folder, edge):
    (folder / "source").write_bytes(os.urandom(1 << 20))
    (folder / "out").write_bytes(os.urandom(1 << 20))
    if "direct" in edge:
        try:
            os.close(os.open(folder / "source", os.O_RDONLY | os.O_DIRECT))
        except OSError:
            pytest.skip("the file system lacks O_DIRECT")
    before, cluster = (folder / "out").read_bytes(), new_cluster()
    worker = cluster[0].worker()
    worker("""import ctypes, hashlib, resource, shutil, signal
shutil.copy('out', 'new'), signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGXFSZ])
def send(source, size):
    out = os.open(name, os.O_RDWR)
    os.lseek(out, 8192, 0)
    count = ctypes.CDLL(None, use_errno=True).sendfile(out, source, None, ctypes.c_long(size))
    return [count, count < 0 and ctypes.get_errno(), os.lseek(out, 0, 1), os.lseek(source, 0, 1),
            bool(signal.sigtimedwait([signal.SIGXFSZ], 0)), hashlib.sha1(os.pread(out, 1 << 21, 0)).hexdigest()]
""")
    new, old = (worker(f"name = {name!r}; source = os.open('source', os.O_RDONLY); {EDGES[edge]}") for name in ("new", "out"))
    assert old == new
    cluster.roll_back(0)
    assert (folder / "out").read_bytes() == before


def test_a_signal_reaches_a_splice_that_waits_to_overwrite(new_cluster, folder):
    (folder / "source").touch()
    (folder / "out").write_bytes(bytes(1 << 20))
    worker = new_cluster()[0].worker()
    worker(OPENING + "import signal; os.read(pipe, 4); signal.signal(signal.SIGUSR1, lambda *_: os.write(inlet, b'late'))")
    worker.send("result = [os.splice(pipe, 77, 99), os.lseek(77, 0, 1)]")
    wait_until(lambda: processes.read(worker.pid, "syscall").startswith("275 ") and processes.state(worker.pid) == "S")
    os.kill(worker.pid, signal.SIGUSR1)
    assert worker.receive() == [4, 5004]
