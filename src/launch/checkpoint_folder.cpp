#include "launch/checkpoint_folder.hpp"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "base/error.hpp"
#include "base/mark_file.hpp"
#include "launch/files.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

// A job that was killed a moment ago holds its locks until the kernel has freed its memory.
constexpr Duration lock_patience = 3s;

// The program is named as it was given, since that is what "the same command" means to the user.
std::string describe(const RunOptions& options) {
  const std::size_t working_nodes = options.node_count() - options.job.spare_nodes;
  return fmt::format("{} ranks on {} nodes: {}\n", options.job.rank_count,
                     std::min<std::size_t>(working_nodes, options.job.rank_count),
                     fmt::join(options.job.command, " "));
}

// A process image is code that will run as this user.
void check_owner(const std::string& folder) {
  struct stat status {};
  if (::stat(folder.c_str(), &status) < 0) return;
  if (status.st_uid == ::geteuid() && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0) return;
  throw Error(
      fmt::format("the --checkpoint-dir {0} must be yours, and writable by nobody else\n"
                  "  Name a new folder, or run `chmod go-w {0}`.",
                  folder));
}

void lock(const Descriptor& file, const std::string& folder) {
  // A file system without locks cannot tell, and is not refused for that.
  for (const Instant deadline = Clock::now() + lock_patience;
       ::flock(file.get(), LOCK_EX | LOCK_NB) < 0 && errno == EWOULDBLOCK;) {
    if (Clock::now() > deadline)
      throw Error(fmt::format("the --checkpoint-dir {} is held by a job that is running", folder));
    std::this_thread::sleep_for(50ms);
  }
}

std::vector<fs::path> entries_of(const std::string& folder, std::string_view prefix) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename().string().starts_with(prefix)) paths.push_back(entry->path());
  }
  return paths;
}

bool is_present(const fs::path& path) { return ::access(path.c_str(), F_OK) == 0; }

}  // namespace

bool has_finished(const RunOptions& options) {
  if (!has_checkpoint_folder(options.job)) return false;
  const fs::path folder = options.job.protect->folder;
  check_owner(folder);
  const std::string theirs = is_present(folder / "job") ? read_file(folder / "job") : "";
  if (!theirs.empty() && theirs != describe(options)) {
    throw Error(
        fmt::format("the --checkpoint-dir {} belongs to another job\n"
                    "  It holds    {}  and this is {}  Name another folder, or remove that one.",
                    folder.string(), theirs, describe(options)));
  }
  return is_present(folder / agent::finished_mark);
}

Descriptor claim_checkpoint_folder(const RunOptions& options, std::size_t first_node) {
  const fs::path folder = options.job.protect->folder;
  std::error_code ignored;
  fs::create_directories(folder.parent_path(), ignored);
  if (::mkdir(folder.c_str(), S_IRWXU) < 0 && errno != EEXIST)
    throw_system_error("make the --checkpoint-dir " + folder.string());

  const std::string path = folder / fmt::format("lock.{}", first_node);
  Descriptor file(
      checked(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open " + path));
  lock(file, folder);
  if (has_finished(options)) throw Error("the job in " + folder.string() + " has already finished");

  if (is_present(folder / "job")) return file;
  // Hosts that share the folder write the same text, each by way of a file of its own.
  const std::string draft = folder / fmt::format("job.{}", first_node);
  replace_file(draft, describe(options));
  ::fsync(Descriptor(::open(draft.c_str(), O_RDONLY | O_CLOEXEC)).get());
  checked(::rename(draft.c_str(), (folder / "job").c_str()), "write to " + folder.string());
  return file;
}

std::uint16_t note_run(const std::string& folder, JobId job) {
  if (!leave_mark(folder, fmt::format("run.{:016x}", static_cast<std::uint64_t>(job))))
    throw_system_error("write to " + folder);
  return static_cast<std::uint16_t>(entries_of(folder, "run.").size());
}

void remove_checkpoints_if_finished(const std::string& folder) {
  if (!is_present(fs::path(folder) / agent::finished_mark)) return;
  std::error_code ignored;
  for (const fs::path& version : entries_of(folder, "version-")) fs::remove_all(version, ignored);
}

}  // namespace tocsin::launch
