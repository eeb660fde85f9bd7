#include "launch/run_journal.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/checksum.hpp"
#include "launch/options.hpp"
#include "snapshot/files/journal/journal_folder.hpp"
#include "snapshot/files/journal/names.hpp"

namespace tocsin::launch {

namespace fs = std::filesystem;

std::string name_journal(const RunOptions& options, const std::string& command) {
  // Of hosts that are started one by one, only the first is sure to be given the input.
  const std::uint64_t input = options.is_started_alone() && !options.is_launched
                                  ? 0
                                  : options.inherited.input_start.value_or(0);
  const std::string run =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n{}", ::geteuid(), options.job.protect->folder,
                  real_working_folder(options).string(), options.run_id, input, command,
                  options.inherited.variables);
  return fmt::format("{}{:016x}", snapshot::files::journal_prefix, checksum(wire::encode(run)));
}

std::string locate_journal(const RunOptions& options, const std::string& name) {
  const fs::path working = real_working_folder(options);
  const std::string& checkpoints = options.job.protect->folder;
  for (const std::string& place : snapshot::files::places_of_home(working, checkpoints, name)) {
    if (snapshot::files::JournalFolder::open(place)) return place;
  }
  // Another user can guess the name, and take it first in a folder such as /tmp.
  struct stat found {};
  const bool is_taken =
      ::lstat((working / name).c_str(), &found) == 0 && found.st_uid != ::geteuid();
  const bool is_usable = ::access(working.c_str(), W_OK) == 0 && !is_taken;
  return (is_usable ? working : fs::path(checkpoints)) / name;
}

}  // namespace tocsin::launch
