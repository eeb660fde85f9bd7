#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "board/code_file.hpp"
#include "board/file_ages.hpp"

namespace tocsin::board {

// Lists the executable and the libraries of this process, also those that it has closed again.
class LoadedCode {
 public:
  // Never destroyed, since programs close libraries as they exit. Any thread may use it.
  [[nodiscard]] static LoadedCode& of_this_process();

  // Notes what has been loaded or unloaded. It takes some tens of nanoseconds if nothing has.
  void look();
  // The files that no earlier call returned. `is_recent` is set only if the job's start is given.
  [[nodiscard]] std::vector<CodeFile> take_new(std::optional<Instant> job_start);
  // All that `take_new` has returned, but for the generated files.
  [[nodiscard]] std::vector<CodeFile> taken();

 private:
  struct Object;
  struct MappedFile;

  LoadedCode();

  void note_changes();
  [[nodiscard]] std::vector<Object> list_new_objects();
  [[nodiscard]] CodeFile describe(const Object& object, const MappedFile& mapped);
  [[nodiscard]] std::uint64_t checksum_of(const std::string& path, const Object& object);
  void mark_recent(std::vector<CodeFile>& files, Instant job_start);

  std::mutex mutex_;
  FileAges ages_;
  std::map<std::string, std::string> redirections_;  // See base/redirection.hpp.
  std::uint64_t change_count_ = 0;                   // The dynamic linker's, at the last look.
  // What was loaded at the last look, by its address and the dynamic linker's path.
  std::map<std::pair<std::uintptr_t, std::string>, CodeFile> loaded_;
  std::set<CodeFile> untaken_;
  std::set<CodeFile> taken_;
  // By device, inode and change time, for a plugin that is opened and closed again and again.
  std::map<std::array<std::uint64_t, 4>, std::uint64_t> checksums_;
};

// Of the variables by which files are found, such as LD_LIBRARY_PATH and PYTHONPATH.
[[nodiscard]] std::uint64_t checksum_of_search_paths();

}  // namespace tocsin::board
