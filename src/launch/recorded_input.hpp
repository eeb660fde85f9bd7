#pragma once

#include <memory>

#include "agent/children/input_digest.hpp"
#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace tocsin::launch {

// Compares standard input with what an earlier run was given (agent::InputRecord).
class InputComparison {
 public:
  // Whether `differs` would learn anything from this.
  [[nodiscard]] bool is_due(agent::InputDigest earlier) const;

  // It waits for a pipe to bring as much, and throws Error after `patience` without a byte. No
  // input at all is no difference, since a job that resumes often needs none.
  //
  // It takes from a pipe only if `earlier` is longer than `InputDigest::head_size`. If the same
  // input `is_needed` afterwards, another pipe then takes its place, which brings all of it again.
  [[nodiscard]] bool differs(agent::InputDigest earlier, bool is_needed, Duration patience);
  // A run whose input was empty goes on with an empty one if the pipe is silent for a while, as
  // that of `ssh HOST mpiexec` is for ever. This waits out the rest of `patience` afterwards.
  [[nodiscard]] bool differs_after_all(Duration patience) const;

  // Once standard input has ended: whether that was only the death of the process that fed such a
  // pipe.
  [[nodiscard]] bool is_cut() const;
  // The same, as InputSpool::Settings takes it.
  [[nodiscard]] Descriptor cut_signal() const;

 private:
  agent::InputDigest compared_;
  std::shared_ptr<Descriptor> silent_;
  Instant silent_since_;
  std::shared_ptr<Descriptor> feeders_;  // An eventfd that counts those which have yet to finish.
};

}  // namespace tocsin::launch
