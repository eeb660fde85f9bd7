// An NFS client removes a file that is open by renaming it to `.nfsXXXX`, and removes that name at
// the last close. The tracer has the job's files open too, and must not be the last for long: other
// hosts would list the name, and could not remove its folder. Neither `close` nor `munmap` stops
// for the tracer, so this finds out from /proc when the job is done with such a file.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/time.hpp"
#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

class RemovedFiles {
 public:
  static constexpr Duration review_interval = 10ms;

  // The job's processes on this node. The set has to outlive each `take_unused`.
  void look_in(const std::set<pid_t>& processes) { processes_ = &processes; }
  // `link` is the job's descriptor or mapping of the file in /proc, if one is known.
  void add(FileId id, const std::string& link = "");
  [[nodiscard]] bool is_empty() const { return uses_.empty(); }
  // Returns and forgets the files whose known descriptor has been closed, since a write through
  // another adds them again. One that `may_be_mapped` stays for as long as any process has it.
  [[nodiscard]] std::set<FileId> take_unused(const std::function<bool(FileId)>& may_be_mapped);
  // The numbers of all files that the processes have open or mapped, removed or not.
  [[nodiscard]] std::set<std::uint64_t> inodes_in_use() const;

 private:
  struct Use {
    std::string link;
    std::string name;  // That the link has shown. Only root may follow the link of a mapping.
  };

  const std::set<pid_t>* processes_ = nullptr;
  std::map<FileId, Use> uses_;
};

}  // namespace tocsin::snapshot::files
