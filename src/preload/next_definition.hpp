#pragma once

#include <dlfcn.h>

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

// The definition that ours hides, of one of the C library's old functions. A tool that stands in
// for dlsym may answer with ours, which would then call itself for ever.
inline void* next_definition(const char* name) {
  void* const next = ::dlsym(RTLD_NEXT, name);
  Dl_info found{};
  Dl_info own{};
  ::dladdr(next, &found);
  ::dladdr(reinterpret_cast<void*>(&next_definition), &own);
  return found.dli_fbase != own.dli_fbase ? next : ::dlvsym(RTLD_NEXT, name, "GLIBC_2.2.5");
}

}  // namespace tocsin::preload
#pragma GCC visibility pop
