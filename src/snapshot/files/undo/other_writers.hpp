#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>
#include <vector>

namespace tocsin::snapshot::files {

struct OtherWriter {
  pid_t process = 0;
  std::string descriptor;  // As /proc/PID/fd/NUMBER.
};

// The processes outside the jobs of these `writers` that have a file open for writing, by the path
// that it has in their own mount namespace. Only this host's can be seen, and only this user's.
[[nodiscard]] std::multimap<std::string, OtherWriter> find_other_writers(
    const std::vector<std::string>& writers);

// The working folders of the same processes.
[[nodiscard]] std::set<std::string> find_others_working_folders(
    const std::vector<std::string>& writers);

struct Holders {
  bool in_job = false;
  bool outside = false;
};

// Who has `path` open, among the same processes.
[[nodiscard]] Holders find_holders(const std::string& path,
                                   const std::vector<std::string>& writers);

}  // namespace tocsin::snapshot::files
