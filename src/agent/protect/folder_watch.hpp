// Removing --checkpoint-dir is the way to start afresh, but a run whose folder has only been moved
// must not begin again over its own results. The old path is empty in both cases. So each node
// leaves two signs in the home journal, which the same command finds wherever the folder is:
//
//   renamed          The path has stopped leading to the folder while the job ran. A move to
//                    another file system looks like a removal, so both count.
//   held.JOB.NODE    A hard link to the node's lock, if both are on one file system. After a crash
//                    it has a second name for as long as the folder exists anywhere.
#pragma once

#include <atomic>
#include <string>

#include "agent/protect_settings.hpp"
#include "base/ids.hpp"

namespace tocsin::agent {

// Its members block, ignore errors, and may be called on two threads.
class FolderWatch {
 public:
  FolderWatch(const ProtectSettings& settings, JobId job, NodeId self);

  // For store::FolderUser::before_write. A job that is refused writes nothing, and so leaves the
  // signs of the last one alone.
  void before_write();
  // For store::FolderUser::on_renewal.
  void on_renewal(bool is_last);

 private:
  [[nodiscard]] bool is_displaced() const;

  std::string folder_;
  std::string route_;
  std::string journal_;
  std::string lock_;
  std::string link_;
  std::vector<std::string> notes_;
  std::string notes_prefix_;
  std::atomic<bool> has_begun_ = false;
  bool was_displaced_ = false;
};

// Whether a folder that the last job of that journal has not let go of still exists. Throws Error.
[[nodiscard]] bool is_folder_held(const std::string& journal);

}  // namespace tocsin::agent
