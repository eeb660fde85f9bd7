#pragma once

#include "preload/next_definition.hpp"

namespace tocsin::preload {

// On x86-64 most of the C library's system calls take all their arguments in the six integer
// registers, so one signature passes on those of any.
using AnyFunction = long(long, long, long, long, long, long);
using Next = NextDefinition<AnyFunction>;

// Defines `symbol` as a call of `handler` with the next definition of `name`, and those arguments.
#define TOCSIN_DEFINE_STAND_IN(name, symbol, handler)                                         \
  namespace {                                                                                 \
  constinit Next next_##name(#name);                                                          \
  [[gnu::constructor]] void find_next_##name() { next_##name.find(); }                        \
  }                                                                                           \
  [[gnu::visibility("default")]] AnyFunction own_##name asm(symbol);                          \
  long own_##name(long first, long second, long third, long fourth, long fifth, long sixth) { \
    return handler(next_##name, first, second, third, fourth, fifth, sixth);                  \
  }
#define TOCSIN_STAND_IN(name, handler) TOCSIN_DEFINE_STAND_IN(name, #name, handler)

// A program's library may have a function of its own by such a name, with other arguments. This
// kind gets only the calls that were linked to the C library's, since it bears that one's `version`
// (versions.map), and not as a default. dlsym does not find it either, nor does a program that is
// linked to a sanitizer's definition, so calls through a tool pass it by.
#define TOCSIN_STAND_IN_FOR_LIBC(name, version, handler)          \
  TOCSIN_DEFINE_STAND_IN(name, "tocsin_stand_in_" #name, handler) \
  asm(".symver tocsin_stand_in_" #name ", " #name "@GLIBC_" version);

}  // namespace tocsin::preload
