// Since glibc 2.34 a program's start-up code leaves it to libc to run its constructors. An older
// libc runs only the function that it is passed, so this passes one. A newer libc still honours it.

typedef void Constructor(int count, char** arguments, char** environment);

extern Constructor _init, *__init_array_start[], *__init_array_end[];

int __real___libc_start_main(void* main, int count, char** arguments, Constructor* construct,
                             void* destroy, void* destroy_libraries, void* stack_end);

static void run_constructors(int count, char** arguments, char** environment) {
  _init(count, arguments, environment);
  for (Constructor** each = __init_array_start; each != __init_array_end; ++each) {
    (*each)(count, arguments, environment);
  }
}

int __wrap___libc_start_main(void* main, int count, char** arguments,
                             [[maybe_unused]] Constructor* construct, void* destroy,
                             void* destroy_libraries, void* stack_end) {
  return __real___libc_start_main(main, count, arguments, run_constructors, destroy,
                                  destroy_libraries, stack_end);
}
