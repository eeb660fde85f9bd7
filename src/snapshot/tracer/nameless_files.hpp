#pragma once

#include <sys/types.h>

#include <set>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/tracer/offset_table.hpp"

namespace tocsin::snapshot::files {

// The open files that have no name. Each process's image holds a copy of its own, which is wrong if
// one writes what a process on another host reads. A process can see only its own host's.
class NamelessFiles {
 public:
  explicit NamelessFiles(const OffsetTable& offsets);

  // Throws Error.
  [[nodiscard]] std::vector<NamelessFile> list(const std::set<pid_t>& processes,
                                               Journals& journals) const;

 private:
  std::set<FileId> inherited_;  // From whoever started the job.
};

}  // namespace tocsin::snapshot::files
