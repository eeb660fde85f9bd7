// Undo records. Each is logged before the change that it describes, which may then fail, or never
// happen. Its path is absolute, and right at that moment, so records are undone newest first.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// A burst is a run of one node's writes to one file. Undoing its start restores the file's size.
struct BurstStart {
  std::string path;
  std::uint64_t inode = 0;
  Stamp before;
  bool has_other_names = false;

  static auto fields(auto& self) {
    return std::tie(self.path, self.inode, self.before, self.has_other_names);
  }
};

// The least and the greatest of some times of modification. A program can set them back.
struct TimeRange {
  std::int64_t first_ns = 0;
  std::int64_t last_ns = 0;

  void add(std::int64_t time_ns) {
    first_ns = std::min(first_ns, time_ns);
    last_ns = std::max(last_ns, time_ns);
  }
  [[nodiscard]] bool contains(std::int64_t time_ns) const {
    return first_ns <= time_ns && time_ns <= last_ns;
  }
  static auto fields(auto& self) { return std::tie(self.first_ns, self.last_ns); }
};

// How the burst left the file, so that somebody else's later change can be noticed.
struct BurstEnd {
  std::uint64_t inode = 0;
  Stamp after;
  // False if `after` may include others' changes, as when the file is mapped or networked.
  bool is_exact = true;
  std::uint64_t own_size = 0;  // The size after this node's last write.
  TimeRange times;             // That the file had during the burst.

  static auto fields(auto& self) {
    return std::tie(self.inode, self.after, self.is_exact, self.own_size, self.times);
  }
};

struct OldBytes {
  std::string path;
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
  Bytes bytes;

  static auto fields(auto& self) {
    return std::tie(self.path, self.inode, self.offset, self.bytes);
  }
};

struct OldAttributes {
  std::string path;
  Attributes attributes;

  static auto fields(auto& self) { return std::tie(self.path, self.attributes); }
};

struct OldExtendedAttribute {
  std::string path;
  std::string name;
  std::optional<std::string> value;

  static auto fields(auto& self) { return std::tie(self.path, self.name, self.value); }
};

// If its node is lost, it may go on holding the lock that a restored process needs.
struct Locked {
  std::string path;

  static auto fields(auto& self) { return std::tie(self.path); }
};

struct Created {
  std::string path;

  static auto fields(auto& self) { return std::tie(self.path); }
};

struct Removed {
  std::string path;
  Attributes attributes;
  // A hard link to the file, in the journal. Without one the file is made anew, and the records
  // before this one fill it.
  std::optional<std::string> kept;
  std::string target;  // Of a symbolic link.

  static auto fields(auto& self) {
    return std::tie(self.path, self.attributes, self.kept, self.target);
  }
};

// Whatever was at `to` has a Removed record before this one.
struct Renamed {
  std::string path;
  std::string to;
  // In an exchange both names exist before and after. It has happened if this inode is at `to`.
  std::optional<std::uint64_t> exchanged;

  static auto fields(auto& self) { return std::tie(self.path, self.to, self.exchanged); }
};

[[nodiscard]] inline bool has_happened(const Renamed& exchange) {
  const std::optional<Status> status = look_up(exchange.to);
  return status && status->id.inode == exchange.exchanged;
}

// A call by path is about to run. If its node wakes before it has returned, it may yet change
// whatever then has that name.
struct CallStart {
  std::string path;

  static auto fields(auto& self) { return std::tie(self.path); }
};

struct CallEnd {
  bool failed = false;

  static auto fields(auto& self) { return std::tie(self.failed); }
};

// How far an undo has come. Only an undo's own log has these.
struct Progress {
  struct Remainder {
    std::string log;
    std::uint64_t size = 0;  // The records beyond this have been undone.

    static auto fields(auto& self) { return std::tie(self.log, self.size); }
  };

  std::uint64_t version = 0;
  std::vector<Remainder> remainders;

  static auto fields(auto& self) { return std::tie(self.version, self.remainders); }
};

// An undo is about to make a temporary file. Only an undo's own log has these.
struct Copying {
  std::string path;

  static auto fields(auto& self) { return std::tie(self.path); }
};

using Entry =
    std::variant<BurstStart, BurstEnd, OldBytes, OldAttributes, OldExtendedAttribute, Created,
                 Removed, Renamed, CallStart, CallEnd, Progress, Locked, Copying>;

struct Record {
  std::uint64_t time = 0;  // By the journal's clock.
  std::uint64_t call = 0;  // Numbers the calls by path in one log. Zero for other records.
  // How much of the log had been committed. Damage before that point is not a torn write.
  std::uint64_t committed = 0;
  Entry entry;

  static auto fields(auto& self) {
    return std::tie(self.time, self.call, self.committed, self.entry);
  }
};

}  // namespace tocsin::snapshot::files
