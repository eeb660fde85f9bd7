"""Sources of libraries that make Tocsin take this host for one with Linux 4.18. cached_folder.py plays its NFS client."""

OLD_KERNEL = """
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>
int uname(struct utsname* names) { return syscall(SYS_uname, names), strcpy(names->release, "4.18.0"), 0; }
"""
HAS_NFS = '''int access(const char* path, int mode) { return strcmp(path, "/proc/fs/nfsfs") ? syscall(SYS_access, path, mode) : 0; }\n'''
# To the tracer, it is as if room had come back just before each of its probes.
FINDS_ROOM = "int mkostemp(char* name, int flags) { return errno = EPERM, -1; }"
