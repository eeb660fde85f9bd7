#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <map>
#include <set>

#include "snapshot/files/undo/folder_orders.hpp"
#include "snapshot/tracer/listings.hpp"

namespace tocsin::snapshot::files {

// Answers getdents64 for the folders that an undo has left in another order. The whole folder is
// read when a process begins to list it, as POSIX allows, and the rest comes from that snapshot. A
// position names a snapshot and an entry in it. The call is replaced by an lseek to the next one,
// so the kernel keeps it for the descriptor and its duplicates, and `seekdir` works.
class OrderedListings {
 public:
  // `processes` are those that may hold a position.
  OrderedListings(const FolderOrders& orders, const std::set<pid_t>& processes)
      : orders_(orders), processes_(processes) {}

  // At the start of getdents64. True if it is answered, and must stop again as it returns. Throws
  // Error.
  [[nodiscard]] bool on_call(pid_t thread, const user_regs_struct& call,
                             const IsUnlisted& is_unlisted);
  // For any call. True if it was such a one.
  [[nodiscard]] bool on_returned(pid_t thread);
  void on_gone(pid_t thread) { answers_.erase(thread); }

 private:
  struct Snapshot {
    FileId folder;
    std::vector<FolderEntry> entries;
  };

  // For a thread whose lseek has yet to return.
  struct Reply {
    user_regs_struct registers;
    std::uint64_t snapshot = 0;
  };

  // Returns its first position, or zero if the kernel has the right order.
  [[nodiscard]] std::uint64_t take_snapshot(const std::string& descriptor, FileId folder);
  void drop_unused();

  const FolderOrders& orders_;
  const std::set<pid_t>& processes_;
  std::map<std::uint64_t, Snapshot> snapshots_;  // By their first positions.
  std::map<FileId, std::uint64_t> newest_;
  std::uint64_t snapshot_count_ = 0;
  std::size_t entries_since_drop_ = 0;
  std::map<pid_t, Reply> answers_;
};

// As getdents64 gives it.
[[nodiscard]] std::string encode_entry(const FolderEntry& entry, std::uint64_t next_position);

}  // namespace tocsin::snapshot::files
