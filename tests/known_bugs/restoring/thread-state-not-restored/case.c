#include <fcntl.h>
#include <linux/membarrier.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static void await_go(void) {
  puts("ready");
  while (access("go", F_OK) != 0) usleep(10000);
}

static void* work(void* thing) {
  int works;
  if (strcmp(thing, "file") == 0) {
    const int file = open("/proc/thread-self/stat", O_RDONLY);
    await_go();
    char text[100];
    works = pread(file, text, sizeof text, 0) > 0;
  } else if (strcmp(thing, "membarrier") == 0) {
    const long refusal = syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0);
    await_go();
    works = syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0) == refusal;
  } else {
    clockid_t clock = CLOCK_THREAD_CPUTIME_ID;
    if (strcmp(thing, "named-clock") == 0) pthread_getcpuclockid(pthread_self(), &clock);
    timer_t timer;
    timer_create(clock, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer);
    struct itimerspec before = {.it_value = {100, 0}}, after;
    timer_settime(timer, 0, &before, 0);
    await_go();
    timer_gettime(timer, &before);
    for (volatile long i = 0; i < 200000000; ++i) {
    }
    timer_gettime(timer, &after);
    works = before.it_value.tv_sec - after.it_value.tv_sec +
                1e-9 * (before.it_value.tv_nsec - after.it_value.tv_nsec) >
            0.02;
  }
  printf("works: %d\n", works);
  return 0;
}

int main(int argc, char** argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  pthread_t thread;
  pthread_create(&thread, 0, work, argv[1]);
  pthread_join(thread, 0);
  MPI_Finalize();
}
