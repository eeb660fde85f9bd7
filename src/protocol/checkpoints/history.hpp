// Which versions the job's present state descends from.
//
// A job that goes back to version A takes its files back too. A newer B may still lie on some disk,
// but the files that it stands on are gone, so it must never be restored. Going back therefore
// starts a branch, much as a recovery starts a timeline in PostgreSQL:
//
//   ──── A ──── B        void
//         └──────── next ──── C
//
// Each job's first search of the disks starts one, since it cannot know what lies on disks that it
// does not have. So does a search that goes back past a lost version. An ordinary rollback needs
// none: what it abandons has no commit record, and no search takes such a version.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/checkpoints/part_count.hpp"
#include "protocol/checkpoints/version.hpp"

namespace tocsin::checkpoints {

// The versions after `restored` and before `next` are void.
struct Branch {
  Stamp next = 0;
  Stamp restored = 0;  // 0 if the job began afresh.

  friend auto operator<=>(const Branch&, const Branch&) = default;
  static auto fields(auto& self) { return std::tie(self.next, self.restored); }
};

struct History {
  std::uint32_t revision = 0;    // Counts the branches that this job has started.
  std::vector<Branch> branches;  // Oldest first.
  Flush source;                  // What the newest branch was read from, if that was committed.
  PartCount source_parts;
  // Set if the source may be as safe as a flush by this job would make it. The nodes of that view
  // then read it back (SourceCheck).
  std::optional<std::uint32_t> source_check_view;
  // It is not recorded until every agent has found that its files can go back. A job that is
  // refused then leaves the newer versions as they were.
  bool needs_consent = false;

  // From the records on the disks, in any order.
  [[nodiscard]] static History from_records(std::vector<Branch> records);

  [[nodiscard]] Branch newest() const { return branches.empty() ? Branch{} : branches.back(); }
  [[nodiscard]] bool voids(const Version& version) const;
  void add(const Branch& branch);

  friend auto operator<=>(const History&, const History&) = default;
  static auto fields(auto& self) {
    return std::tie(self.revision, self.branches, self.source, self.source_parts,
                    self.source_check_view, self.needs_consent);
  }
};

}  // namespace tocsin::checkpoints
