// Before glibc 2.33 these were inline functions of its headers, and the library did not have them.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fstatat(int folder, const char* path, struct stat* status, int flags) {
  return syscall(SYS_newfstatat, folder, path, status, flags);
}

int stat(const char* path, struct stat* status) { return fstatat(AT_FDCWD, path, status, 0); }

int lstat(const char* path, struct stat* status) {
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

int fstat(int file, struct stat* status) { return syscall(SYS_fstat, file, status); }

int fstat64(int file, struct stat64* status) { return syscall(SYS_fstat, file, status); }

int mknod(const char* path, mode_t mode, dev_t device) {
  return syscall(SYS_mknod, path, mode, device);
}
