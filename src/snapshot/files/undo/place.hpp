#pragma once

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// A name in a folder, at which an undo acts. Other users may be able to rename what lies on the
// way, so the folder is opened once, through no link of theirs. Members throw Error.
class Place {
 public:
  explicit Place(std::string name);

  // For messages.
  [[nodiscard]] const std::string& name() const { return name_; }
  // For system calls, which must not follow its last part. It leads to nothing if the folder is
  // missing.
  [[nodiscard]] const char* c_str() const { return path_.c_str(); }
  // Empty if nothing has that name, or a folder that is hidden from the job.
  [[nodiscard]] std::optional<Status> status() const;
  // What has that name, opened with O_PATH. Empty if nothing has.
  [[nodiscard]] Descriptor handle() const;

 private:
  std::string name_;
  Descriptor folder_;
  std::string path_;
};

// As `Place::status`, but empty also if the job has closed a folder on the way to us.
[[nodiscard]] std::optional<Status> reachable_status_of(const std::string& path);

// For a temporary name that an interrupted undo has logged. False if it has certainly gone. Later
// undos may have put anything in the place of its folder, even a loop of links.
[[nodiscard]] bool may_be_left(const std::string& path);

// `path` is for the error.
[[nodiscard]] Status status_through(int handle, const std::string& path);

// `sign` is a sentence that says how we know.
[[noreturn]] void throw_changed_by_others(const std::string& path, std::string_view sign);
// For a call on `path` that a silent node had begun, and that nothing can make harmless.
[[noreturn]] void throw_call_under_way(const std::string& path, std::string_view cure = "");

}  // namespace tocsin::snapshot::files
