#pragma once

#include <gnu/libc-version.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <span>

#include "preload/next_definition.hpp"

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

// On x86-64 the C library's system calls take all their arguments in the six integer registers, so
// one signature passes on those of any. A program's library may have a function of its own by such
// a name, with more arguments. Those lie on the stack, just where this struct is passed.
struct StackArguments {
  std::array<long, 10> words;
};
using AnyFunction = long(long, long, long, long, long, long, StackArguments);

inline bool is_in_c_library(const void* code) {
  const auto has_both = [](dl_phdr_info* object, std::size_t, void* wanted) -> int {
    const auto has = [object](const void* address) {
      return std::ranges::any_of(
          std::span(object->dlpi_phdr, object->dlpi_phnum), [&](const ElfW(Phdr) & segment) {
            return reinterpret_cast<std::uintptr_t>(address) - object->dlpi_addr - segment.p_vaddr <
                   segment.p_memsz;
          });
    };
    return has(wanted) && has(::gnu_get_libc_version()) ? 1 : 0;
  };
  return ::dl_iterate_phdr(has_both, const_cast<void*>(code)) != 0;
}

class Next : public NextDefinition<long(...)> {
 public:
  using NextDefinition::NextDefinition;

  void find() {
    NextDefinition::find();
    is_c_librarys_ = is_in_c_library(reinterpret_cast<void*>(function_));
  }

  // `rest` is read only if need be, since a small stack may end before it does.
  long operator()(long first, long second, long third, long fourth, long fifth, long sixth,
                  const StackArguments* rest) {
    if (!is_found()) find();
    return is_c_librarys_ ? function_(first, second, third, fourth, fifth, sixth)
                          : function_(first, second, third, fourth, fifth, sixth, *rest);
  }

 private:
  bool is_c_librarys_ = false;
};

// Defines `symbol` as a call of `handler` with the next definition of `name`, and those arguments.
#define TOCSIN_DEFINE_STAND_IN(name, symbol, handler)                                       \
  namespace {                                                                               \
  constinit Next next_##name(#name);                                                        \
  [[gnu::constructor]] void find_next_##name() { next_##name.find(); }                      \
  }                                                                                         \
  [[gnu::visibility("default")]] AnyFunction own_##name asm(symbol);                        \
  long own_##name(long first, long second, long third, long fourth, long fifth, long sixth, \
                  StackArguments rest) {                                                    \
    return handler(next_##name, first, second, third, fourth, fifth, sixth, &rest);         \
  }
#define TOCSIN_STAND_IN(name, handler) TOCSIN_DEFINE_STAND_IN(name, #name, handler)

// For a handler that would misread the arguments of a library's own function. This kind gets only
// the calls that were linked to the C library's, since it bears that one's `version`
// (versions.map), and not as a default. dlsym does not find it either, nor does a program that is
// linked to a sanitizer's definition, so calls through a tool pass it by.
#define TOCSIN_STAND_IN_FOR_LIBC(name, version, handler)          \
  TOCSIN_DEFINE_STAND_IN(name, "tocsin_stand_in_" #name, handler) \
  asm(".symver tocsin_stand_in_" #name ", " #name "@GLIBC_" version);

}  // namespace tocsin::preload
#pragma GCC visibility pop
