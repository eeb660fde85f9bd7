// Once a file named `go` exists, runs helpers that get SIGKILL by the job's own doing, each in
// another way. Prints how many did.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { by_pidfd, by_folder, by_tkill, by_sigqueue, by_itself, by_limit, by_parent, way_count };
enum { pidfd_send_signal_number = 424, pidfd_open_number = 434 };

static void leave_an_orphan(void) {
  int ends[2];
  char byte = 0;
  if (pipe(ends) != 0) _exit(1);
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    close(ends[1]);
    for (;;) pause();
  }
  close(ends[1]);
  _exit((int)read(ends[0], &byte, 1));
}

static void help(int way) {
  const struct rlimit one_second = {1, 1};
  if (way == by_itself) raise(SIGKILL);
  if (way == by_parent) leave_an_orphan();
  if (way == by_limit) setrlimit(RLIMIT_CPU, &one_second);
  for (;;) way == by_limit ? getuid() : (uid_t)pause();
}

static void kill_by_descriptor(long descriptor, pid_t helper) {
  // An old kernel has no such call.
  if (syscall(pidfd_send_signal_number, descriptor, SIGKILL, NULL, 0) != 0) kill(helper, SIGKILL);
  close((int)descriptor);
}

int main(int count, char** arguments) {
  int killed = 0;
  MPI_Init(&count, &arguments);
  while (access("go", F_OK) != 0) usleep(1000);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  for (int way = 0; way < way_count; ++way) {
    const pid_t helper = fork();
    if (helper == 0) help(way);
    char folder[32];
    snprintf(folder, sizeof folder, "/proc/%d", helper);
    if (way == by_pidfd) kill_by_descriptor(syscall(pidfd_open_number, helper, 0), helper);
    if (way == by_folder) kill_by_descriptor(open(folder, O_DIRECTORY), helper);
    if (way == by_tkill) syscall(SYS_tkill, helper, SIGKILL);
    if (way == by_sigqueue) sigqueue(helper, SIGKILL, (union sigval){0});
    for (int status = 0; wait(&status) > 0;) killed += WIFSIGNALED(status);
  }
  printf("helpers killed=%d\n", killed);
  return MPI_Finalize();
}
