#pragma once

#include <sys/user.h>

#include <map>
#include <memory>

#include "snapshot/family/tracing/family.hpp"

namespace tocsin::snapshot::family {

// Sorts a tracer's processes into families, by descent from the agent's children. A process stays
// in its family when it leaves its group or loses its parent. The tracer reports each event here.
class Families {
 public:
  void on_attached(pid_t first) { families_[first] = std::make_shared<Family>(first); }
  // The two stops of a fork, which come in either order. The first is the parent's.
  void on_forked(pid_t thread, pid_t child);
  void on_started(pid_t process);
  void on_executed(pid_t process);
  void on_stopped(pid_t process, bool stopped);
  void on_ended(pid_t thread);

  // For a seccomp stop. True if the call is an exchange. The thread is then continued from here.
  [[nodiscard]] bool on_call(pid_t thread, const user_regs_struct& registers);
  // Returns the signal that the thread is to get instead, or zero for none. Empty if the thread has
  // been continued from here.
  [[nodiscard]] std::optional<int> on_signal(pid_t thread, int signal);

 private:
  void add(pid_t process, pid_t parent);
  [[nodiscard]] Family* find(pid_t process) const;

  std::map<pid_t, std::shared_ptr<Family>> families_;  // Of each process.
};

}  // namespace tocsin::snapshot::family
