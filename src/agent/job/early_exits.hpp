#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "agent/children/local_processes.hpp"

namespace tocsin::agent {

// Lets spawned processes that have disconnected leave MPI_Finalize before the job ends, and tells
// all others of their departure (messaging/spawn/disconnection.hpp).
class EarlyExits {
 public:
  EarlyExits(const AgentContext& context, LocalProcesses& local_processes, Generation attempt)
      : context_(context), local_processes_(local_processes), attempt_(attempt) {}

  // Call it after each batch of events.
  void advance();
  // No process may exit in the midst of a checkpoint.
  void hold(bool holds) { is_held_ = holds; }
  // Under --protect, those that have departed from this host since the last call.
  [[nodiscard]] std::vector<ProcessId> take_recent() { return std::exchange(recent_, {}); }

  void on_announced(const protocol::Announcement& announcement);
  // Tells the local processes. It does no harm to do so twice.
  void post(ProcessId departed);

 private:
  const AgentContext& context_;
  LocalProcesses& local_processes_;
  Generation attempt_;
  bool is_held_ = false;
  std::vector<ProcessId> recent_;
};

}  // namespace tocsin::agent
