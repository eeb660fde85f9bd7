// The layout of a rank's shard in a checkpoint. Each part begins on a page.
//
//   Label | the image of each relative | Manifest | the rank's image
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "snapshot/family/identity.hpp"
#include "snapshot/image/clocks.hpp"
#include "snapshot/image/lock_lines.hpp"
#include "snapshot/image/range.hpp"

namespace tocsin::snapshot::family {

struct Member {
  // Its parent's index, which is lower than its own. The first member has none, nor has one whose
  // parent had ended.
  std::optional<std::uint32_t> parent;
  int pid = 0;
  int group = 0;
  int session = 0;
  std::optional<int> wait_status;  // If it has ended, and its parent has yet to reap it.
  std::string name;
  std::string executable;
  std::uint64_t stack_limit = 0;
  std::uint64_t offset = 0;  // Of its image, unless it is the rank.
  Identity identity;         // As the job saw it. The ids above are real.

  // It has ended and been reaped, but is listed because its pid still names a group or a
  // session. `session` is set only in the second case.
  [[nodiscard]] bool is_former_leader() const { return !parent && wait_status; }

  static auto fields(auto& self) {
    return std::tie(self.parent, self.pid, self.group, self.session, self.wait_status, self.name,
                    self.executable, self.stack_limit, self.offset, self.identity);
  }
};

// Whether it is in a session that another member has founded, and its parent is not.
[[nodiscard]] bool is_outside_parents_session(const std::vector<Member>& members,
                                              const Member& member);

// The parent of all such members, which has adopted them as PR_SET_CHILD_SUBREAPER lets it. Empty
// unless a restore can have it adopt them again, and no others.
[[nodiscard]] std::optional<std::uint32_t> find_adopter(const std::vector<Member>& members);

// Whether a process that stands in for the session's leader, which has ended, could start all that
// are in the session. One whose parent is outside it has to be adopted by that parent.
[[nodiscard]] bool can_remake_session(const std::vector<Member>& members, int session);

// A member's descriptor of a file that another member has open too.
struct SharedDescriptor {
  std::uint32_t member = 0;
  int number = 0;
  std::uint32_t file = 0;         // The same for all descriptors of one inode or socket pair.
  std::uint32_t description = 0;  // The same for all that share an offset.

  static auto fields(auto& self) {
    return std::tie(self.member, self.number, self.file, self.description);
  }
};

// A file that members have mapped through an open file with locks, and so keep locked.
struct LockedMapping {
  struct Open {
    std::uint32_t member = 0;
    int number = 0;

    static auto fields(auto& self) { return std::tie(self.member, self.number); }
  };

  // One of those mappings.
  struct View {
    std::uint32_t member = 0;
    std::uint64_t file_address = 0;  // As Region::file_address.

    static auto fields(auto& self) { return std::tie(self.member, self.file_address); }
  };

  std::string path;
  std::vector<View> views;
  std::optional<Open> open;        // A descriptor of that open file, if one is left.
  std::vector<image::Lock> locks;  // If none is.

  static auto fields(auto& self) { return std::tie(self.path, self.views, self.open, self.locks); }
};

struct Manifest {
  // Gives the rank its offset too. Throws Error.
  [[nodiscard]] static Manifest read(int shard);
  // Writes it at `offset`, and the label. Returns where the rank's image goes. Throws Error.
  [[nodiscard]] std::uint64_t write(int shard, std::uint64_t offset) const;

  static constexpr std::uint64_t first_offset = image::page_size;

  std::vector<Member> members;
  std::uint32_t rank = 0;  // An index among them.
  std::vector<SharedDescriptor> shared;
  std::vector<int> retired_ids;  // The known ids of members of earlier restores, which have ended.
  std::vector<LockedMapping> locked_mappings;

  static auto fields(auto& self) {
    return std::tie(self.members, self.rank, self.shared, self.retired_ids, self.locked_mappings);
  }
};

// What a restorer tells the tracer, so that the new processes can pass for the saved ones.
struct Succession {
  Manifest manifest;
  std::vector<int> pids;  // The new pid of each member.
  image::ClockValues clock_shifts{};

  static auto fields(auto& self) { return std::tie(self.manifest, self.pids, self.clock_shifts); }
};

}  // namespace tocsin::snapshot::family
