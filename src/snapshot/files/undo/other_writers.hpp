#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

struct OtherWriter {
  pid_t process = 0;
  std::string descriptor;  // As /proc/PID/fd/NUMBER.
};

// The processes outside the jobs of these `writers` that have a file open for writing, by the path
// that it has in their own mount namespace. Only this host's can be seen, and only this user's.
// Without `for_writing`, it finds those that have one open only to read.
[[nodiscard]] std::multimap<std::string, OtherWriter> find_other_writers(
    const std::vector<std::string>& writers, bool for_writing = true);
[[nodiscard]] bool is_for_writing(const std::string& descriptor);
[[nodiscard]] bool has_mapped(const std::string& process, std::uint64_t inode);

// The working folders of the same processes.
[[nodiscard]] std::set<std::string> find_others_working_folders(
    const std::vector<std::string>& writers);

// If the tracer that writes `log` runs on this host, this kills it and all that it traces. It
// returns true once they have exited. Throws Error.
[[nodiscard]] bool kill_writer_of(const std::string& log);

// Tells whether somebody outside the jobs of these `writers` may yet write to a file that an undo
// has taken its name from. On a local disk the kernel knows of every process. On a file server,
// only those of `find_other_writers` are seen.
class LateWriters {
 public:
  LateWriters(std::vector<std::string> writers, bool is_local)
      : writers_(std::move(writers)), is_local_(is_local) {}

  // `link` is a name that the file still has, and `old_path` the one that it has lost.
  [[nodiscard]] bool have_open(const std::string& link, const std::string& old_path);

 private:
  std::vector<std::string> writers_;
  bool is_local_;
  std::optional<std::multimap<std::string, OtherWriter>> seen_;
};

struct Holders {
  bool in_job = false;
  bool outside = false;
};

// Who has `path` open, among the same processes.
[[nodiscard]] Holders find_holders(const std::string& path,
                                   const std::vector<std::string>& writers);

}  // namespace tocsin::snapshot::files
