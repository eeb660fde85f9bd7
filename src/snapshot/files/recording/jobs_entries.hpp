#pragma once

#include <map>
#include <set>
#include <span>

#include "snapshot/files/recording/node_record.hpp"
#include "snapshot/files/recording/output_states.hpp"

namespace tocsin::snapshot::files {

// At a resume: what the ranks of any host had made or changed by the checkpoint, at the paths where
// there is a difference between what this host's nodes have seen and what is there (inquiry.hpp).
class JobsEntries {
 public:
  JobsEntries() = default;
  JobsEntries(std::span<const OutputState> outputs, std::span<const MadeName> names);

  [[nodiscard]] bool contains(const std::string& path) const {
    return outputs_.contains(path) || names_.contains(path);
  }
  // Whether the job has linked or renamed one of the entries that a look-up passes.
  [[nodiscard]] bool diverts_any(const std::vector<std::string>& passed) const;
  // Whether the job has written that file, or has put another in its place since it was read. A new
  // name or mode, or leave to write, does not make it the job's.
  [[nodiscard]] bool owns(const Input& input) const;

 private:
  struct Output {
    Stamp stamp;
    std::uint64_t inode = 0;
    bool is_written = false;
  };

  std::multimap<std::string, Output> outputs_;  // One for each host that has changed it.
  std::multimap<std::uint64_t, std::pair<std::string, Stamp>> written_by_inode_;
  std::set<std::string> names_;
  std::set<std::string> diverting_names_;
};

}  // namespace tocsin::snapshot::files
