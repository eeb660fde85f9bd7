// A burst's end is logged only once its file has been left alone, so a node that is lost leaves
// bursts with no end. Their *marks* say how far they had come, and so what cannot be their work. A
// mark is overwritten in place, before and after each write.
//
// A mark that is only in a cache may be lost, and a write that came after it be kept. So in a
// synchronous journal the mark is synced before each write, for as long as that is cheap. Otherwise
// it holds a *grant* of growth, and is synced before the burst goes beyond that, or writes much
// later than the last sync.
#pragma once

#include <map>

#include "base/time.hpp"
#include "snapshot/files/journal/records.hpp"

namespace tocsin::snapshot::files {

struct Mark {
  std::uint64_t start_time = 0;  // Of the burst's first record.
  BurstEnd so_far;               // Its growth includes the writes under way.
  bool may_change = false;       // A write is under way, or the file is mapped.
  bool is_mapped = false;
  bool is_networked = false;
  Growth granted;
  bool is_last = false;  // No further write starts until a newer mark is on the disk.
  // It is being synced, and so lacks `may_change`, though an earlier write is still under way.
  bool omits_write = false;

  friend bool operator==(const Mark&, const Mark&) = default;
  static auto fields(auto& self) {
    return std::tie(self.start_time, self.so_far, self.may_change, self.is_mapped,
                    self.is_networked, self.granted, self.is_last, self.omits_write);
  }
};

// Members throw Error.
class MarkWriter {
 public:
  // No write starts later than this after a sync of its mark's file.
  static constexpr Duration lease = 500ms;

  MarkWriter(std::string path, bool synchronous);

  // Call it with `may_change` set before each write. It fills in the grant.
  void set(Mark mark);
  // Lets another burst have the place of this file's mark.
  void release(std::uint64_t inode);

 private:
  struct Slot {
    std::uint64_t offset = 0;
    Growth granted;
    bool syncs_each_write = true;
    bool may_change = false;  // As the last mark said.
  };

  void renew(Slot& slot, Mark mark);
  void write(const Slot& slot, Mark mark) const;

  std::string path_;
  bool synchronous_;
  Descriptor file_;
  std::map<std::uint64_t, Slot> slots_;  // By inode.
  std::vector<std::uint64_t> free_offsets_;
  Instant synced_at_;
  Instant in_debt_until_;  // Syncs may take only a share of the time.
};

// Leaves out those that are torn. Throws Error.
[[nodiscard]] std::vector<Mark> read_marks(const std::string& path);

}  // namespace tocsin::snapshot::files
