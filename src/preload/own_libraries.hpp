// Tells our MPI's libraries, which lie beside the preloaded one, from those of another MPI.
#pragma once

#include <dlfcn.h>
#include <link.h>

#include <array>
#include <climits>
#include <cstdio>
#include <cstring>
#include <string_view>

#include "preload/kernel_calls.hpp"

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

using Path = std::array<char, PATH_MAX>;

inline Path path_in(std::string_view folder, const char* name, const char* between = "/") {
  Path path;
  std::snprintf(path.data(), path.size(), "%.*s%s%s", static_cast<int>(folder.size()),
                folder.data(), between, name);
  return path;
}

inline std::string_view own_folder() {
  Dl_info own{};
  ::dladdr(reinterpret_cast<void*>(&own_folder), &own);
  return {own.dli_fname, std::strrchr(own.dli_fname, '/')};
}

inline bool exists(const Path& path) { return kernel::exists(path.data()); }

inline bool is_same_file(const char* first, const char* second) {
  struct stat one {};
  struct stat other {};
  return kernel::get_status(first, one) && kernel::get_status(second, other) &&
         one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

// The last part of the path, if that names one of an MPI's libraries.
inline const char* name_in_mpi(const char* path) {
  const char* slash = std::strrchr(path, '/');
  return slash != nullptr && std::strncmp(slash, "/libmpi", 7) == 0 ? slash + 1 : nullptr;
}

// Whether `test` holds for the path of some MPI's library that is loaded. It runs outside
// dl_iterate_phdr, where dladdr or dlsym would deadlock with another thread's dlopen or dlclose.
template <typename Test>
[[gnu::noinline]] bool any_loaded_mpi_library(Test test) {
  struct Search {
    int skipped;
    Path path;
  };
  const auto copy_path = [](dl_phdr_info* object, std::size_t /*size*/, void* data) {
    Search& search = *static_cast<Search*>(data);
    if (name_in_mpi(object->dlpi_name) == nullptr || search.skipped-- > 0) return 0;
    std::string_view(object->dlpi_name).copy(search.path.data(), search.path.size() - 1);
    return 1;
  };
  for (int index = 0;; ++index) {
    Search search{index, {}};
    if (::dl_iterate_phdr(copy_path, &search) == 0) return false;
    if (test(search.path.data())) return true;
  }
}

}  // namespace tocsin::preload
#pragma GCC visibility pop
