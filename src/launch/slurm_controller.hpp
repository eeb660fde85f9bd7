// Every question to Slurm's controller goes through here. It is asked without the user's filters,
// such as SQUEUE_PARTITION, and again if it does not answer. No answer is never taken for an empty
// one: a controller that is busy has not said that a job has ended.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace tocsin::launch {

[[nodiscard]] std::string variable(const std::string& name);  // Empty if it is not set.

// Runs a shell command that begins with squeue, sinfo or scontrol. Returns what that has printed,
// which is nothing if Slurm has no such job or is not installed, or nullopt if every try fails.
[[nodiscard]] std::optional<std::string> ask_slurm(const std::string& command, int tries_max = 3);
// For a command that changes something. It runs once, and prints its own error.
bool tell_slurm(const std::string& command);
// The script that `ask_slurm` gives to a shell, for a caller that cannot wait.
[[nodiscard]] std::string script_for_slurm(const std::string& command);

// The question for one field of the job that this process is in, such as "%L", and that field in
// the answer. `suffix` names a component of a heterogeneous job, as in its variables.
[[nodiscard]] std::string squeue_command(std::string_view field, const std::string& suffix = "");
[[nodiscard]] std::string field_in(const std::string& answer, const std::string& suffix = "");

// How long to wait before asking for the time limit again, since an operator may move it. A job
// stops with up to five minutes left, and by then the questions come every 15 s.
[[nodiscard]] Duration interval_of_questions(std::optional<Duration> time_left);

// What `scontrol show job` says of the job that this process is in. A job inherits the variables
// for an array and a restart from the job that submitted it, so those count only if Slurm
// says nothing.
class SlurmJob {
 public:
  static constexpr int tries_for_restart = 63;  // These take five minutes.

  explicit SlurmJob(int tries_max = tries_for_restart);

  [[nodiscard]] bool is_known() const { return is_known_; }
  // Slurm has answered, and has no such job.
  [[nodiscard]] bool is_absent() const { return is_absent_; }
  [[nodiscard]] std::string field(const std::string& name) const;
  // A time is in seconds since 1970. Zero stands for one that is not set.
  [[nodiscard]] long number(const std::string& name) const;
  // The id of one task of an array may be that of all.
  [[nodiscard]] std::string name() const;
  [[nodiscard]] bool is_running() const { return field("JobState") == "RUNNING"; }
  // Slurm has chosen the batch job for preemption, and lets it run for its GraceTime.
  [[nodiscard]] bool is_in_grace_time() const {
    return is_running() && field("BatchFlag") != "0" &&
           number("PreemptTime") >= std::max(number("StartTime"), 1L);
  }

 private:
  std::string line_;
  bool is_known_ = false;
  bool is_absent_ = false;
};

}  // namespace tocsin::launch
