#pragma once

#include <map>
#include <optional>
#include <set>

#include "agent/protect/roster.hpp"

namespace tocsin::agent {

// A file without a name that one of these hosts writes, and another has open.
[[nodiscard]] inline std::optional<snapshot::files::NamelessFile> find_shared_nameless_file(
    const std::vector<HostFiles>& hosts) {
  std::map<std::uint64_t, std::set<const HostFiles*>> holders;
  for (const HostFiles& host : hosts) {
    for (const auto& file : host.nameless) holders[file.key].insert(&host);
  }
  for (const HostFiles& host : hosts) {
    for (const auto& file : host.nameless) {
      if (file.is_written && holders[file.key].size() > 1) return file;
    }
  }
  return std::nullopt;
}

}  // namespace tocsin::agent
