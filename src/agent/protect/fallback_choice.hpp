// Chooses the older checkpoint that a job tries when every rollback to its newest has failed.
//
// The newest may be doomed, or the cause may lie outside the job, where no checkpoint cures it.
// Files that have gone back cannot come forward again, so they do not go back on a guess:
//
//   What is known               The job tries             Its files          Its newest
//   A rank has caught a signal  the last one before that  go back            is given up
//   Nothing                     the next older one        must be unchanged  stays
//
// See journal/fallback-checkpoints.md.
#pragma once

#include <optional>

#include "agent/job/failure_attribution.hpp"
#include "agent/protect/image_store.hpp"
#include "protocol/recovery/plan.hpp"

namespace tocsin::agent {

class FallbackChoice {
 public:
  FallbackChoice(const AgentContext& context, ImageStore& store)
      : context_(context), store_(store) {}

  // `was_signalled` says that since the checkpoint before, a process on this host has caught a
  // signal from outside the job.
  void on_confirmed(store::Stamp stamp, bool was_signalled);
  void on_announced(const protocol::Announcement& announcement);
  void on_plan(const protocol::Plan& plan);
  void on_ranks_running();

  // The job is about to end with `failure`. Returns false if no older checkpoint is left to try.
  [[nodiscard]] bool choose(const FailureAttribution::Explanation& failure);
  // For the next plan. All hosts repeat the last plan's, so that a further fault ends no trial.
  [[nodiscard]] const std::optional<protocol::Fallback>& wanted() const { return wanted_; }

 private:
  [[nodiscard]] bool is_untried(const store::Flush& flush) const;

  const AgentContext& context_;
  ImageStore& store_;
  store::Stamp newest_ = 0;
  std::vector<store::Flush> kept_;    // Oldest first, as of the last rollback.
  store::Stamp signalled_ = 0;        // The first checkpoint after the latest signal.
  store::Stamp signal_answered_ = 0;  // The job has gone back for the signals up to that one.
  std::optional<protocol::Fallback> wanted_;
  std::optional<protocol::Fallback> last_tried_;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
