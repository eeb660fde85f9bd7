// Copies of the files that a step has left where a later run of its script will not find them, such
// as $TMPDIR (launch/steps/left_files.hpp). All functions throw Error.
#pragma once

#include <set>

#include "base/checksum.hpp"
#include "base/own_folder.hpp"

namespace tocsin {

// An archive is a list under this prefix, and the files' contents under the next.
inline constexpr std::string_view archive_prefix = ".tocsin-step-files.";
inline constexpr std::string_view archive_contents_prefix = ".tocsin-step-contents.";
// The nodes of a job archive their temporary files only if its folder has this mark.
inline constexpr const char* archiving_mark = ".tocsin-step-archives";
// A list without contents, of the temporary files that the steps before this one have copies of.
inline constexpr const char* earlier_files_list = ".tocsin-step-earlier-files";

// What is at a path: a regular file, a folder, a symbolic link or nothing.
struct FileState {
  std::string path;
  std::uint32_t mode = 0;  // Zero for nothing.
  Digest digest;           // Of a regular file.
  std::string target;      // Of a link.
  std::int64_t modified_ns = 0;

  // This reads no contents, so the digest has only its size.
  [[nodiscard]] static FileState glance_at(const std::string& path);
  [[nodiscard]] static FileState of(const std::string& path);
  // Whether the file seems untouched, by its size and time.
  [[nodiscard]] bool looks_like(const FileState& other) const;
  [[nodiscard]] bool has_contents_of(const FileState& other) const;

  static auto fields(auto& self) {
    return std::tie(self.path, self.mode, self.digest, self.target, self.modified_ns);
  }
};

struct FileArchive {
  static constexpr std::string_view magic = "TocsArc1";
  struct Entry {
    FileState state;
    // In the contents. Empty if the file was too large, or the folder had no room for it.
    std::optional<std::uint64_t> offset;

    static auto fields(auto& self) { return std::tie(self.state, self.offset); }
  };

  std::string name;              // What follows the prefixes.
  std::string temporary_folder;  // $TMPDIR, as it was then.
  std::vector<Entry> entries;    // A folder comes before its files.

  // Without `paths`, it removes the archive of that name.
  static void make(const OwnFolder& folder, const std::string& name,
                   const std::set<std::string>& paths);
  // Where the entry belongs now, since a scheduler may give each job another $TMPDIR.
  [[nodiscard]] std::string place_of(const Entry& entry) const;
  // Returns false, and changes nothing, if there is no sound copy.
  [[nodiscard]] bool put_back(const OwnFolder& folder, const Entry& entry) const;

  static auto fields(auto& self) {
    return std::tie(self.name, self.temporary_folder, self.entries);
  }
};

}  // namespace tocsin
