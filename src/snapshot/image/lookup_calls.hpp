// The system calls that look up a path and change nothing. Some always stop for the tracer
// (tracer/filter.cpp). All do after a rollback that has hidden a folder, or has taken names from a
// file server that the job may make again (tracer/left_folder_calls.hpp).
#pragma once

#include <sys/syscall.h>

#include <array>
#include <cstddef>

namespace tocsin::image {

struct LookupCall {
  long number = 0;
  std::size_t path_index = 0;   // If it is 1, a descriptor comes before the path.
  std::size_t flags_index = 0;  // Zero if it has no flags.
  bool follows = true;          // A symbolic link at the path's end, unless its flags forbid that.
  bool opens = false;           // Its flags are those of `open`, and it always stops.

  [[nodiscard]] bool has_folder() const {
    return path_index > 0 && number != SYS_inotify_add_watch;
  }
};

inline constexpr long openat2_number = 437;  // Its flags begin a structure.
inline constexpr long faccessat2_number = 439;
inline constexpr long getxattrat_number = 464;
inline constexpr long listxattrat_number = 465;

inline constexpr auto lookup_calls = std::to_array<LookupCall>({
    {SYS_stat},
    {SYS_lstat, 0, 0, false},
    {SYS_newfstatat, 1, 3},
    {SYS_statx, 1, 2},
    {SYS_statfs},
    {SYS_access},
    {SYS_faccessat, 1},
    {faccessat2_number, 1, 3},
    {SYS_chdir},
    {SYS_execve},
    {SYS_execveat, 1, 4},
    {SYS_readlink, 0, 0, false},
    {SYS_readlinkat, 1, 0, false},
    {SYS_getxattr},
    {SYS_lgetxattr, 0, 0, false},
    {SYS_listxattr},
    {SYS_llistxattr, 0, 0, false},
    {getxattrat_number, 1, 2},
    {listxattrat_number, 1, 2},
    {SYS_name_to_handle_at, 1, 0, false},
    {SYS_inotify_add_watch, 1},
    {SYS_open, 0, 1, true, true},
    {SYS_openat, 1, 2, true, true},
    {openat2_number, 1, 2, true, true},
});

}  // namespace tocsin::image
