// What --protect needs of a host, and of the hosts together.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "snapshot/image/host.hpp"

namespace tocsin::launch {

// Returns what it has found in order. Throws Error if ranks cannot be protected on this machine.
std::string check_protection();

struct HostProcessor {
  std::string name;
  image::Processor processor;
};

// A warning, if some host could not restore the ranks of another.
[[nodiscard]] std::optional<std::string> compare_processors(
    const std::vector<HostProcessor>& hosts);

}  // namespace tocsin::launch
