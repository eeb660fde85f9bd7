// Cuts TCP_INFO to the length that it has in Linux 4.18, which a seccomp filter cannot do.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { old_size = 200 };  // The last field is tcpi_delivered_ce.

int getsockopt(int socket, int level, int name, void* value, socklen_t* size) {
  if (level == IPPROTO_TCP && name == TCP_INFO && *size > old_size) *size = old_size;
  return syscall(SYS_getsockopt, socket, level, name, value, size);
}
