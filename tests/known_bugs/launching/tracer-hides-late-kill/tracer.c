#include <signal.h>
#include <stddef.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char** arguments) {
  if (fork() == 0) {
    ptrace(PTRACE_TRACEME, 0, NULL, NULL);
    return execv(arguments[1], arguments + 1);
  }
  for (int thread, status; (thread = waitpid(-1, &status, __WALL)) > 0;) {
    const long stop = WSTOPSIG(status);
    ptrace(PTRACE_SETOPTIONS, thread, NULL, (long)PTRACE_O_TRACECLONE);
    ptrace(PTRACE_CONT, thread, NULL, stop == SIGTRAP || stop == SIGSTOP ? 0 : stop);
  }
}
