// Makes every disk look large and empty, as one does on which a file server enforces a quota.
// A refusal takes a moment, as a server's does, and the disk stays full meanwhile.
#include <errno.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

int fstatvfs(int file, struct statvfs* disk) {
  (void)file;
  *disk = (struct statvfs){
      .f_frsize = 4096, .f_blocks = 1 << 30, .f_bfree = 1 << 30, .f_bavail = 1 << 30};
  return 0;
}

static ssize_t slowly_if_refused(ssize_t result) {
  if (result < 0 && errno == ENOSPC) {
    usleep(200000);
    errno = ENOSPC;
  }
  return result;
}

ssize_t write(int file, const void* bytes, size_t size) {
  return slowly_if_refused(syscall(SYS_write, file, bytes, size));
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  return slowly_if_refused(syscall(SYS_pwrite64, file, bytes, size, offset));
}
