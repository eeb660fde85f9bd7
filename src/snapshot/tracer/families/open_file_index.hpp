#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

#include "snapshot/image/other_holders.hpp"

namespace tocsin::snapshot::family {

// Which of this machine's processes have which files open. Making it reads every descriptor's link
// in /proc, so the tracer makes one for each checkpoint, and answers all ranks from that.
class OpenFileIndex {
 public:
  OpenFileIndex();

  // It leaves out the calling process.
  [[nodiscard]] std::vector<pid_t> holders_of(const image::HolderQuery& file);
  // Call it after `holders_of` that file.
  [[nodiscard]] bool is_open_for_writing(const image::HolderQuery& file, pid_t process) const;

 private:
  struct Holding {
    pid_t pid = 0;
    int descriptor = 0;
    // Looked up only for a path that is asked about, since other files may be on a server that does
    // not answer.
    std::optional<image::Inode> inode;
  };

  std::multimap<std::uint64_t, Holding> by_path_hash_;
  std::optional<std::multimap<image::Inode, pid_t>> mappers_;  // Listed when first asked for.
};

}  // namespace tocsin::snapshot::family
