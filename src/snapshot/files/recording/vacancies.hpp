// An NFS 3 client believes that a name is missing for as long as its folder's times stay the same.
// So it misses a file that another host has put there within one tick of the server's clock. A
// rename onto that name would destroy the file with no record of it. No call makes the client look
// the name up again, but a listing can be had from the server. Only a file that is older than the
// checkpoint matters, and that has come to the name in one of two ways:
//
//   Before the checkpoint       It is in this node's listing, which is taken once in each version.
//   By a later rename or link   Each of those leaves its node's mark for the name in the journal.
//
// See journal/bugs/nfs-name-of-same-tick-looks-vacant.md.
#pragma once

#include <map>
#include <unordered_set>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/recording/changes.hpp"

namespace tocsin::snapshot::files {

class Vacancies {
 public:
  explicit Vacancies(Journals& journals) : journals_(journals) {}

  // For a call whose names have just been locked. After this, the target of a rename looks vacant
  // only if it has no such file. Throws Error.
  void before(const change::Change& change);
  void end_version() { listings_.clear(); }

 private:
  void before_arrival(const std::string& path, bool may_replace);
  void before_departure(const std::string& path);
  // Lists `folder` only if `is_in_doubt`, or if the last listing has had the name.
  [[nodiscard]] bool may_be_taken(const std::string& path, FileId folder, bool is_in_doubt);

  Journals& journals_;
  std::map<FileId, std::unordered_set<std::uint64_t>> listings_;  // The hashes of the names.
};

}  // namespace tocsin::snapshot::files
