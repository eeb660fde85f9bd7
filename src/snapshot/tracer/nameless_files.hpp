#pragma once

#include <sys/types.h>

#include <map>
#include <set>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/tracer/offset_table.hpp"

namespace tocsin::snapshot::files {

// The open files that have no name. Each process's image holds a copy of its own, which is wrong if
// one writes what a process on another host reads. A process can see only its own host's.
//
// So at each cut the hosts meet in the journal of the file's disk. For each such file a host makes
// a symbolic link that says "I read it" or "I write it", and then looks for the other kind. Of two
// hosts, at least the later sees the other's link.
class NamelessFiles {
 public:
  NamelessFiles(const OffsetTable& offsets, NodeId host);

  // For the cut of `version`. If hosts share a file, at least one of them returns it. Throws Error.
  [[nodiscard]] std::optional<SharedNamelessFile> find_shared(std::uint64_t version,
                                                              const std::set<pid_t>& processes,
                                                              Journals& journals);

 private:
  struct File {
    std::uint64_t device = 0;
    std::string path;  // That it had.
    bool is_written = false;
  };

  // By a key that is the same on every host that has the file open.
  [[nodiscard]] std::map<std::uint64_t, File> list(const std::set<pid_t>& processes,
                                                   Journals& journals) const;
  // Makes this host's link. Returns what keeps the checkpoint from being of use, or nothing.
  [[nodiscard]] std::string announce(const File& file, const std::string& link_prefix);

  std::string host_prefix_;         // Starts the target of each of this host's links.
  std::set<FileId> inherited_;      // From whoever started the job.
  std::vector<std::string> links_;  // Made at the last cut.
};

// For a cut: logs the removed files that a file server still keeps for `processes`, since the
// records of their removal go with an older version (undo/hidden_files.hpp). Throws Error.
void record_hidden_files(const std::set<pid_t>& processes, Journals& journals);

}  // namespace tocsin::snapshot::files
