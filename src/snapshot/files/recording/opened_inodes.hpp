// When another host gives an open file's name to a new file, a FUSE client may use one cached inode
// for both (moved_files.hpp). Any look-up of the name can then overtake a question about the open
// file. So each open on FUSE stops as it returns, and its inode is noted while the two agree.
#pragma once

#include <map>
#include <set>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

class OpenedInodes {
 public:
  // The job's processes on this node. The set has to outlive all other calls.
  void look_in(const std::set<pid_t>& processes) { processes_ = &processes; }

  void before_open(pid_t thread, const std::string& file);
  [[nodiscard]] bool awaits(pid_t thread) const { return openers_.contains(thread); }
  // For any call. The `result` is negative if the call has failed, or the thread has gone.
  void on_returned(pid_t thread, long result);
  // Before `dup` and its kin. The `target` is negative if the kernel chooses it.
  void before_duplication(pid_t thread, int target);

  // The inode that a descriptor was opened on, if the one `seen` is only its name's new file.
  [[nodiscard]] std::optional<std::uint64_t> correct(pid_t thread, int descriptor,
                                                     std::uint64_t seen) const;

 private:
  using Holder = std::pair<pid_t, int>;  // A process and its descriptor.
  struct Opened {
    std::string path;
    std::uint64_t inode = 0;  // At the latest open.
  };

  [[nodiscard]] std::multimap<std::uint64_t, Holder> holders_by_key() const;

  const std::set<pid_t>* processes_ = nullptr;
  std::set<pid_t> openers_;
  std::map<std::uint64_t, Opened> opened_;  // By the client's handle for its cached inode.
  std::size_t room_ = 1024;                 // For those, before the closed ones are taken out.
  // The descriptors that were open when their name was opened again, on another inode.
  std::map<Holder, std::pair<std::uint64_t, std::uint64_t>> earlier_;  // Its key and its inode.
};

[[nodiscard]] OpenedInodes& opened_inodes();

}  // namespace tocsin::snapshot::files
