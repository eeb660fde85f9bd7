#include "snapshot/files/recording/vacancies.hpp"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "base/checksum.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {
namespace {

std::uint64_t hash_of_name(std::string_view path) {
  return checksum(std::as_bytes(std::span(path.substr(path.rfind('/') + 1))));
}

// NFS 4 counts a folder's changes, and Lustre calls its clients back. FUSE may pass NFS 3 on.
bool goes_by_times(std::uint64_t device) {
  static std::map<std::uint64_t, bool> by_device;
  const auto [known, is_new] = by_device.try_emplace(device);
  if (!is_new) return known->second;
  const std::string number = fmt::format(" {}:{} ", major(device), minor(device));
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    known->second |= line.find(number) != line.npos &&
                     (line.find(" - nfs ") != line.npos || line.find(" - fuse") != line.npos);
  }
  return known->second;
}

// A mark is a symbolic link to the name of its node. True if another node had it.
bool take_mark(const std::string& mark, const std::string& writer) {
  bool was_others = false;
  with_room(mark, [&] {
    if (::symlink(writer.c_str(), mark.c_str()) == 0) return;
    if (errno != EEXIST) throw_system_error("make " + shown(mark));
    if (status_of(mark) && read_link(mark) == writer) return;
    was_others = true;
    ::unlink(mark.c_str());
    if (::symlink(writer.c_str(), mark.c_str()) != 0 && errno != EEXIST)
      throw_system_error("make " + shown(mark));
  });
  return was_others;
}

}  // namespace

void Vacancies::before(const change::Change& change) {
  if (const auto* rename = std::get_if<change::Rename>(&change)) {
    before_arrival(rename->to, true);
    before_departure(rename->path);
  } else if (const auto* create = std::get_if<change::Create>(&change)) {
    if (!create->source.empty()) before_arrival(create->path, false);
  } else if (const auto* remove = std::get_if<change::Remove>(&change)) {
    before_departure(remove->path);
  }
}

void Vacancies::before_arrival(const std::string& path, bool may_replace) {
  Journal* journal = journals_.journal_for(path);
  if (journal == nullptr || !journal->is_networked() || !journals_.has_other_hosts()) return;
  const std::optional<Status> folder = cached_status_of(parent_of(path));
  if (!folder || !goes_by_times(folder->id.device)) return;
  const std::string mark = journal->path_in_version(
      fmt::format("arrival.{}.{:x}", folder->id.inode, hash_of_name(path)));
  const bool was_others = take_mark(mark, journal->writer());
  if (!may_replace || look_up(path) || !may_be_taken(path, folder->id, was_others)) return;
  // A link that the server refuses makes the client forget what it knew of the name. One that it
  // accepts leads nowhere, so no program takes it for the file that it is waiting for.
  const ShortPath name(path);
  if (::link(mark.c_str(), name.c_str()) == 0) ::unlink(name.c_str());
}

// That spares a listing when the job fills the name again. The call may yet fail, but this client
// has then seen the file.
void Vacancies::before_departure(const std::string& path) {
  if (listings_.empty() || !look_up(path)) return;
  const auto listing = listings_.find(cached_status_of(parent_of(path)).value_or(Status()).id);
  if (listing != listings_.end()) listing->second.erase(hash_of_name(path));
}

bool Vacancies::may_be_taken(const std::string& path, FileId folder, bool is_in_doubt) {
  const std::uint64_t name = hash_of_name(path);
  const auto last = listings_.find(folder);
  if (!is_in_doubt && last != listings_.end() && !last->second.contains(name)) return false;
  const FolderStream stream = open_to_list(parent_of(path));
  if (!stream) return true;
  drop_cached_pages(::dirfd(stream.get()));
  std::unordered_set<std::uint64_t> names;
  for (const std::string& each : list_folder(stream.get(), parent_of(path)))
    names.insert(hash_of_name(each));
  return (listings_[folder] = std::move(names)).contains(name);
}

}  // namespace tocsin::snapshot::files
