"""The calls of a script. None returns what may differ between two correct runs, such as an inode or today's time.

A path starts with `work/` or `scratch/`, on two file systems that all hosts share, with `local/`, which is $TMPDIR on
the host's own disk, or with `./`. Run as a program, this prints the tree under a path.
"""

import ctypes
import errno
import fcntl
import json
import mmap
import os
import random
import stat
import sys
import zlib

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_ssize_t
MAPPED_BYTES = 2 * mmap.PAGESIZE
CHOSEN_TIMES = range(10**8, 10**9)  # No clock gives these, so a file has one only if it was set.

roots = {}  # For `work` and `local`, the real path.
descriptors, mappings = {}, {}  # What the rank holds, by the number that the script has given it.


def perform(name, *arguments):
    try:
        return globals()[name](*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    except KeyError:
        return "not held"


def real(path):
    root, slash, rest = path.partition("/")
    return roots.get(root, root) + slash + rest


def symbolic(path):
    for name, root in roots.items():
        path = path.replace(root, name)
    return path


def _bytes(seed, size):
    return random.Random(seed).randbytes(size)


def _digest(data):
    return f"{len(data)} bytes, crc {zlib.crc32(data):08x}"


def _open(path, flags):
    """With O_NONBLOCK, a named pipe makes nobody wait."""
    return os.open(real(path), sum(getattr(os, "O_" + flag) for flag in flags.split()) | os.O_NONBLOCK, 0o644)


def _describe(status):
    words = [stat.filemode(status.st_mode)]
    if stat.S_ISREG(status.st_mode):
        words += [f"size {status.st_size}", f"links {status.st_nlink}"]
    if int(status.st_mtime) in CHOSEN_TIMES:
        words.append(f"time {status.st_mtime_ns}")
    return ", ".join(words)


# By path

def write(path, flags, offset, seed, size):
    with open(_open(path, flags), "wb", buffering=0) as file:
        file.seek(offset)
        data = _bytes(seed, size)
        if seed % 2 == 0 or size < 9000 or "APPEND" in flags or not stat.S_ISREG(os.fstat(file.fileno()).st_mode):
            return file.write(data), file.tell()
        # So many writes make the rank a busy one, whose writes to its next new files do not stop.
        return sum(os.writev(file.fileno(), [data[at:at + 200], data[at + 200:at + 250]]) for at in range(0, size, 250)), file.tell()


def read(path):
    descriptor = _open(path, "RDONLY")
    try:
        return _digest(os.pread(descriptor, os.fstat(descriptor).st_size + 1, 0))
    finally:
        os.close(descriptor)


def truncate(path, size):
    os.truncate(real(path), size)


def mkdir(path):
    os.mkdir(real(path))


def mkfifo(path):
    os.mkfifo(real(path))


def symlink(text, path):
    os.symlink(real(text), real(path))


def link(old, new):
    os.link(real(old), real(new), follow_symlinks=False)


def rename(old, new):
    os.rename(real(old), real(new))


def exchange(one, other):
    at_fdcwd, rename_exchange = -100, 2
    if LIBC.renameat2(at_fdcwd, real(one).encode(), at_fdcwd, real(other).encode(), rename_exchange):
        raise OSError(ctypes.get_errno(), "renameat2")


def unlink(path):
    os.unlink(real(path))


def rmdir(path):
    os.rmdir(real(path))


def chmod(path, mode):
    os.chmod(real(path), int(mode, 8))


def utime(path, seconds):
    os.utime(real(path), (seconds, seconds + 0.5), follow_symlinks=False)


def setxattr(path, seed):
    os.setxattr(real(path), "user.label", str(seed).encode())


def chdir(path):
    os.chdir(real(path))


def getcwd():
    return symbolic(os.getcwd())


def command(*words):
    quiet = [(os.POSIX_SPAWN_OPEN, 2, os.devnull, os.O_WRONLY, 0)]
    return os.waitpid(os.posix_spawnp(words[0], [real(word) for word in words], os.environ, file_actions=quiet), 0)[1]


def look(path):
    status = os.lstat(real(path))
    if stat.S_ISLNK(status.st_mode):
        return f"{_describe(status)}, to {symbolic(os.readlink(real(path)))}"
    contents = [perform("read", path)] if stat.S_ISREG(status.st_mode) else []
    return ", ".join([_describe(status), *contents, "label " + perform("getxattr", path)])


def getxattr(path):
    return os.getxattr(real(path), "user.label").decode()


def tree(folder, prefix=""):
    """Looks at the entries of `folder` that start with `prefix`, and at all that is under them."""
    found = {}
    # An NFS client chooses the names of its .nfs files, and removes them in its own time.
    names = [name for name in os.listdir(real(folder)) if name.startswith(prefix) and not name.startswith(".nfs")]
    for path in sorted(f"{folder}/{name}" for name in names):
        found[path] = perform("look", path)
        if found[path].startswith("d"):
            found.update(tree(path))
    return found


# By descriptor

def hold(number, path, flags):
    descriptors[number] = _open(path, flags)


def close(number):
    os.close(descriptors.pop(number))


def write_on(number, seed, size):
    return os.write(descriptors[number], _bytes(seed, size)), os.lseek(descriptors[number], 0, os.SEEK_CUR)


def read_on(number, size):
    return _digest(os.read(descriptors[number], size))


def pwrite(number, offset, seed, size):
    return os.pwrite(descriptors[number], _bytes(seed, size), offset)


def pread(number, offset, size):
    return _digest(os.pread(descriptors[number], size, offset))


def write_often(number, seed, size):
    """After 32 writes to a file, a rank's writes no longer stop for the tracer."""
    return [write_on(number, seed + count, size) for count in range(40)][-1]


def ftruncate(number, size):
    os.ftruncate(descriptors[number], size)


def fstat(number):
    return _describe(os.fstat(descriptors[number]))


def flock(number, kind):
    fcntl.flock(descriptors[number], getattr(fcntl, "LOCK_" + kind) | fcntl.LOCK_NB)


def give_name(number, path):
    """Only with a folder's descriptor does Python call linkat, which can follow the link in /proc."""
    os.link(f"/proc/self/fd/{descriptors[number]}", real(path), src_dir_fd=descriptors[number])


# By mapping

def map_shared(number):
    """Python's own mmap would keep a descriptor open."""
    address = LIBC.mmap(None, MAPPED_BYTES + 1, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptors[number], 0)
    if address == -1:
        raise OSError(ctypes.get_errno(), "mmap")
    mappings[number] = (ctypes.c_char * (MAPPED_BYTES + 1)).from_address(address)


def unmap(number):
    LIBC.munmap(mappings.pop(number), MAPPED_BYTES + 1)


def _pages(number):
    """If the file is too short, a system call fails with EFAULT where a load or a store would get SIGBUS."""
    pages, ends = memoryview(mappings[number]).cast("B"), os.pipe()
    try:
        os.write(ends[1], pages[MAPPED_BYTES:])
    finally:
        for end in ends:
            os.close(end)
    return pages[:MAPPED_BYTES]


def store(number, offset, seed, size):
    _pages(number)[offset:offset + size] = _bytes(seed, size)


def load(number):
    return _digest(_pages(number))


if __name__ == "__main__":
    roots.update(json.loads(sys.argv[1]))
    print(json.dumps(tree(sys.argv[2])))
