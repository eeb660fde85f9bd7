#pragma once

#include <optional>
#include <string>
#include <utility>

#include "agent/children/local_processes.hpp"
#include "agent/job/abort_grace.hpp"
#include "agent/job/failure_attribution.hpp"
#include "agent/job/program_signals.hpp"
#include "agent/messages.hpp"
#include "protocol/recovery/recovery.hpp"

namespace tocsin::agent {

// Turns the end of the last attempt into the job's result, and keeps the timers that bound the way
// there. The agents agree on that end (protocol::Recovery), but a job that has failed for good does
// not wait long for a silent node.
//
// A fatal error kills the ranks at once. MPI_Abort counts as MPI_Finalize for the vote, and kills
// them when that round ends or after a grace period. SIGTERM spares them for as long as one that
// handles it is alive, up to a limit.
class Termination {
 public:
  Termination(const AgentContext& context, const protocol::Recovery& recovery,
              LocalProcesses& local_processes, FailureAttribution& attribution);

  // Takes whatever step has become possible. Call it after each batch of events.
  void advance();
  // The attempt was the last. `reporter` is to print the explanation.
  void on_end(StatusFlags flags, NodeId reporter);
  // A process, or a node with ranks, was lost.
  void on_loss(ProcessId victim);

  [[nodiscard]] SigtermGrace& sigterm_grace() { return sigterm_grace_; }
  // Whether the ranks of this node, or of any if the job is ending, may still be saving themselves.
  [[nodiscard]] bool awaits_sigterm_grace() const;

  [[nodiscard]] const std::optional<JobResult>& job_result() const { return job_result_; }
  // A message for the user that cannot wait for the job's result.
  [[nodiscard]] std::optional<std::string> take_notice() { return std::exchange(notice_, {}); }

 private:
  void conclude();
  void check_backstop();
  void write_notice();

  const AgentContext& context_;
  const protocol::Recovery& recovery_;
  LocalProcesses& local_processes_;
  FailureAttribution& attribution_;

  std::optional<StatusFlags> final_flags_;  // Set once the attempt is known to be the last.
  NodeId reporter_{};
  std::optional<JobResult> job_result_;
  AbortGrace abort_grace_;
  SigtermGrace sigterm_grace_;
  std::optional<Instant> cut_short_at_;
  Timer explanation_timer_;
  bool explanation_timed_out_ = false;

  std::optional<ProcessId> first_victim_;
  Timer backstop_;
  int working_ticks_ = 0;
  Timer notice_timer_;
  std::optional<std::string> notice_;
};

}  // namespace tocsin::agent
