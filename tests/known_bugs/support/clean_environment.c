#include <stddef.h>
#include <unistd.h>

int main(int count, char** arguments) {
  char* environment[] = {"PATH=/usr/bin", NULL};
  execve(arguments[1], arguments + 1, environment);
  return 127;
}
