#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "board/code_file.hpp"

namespace tocsin::agent {

// A set of builds, whatever their paths. Two files are one build if their checksums are equal.
// Where one of them has no checksum, their build IDs decide.
class BuildSet {
 public:
  void insert(const board::CodeFile& file) {
    build_ids_.insert(file.build_id);
    if (file.checksum != 0) checksums_.insert(file.checksum);
    if (file.checksum == 0) ids_without_checksum_.insert(file.build_id);
  }

  [[nodiscard]] bool contains(const board::CodeFile& file) const {
    if (file.checksum == 0) return build_ids_.contains(file.build_id);
    return checksums_.contains(file.checksum) || ids_without_checksum_.contains(file.build_id);
  }

 private:
  std::set<std::uint64_t> checksums_;
  std::set<std::string> build_ids_;
  std::set<std::string> ids_without_checksum_;
};

}  // namespace tocsin::agent
