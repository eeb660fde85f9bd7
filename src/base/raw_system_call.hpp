#pragma once

// Marks code that calls neither the C library nor the runtime of a sanitizer. It can run in a child
// that shares its parent's memory and thread-local storage, errno included.
#define TOCSIN_FREESTANDING __attribute__((no_sanitize("address", "thread", "undefined")))

// The C library's other name for `clone`. ThreadSanitizer intercepts the usual one, takes it for a
// fork, and has the child reset the sanitizer's state, in memory that the parent still uses.
extern "C" int unintercepted_clone(int (*run)(void*), void* stack, int flags, void* argument,
                                   ...) asm("__clone");

namespace tocsin {

// Returns minus the error number on failure.
TOCSIN_FREESTANDING inline long raw_system_call(long number, long first = 0, long second = 0,
                                                long third = 0, long fourth = 0, long fifth = 0) {
  asm volatile("mov %4, %%r10; mov %5, %%r8; syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(fourth), "r"(fifth)
               : "rcx", "r8", "r10", "r11", "memory");
  return number;
}

TOCSIN_FREESTANDING inline long pointer_argument(const void* pointer) {
  return reinterpret_cast<long>(pointer);
}

}  // namespace tocsin
