/* Preloaded. Once the file `leak` exists, the first process of rank 3 has leaked all its
 * descriptors, and takes any that come free. */
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void* leak(void* unused) {
  while (access("leak", F_OK)) usleep(10000);
  for (int i = 0; i < 3000; i++, usleep(50000))
    while (open("/dev/null", O_RDONLY) >= 0) {
    }
  return unused;
}
__attribute__((constructor)) static void begin(void) {
  pthread_t thread;
  if (getenv("TOCSIN_RANK") && !strcmp(getenv("TOCSIN_RANK"), "3") && access("leak", F_OK))
    pthread_create(&thread, NULL, leak, NULL);
}
