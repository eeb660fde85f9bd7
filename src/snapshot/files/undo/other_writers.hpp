#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>
#include <vector>

namespace tocsin::snapshot::files {

// The files that processes outside the jobs of these `writers` have open for writing, each with one
// such process. Only this host's can be seen, and only this user's.
[[nodiscard]] std::map<std::string, pid_t> find_other_writers(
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
