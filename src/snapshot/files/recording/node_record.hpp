// What a checkpoint keeps of the files that one logical node has read, and of those that it owns on
// its host's own disks. The record goes wherever the node's ranks go.
#pragma once

#include <string>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/files/recording/disks.hpp"
#include "snapshot/files/recording/held_file.hpp"
#include "snapshot/files/recording/staged_entry.hpp"
#include "snapshot/image/file_edition.hpp"

namespace tocsin::snapshot::files {

// A file that a logical node has read, as it was when the node last opened it or had it open.
struct Input {
  enum class Use : std::uint8_t {
    closed,
    open,
    mapped,
    updated,  // It is open for writing too, and this host has written to it.
  };

  std::string path;
  Use use = Use::closed;
  image::FileEdition edition;
  // The node has opened it again after somebody changed it, as it does a steering file or a log.
  bool is_live = false;
  // It changed after the cut, while it was being noted. So `edition` may hold the job's later
  // writes.
  bool may_be_ahead = false;
  // The job has linked, renamed or mapped it, or the like, and yet has left its bytes as they were.
  bool is_touched = false;
  std::uint64_t folder_inode = 0;  // Tells whether the job has since put another folder there.

  // A reader that has the file open may read on in what has been added. But a line that is added to
  // a closed one, such as a setting, makes it another input.
  [[nodiscard]] bool allows(image::FileEdition::Verdict verdict) const {
    using enum image::FileEdition::Verdict;
    return verdict == same || (verdict == grown && use != Use::closed);
  }

  static auto fields(auto& self) {
    return std::tie(self.path, self.use, self.edition, self.is_live, self.may_be_ahead,
                    self.is_touched, self.folder_inode);
  }
};

// A path with a symbolic link in it, by which a logical node has reached an input or a folder.
struct Alias {
  std::string path;
  std::string input;        // The real path that it led to.
  bool is_live = false;     // The node has opened it again after it came to lead elsewhere.
  bool is_entered = false;  // A process has made it its working folder.

  friend bool operator==(const Alias&, const Alias&) = default;
  static auto fields(auto& self) {
    return std::tie(self.path, self.input, self.is_live, self.is_entered);
  }
};

// A path at which a logical node has looked for a file, and found none. See absences.hpp.
struct Absence {
  std::string path;  // With its symbolic links.
  std::string real;  // Where those led, if that is another path.
  bool is_polled = false;
  bool may_be_awaited = false;  // A rank had only just missed it, and may be about to look again.
  bool is_of_search = false;    // The job has looked for that name in other folders too.
  bool was_opened = false;      // Only by tools such as `cat`, which want just its contents.

  static auto fields(auto& self) {
    return std::tie(self.path, self.real, self.is_polled, self.may_be_awaited, self.is_of_search,
                    self.was_opened);
  }
};

// A folder as a logical node has listed it. See input_listings.hpp.
struct InputListing {
  std::string folder;
  std::vector<std::uint64_t> names;  // Their checksums, sorted. A poll leaves them as they are.
  bool is_polled = false;
  bool may_be_of_import = false;  // It was listed in the way in which Python seeks modules.
  bool is_repeated = false;       // One rank has listed it three times, and so may be polling it.

  static auto fields(auto& self) {
    return std::tie(self.folder, self.names, self.is_polled, self.may_be_of_import,
                    self.is_repeated);
  }
};

// A name that the job has given to something other than a regular file.
struct MadeName {
  std::string path;
  // It is a link or a renamed folder, so that the paths through it lead elsewhere than before.
  bool diverts = false;

  static auto fields(auto& self) { return std::tie(self.path, self.diverts); }
};

// A path on a host's own disk that a logical node has changed.
struct OwnedPath {
  std::string path;
  bool was_there = false;  // The node has changed or removed a file that was on the disk before it.

  static auto fields(auto& self) { return std::tie(self.path, self.was_there); }
};

struct ExtendedAttribute {
  std::string name;
  std::string value;

  static auto fields(auto& self) { return std::tie(self.name, self.value); }
};

// A file, folder, symbolic link or named pipe that can be made again. See carried_files.hpp.
struct CarriedEntry {
  enum class Role : std::uint8_t {
    on_own_disk,   // The node owns it, on a disk of which each host has its own.
    on_any_disk,   // The same, but all hosts may have this disk, and so may the user.
    folder_above,  // It only holds one of those.
  };

  std::string path;
  Role role = Role::folder_above;
  std::string journal;  // Of its disk.
  Attributes attributes;
  std::vector<ExtendedAttribute> extended_attributes;
  std::int64_t modified_ns = 0;
  std::string target;        // Of a symbolic link.
  std::uint64_t offset = 0;  // Of a regular file's contents in the node's shard.
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;

  [[nodiscard]] bool is_regular() const { return S_ISREG(attributes.mode); }
  [[nodiscard]] bool is_folder() const { return S_ISDIR(attributes.mode); }
  [[nodiscard]] bool is_symbolic_link() const { return S_ISLNK(attributes.mode); }

  static auto fields(auto& self) {
    return std::tie(self.path, self.role, self.journal, self.attributes, self.extended_attributes,
                    self.modified_ns, self.target, self.offset, self.size, self.checksum);
  }
};

// What a logical node has on the local disks of the host that runs it at a checkpoint.
struct LocalEntries {
  // That host's name in the journals. Another has the same disk if it finds this signature there.
  std::string writer;
  std::vector<OwnedPath> owned;       // Sorted by path.
  std::vector<CarriedEntry> carried;  // Likewise.

  static auto fields(auto& self) { return std::tie(self.writer, self.owned, self.carried); }
};

// A symbolic link on a local disk, as a logical node last had it. See local_links.hpp.
struct KnownLink {
  std::string path;
  std::string target;
  bool is_displaced = false;  // A node of another host has changed that name since.

  static auto fields(auto& self) { return std::tie(self.path, self.target, self.is_displaced); }
};

// A program, a library, a script or a module that a node has run from a local disk (software.hpp).
struct UsedSoftware {
  std::string path;            // As the node gave it, which may lead through symbolic links.
  std::uint64_t checksum = 0;  // Of what is loaded. Zero if `build_id` stands for it.
  std::string build_id;
  std::int64_t as_of_ns = INT64_MAX;  // A file that came later may replace it.

  static auto fields(auto& self) {
    return std::tie(self.path, self.checksum, self.build_id, self.as_of_ns);
  }
};

struct NodeRecord {
  NodeId node{};
  Disks first_disks;    // Of the host on which the node began.
  Disks present_disks;  // Of the one that ran it at the checkpoint. The owned paths are on these.
  std::vector<Input> inputs;
  std::vector<InputListing> listings;
  std::vector<Alias> aliases;
  std::vector<Absence> absences;
  LocalEntries local;
  std::vector<KnownLink> links;
  std::vector<MadeName> made_names;
  std::vector<HeldInode> held;
  std::vector<StagedEntry> staged;  // On its first host.
  std::vector<UsedSoftware> software;

  static auto fields(auto& self) {
    return std::tie(self.node, self.first_disks, self.present_disks, self.inputs, self.listings,
                    self.aliases, self.absences, self.local, self.links, self.made_names, self.held,
                    self.staged, self.software);
  }
};

}  // namespace tocsin::snapshot::files
