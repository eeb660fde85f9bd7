// Makes a process for each member of a family, with the same parents, groups and sessions. Each
// process forks its own children, and may execute a program before it does.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "snapshot/family/manifest.hpp"

namespace tocsin::snapshot::family {

// The index of the member that forks `member`. That is its parent, if it has one.
[[nodiscard]] std::uint32_t forker_of(const std::vector<Member>& members, const Member& member);

// Its fields are descriptors that all of the processes share. `own` is the index of the calling
// member, and the functions throw Error.
struct ProcessTree {
  // The caller becomes the first member.
  [[nodiscard]] static ProcessTree plant(const std::vector<Member>& members);

  // In each child, returns that member's index. In the caller it returns nothing, after the last.
  [[nodiscard]] std::optional<std::uint32_t> fork_children(
      const std::vector<Member>& members, std::uint32_t own,
      const std::function<void(std::uint32_t child)>& before_fork) const;

  // Waits for all members, and returns their pids. One that had ended ends here.
  [[nodiscard]] std::vector<int> finish(const std::vector<Member>& members,
                                        std::uint32_t own) const;

  int pid_table = -1;
  int barrier_reading = -1;
  int barrier_writing = -1;

  static auto fields(auto& self) {
    return std::tie(self.pid_table, self.barrier_reading, self.barrier_writing);
  }
};

}  // namespace tocsin::snapshot::family
