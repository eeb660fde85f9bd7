// std::condition_variable waits on the steady clock with this function of glibc 2.30. An older
// glibc can wait only by the wall clock, so there a wait grows if that clock is set back meanwhile.
#include <dlfcn.h>
#include <pthread.h>
#include <time.h>

static __typeof__(pthread_cond_clockwait)* glibcs_own;

[[gnu::constructor]] static void find_glibcs_own(void) {
  glibcs_own = dlvsym(RTLD_DEFAULT, "pthread_cond_clockwait", "GLIBC_2.30");
}

static long nanoseconds_of(const struct timespec* time) {
  return time->tv_sec * 1000000000 + time->tv_nsec;
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  if (glibcs_own) return glibcs_own(condition, mutex, clock, deadline);
  struct timespec now, wall;
  clock_gettime(clock, &now);
  clock_gettime(CLOCK_REALTIME, &wall);
  const __int128 end =
      (__int128)nanoseconds_of(&wall) - nanoseconds_of(&now) + nanoseconds_of(deadline);
  wall = (struct timespec){.tv_sec = end / 1000000000, .tv_nsec = end % 1000000000};
  return pthread_cond_timedwait(condition, mutex, &wall);
}
