// The journal keeps some removed files by a hard link (files/recording/open_elsewhere.hpp). A
// process that has such a file open must not count that link, since `st_nlink == 0` is how programs
// notice that a lock file or an input has been removed. So that process alone gets a filter that
// stops its `fstat`, and the journals' links are taken off the result.
//
//   Who removes the file   When a process that has it open gets the filter
//   This node              Before the removal returns
//   Another node           As it opens a file that such a node may remove and link: one on a file
//                          server, another user's, or one that may get a name in an ignored folder
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <set>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/recording/changes.hpp"
#include "snapshot/tracer/added_filters.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class LinkCounts {
 public:
  LinkCounts(Journals& journals, AddedFilters& filters, bool ignores_paths)
      : journals_(journals), filters_(filters), ignores_paths_(ignores_paths) {}

  // Finds those of `processes` that have a file open which a journal has linked since the last
  // call.
  void watch_holders(const std::set<pid_t>& processes);
  // True if the thread has been resumed, and will come to this trap again.
  [[nodiscard]] bool on_open(pid_t thread, const change::Open& open);
  // For a call that this filter has trapped. True if it must stop again as it returns.
  [[nodiscard]] bool on_call(pid_t thread, const user_regs_struct& call);
  // For any call that has returned.
  void on_returned(pid_t thread, const user_regs_struct& call);
  void on_gone(pid_t thread) { callers_.erase(thread); }

 private:
  // Once the call has returned, for a file on a server whose removal this host has not seen.
  [[nodiscard]] bool may_be_linked_elsewhere(const std::string& link, const Status& status) const;

  Journals& journals_;
  AddedFilters& filters_;
  bool ignores_paths_;
  std::int64_t started_ns_ = wall_clock_ns();
  std::set<FileId> held_;  // The linked files that some process has had open.
  std::set<pid_t> callers_;
};

}  // namespace tocsin::snapshot::files
