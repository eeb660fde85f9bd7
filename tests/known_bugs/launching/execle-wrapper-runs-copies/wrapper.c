#include <stddef.h>
#include <unistd.h>

int main(int count, char** arguments) {
  char* environment[] = {"PATH=/usr/bin", NULL};
#ifdef CONTROL
  execve(arguments[1], arguments + 1, environment);
#else
  execle(arguments[1], arguments[1], NULL, environment);
#endif
  return 127;
}
