#include "launch/upgrades/trust.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

#include "launch/upgrades/runtime.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

// Of what `path` leads to, and of each folder above that. Empty if it leads nowhere.
std::map<fs::path, struct stat> way_to(const fs::path& path) {
  std::map<fs::path, struct stat> way;
  std::error_code ignored;
  fs::path part;
  for (const fs::path& name : fs::canonical(path, ignored)) {
    part /= name;
    if (::lstat(part.c_str(), &way[part]) != 0) way[part].st_mode = S_IWOTH;
  }
  return way;
}

// In a sticky folder, others can only add names. That matters for `lib`, in which names are sought.
bool lets_in(const fs::path& path, const struct stat& status, mode_t permission) {
  return (status.st_mode & permission) != 0 &&
         ((status.st_mode & S_ISVTX) == 0 || !S_ISDIR(status.st_mode) || path.filename() == "lib");
}

std::optional<fs::path> find_way_into(const fs::path& target, bool trusts_own_groups) {
  std::set<uid_t> users{0, ::geteuid()};
  std::set<gid_t> groups{0};
  for (const auto& [path, status] : way_to("/proc/self/exe")) {
    users.insert(status.st_uid);
    if (lets_in(path, status, S_IWGRP)) groups.insert(status.st_gid);
  }
  for (const auto& [path, status] : way_to(target)) {
    if (lets_in(path, status, S_IWOTH)) return path;
    if (trusts_own_groups && (status.st_gid == ::getegid() || ::group_member(status.st_gid) != 0))
      continue;
    if (!users.contains(status.st_uid) ||
        (lets_in(path, status, S_IWGRP) && !groups.contains(status.st_gid)))
      return path;
  }
  return std::nullopt;
}

}  // namespace

bool is_private_copy(const fs::path& copy) {
  std::vector<fs::path> parts{copy};
  std::error_code error;
  for (fs::recursive_directory_iterator entry(copy, error), end; !error && entry != end;
       entry.increment(error))
    parts.push_back(entry->path());
  return !error && std::ranges::all_of(parts, [](const fs::path& part) {
    struct stat status {};
    return ::stat(part.c_str(), &status) == 0 && status.st_uid == ::geteuid() &&
           (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  });
}

std::optional<fs::path> find_way_into_copy(const fs::path& copy) {
  return find_way_into(copy, /*trusts_own_groups=*/true);
}

std::optional<fs::path> find_way_into_installation(const fs::path& installation) {
  std::set<fs::path> parts = files_of_runtime(installation);
  parts.insert({"bin", "lib"});
  for (const fs::path& part : parts) {
    if (auto open = find_way_into(installation / part, /*trusts_own_groups=*/false)) return open;
  }
  return std::nullopt;
}

}  // namespace tocsin::launch
