// Gives a thread what its node would have found without a move (recording/staged_view.hpp).
#pragma once

#include <sys/user.h>

#include <map>

#include "snapshot/files/recording/lookup.hpp"

namespace tocsin::snapshot::files {

// Does for `call`, which is `stat`, `access` or their kin, what the kernel would for a regular file
// with that status. Returns the call's result.
[[nodiscard]] long answer_with_status(pid_t thread, const user_regs_struct& call,
                                      const Status& status);

// The missing files that listings have yet to show. They follow a folder's real entries.
class ListingAdditions {
 public:
  void begin(pid_t thread, const std::string& folder, std::vector<std::string> files);
  // At the return of any getdents64, once its real entries have been edited.
  void on_returned(pid_t thread);
  void clear() { files_.clear(); }

 private:
  std::map<std::pair<pid_t, std::string>, std::vector<std::string>>
      files_;  // By process and folder.
};

}  // namespace tocsin::snapshot::files
