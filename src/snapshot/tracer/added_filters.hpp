// Some calls matter only in a few processes, and to trap them in all would slow every program. Such
// a process is given one more seccomp filter when the need arises, even while it is running.
//
// Its threads are interrupted, and then *stepped*: they stop at the start of every system call. One
// of them installs the filter in place of such a call, and then makes its own again. A filter can
// never be removed, so a need that may soon pass is served by stepping alone, for a few calls.
#pragma once

#include <linux/filter.h>
#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

namespace tocsin::snapshot::files {

// Writes a filter below the stack of a stopped thread, and returns the address of its sock_fprog.
[[nodiscard]] std::optional<std::uint64_t> place_filter(pid_t thread, const user_regs_struct& call,
                                                        std::span<const sock_filter> code);
// At the start of any call: the thread installs that filter instead, for all of its process.
void substitute_filter(pid_t thread, std::uint64_t address);

class AddedFilters {
 public:
  // What a stepped call means for a need.
  enum class Verdict : std::uint8_t { unrelated, needs_filter, ends_need };

  // A process's filters are told apart by these, or by the descriptor that they are for.
  static constexpr int link_counts_key = -1;
  static constexpr int known_ids_key = -2;
  static constexpr int unmapping_key = -3;
  static constexpr int translated_status_key = -4;
  static constexpr int private_mapping_key = -5;

  struct Need {
    int key = 0;
    std::vector<sock_filter> code;
    std::function<Verdict(const user_regs_struct& call)> judge;  // Empty if each call needs it.
    int unrelated_calls_left = 0;  // After so many, the filter is cheaper than stepping.
  };

  [[nodiscard]] bool has(pid_t process, int key) const;
  // No thread of `process` begins another call unseen. Throws Error.
  void add(pid_t process, Need need);
  // The same for a thread that is stopped at a trap. It is resumed, and comes to that trap again.
  void add_at_trap(pid_t process, pid_t thread, const Need& need);

  enum class Stop : std::uint8_t { trap, call, job_control, other };
  // Call it first at each stop. True if the stop is this class's own, and has been dealt with.
  [[nodiscard]] bool on_stop(pid_t thread, Stop stop);
  // At a PTRACE_EVENT_STOP that is no group-stop, in place of PTRACE_CONT.
  void resume_interrupted(pid_t thread);
  void on_gone(pid_t thread);

 private:
  struct Thread {
    enum class Stage : std::uint8_t { interrupted, between_calls, in_call };

    pid_t process = 0;
    Stage stage = Stage::interrupted;
  };
  struct Installation {
    pid_t process = 0;
    int key = 0;
    user_regs_struct call;  // The program's, which is put off.
  };

  void on_call(pid_t thread, bool is_trapped);
  void install(pid_t process, pid_t thread, const user_regs_struct& call, const Need& need);
  void on_installed(pid_t thread);
  void drop(pid_t process, int key);

  std::map<pid_t, std::map<int, Need>> needs_;  // By process and key.
  std::map<pid_t, std::set<int>> installed_;    // By process.
  std::map<pid_t, Thread> threads_;
  std::map<pid_t, Installation> installations_;  // By thread.
};

}  // namespace tocsin::snapshot::files
