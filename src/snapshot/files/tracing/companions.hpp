#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// Finds a process that keeps writing a file beside a rank, as in `model | tee log`. A rollback
// starts it again, with none of what it had read or how far it had written, so no checkpoint can be
// taken while it has that file open. What a wrapper writes before it starts the rank, it writes
// again in the same way.
class Companions {
 public:
  void on_executed(pid_t process) { executions_[process] = ++time_; }
  void on_write(pid_t thread, FileId file, const std::string& path);
  void on_gone(pid_t thread);

  // Says which process stands in the way of a checkpoint of `ranks`. Empty if none does.
  [[nodiscard]] std::string find(std::span<const pid_t> ranks) const;

 private:
  struct Write {
    std::uint64_t time = 0;
    FileId file;
    std::string path;
  };

  std::uint64_t time_ = 0;
  std::map<pid_t, std::uint64_t> executions_;
  std::map<pid_t, Write> last_writes_;
};

}  // namespace tocsin::snapshot::files
