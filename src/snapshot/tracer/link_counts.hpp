#pragma once

#include <linux/filter.h>
#include <sys/types.h>
#include <sys/user.h>

#include <map>
#include <set>
#include <vector>

#include "base/time.hpp"
#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

// A file that has lost a name is kept by a link in the journal, unless another name of it was found
// nearby (recording/other_names.hpp). A program that opens it by a distant name would count that
// link too, and `gzip` then refuses it. To trap `stat` would slow every program, so only such a
// process is given a filter for that, and is shown the count without the journal's links.
class LinkCounts {
 public:
  explicit LinkCounts(Journals& journals) : journals_(journals) {}

  // It traps the `status_calls`.
  [[nodiscard]] static std::vector<sock_filter> filter();

  // True if the open must stop again as it returns.
  [[nodiscard]] bool on_open(pid_t thread, const std::string& path);
  // True once for such a call. The process then needs the filter.
  [[nodiscard]] bool ends_open(pid_t thread) { return opening_.erase(thread) > 0; }
  void on_gone(pid_t thread) { opening_.erase(thread); }

  // Whether a trapped call must stop again as it returns.
  [[nodiscard]] bool is_watched(const user_regs_struct& call) const;
  void on_returned(pid_t thread, const user_regs_struct& call) const;

 private:
  [[nodiscard]] std::optional<std::uint32_t> own_links_of(FileId id) const;

  Journals& journals_;
  std::int64_t began_ns_ = wall_clock_ns();
  std::map<FileId, std::string> opened_;  // Such files, each with a name.
  std::set<pid_t> opening_;
};

}  // namespace tocsin::snapshot::files
