#include "tools/rewind.hpp"

#include <fmt/format.h>

#include <map>

#include "agent/protect_settings.hpp"
#include "base/error.hpp"
#include "base/mark_file.hpp"
#include "launch/checkpoint_folder.hpp"
#include "launch/remote/launch_commands.hpp"
#include "store/disk/folder.hpp"
#include "store/disk/lock_files.hpp"

namespace tocsin::tools {
namespace {

constexpr std::string_view help_text = R"(Usage: tocsin rewind DIR

Gives up the newest checkpoint in a --checkpoint-dir, because the job was hanging when it was taken.
The job's own command then goes on from the last one from before, and takes its files back too.

{}
Examples:
  tocsin rewind saved
      After you have ended the job. With a folder on each host, use a host that
      was in the job to its end, and will be in the next.
)";

// The records that the branch supersedes stay, so that removing its own restores the old history.
void record(const store::Branch& branch, const store::Folder& folder) {
  const std::string path = folder.path();
  const bool was_stopped = std::filesystem::exists(folder.path() / agent::stopped_mark);
  // The last job has printed lines after the older checkpoint, which the next one repeats.
  if (remove_mark(path, agent::stopped_mark) && leave_mark(path, store::name_of(branch))) return;
  const int error = errno;
  std::ignore = remove_mark(path, store::name_of(branch));
  if (was_stopped) std::ignore = leave_mark(path, agent::stopped_mark);
  errno = error;
  throw_system_error("write to " + path);
}

// Records a branch of the run's history, as a job does that goes back to an older version
// (protocol/checkpoints/history.hpp). Nothing is removed until the next job has resumed.
std::string rewind(const std::string& path) {
  const Descriptor handle = store::open_folder(path, store::FolderUse::read).handle;
  if (!handle) throw Error(fmt::format("there is no folder {}", path));
  if (!store::await_vacancy(handle.get(), std::nullopt))
    throw Error(fmt::format("{} is held by a job that is running\n  End that job first.", path));

  store::PrivateFileTable files;
  const store::Folder folder(std::filesystem::absolute(path), files);
  const store::Folder::Contents contents = folder.list();
  const auto history = checkpoints::History::from_records(contents.branches);
  std::map<store::Version, bool> versions;  // Whether this folder has all the parts of each.
  store::Version salvaged;
  for (const store::FoundFlush& found : contents.flushes) {
    const store::Version& version = found.flush.version;
    if (history.voids(version)) continue;
    if (found.is_committed) versions[version] |= found.counted_parts() >= found.parts_written;
    if (found.is_salvaged) salvaged = std::max(salvaged, version);
  }
  const bool sees_all_disks = !versions.empty() && versions.rbegin()->second;
  if (salvaged && versions.upper_bound(salvaged) == versions.end()) versions.try_emplace(salvaged);
  if (versions.empty()) throw Error(fmt::format("{} holds no checkpoint", path));
  const store::Version newest = versions.rbegin()->first;
  if (versions.size() == 1)
    throw Error(fmt::format("{} holds no checkpoint older than {}", path, newest.label));

  // A mirror of the folder, or a disk that was away, also has checkpoints that the run has dropped.
  const std::set<store::Stamp> in_reach = launch::versions_in_reach(folder.path());
  std::erase_if(versions, [&](const auto& entry) {
    return entry.first == newest || (!in_reach.empty() && !in_reach.contains(entry.first.stamp));
  });
  if (versions.empty()) {
    throw Error(fmt::format("{} holds no checkpoint older than {} to which the files can go back",
                            path, newest.label));
  }
  const store::Version fallback = versions.rbegin()->first;

  // This disk may have been left behind, so the branch voids nothing newer than the disk shows.
  const store::Branch branch{.next = std::max(newest.stamp + 1, history.newest().next),
                             .restored = fallback.stamp};
  record(branch, folder);
  return fmt::format(
      "The run will go on from checkpoint {}, in place of {}.{}\n"
      "If the job is refused that one, `rm {}` takes this back.",
      fallback.label, newest.label,
      sees_all_disks
          ? ""
          : "\nBut if other hosts have a newer one, it goes on from that. Then rewind on "
            "one of those.",
      launch::shell_word((std::filesystem::path(path) / store::name_of(branch)).string()));
}

}  // namespace

int run_rewind(launch::Words words) {
  bool wants_help = false;
  const std::vector<launch::Flag> flags{
      {{"--help", "-h"}, {}, "Show this", [&](launch::Words) { wants_help = true; }}};
  const launch::Words rest = launch::parse_flags(flags, words);
  if (wants_help) {
    fmt::print(help_text, launch::describe_flags(flags));
    return EXIT_SUCCESS;
  }
  if (rest.size() != 1) throw Error("name one folder: the job's --checkpoint-dir");
  fmt::print("{}\n", rewind(rest.front()));
  return EXIT_SUCCESS;
}

}  // namespace tocsin::tools
