#include "snapshot/files/journal/listing.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/statvfs.h>
#include <sys/utsname.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view journal_entry = "other.";
constexpr std::string_view use_entry = "used.";
// Stands for the home journal, which may be moved between two runs.
constexpr std::string_view itself = ".";
// Begins the text of a journal's entry, which so leads nowhere. `tar -h` would follow it for ever.
constexpr std::string_view dead_end = "at:";

std::optional<std::string> read_entry(const std::string& path) {
  const std::optional<std::string> text = read_link(path);
  return text && text->starts_with(dead_end) ? text->substr(dead_end.size()) : text;
}

std::string hash_of(std::string_view text) {
  return fmt::format("{:016x}", checksum(std::as_bytes(std::span(text))));
}

std::string entry_for(std::string_view key) { return std::string(journal_entry) + hash_of(key); }

// Tells a folder from one at the same path on another disk. Hosts' own disks may be copies of one
// image, so the host's name counts too.
std::string place_of(const std::string& folder) {
  struct statx status {};
  if (::statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return {};
  if (is_networked(folder)) return hash_of(std::to_string(status.stx_ino));
  struct statvfs disk {};
  utsname host{};
  ::statvfs(folder.c_str(), &disk);
  ::uname(&host);
  return hash_of(fmt::format("{} {} {} {}.{}", &host.nodename[0], disk.f_fsid, status.stx_ino,
                             status.stx_btime.tv_sec, status.stx_btime.tv_nsec));
}

std::string prefix_of_uses(const std::string& journal) {
  return fmt::format("{}{}.{}.", use_entry, hash_of(journal), place_of(parent_of(journal)));
}

// The entry of `folder` that is `path` or holds it. If there is none, the folder itself.
std::string first_step(const std::string& folder, const std::string& path) {
  if (!is_at_or_under(path, folder)) return folder;
  return path.substr(0, path.find('/', folder.size() + 1));
}

// A prolog may have made an empty $TMPDIR again, and the folders above it.
bool holds_anything(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  if (!status || !status->is_folder() || ::access(path.c_str(), R_OK) != 0)
    return status.has_value();
  return std::ranges::any_of(
      list_folder(path), [&](const std::string& name) { return holds_anything(join(path, name)); });
}

std::vector<ListEntry> entries_in(const std::string& path, std::string_view prefix) {
  std::vector<ListEntry> found;
  for (const std::string& name : list_folder(path)) {
    const auto target = name.starts_with(prefix) ? read_entry(join(path, name)) : std::nullopt;
    if (target && target != itself) found.push_back({name, *target});
  }
  return found;
}

void add_entries(const std::string& path, const std::string& folder_name,
                 const std::vector<ListEntry>& entries) {
  for (const ListEntry& entry : entries) {
    const std::string& name = entry.name;
    const bool is_entry = name.starts_with(journal_entry) || name.starts_with(use_entry);
    if (!is_entry || name.find('/') != name.npos) continue;
    const std::string link = join(path, name);
    const std::string text =
        std::string(name.starts_with(journal_entry) ? dead_end : "") + entry.target;
    const auto make = [&] {
      if (::symlink(text.c_str(), link.c_str()) != 0 && errno != EEXIST)
        throw_system_error("make " + join(folder_name, name));
    };
    with_room(path, make);
    if (read_link(link) || errno != EINVAL) continue;
    // An archiver that follows links has put there a copy of what the entry led to. Nodes that race
    // here choose one name, and a link cannot be renamed over a folder.
    const Status copy = status_of(link).value_or(Status{});
    if (!copy.is_symbolic_link())
      std::ignore = ::rename(link.c_str(), fmt::format("{}/draft.{}", path, copy.id.inode).c_str());
    with_room(path, make);
  }
}

}  // namespace

std::vector<ListEntry> entries_in(const std::string& path) {
  std::vector<ListEntry> found = entries_in(path, journal_entry);
  for (ListEntry& use : entries_in(path, use_entry)) found.push_back(std::move(use));
  return found;
}

std::string Listing::agree(const std::string& root, const std::string& journal) const {
  const std::string name = entry_for(root);
  add({{name, journal == home_.folder() ? std::string(itself) : journal}});
  const std::optional<std::string> listed = read(name);
  if (!listed) throw_system_error("read " + join(home_.folder(), name));
  return listed == itself ? home_.folder() : *listed;
}

std::vector<ListEntry> Listing::note_use(const std::string& journal, JobId job,
                                         std::uint64_t version, const std::string& path) const {
  std::vector<ListEntry> made{
      {entry_for(journal), journal},
      {fmt::format("{}{}.{}", prefix_of_uses(journal), job_name(job), version),
       first_step(parent_of(journal), path)}};
  add(made);
  return made;
}

void Listing::add(const std::vector<ListEntry>& entries) const {
  add_entries(home_.path(), home_.folder(), entries);
  if (durable_) sync_path(home_.path());
  if (copy_ == nullptr) return;
  try {
    add_entries(copy_->path(), copy_->name(), entries);
    sync_path(copy_->path());
  } catch (const Error&) {
    // The job goes on without a checkpoint disk that has failed or is full.
  }
}

void Listing::add_journal(const std::string& journal) const {
  add({{entry_for(journal), journal}});
}

void Listing::forget_uses(const std::string& journal) const {
  for (const ListEntry& use : entries_in(home_.path(), prefix_of_uses(journal))) {
    ::unlink(home_.path(use.name).c_str());
    if (copy_ != nullptr) ::unlink(copy_->path(use.name).c_str());
  }
}

std::optional<std::string> Listing::read(const std::string& name) const {
  const std::string path = home_.path(name);
  return status_of(path) ? read_entry(path) : std::nullopt;
}

std::set<std::string> Listing::journals() const {
  std::set<std::string> found;
  for (ListEntry& entry : entries_in(home_.path(), journal_entry))
    found.insert(std::move(entry.target));
  return found;
}

std::optional<std::string> Listing::find_loss(const std::string& journal, JobId saver,
                                              std::uint64_t version) const {
  const std::string prefix = prefix_of_uses(journal);
  const auto matters = [&](const ListEntry& use) {
    const bool is_recent =
        use.name.starts_with(prefix + job_name(saver)) ||
        std::strtoull(&use.name[use.name.rfind('.') + 1], nullptr, 10) >= version;
    // Many sites empty a host's /tmp and /dev/shm between two allocations.
    return is_recent && (is_networked(parent_of(journal)) || holds_anything(use.target));
  };
  if (std::ranges::none_of(entries_in(home_.path(), prefix), matters)) return std::nullopt;
  return fmt::format(
      "{} has been removed or replaced, and without it the job's files beside it "
      "cannot go back\n"
      "  Put it back, or name {} with --protect-ignore, or start the job afresh. If those files "
      "are as they were at the checkpoint, resume with --adopt-files.",
      journal, parent_of(journal));
}

}  // namespace tocsin::snapshot::files
