#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "base/ids.hpp"

namespace tocsin::snapshot::family {

// The ids by which the threads and processes of one restored family go.
class KnownIds {
 public:
  explicit KnownIds(NodeId logical_node) : node_(logical_node) {}

  // Reads the tables of a process that has just been restored.
  void add(pid_t process);
  // The kernel has given `real` to a new process, so its last owner is gone.
  void on_reused(pid_t real);

  [[nodiscard]] std::optional<pid_t> real_id(pid_t known) const;
  [[nodiscard]] std::optional<pid_t> known_pid(pid_t real) const;
  // Ranks of one logical node have always shared a host, and so have no id in common.
  [[nodiscard]] NodeId node() const { return node_; }

 private:
  NodeId node_;
  std::map<pid_t, pid_t> real_ids_;
  std::map<pid_t, pid_t> known_pids_;
};

}  // namespace tocsin::snapshot::family
