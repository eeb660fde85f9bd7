// For the file server. Once $GATES/slow exists, a cut to 4 bytes takes a second, and makes
// $GATES/cutting.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void linger(off_t size) {
  const int gates = open(getenv("GATES"), O_PATH);
  if (size == 4 && faccessat(gates, "slow", F_OK, 0) == 0)
    close(openat(gates, "cutting", O_WRONLY | O_CREAT, 0644)), sleep(1);
  close(gates);
}

int truncate(const char* path, off_t size) {
  return linger(size), syscall(SYS_truncate, path, size);
}
int ftruncate(int file, off_t size) { return linger(size), syscall(SYS_ftruncate, file, size); }
int truncate64(const char* path, off64_t size) { return truncate(path, size); }
int ftruncate64(int file, off64_t size) { return ftruncate(file, size); }
