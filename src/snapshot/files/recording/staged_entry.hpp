#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/recording/disks.hpp"

namespace tocsin::snapshot::files {

// A file, folder, link or named pipe on a host's own disk that the job has not made (survey.hpp).
struct StagedEntry {
  // What is known of a folder's entries.
  enum class Names : std::uint8_t {
    unread,
    hashed,  // It has too many, so there are only `name_hashes`, and entries for some subfolders.
    listed,  // Each has an entry of its own.
  };

  // What has become of the entry since the survey (staged_view.hpp).
  enum class State : std::uint8_t {
    as_found,
    moved,      // The node has renamed a folder above it, on another host. This is its new path.
    cleaned,    // It is a scratch file of the job after all, which has gone between two runs.
    partial,    // The node has written to it on a host that lacked it. The rest is a hole.
    rewritten,  // The node's own file has taken its place.
    removed,    // By the node, on another host. Or a folder that stays for others (own_views.hpp).
    parted,     // Likewise, but the first host's file may have the only copy of bytes still needed.
  };

  std::string path;
  Attributes attributes;
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
  std::int64_t came_ns = 0;             // A folder's birth if that is known, or else the ctime.
  std::optional<std::string> contents;  // A link's text, or the bytes of a small file.
  std::uint64_t checksum = 0;           // Zero unless the file was read.
  std::string build_id;                 // Of a program or a library that was not read, if known.
  Names names = Names::unread;
  std::vector<std::uint64_t> name_hashes;  // Sorted.
  std::int64_t as_of_ns = 0;               // When the folder or the code was noted, or removed.
  State state = State::as_found;
  // The node has not had the first host's disk to itself since then. So if the entry is not there,
  // that is no sign that the user has removed it.
  bool is_away = false;

  [[nodiscard]] bool is_regular() const { return S_ISREG(attributes.mode); }
  [[nodiscard]] bool is_folder() const { return S_ISDIR(attributes.mode); }
  [[nodiscard]] bool is_link() const { return S_ISLNK(attributes.mode); }
  // Whether the node is to find just this at the path.
  [[nodiscard]] bool is_shown() const { return state <= State::cleaned; }
  [[nodiscard]] bool is_removed() const { return state >= State::removed; }
  // Copies on two hosts need not have the same attributes and times.
  [[nodiscard]] bool is_like(const StagedEntry& other) const {
    return (attributes.mode & S_IFMT) == (other.attributes.mode & S_IFMT) && size == other.size &&
           (!is_link() || contents == other.contents);
  }
  [[nodiscard]] bool has_stamp_of(const StagedEntry& other) const {
    return size == other.size && modified_ns == other.modified_ns;
  }

  static auto fields(auto& self) {
    return std::tie(self.path, self.attributes, self.size, self.modified_ns, self.came_ns,
                    self.contents, self.checksum, self.build_id, self.names, self.name_hashes,
                    self.as_of_ns, self.state, self.is_away);
  }
};

// A few kilobytes by which another host can prove what it has in common with a survey.
struct SurveySummary {
  Disks disks;
  std::vector<StagedEntry> tops;     // The `checksum` of each is of all that is under it.
  std::vector<std::uint64_t> files;  // Hashes of the paths and bytes of the newest.

  static auto fields(auto& self) { return std::tie(self.disks, self.tops, self.files); }
};

}  // namespace tocsin::snapshot::files
