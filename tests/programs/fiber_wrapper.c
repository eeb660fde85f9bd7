// Runs a command, and waits for it on a coroutine's stack, just above data of its own.
#include <string.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

static struct {
  char data[64 << 10];
  char stack[1 << 10];
} task;
static int status = -1;

static void await_command(void) { wait(&status); }

int main(int argc, char** argv) {
  wait(NULL);  // The dynamic linker needs more stack than that, to bind this call.
  if (argc > 1 && fork() == 0) return execv(argv[1], argv + 1);
  memset(task.data, 'd', sizeof task.data - 1);
  ucontext_t outer;
  ucontext_t inner;
  getcontext(&inner);
  inner.uc_stack = (stack_t){.ss_sp = task.stack, .ss_size = sizeof task.stack};
  inner.uc_link = &outer;
  makecontext(&inner, await_command, 0);
  swapcontext(&outer, &inner);
  return status != 0 || strspn(task.data, "d") != sizeof task.data - 1;
}
