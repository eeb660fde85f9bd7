"""A file server whose clock is 20 s ahead of this host's. It caches nothing.

    skewed_folder.py SERVER_FOLDER MOUNT_POINT
"""

import os
import sys

from fusepy import FUSE, Operations

LEAD = 20 * 10**9
NOW, OMIT = (1 << 30) - 1, (1 << 30) - 2  # UTIME_NOW and UTIME_OMIT, which the library passes on as times.
SERVER, MOUNT_POINT = sys.argv[1:]


class SkewedFolder(Operations):
    use_ns = True
    chmod, chown, mkdir, readlink, rmdir, unlink = map(staticmethod, (os.chmod, os.lchown, os.mkdir, os.readlink, os.rmdir, os.unlink))

    def __call__(self, name, path, *arguments):
        return super().__call__(name, path and SERVER + path, *arguments)

    def getattr(self, path, file=None):
        found = os.fstat(file) if file else os.lstat(path)
        times = {name: getattr(found, name + "_ns") + LEAD for name in ("st_atime", "st_mtime", "st_ctime")}
        return {name: getattr(found, name) for name in ("st_ino", "st_mode", "st_nlink", "st_uid", "st_gid", "st_size")} | times

    def utimens(self, path, times=None):
        if not times or NOW in times:
            return os.utime(path)
        old = os.lstat(path)
        os.utime(path, ns=tuple(was if time == OMIT else time - LEAD for time, was in zip(times, (old.st_atime_ns, old.st_mtime_ns))))

    def open(self, path, flags):
        return os.open(path, flags & ~os.O_APPEND)

    def create(self, path, mode):
        return os.open(path, os.O_RDWR | os.O_CREAT, mode)

    def read(self, path, size, offset, file):
        return os.pread(file, size, offset)

    def write(self, path, data, offset, file):
        return os.pwrite(file, data, offset)

    def truncate(self, path, size, file=None):
        os.truncate(file or path, size)

    def release(self, path, file):
        os.close(file)

    def readdir(self, path, file):
        return [".", "..", *os.listdir(path)]

    def rename(self, old, new):
        os.rename(old, SERVER + new)

    def link(self, path, source):
        os.link(SERVER + source, path)

    def symlink(self, path, target):
        os.symlink(target, path)


FUSE(SkewedFolder(), MOUNT_POINT, foreground=True, nothreads=True, use_ino=True, attr_timeout=0, entry_timeout=0)
