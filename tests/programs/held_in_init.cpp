// Stays in MPI_Init, just after that has started its last thread, until the file `go` exists.
#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>

static std::atomic<bool> is_held = false;

// The library calls this in place of the C library's. It does not sleep, so that a restored process
// goes on at once.
extern "C" [[gnu::visibility("default")]] int pthread_create(pthread_t* thread,
                                                             const pthread_attr_t* attributes,
                                                             void* (*body)(void*),
                                                             void* argument) noexcept {
  const auto create =
      reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  const int error = create(thread, attributes, body, argument);
  int is_initialized = 0;
  MPI_Initialized(&is_initialized);
  if (is_initialized == 0 || access("go", F_OK) == 0) return error;
  // The library has blocked all signals, for the new thread to inherit.
  const sigset_t none{};
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  is_held = true;
  dprintf(STDOUT_FILENO, "held\n");
  while (access("go", F_OK) != 0) continue;
  return error;
}

// This one keeps a restored process without its board for longer.
extern "C" [[gnu::visibility("default")]] void* mmap(void* address, size_t size, int protection,
                                                     int flags, int file, off_t offset) noexcept {
  if (is_held && (flags & MAP_SHARED) != 0) usleep(100'000);
  return reinterpret_cast<void*>(syscall(SYS_mmap, address, size, protection, flags, file, offset));
}

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  return MPI_Finalize();
}
