"""A process may be killed while the tracer looks at its call."""

from nodes import Cluster, preloading

# Kills the process whose descriptor 77 the tracer examines, and then answers as Linux 6.1 does to an ordinary user.
KILLS_AND_DENIES = """
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int folder, const char* path, int flags, unsigned mask, void* status) {
  int process, descriptor;
  if (sscanf(path, "/proc/%d/fd/%d", &process, &descriptor) != 2 || descriptor != 77)
    return syscall(SYS_statx, folder, path, flags, mask, status);
  while (access(path, F_OK) == 0) kill(process, SIGKILL), usleep(1000);
  return errno = EACCES, -1;
}
"""


def test_that_ends_no_job(new_node, folder, tmp_path):
    node = new_node(folder, 0, enter=preloading(KILLS_AND_DENIES, tmp_path / "kills.so"))
    worker = node.worker()
    worker.send("import fcntl; os.write(fcntl.fcntl(os.open('out', os.O_WRONLY | os.O_CREAT), fcntl.F_DUPFD, 77), b'never')")
    assert node.wait(worker.pid) != 0
    Cluster([node]).roll_back(0)
    assert not node.refusals and not (folder / "out").exists()
