#pragma once

#include <functional>
#include <memory>

#include "agent/children/program.hpp"
#include "base/event_loop.hpp"

namespace tocsin::agent {

// Tells a start that waits for a file system from one that is only slow, as when a program works
// for minutes before MPI_Init. Once a start has taken long, the agent opens the program's files
// itself. The mount has hung if that does not return either.
class HungMountDetector {
 public:
  HungMountDetector(EventLoop& loop, Program& program, std::function<bool()> is_starting,
                    std::function<void()> on_hung);

  // Call whenever a start begins or makes progress.
  void renew();

 private:
  void check();

  Program& program_;
  std::function<bool()> is_starting_;
  std::function<void()> on_hung_;
  Timer timer_;
  bool awaits_answer_ = false;
  // Shared with the probe, which may outlast this object.
  std::shared_ptr<bool> is_probing_ = std::make_shared<bool>(false);
};

}  // namespace tocsin::agent
