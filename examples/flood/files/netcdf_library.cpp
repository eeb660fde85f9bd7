#include "files/netcdf_library.hpp"

#include <dlfcn.h>

namespace flood {
namespace {

void* library() {
  static void* const handle = dlopen(FLOOD_NETCDF_SONAME, RTLD_LAZY);
  return handle;
}

}  // namespace

bool netcdf_is_installed() { return library() != nullptr; }

void* find_in_netcdf(const char* name) {
  void* function = netcdf_is_installed() ? dlsym(library(), name) : nullptr;
  if (function == nullptr) throw std::runtime_error(FLOOD_NETCDF_SONAME " is not installed here");
  return function;
}

}  // namespace flood
