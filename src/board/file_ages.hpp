#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>

namespace tocsin::board {

// Tells whether a file has been written since this process started. A file server stamps files by
// its own clock, which may be far from ours. So we make a file there to read that clock, and go
// back from the reading by the time for which the process has run.
class FileAges {
 public:
  // False if it is too close to tell, or if this process may not write to the file's folder.
  [[nodiscard]] bool is_newer_than_process(const std::filesystem::path& file);

 private:
  // The latest that each file system's clock can have shown when the process started.
  std::map<dev_t, std::chrono::nanoseconds> starts_;
};

}  // namespace tocsin::board
