// What a system call is about to do to files, whichever of the many calls it is.
//
// A `path` is absolute, with no symbolic link before its last part. A `file` is such a path, or
// else a descriptor of the process, as /proc/TID/fd/NUMBER.
#pragma once

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <variant>

namespace tocsin::snapshot::files::change {

inline constexpr std::uint64_t to_the_end = UINT64_MAX;

// The bytes that a call is about to write.
struct Source {
  // Fills `out` with the bytes from `from` on, and returns how many there are. It is empty if they
  // cannot be seen beforehand, as in a pipe.
  std::function<std::size_t(std::uint64_t from, std::span<std::byte> out)> read;
  // What a file has left to copy, which may be much less than the call asks for.
  std::optional<std::uint64_t> size_in_file = std::nullopt;
};

struct Write {
  enum class Effect {
    copies,  // From `source`. The call returns how many bytes.
    zeroes,
    shifts,  // All from the offset on moves up or down.
    none,    // No byte changes, though the file may grow.
  };

  std::string file;
  // Where the write starts, or `to_the_end` if it appends. It is asked only for a regular file,
  // because it takes a read of /proc.
  std::function<std::uint64_t()> offset;
  std::uint64_t size = 0;
  Effect effect = Effect::none;
  Source source;
  bool uses_own_offset = false;  // That of its descriptor, which other processes may share.
  // Only for a write at an inherited offset. Other ranks may first write so many bytes there.
  std::optional<std::uint64_t> pushed_by;
  bool is_transfer = false;  // A `sendfile`, `splice` or `copy_file_range`.
};

struct Truncate {
  std::string file;
  std::uint64_t size = 0;
  bool is_clone = false;  // Another file's contents take the place of what is cut off.
};

// Changes nothing, but may report that earlier writes have found no room.
struct SyncFile {
  std::string file;
};

// A shared mapping, through which the process may write at any time once it is writable.
struct Map {
  std::string file;
  bool is_writable = true;
};

// Makes some memory writable.
struct Unprotect {
  // Whether any of it is a shared mapping. It takes a read of /proc.
  std::function<bool()> is_shared;
};

// On the whole file or a part. To open a named pipe counts as a shared one, and to have it open in
// a checkpoint as an exclusive one.
struct Lock {
  std::string file;
  bool is_shared = false;
};

struct Open {
  std::string file;
  int flags = 0;
  // The absolute path that the program gave, with its symbolic links. It may take a read of /proc.
  std::function<std::string()> as_given;
};

// Makes a folder, a link or a special file.
struct Create {
  std::string path;
  int error_if_taken = EEXIST;
  std::string source;  // Of a hard link, if it is given by a path.
  std::optional<mode_t> folder_mode;
};

struct Remove {
  std::string path;
  bool needs_folder = false;
  bool is_plain = false;  // The call has no flags, and no path that ends with a slash.
};

struct Rename {
  std::string path;
  std::string to;
  bool exchanges = false;
  bool may_replace = true;
  bool is_plain = false;  // As in Remove.
};

// Of the mode, or of the owner and the group. As for chown(2), -1 leaves either as it is.
struct SetAttributes {
  std::string file;
  std::optional<mode_t> mode;
  uid_t owner = static_cast<uid_t>(-1);
  gid_t group = static_cast<gid_t>(-1);
};

struct SetTimes {
  std::string file;
};

struct SetExtendedAttribute {
  std::string file;
  std::string name;
};

using Change = std::variant<Write, Truncate, SyncFile, Map, Unprotect, Lock, Open, Create, Remove,
                            Rename, SetAttributes, SetTimes, SetExtendedAttribute>;

}  // namespace tocsin::snapshot::files::change
