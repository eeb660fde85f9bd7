#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "agent/code/opaque_wrapper.hpp"
#include "agent/code/report_socket.hpp"
#include "agent/context.hpp"
#include "store/disk/disk_thread.hpp"

namespace tocsin::agent {

// Until some rank has called MPI_Init, collects evidence that an OpaqueWrapper has cut an MPI
// program off from the job. There are three sources:
//   - the commands that the agent and the ranks' scripts execute, which may name the program;
//   - once one of those is opaque, the processes themselves. That finds a program which the wrapper
//     chooses itself, or which opens its MPI late as Python does. The looks grow rarer with time,
//     and begin anew whenever any program starts on this machine;
//   - a program that runs on our library, which says so itself, however short it is.
class WrapperWatch {
 public:
  WrapperWatch(const AgentContext& context, store::DiskThread& thread);

  // NAME=VALUE, by which a process finds this agent.
  [[nodiscard]] std::string variable() const;
  void add(ExecutedCommand command);
  // Once a rank has joined the job, any other that fails to do so fails the job anyway.
  void stop();
  // Calls back on the loop. A wrapper whose program is known is preferred.
  void find(std::function<void(const std::optional<OpaqueWrapper>&)> on_result);

 private:
  struct Evidence {
    // Opaque commands. Their arguments are looked up as late as possible, since an NFS client would
    // remember the job's outputs as missing.
    std::set<ExecutedCommand> unexamined;
    std::optional<OpaqueWrapper> found;

    void examine_commands();
  };

  void on_report(std::string_view report);
  // Runs on `thread_`.
  void watch_program_starts(const store::DiskThread::Context& task);
  void on_program_start();
  void look_at_processes_soon();
  void look_at_processes();

  const AgentContext& context_;
  store::DiskThread& thread_;
  std::shared_ptr<Evidence> evidence_ = std::make_shared<Evidence>();  // Used only on `thread_`.
  std::optional<ReportSocket> socket_;                                 // Empty once stopped.
  std::optional<ReportSocket> lone_programs_;                          // Likewise.
  std::string lone_program_;  // One that has said that it runs alone.
  IoWatcher program_starts_;
  Instant last_program_start_;
  Timer look_timer_;
};

}  // namespace tocsin::agent
