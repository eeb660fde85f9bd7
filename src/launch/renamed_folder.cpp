#include "launch/renamed_folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <deque>

#include "base/error.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

bool is_own_folder(const fs::path& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         status.st_uid == ::geteuid();
}

bool is_mount_point(const fs::path& path) {
  struct stat own {};
  struct stat above {};
  return !path.has_relative_path() || ::stat(path.c_str(), &own) != 0 ||
         ::stat(path.parent_path().c_str(), &above) != 0 || own.st_dev != above.st_dev;
}

// It may have been made again since.
bool may_have_been_moved(const fs::path& path) {
  const bool is_missing =
      path.has_relative_path() && ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
  return is_missing || (!is_mount_point(path) && is_own_folder(path));
}

// Empty for anything but a folder of this user's, or one that is shared for writing, as a project's
// is. It does not wait for a server whose file system is mounted there.
std::optional<dev_t> device_of_usable_folder(const fs::path& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
              STATX_TYPE | STATX_MODE | STATX_UID, &status) != 0 ||
      !S_ISDIR(status.stx_mode) ||
      (status.stx_uid != ::geteuid() && (status.stx_mode & (S_IWGRP | S_IWOTH)) == 0))
    return std::nullopt;
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

bool passes(const std::function<bool(const fs::path&)>& is_it, const fs::path& place) {
  try {
    return is_it(place);
  } catch (const Error&) {
    return false;  // It cannot be read, so no job could resume from it either.
  }
}

}  // namespace

std::optional<fs::path> find_renamed_folder(const fs::path& path,
                                            const std::function<bool(const fs::path&)>& is_it) {
  std::error_code error;
  const fs::path whole = fs::weakly_canonical(path, error);
  for (fs::path moved = whole; may_have_been_moved(moved); moved = moved.parent_path()) {
    const fs::path rest = whole.lexically_relative(moved);
    for (fs::directory_iterator entry(moved.parent_path(), error), end; !error && entry != end;
         entry.increment(error)) {
      if (!is_own_folder(*entry)) continue;
      for (const fs::path& place : {entry->path(), entry->path() / moved.filename()}) {
        const fs::path candidate = moved == whole ? place : place / rest;
        if (candidate != whole && is_own_folder(candidate) && passes(is_it, candidate))
          return candidate;
      }
    }
  }
  return std::nullopt;
}

std::optional<fs::path> find_folder_further_away(
    const fs::path& path, const std::function<bool(const fs::path&)>& is_it) {
  struct Step {
    fs::path place;
    fs::path from;
  };
  std::error_code error;
  const fs::path whole = fs::weakly_canonical(path, error);
  fs::path start = whole;
  while (start.has_relative_path() && !fs::exists(start, error)) start = start.parent_path();
  const std::optional<dev_t> device = device_of_usable_folder(start);
  if (!device) return std::nullopt;
  int folders_left = 5'000;
  int names_left = 100'000;
  for (std::deque<Step> steps{{start, {}}}; !steps.empty(); steps.pop_front()) {
    const auto& [place, from] = steps.front();
    if (--folders_left < 0) break;
    if (device_of_usable_folder(place) != device) continue;
    if (place != whole && is_own_folder(place) && passes(is_it, place)) return place;
    if (place.has_relative_path() && place.parent_path() != from)
      steps.push_back({place.parent_path(), place});
    for (fs::directory_iterator entry(place, error), end;
         !error && entry != end && --names_left > 0; entry.increment(error)) {
      // These two use the type in the listing, and so ask no server.
      std::error_code ignored;
      if (entry->path() != from && !entry->is_symlink(ignored) && entry->is_directory(ignored))
        steps.push_back({entry->path(), place});
    }
  }
  return std::nullopt;
}

}  // namespace tocsin::launch
