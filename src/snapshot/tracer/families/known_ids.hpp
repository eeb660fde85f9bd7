#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "snapshot/family/clock_calls.hpp"
#include "snapshot/family/manifest.hpp"

namespace tocsin::snapshot::family {

// Who the threads and processes of one restored family are in the job's eyes (image/old_pids.hpp).
// An entry outlives its process, whose pid may still name a zombie, a group or a session.
class KnownIds {
 public:
  // Call it once all members have been restored.
  KnownIds(NodeId logical_node, const Succession& succession);

  // For a new process whose real pid is another's known one.
  void rename(pid_t real, pid_t known);
  // The kernel has given `real` to a new thread or process, so its last owner is gone.
  void on_reused(pid_t real);
  void on_forked(pid_t parent, pid_t child);
  void on_executed(pid_t process) { executables_.erase(process); }
  // Returns the processor time that `child` had used before the restore, and adds it to the
  // parent's.
  image::Ticks on_reaped(pid_t parent, pid_t child);

  [[nodiscard]] std::optional<pid_t> real_id(pid_t known) const;
  [[nodiscard]] std::optional<pid_t> known_pid(pid_t real) const;
  // `real` is what the kernel says of a process of the family.
  [[nodiscard]] Identity known_identity(const Identity& real) const;
  [[nodiscard]] ClockLeads leads_of(pid_t process) const;
  // Empty unless the process was restored into `tocsin`, because its own program could not be
  // executed.
  [[nodiscard]] std::string old_executable(pid_t process) const;
  // Has the next restore go on with these ids. The manifest has the kernel's identities so far.
  void hand_down(Manifest& manifest) const;
  // Ranks of one logical node have always shared a host, and so have no id in common.
  [[nodiscard]] NodeId node() const { return node_; }

 private:
  NodeId node_;
  image::ClockValues clock_shifts_;
  std::map<pid_t, pid_t> real_ids_;
  std::map<pid_t, pid_t> known_pids_;
  std::map<pid_t, Identity> restored_;  // By real pid: what each member was when it was saved.
  std::map<pid_t, std::string> executables_;
};

}  // namespace tocsin::snapshot::family
