#pragma once

#include <dlfcn.h>

namespace tocsin::front_end::core {

// This library exports the same names as libmpi.so.12, so it cannot call that one's by name.
template <typename Function>
Function* find(const char* name) {
  static void* const library = ::dlopen("libmpi.so.12", RTLD_LAZY | RTLD_NOLOAD);
  return reinterpret_cast<Function*>(::dlsym(library, name));
}

}  // namespace tocsin::front_end::core
