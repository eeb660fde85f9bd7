#pragma once

#include <sched.h>
#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.hpp"
#include "snapshot/tracer/enlistment.hpp"

namespace tocsin::agent {

// Starts a child process without waiting for its execve, which can block on a file server. The
// child leads a new process group, and dies with the calling thread.
//
// vfork and posix_spawn would suspend the caller, and fork would copy the page tables of every
// checkpoint that the agent holds. So the child shares our memory and runs beside us, on a stack of
// its own, until it executes the program. Keep this object until then, or until the child is
// killed.
class AsyncExec {
 public:
  // Descriptors for the child. It keeps the agent's own where `output` or `errors` is negative.
  struct Streams {
    int input = -1;
    int output = -1;
    int errors = -1;
    int channel = -1;  // Left open under this same number.
  };
  struct Request {
    std::string executable;
    std::string folder;  // To start in. Empty means the agent's.
    std::vector<std::string> arguments;
    std::vector<std::string> environment;
    Streams streams;
    std::vector<int> inherited;  // Further descriptors to leave open.
    std::vector<int> withheld;   // Those of them that become copies of `placeholder`.
    int placeholder = -1;
    std::optional<cpu_set_t> cores;                         // To bind it to.
    std::optional<snapshot::files::Enlistment> enlistment;  // To have its files watched.
  };

  // `on_done` gets the errno of a failure, or zero if execve succeeded or the child was killed
  // first. It may destroy this object. Throws Error if no process can be created.
  AsyncExec(EventLoop& loop, Request request, std::function<void(pid_t, int error)> on_done);
  AsyncExec(const AsyncExec&) = delete;
  ~AsyncExec();

  [[nodiscard]] pid_t pid() const { return pid_; }
  // Calls `on_done` now if the outcome is known, as it always is once the child has been reaped.
  void poll();

 private:
  struct Child;

  std::unique_ptr<Child> child_;
  std::function<void(pid_t, int)> on_done_;
  IoWatcher outcome_;  // A pipe, which closes when execve succeeds.
  pid_t pid_ = 0;
  int error_ = 0;
};

// The descriptors, besides the standard streams, that this process would pass on through execve.
[[nodiscard]] std::vector<int> inheritable_descriptors();

}  // namespace tocsin::agent
