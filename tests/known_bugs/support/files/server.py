"""server.py DISK MOUNT SECONDS: a file server whose clock is so many seconds ahead of this host's.

Once DISK.fault exists, it answers one open with EIO: that of the first undo log which is asked for after a log of reads.
While DISK.quota exists, no file may grow beyond 16 KiB, though the disk has room.
"""
import errno
import os
import sys

from fusepy import FUSE, FuseOSError, Operations

DISK, MOUNT, AHEAD = sys.argv[1], sys.argv[2], int(sys.argv[3]) * 10**9


class Server(Operations):
    use_ns = True
    has_read_notes = False

    def __call__(self, name, path, *arguments):
        return super().__call__(name, path and DISK + path, *arguments)

    def getattr(self, path, file=None):
        found = os.fstat(file) if file else os.lstat(path)
        times = {name: getattr(found, name + "_ns") + AHEAD for name in ("st_atime", "st_mtime", "st_ctime")}
        return {name: getattr(found, name) for name in ("st_ino", "st_mode", "st_nlink", "st_uid", "st_gid", "st_size", "st_blocks")} | times

    def utimens(self, path, times=None):
        old = os.lstat(path)
        # The library passes on "leave it" as a time in the first two seconds of 1970, and "now" likewise.
        new = [was if time == (1 << 30) - 2 else time - AHEAD for time, was in zip(times or (), (old.st_atime_ns, old.st_mtime_ns))]
        os.utime(path, ns=tuple(new), follow_symlinks=False) if times and (1 << 30) - 1 not in times else os.utime(path)

    def open(self, path, flags):
        if os.path.exists(DISK + ".fault"):
            self.has_read_notes |= "/reads." in path
            if self.has_read_notes and os.path.basename(path).startswith("log."):
                os.rename(DISK + ".fault", DISK + ".failed")
                raise FuseOSError(errno.EIO)
        return os.open(path, flags & ~os.O_APPEND)

    def write(self, path, data, offset, file):
        if os.path.exists(DISK + ".quota") and offset + len(data) > max(os.fstat(file).st_size, 16384):
            raise FuseOSError(errno.EDQUOT)
        return os.pwrite(file, data, offset)

    def statfs(self, path):
        found = os.statvfs(path)
        return {name: getattr(found, name) for name in dir(found) if name.startswith("f_")}

    def create(self, path, mode):
        return os.open(path, os.O_RDWR | os.O_CREAT, mode)

    def read(self, path, size, offset, file):
        return os.pread(file, size, offset)

    def truncate(self, path, size, file=None):
        os.truncate(file or path, size)

    def release(self, path, file):
        os.close(file)

    def readdir(self, path, file):
        return [".", "..", *os.listdir(path)]

    def rename(self, old, new):
        os.rename(old, DISK + new)

    def link(self, path, source):
        os.link(DISK + source, path)

    def symlink(self, path, target):
        os.symlink(target, path)

    chmod, chown, mkdir, readlink, rmdir, unlink = map(staticmethod, (os.chmod, os.lchown, os.mkdir, os.readlink, os.rmdir, os.unlink))


FUSE(Server(), MOUNT, foreground=True, nothreads=True, use_ino=True, attr_timeout=0, entry_timeout=0)
