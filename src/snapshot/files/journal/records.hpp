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

// Each stored record carries this number. Raise it with any change to the records of a release.
inline constexpr std::uint32_t record_format = 1;

// A file of any kind, as a node found it just before it made a record.
struct Sighting {
  std::uint64_t inode = 0;
  std::uint32_t mode = 0;
  std::uint32_t owner = 0;
  Stamp stamp;
  bool has_other_names = false;
  std::int64_t born_ns = 0;
  std::int64_t changed_ns = 0;

  [[nodiscard]] std::uint32_t type() const { return mode & S_IFMT; }
  // Then they are different files, even if they have one inode number.
  [[nodiscard]] bool has_other_birth_than(const Sighting& other) const {
    return born_ns != 0 && other.born_ns != 0 && born_ns != other.born_ns;
  }
  static auto fields(auto& self) {
    return std::tie(self.inode, self.mode, self.owner, self.stamp, self.has_other_names,
                    self.born_ns, self.changed_ns);
  }
};

[[nodiscard]] inline Sighting sighting_of(const Status& status) {
  return {status.id.inode,
          status.attributes.mode,
          status.attributes.owner,
          status.stamp,
          !status.is_folder() && status.links > 1,
          status.born_ns,
          status.changed_ns};
}

// All that a local inode says of itself. Unlike the time of modification, no program can set
// `changed_ns` back.
struct InodeState {
  std::uint64_t inode = 0;
  Stamp stamp;
  Attributes attributes;
  std::uint32_t links = 0;
  std::int64_t changed_ns = 0;

  friend bool operator==(const InodeState&, const InodeState&) = default;
  static auto fields(auto& self) {
    return std::tie(self.inode, self.stamp, self.attributes, self.links, self.changed_ns);
  }
};

[[nodiscard]] inline InodeState inode_state_of(const Status& status) {
  return {status.id.inode, status.stamp, status.attributes, status.links, status.changed_ns};
}

// A burst is a run of one node's writes to one file. Undoing its start restores the file's size.
struct BurstStart {
  std::string path;
  std::uint64_t inode = 0;
  Stamp before;
  bool has_other_names = false;
  std::uint32_t owner = 0;
  InodeState found;
  std::int64_t born_ns = 0;
  bool is_cached = false;  // Its node is a file server's client.

  [[nodiscard]] Sighting seen() const {
    return {inode, S_IFREG, owner, before, has_other_names, born_ns, found.changed_ns};
  }
  static auto fields(auto& self) {
    return std::tie(self.path, self.inode, self.before, self.has_other_names, self.owner,
                    self.found, self.born_ns, self.is_cached);
  }
};

[[nodiscard]] inline std::uint64_t saturated_sum(std::uint64_t first, std::uint64_t second) {
  return first + std::min(second, UINT64_MAX - first);
}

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
  friend bool operator==(const TimeRange&, const TimeRange&) = default;
  static auto fields(auto& self) { return std::tie(self.first_ns, self.last_ns); }
};

// None of the burst's writes is still in its node's cache, and no more of them can follow.
struct BurstEnd {
  std::uint64_t inode = 0;
  bool may_have_written = false;  // False if the file was only renamed, linked or removed.
  std::uint64_t size = 0;         // After this node's last write.

  static auto fields(auto& self) { return std::tie(self.inode, self.may_have_written, self.size); }
};

// Precedes the BurstEnd of a burst that has written: how its writes have left the file.
struct BurstLeft {
  InodeState state;

  static auto fields(auto& self) { return std::tie(self.state); }
};

// Of all that a small file held before a node first wrote to it, unless the node has saved all of
// that. See undo/others_times.hpp.
struct OldChecksum {
  std::uint64_t inode = 0;
  std::uint64_t checksum = 0;

  static auto fields(auto& self) { return std::tie(self.inode, self.checksum); }
};

// Tells the files of one disk apart, as far as a record can.
struct FileKey {
  std::uint64_t inode = 0;
  std::int64_t born_ns = 0;  // Zero if the file system does not say.

  friend auto operator<=>(const FileKey&, const FileKey&) = default;
  static auto fields(auto& self) { return std::tie(self.inode, self.born_ns); }
};

// The job is about to put these bytes into a file. pieces.hpp explains the fields with an example.
// Only a write log has this record and the next.
struct Written {
  FileKey file;
  std::int64_t time_ns = 0;  // By the node's own clock. It only speeds up the undo's search.
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::vector<std::uint64_t> hashes;  // One for each piece. None if the range becomes a hole.
  // What the file had under the first and the last piece. Zeros at the end are left out.
  Bytes displaced_head;
  Bytes displaced_tail;
  // The call appends, or uses its descriptor's offset, so another write may push it further on.
  bool may_move = false;

  [[nodiscard]] std::uint64_t end() const { return saturated_sum(offset, size); }
  static auto fields(auto& self) {
    return std::tie(self.file, self.time_ns, self.offset, self.size, self.hashes,
                    self.displaced_head, self.displaced_tail, self.may_move);
  }
};

