#include "snapshot/files/journal/finish_trace.hpp"

#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <optional>

#include "base/checksum.hpp"
#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

using Hashes = std::vector<std::uint64_t>;  // Newest first.

constexpr const char* attribute = "user.tocsin.finished";
constexpr std::size_t hash_count_max = 64;

std::uint64_t hash_of(const std::string& name) { return checksum(wire::encode(name)); }

// Empty if the file system has no extended attributes.
std::optional<Hashes> hashes_on(const std::string& folder) {
  Hashes hashes(hash_count_max);
  const ssize_t size =
      ::getxattr(folder.c_str(), attribute, hashes.data(), std::span(hashes).size_bytes());
  if (size < 0 && errno == ENOTSUP) return std::nullopt;
  hashes.resize(std::max<ssize_t>(size, 0) / sizeof(std::uint64_t));
  return hashes;
}

}  // namespace

void leave_finish_trace(const std::vector<std::string>& registers) {
  std::map<std::string, Hashes> by_folder;
  for (const std::string& name : registers) by_folder[parent_of(name)].push_back(hash_of(name));
  for (auto& [folder, hashes] : by_folder) {
    for (const std::uint64_t older : hashes_on(folder).value_or(Hashes())) {
      if (std::ranges::count(hashes, older) == 0) hashes.push_back(older);
    }
    hashes.resize(std::min(hashes.size(), hash_count_max));
    ::setxattr(folder.c_str(), attribute, hashes.data(), std::span(hashes).size_bytes(), 0);
  }
}

bool has_finish_trace(const std::string& run_register, std::int64_t saved_ns) {
  const std::string folder = parent_of(run_register);
  if (const std::optional<Hashes> hashes = hashes_on(folder))
    return std::ranges::count(*hashes, hash_of(run_register)) > 0;
  return ::access(folder.c_str(), R_OK) == 0 &&
         std::ranges::any_of(list_folder(folder), [&](const std::string& name) {
           const std::optional<Status> entry = status_of(join(folder, name));
           return entry && entry->attributes.owner == ::geteuid() &&
                  (entry->born_ns != 0 ? entry->born_ns : entry->changed_ns) <= saved_ns;
         });
}

}  // namespace tocsin::snapshot::files
