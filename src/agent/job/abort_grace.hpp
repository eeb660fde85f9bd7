#pragma once

#include <map>

#include "agent/children/local_processes.hpp"

namespace tocsin::agent {

// Once a rank has called MPI_Abort, gives the others a second to print why and call it too, and
// then kills them. It is a second of their own: what they spend waiting for a core or a disk does
// not count, up to a limit. On a busy host, one that has yet to reach MPI_Init may need much
// longer.
class AbortGrace {
 public:
  static constexpr Duration longest = 10s;

  AbortGrace(EventLoop& loop, LocalProcesses& local_processes);

  // Only the first call counts.
  void start();

 private:
  struct Account {
    Duration processor_time{};  // At the last tick.
    Duration used{};
  };

  void tick();
  // Returns whether the process has had all its time.
  [[nodiscard]] bool charge(const Process& process);

  LocalProcesses& local_processes_;
  Timer timer_;
  std::map<ProcessId, Account> accounts_;
  int ticks_ = 0;
};

}  // namespace tocsin::agent
