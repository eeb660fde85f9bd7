#include "base/own_entry.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/undelegated.hpp"

namespace tocsin {
namespace {

bool is_own(const struct stat& entry, int folder, bool is_folder) {
  const bool is_users = entry.st_uid == ::geteuid();
  if (is_folder) return is_users && (entry.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  struct stat above {};
  return S_ISREG(entry.st_mode) &&
         (is_users || (::fstat(folder, &above) == 0 && above.st_uid == entry.st_uid));
}

}  // namespace

Descriptor open_own_entry(int folder, const std::string& name, int flags) {
  Descriptor entry =
      open_undelegated_in(folder, name.c_str(), (flags & ~O_TRUNC) | O_NOFOLLOW | O_NONBLOCK);
  struct stat status {};
  if (!entry || ::fstat(entry.get(), &status) != 0) return {};
  if (!is_own(status, folder, (flags & O_DIRECTORY) != 0)) {
    entry.reset();
    errno = EPERM;
  } else if ((flags & O_TRUNC) != 0 && ::ftruncate(entry.get(), 0) != 0) {
    return {};
  }
  return entry;
}

}  // namespace tocsin
