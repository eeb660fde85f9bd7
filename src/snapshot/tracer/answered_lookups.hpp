// Gives a thread what its node would have found without a move (recording/staged_view.hpp).
#pragma once

#include <sys/user.h>

#include <map>

#include "snapshot/files/recording/lookup.hpp"
#include "snapshot/tracer/added_filters.hpp"

namespace tocsin::snapshot::files {

// A checkpoint needs the true status of the files that a process has open.
[[nodiscard]] bool needs_true_answer(const Lookup& lookup, const user_regs_struct& call);
// The filter that the caller's process must have before it gets that answer, if any.
[[nodiscard]] std::optional<AddedFilters::Need> filter_for_answer(pid_t thread,
                                                                  const user_regs_struct& call,
                                                                  const LookupAnswer& answer);
// Does for `call` what the kernel would, had it found that. Returns the call's result, unless the
// call is to run.
[[nodiscard]] std::optional<long> give_answer(pid_t thread, const user_regs_struct& call,
                                              const LookupAnswer& answer);

// The missing entries of the listings that are under way. They follow a folder's real entries.
class ListingAdditions {
 public:
  void begin(pid_t thread, const std::string& folder, std::vector<AddedEntry> entries);
  // Whether the thread's listing adds `path`. It must not show that again once it has been made.
  [[nodiscard]] bool has(pid_t thread, const std::string& path) const;
  // At the return of any getdents64, once its real entries have been edited.
  void on_returned(pid_t thread);
  void clear() { listings_.clear(); }

 private:
  struct Listing {
    std::vector<AddedEntry> entries;  // Sorted by path.
    std::size_t shown_count = 0;
  };

  std::map<std::string, std::map<pid_t, Listing>> listings_;  // By folder and process.
};

}  // namespace tocsin::snapshot::files
