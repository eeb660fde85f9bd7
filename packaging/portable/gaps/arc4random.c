// std::random_device refers to this function of glibc 2.36.
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

uint32_t arc4random(void) {
  uint32_t number = 0;
  if (getentropy(&number, sizeof number) < 0) abort();
  return number;
}
