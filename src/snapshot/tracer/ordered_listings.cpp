#include "snapshot/tracer/ordered_listings.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/ptrace.h>

#include <cstring>

#include "snapshot/family/remote.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/tracer/detours.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::uint64_t lowest_position = 1ULL << 61;  // Far from those that count or measure.
constexpr std::uint64_t positions_per_snapshot = 1 << 20;
constexpr std::size_t entries_between_drops = 1 << 19;

std::uint64_t first_position_for(std::uint64_t position) {
  return position - position % positions_per_snapshot;
}

bool can_seek(const std::string& folder, off_t position) {
  const Descriptor file(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return ::lseek(file.get(), position, SEEK_SET) == position;
}

}  // namespace

std::string encode_entry(const FolderEntry& entry, std::uint64_t next_position) {
  constexpr std::size_t name_offset = offsetof(dirent64, d_name);
  const std::size_t size =
      ((name_offset + entry.name.size()) / alignof(dirent64) + 1) * alignof(dirent64);
  const dirent64 header{entry.inode, static_cast<off64_t>(next_position),
                        static_cast<unsigned short>(size), entry.type};
  std::string bytes(reinterpret_cast<const char*>(&header), name_offset);
  bytes += entry.name;
  bytes.resize(size);
  return bytes;
}

bool OrderedListings::on_call(pid_t thread, const user_regs_struct& call,
                              const IsUnlisted& is_unlisted) {
  if (orders_.is_empty()) return false;
  const Tracee tracee(thread, {});
  const auto number = static_cast<int>(call.rdi);
  const std::optional<Status> folder = cached_status_of(tracee.descriptor(number));
  if (!folder || !folder->is_folder() || !orders_.has(folder->id.inode)) return false;
  auto [position, flags] = tracee.position_of(number);
  if ((flags & O_PATH) != 0) return false;
  if (position == 0) position = take_snapshot(tracee.descriptor(number), folder->id);
  const auto found = snapshots_.find(first_position_for(position));
  if (found == snapshots_.end() || found->second.folder != folder->id) return false;

  const std::vector<FolderEntry>& entries = found->second.entries;
  const std::string path = is_unlisted ? read_link(tracee.descriptor(number)).value_or("") : "";
  std::string answer;
  std::size_t index = position - found->first;
  for (; index < entries.size(); ++index) {
    if (!path.empty() && is_unlisted(join(path, entries[index].name), thread)) continue;
    const std::string next = encode_entry(entries[index], found->first + index + 1);
    if (answer.size() + next.size() > static_cast<unsigned>(call.rdx)) break;
    answer += next;
  }
  auto result = std::ssize(answer);
  if (answer.empty() && index < entries.size()) result = -EINVAL;
  if (!answer.empty() && !family::write_remote(thread, call.rsi, answer.data(), answer.size()))
    result = -EFAULT;
  substitute_call(thread,
                  {SYS_lseek, {call.rdi, result < 0 ? position : found->first + index, SEEK_SET}});
  (answers_[thread] = {call, found->first}).registers.rax = result;
  return true;
}

bool OrderedListings::on_returned(pid_t thread) {
  const auto answer = answers_.extract(thread);
  if (answer) ::ptrace(PTRACE_SETREGS, thread, nullptr, &answer.mapped().registers);
  return !answer.empty();
}

std::uint64_t OrderedListings::take_snapshot(const std::string& descriptor, FileId folder) {
  std::vector<FolderEntry> entries = read_entries(descriptor);
  if (!orders_.arrange(folder.inode, entries)) return 0;
  const std::string path = read_link(descriptor).value_or("");
  std::erase_if(entries,
                [&](const FolderEntry& entry) { return is_hidden_from_job(path, entry.name); });
  if (const auto newest = newest_.find(folder); newest != newest_.end()) {
    if (snapshots_.at(newest->second).entries == entries) return newest->second;
  }
  const std::uint64_t first = lowest_position + ++snapshot_count_ * positions_per_snapshot;
  if (!can_seek(descriptor, static_cast<off_t>(first + entries.size()))) return 0;
  entries_since_drop_ += entries.size();
  if (entries_since_drop_ > entries_between_drops) drop_unused();
  snapshots_[first] = {folder, std::move(entries)};
  return newest_[folder] = first;
}

// The newest of each folder stays, for the next listing.
void OrderedListings::drop_unused() {
  std::set<std::uint64_t> used;
  for (const auto& [folder, first] : newest_) used.insert(first);
  for (const auto& [thread, answer] : answers_) used.insert(answer.snapshot);
  for (const pid_t process : processes_) {
    for (const std::string& descriptor : descriptors_of(process)) {
      const std::string fdinfo = "fdinfo" + descriptor.substr(descriptor.rfind('/'));
      used.insert(first_position_for(
          std::strtoull(proc_field(process, fdinfo, "pos").c_str(), nullptr, 10)));
    }
  }
  std::erase_if(snapshots_, [&](const auto& snapshot) { return !used.contains(snapshot.first); });
  entries_since_drop_ = 0;
}

}  // namespace tocsin::snapshot::files