// Follows a node's Written records of a file, once all of their calls have returned.
struct WritesDone {
  FileKey file;
  // Each change by this node has a record, and has landed where that says. Stores through a
  // mapping have none.
  bool is_exact = false;
  bool is_next_synced = false;  // This log's next record is on disk before its write starts.
  InodeState left;

  static auto fields(auto& self) {
    return std::tie(self.file, self.is_exact, self.is_next_synced, self.left);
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

// In place of OldBytes, for a part of a sparse file that has no blocks. A history shows it as
// OldBytes.
struct OldHole {
  std::string path;
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;

  static auto fields(auto& self) { return std::tie(self.path, self.inode, self.offset, self.size); }
};

// Follows OldBytes records that may hold somebody else's edit. A write that was logged after this
// time, by the node's own clock, cannot have put those bytes there.
struct SavedAt {
  std::int64_t time_ns = 0;
  bool follows_others_write = false;  // A process outside this node has just written the file.

  static auto fields(auto& self) { return std::tie(self.time_ns, self.follows_others_write); }
};

struct OldAttributes {
  std::string path;
  Attributes attributes;
  Sighting seen;

  static auto fields(auto& self) { return std::tie(self.path, self.attributes, self.seen); }
};

// Of anything but a regular file, whose time goes back with a burst.
struct OldTime {
  std::string path;
  Sighting seen;

  static auto fields(auto& self) { return std::tie(self.path, self.seen); }
};

// A folder's listing, before a node first takes an old name out of it. See undo/folder_orders.hpp.
struct OldOrder {
  std::string path;
  std::vector<std::uint64_t> names;  // Their checksums.

  static auto fields(auto& self) { return std::tie(self.path, self.names); }
};

// Of a folder, before a node first changes its names in a version. See undo/renewals.hpp.
struct OldNames {
  std::string path;
  std::uint64_t hash = 0;

  static auto fields(auto& self) { return std::tie(self.path, self.hash); }
};

struct OldExtendedAttribute {
  std::string path;
  std::string name;
  std::optional<std::string> value;

  static auto fields(auto& self) { return std::tie(self.path, self.name, self.value); }
};

// If its node is lost, it may go on holding the lock that a restored process needs. Or the file is
// a named pipe, which it may go on reading and writing.
struct Locked {
  std::string path;
  std::uint64_t inode = 0;
  bool is_shared = false;

  static auto fields(auto& self) { return std::tie(self.path, self.inode, self.is_shared); }
};

// A file on a file server that has lost its name, and that the node may still have open. The server
// then keeps it in `folder` under a hidden name. See undo/hidden_files.hpp.
struct MayBeHidden {
  std::string folder;
  std::uint64_t inode = 0;
  std::uint64_t generation = 0;  // See `generation_of`. Zero if the file system does not say.

  static auto fields(auto& self) { return std::tie(self.folder, self.inode, self.generation); }
};

// What an undo must know in order to put back what somebody has taken (undo/taken_files.hpp).
struct Usage {
  enum class Kind : std::uint8_t {
    open,      // A process has this file open or mapped for writing, or works in this folder.
    reopened,  // The same for a file that was closed at the checkpoint, or has been since.
    closed,    // All of this node's processes have closed the file, and not by their death.
    above,     // The node is about to change something in or below this folder.
  };

  Kind kind = Kind::open;
  std::string path;
  InodeState state;

  static auto fields(auto& self) { return std::tie(self.kind, self.path, self.state); }
};

// This and the next two have the folders whose time their call moves, unless those are ignored.
struct Created {
  std::string path;
  std::optional<Sighting> folder;

  static auto fields(auto& self) { return std::tie(self.path, self.folder); }
};

// Follows the Created of a hard link to a local or large file. See undo/masked_changes.hpp.
struct LinkSource {
  Sighting file;

  static auto fields(auto& self) { return std::tie(self.file); }
};

// The job has made or emptied an ignored file. There is nothing to undo, unless some node then
// renames that file to a watched path (recording/renames.cpp).
struct MadeIgnored {
  FileKey file;

  static auto fields(auto& self) { return std::tie(self.file); }
};

// The job has opened an ignored file to read it. If it removes that too, it cannot do so again.
struct ReadIgnored {
  FileKey file;

  static auto fields(auto& self) { return std::tie(self.file); }
};

// How a node's own writes have left an ignored file. It is logged as the version ends, or when that
// node moves the file in.
struct LeftIgnored {
  FileKey file;
  Stamp stamp;
  std::optional<Stamp> found;  // Before those writes, unless the node has made the file.

  static auto fields(auto& self) { return std::tie(self.file, self.stamp, self.found); }
};

// The job is about to remove the ignored entry `source`, which it has copied to `copy`, as
// `mv` does between two file systems. An undo makes the first from the second (undo/returns.hpp).
struct MovedByCopy {
  std::string source;
  std::string copy;  // Empty if the copy, if any, is another node's or has been changed.
  Sighting file;
  std::uint64_t fingerprint = 0;  // See recording/copies.hpp. Zero if the file was not read.
  std::vector<Sighting> folders;  // All above `source`, the nearest first.
  std::string host;               // Whose own disk it is on. Empty for a file server's.
  std::vector<Written> samples;   // Only an earlier release has set these.

  static auto fields(auto& self) {
    return std::tie(self.source, self.copy, self.file, self.fingerprint, self.folders, self.host,
                    self.samples);
  }
};

// The job is about to remove an ignored file that a restored process would have to open.
struct RemovedIgnored {
  std::string place;
  std::string kept;  // The name of a link or a copy, beside the log.
  static auto fields(auto& self) { return std::tie(self.place, self.kept); }
};

struct Removed {
  std::string path;
  Attributes attributes;
  // Another name of the file, or else a hard link in the journal. Without one the file is made
  // anew, and the records before this one fill it.
  std::optional<std::string> kept;
  std::string target;  // Of a symbolic link.
  Sighting seen;
  // A copy in the journal, if the file has another name, whose owner may remove or change it. If
  // `kept` is empty too, that name was not nearby (undo/distant_names.hpp).
  std::optional<std::string> spare;
  std::optional<Sighting> folder;

  static auto fields(auto& self) {
    return std::tie(self.path, self.attributes, self.kept, self.target, self.seen, self.spare,
                    self.folder);
  }
};

// Whatever was at `to` has a Removed record before this one.
struct Renamed {
  std::string path;
  std::string to;
  Sighting seen;
  // In an exchange both names exist before and after, so only the inode tells if it has happened.
  bool ends_exchange = false;
  bool crosses_edge = false;  // Its call had one name that was ignored, and one that was not.
  std::optional<Sighting> folder;
  std::optional<Sighting> to_folder;

  static auto fields(auto& self) {
    return std::tie(self.path, self.to, self.seen, self.ends_exchange, self.crosses_edge,
                    self.folder, self.to_folder);
  }
};

// A call by path is about to run. If its node wakes before it has returned, it may yet change
// whatever then has that name.
struct CallStart {
  std::string path;

  static auto fields(auto& self) { return std::tie(self.path); }
};

struct CallEnd {
  bool failed = false;
  std::optional<Sighting> made;    // What the call has created.
  std::optional<InodeState> left;  // Of a local or large file that it renamed, or gave attributes.
  // The latest time of modification that its folders had afterwards.
  std::optional<std::int64_t> folders_left_ns;

  static auto fields(auto& self) {
    return std::tie(self.failed, self.made, self.left, self.folders_left_ns);
  }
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
  std::optional<Sighting> folder;

  static auto fields(auto& self) { return std::tie(self.path, self.folder); }
};

// An undo is changing this file's contents, which may be left in between states.
struct Restoring {
  std::uint64_t inode = 0;

  static auto fields(auto& self) { return std::tie(self.inode); }
};

// An undo is about to use the folder at `path` (undo/transit_folder.hpp). If it is interrupted, the
// next undo moves that folder's entry to `to`, or removes the entry if `to` is empty.
//
// In a node's own log it follows the CallStart of a fenced call (tracer/fenced_calls.hpp). There
// `path` is the draft of a new file, or else a name in the node's passage.
struct Transit {
  std::string path;
  std::string to;
  bool replaces = false;  // The entry first takes over all that the folder at `to` holds.

  static auto fields(auto& self) { return std::tie(self.path, self.to, self.replaces); }
};

// An undo is about to set the mode, the owner or an extended attribute of the inode at `path`.
struct Resetting {
  std::string path;

  static auto fields(auto& self) { return std::tie(self.path); }
};

// Begins the log of an undo that covers only its node's share (undo/sharing.hpp), and may end it.
struct Share {
  // The steps of one log that are not in the share, whatever the undo's progress.
  struct Left {
    std::string log;                     // See `key_of_log`.
    std::vector<std::uint64_t> offsets;  // Sorted.

    static auto fields(auto& self) { return std::tie(self.log, self.offsets); }
  };

  std::vector<Left> left;
  bool is_undone = false;

  static auto fields(auto& self) { return std::tie(self.left, self.is_undone); }
};

using Entry =
    std::variant<BurstStart, BurstEnd, OldBytes, OldAttributes, OldExtendedAttribute, Created,
                 Removed, Renamed, CallStart, CallEnd, Progress, Locked, Copying, Restoring,
                 OldTime, OldOrder, Written, WritesDone, OldNames, MayBeHidden, Transit, Resetting,
                 Share, OldHole, MadeIgnored, LeftIgnored, SavedAt, MovedByCopy, RemovedIgnored,
                 BurstLeft, OldChecksum, LinkSource, Usage, ReadIgnored>;

// A node runs its calls by path in turns (tracer/turns.hpp). The calls of one turn have no name in
// common and run at once, so a crash may leave any of them undone. Their numbers share a prefix.
inline constexpr std::uint64_t calls_per_turn_max = 1 << 24;

[[nodiscard]] inline std::uint64_t turn_of(std::uint64_t call) { return call / calls_per_turn_max; }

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
