// Tells our MPI's libraries, which lie beside the preloaded one, from those of another MPI.
#pragma once

#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdio>
#include <cstring>
#include <string_view>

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

inline bool exists(const Path& path) { return ::access(path.data(), F_OK) == 0; }

inline bool is_same_file(const char* first, const char* second) {
  struct stat one {};
  struct stat other {};
  return ::stat(first, &one) == 0 && ::stat(second, &other) == 0 && one.st_dev == other.st_dev &&
         one.st_ino == other.st_ino;
}

// The last part of the path, if that names one of an MPI's libraries.
inline const char* name_in_mpi(const char* path) {
  const char* slash = std::strrchr(path, '/');
  return slash != nullptr && std::strncmp(slash, "/libmpi", 7) == 0 ? slash + 1 : nullptr;
}

}  // namespace tocsin::preload
#pragma GCC visibility pop
