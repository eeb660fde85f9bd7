#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

#include "agent/children/process_table.hpp"
#include "base/ids.hpp"

namespace tocsin::agent {

// All that the agent saw of how a process ended.
struct ExitRecord {
  enum class Stage : std::uint8_t { started, attached, finalizing, finalized };
  enum class Kind : std::uint8_t {
    succeeded,          // Finalized, and exited with 0.
    never_initialized,  // Exited with 0 and never called MPI_Init, as `hostname` does.
    exited_nonzero,     // Finalized, and exited with something else.
    died,
  };

  ProcessId process;
  std::optional<std::uint32_t> rank;  // Its world rank, or the rank that it replaces.
  pid_t pid = 0;
  std::int64_t time_ns = 0;
  Stage stage = Stage::started;
  bool stalled = false;                 // It stayed stopped for too long, so the agent killed it.
  bool outlived_channel = false;        // It closed its channel but kept running, and was killed.
  bool wrapped = false;                 // It was started by a wrapper script.
  bool is_status_the_programs = false;  // Although it was wrapped.
  bool is_end_unknown = false;          // See ExitTracer. A wrapper's 0 may hide a kill.
  bool is_restored = false;             // Its program called MPI_Init in an earlier generation.
  bool is_spawned = false;              // As a replacement is.
  bool has_departed = false;            // Its MPI_Finalize returned before the job's.
  bool never_restores = false;          // Its program has no call of tocsin_restore.
  std::uint64_t collectives = 0;        // Completed, on the groups that it used last.
  std::optional<ExitStatus> status;     // Empty if the agent could not learn it.

  [[nodiscard]] Kind kind() const;
  // Whether the program is known to have exited by its own choice.
  [[nodiscard]] bool is_own_exit() const;
  // By a signal, and not for something that it did to its connection with the agent.
  [[nodiscard]] bool was_killed() const { return signal() != 0 && !outlived_channel; }
  // By SIGKILL or SIGTERM, which no bug of the program's raises.
  [[nodiscard]] bool was_killed_from_outside() const;
  // What the job exits with, if this is why it failed.
  [[nodiscard]] std::uint8_t job_status() const;
  // Such as "was killed by SIGSEGV".
  [[nodiscard]] std::string cause() const;

 private:
  [[nodiscard]] bool is_status_a_wrappers() const { return wrapped && !is_status_the_programs; }
  [[nodiscard]] int signal() const;
};

}  // namespace tocsin::agent
