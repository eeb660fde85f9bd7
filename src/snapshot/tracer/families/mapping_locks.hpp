// A lock of flock(2) or F_OFD_SETLK belongs to an open file, which a mapping keeps alive after its
// last descriptor is closed. Then only /proc/locks shows the lock, and not whose it is. Nor can the
// process find out any more which mappings are of that open file (image/mapping_origins.hpp). So
// the tracer takes notes. Such a lock goes to the mappings that it has seen made through a
// descriptor with that lock, or if there are none, to all of the file's.
#pragma once

#include <sys/user.h>

#include <bitset>
#include <map>
#include <set>

#include "snapshot/family/exchange.hpp"
#include "snapshot/family/manifest.hpp"
#include "snapshot/image/lock_lines.hpp"

namespace tocsin::snapshot::family {

// For one family.
class MappingLocks {
 public:
  [[nodiscard]] static bool concerns(const user_regs_struct& call);
  // For a thread of `process` that is stopped at the start of such a call.
  void on_call(pid_t process, pid_t thread, const user_regs_struct& call);
  // Call it while the members are parked. It sets the briefing's `lock_holders`. Throws Error for a
  // lock that may or may not be theirs.
  [[nodiscard]] std::vector<LockedMapping> survey(const std::vector<Member>& members,
                                                  Briefing& briefing);

 private:
  // Of a shared mapping that was made through a descriptor with locks.
  struct Note {
    std::vector<image::LockLine> locks;
    // The process has mapped the file in no other way, and nobody has changed those locks since.
    bool is_sure = false;
    // The locks of the descriptor of each mapping so far, by Region::file_address. The newest
    // mapping's address shows only later.
    std::map<std::uint64_t, std::vector<image::LockLine>> views;
    std::vector<image::LockLine> newest;

    void update_views(pid_t process, std::uint64_t inode);
  };

  // By inode number, modulo the size. It spares other jobs from reading /proc/locks, which is slow.
  std::bitset<1 << 14> may_be_locked_;
  std::set<pid_t> takers_;  // Also those that have ended, since a child may have their mappings.
  std::map<std::uint64_t, std::map<pid_t, Note>> notes_;  // By inode number.
};

}  // namespace tocsin::snapshot::family
