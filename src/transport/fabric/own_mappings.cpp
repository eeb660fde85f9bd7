#include "transport/fabric/own_mappings.hpp"

#include <algorithm>
#include <fstream>

namespace tocsin::transport {

// Shared memory that the program has named shows as "[anon_shmem:NAME]", with no path.
OwnMapping parse_mapping(const std::string& line) {
  const std::size_t slash = line.find('/');
  return {.range = {std::stoull(line, nullptr, 16),
                    std::stoull(line.substr(line.find('-') + 1), nullptr, 16)},
          .path = line.substr(std::min(slash, line.size())),
          .is_private_memory = slash == std::string::npos && line.at(line.find(' ') + 4) == 'p'};
}

std::vector<OwnMapping> own_mappings(AddressRange wanted) {
  std::vector<OwnMapping> found;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const OwnMapping mapping = parse_mapping(line);
    if (mapping.range.overlaps(wanted)) found.push_back(mapping);
    if (mapping.range.end >= wanted.end) break;
  }
  return found;
}

}  // namespace tocsin::transport
