#include "snapshot/files/recording/held_inodes.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <ranges>

#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/undo/renewals.hpp"
#include "snapshot/files/undo/taken_files.hpp"

namespace tocsin::snapshot::files {
namespace {

// Empty unless `path` leads to a regular file or a folder.
std::optional<HeldInode> inode_at(const std::string& path, const std::string& writer) {
  if (!status_of(path))
    return std::nullopt;  // That also drops a name that another host has changed.
  const Descriptor handle(::open(ShortPath(path).c_str(), O_PATH | O_CLOEXEC));
  const std::optional<Status> status = handle ? cached_status_of(handle.get()) : std::nullopt;
  if (!status || !(status->is_regular() || status->is_folder())) return std::nullopt;
  return HeldInode{.path = path,
                   .writer = writer,
                   .is_folder = status->is_folder(),
                   .inode = status->id.inode,
                   .generation = generation_of(handle.get(), *status),
                   .stamp = status->stamp};
}

// The inode's number may be another file's by now.
std::optional<std::string> find_new_name(const HeldInode& old) {
  std::string folder = parent_of(old.path);
  while (folder != "/" && !status_of(folder)) folder = parent_of(folder);
  const FileId id{cached_status_of(folder).value_or(Status()).id.device, old.inode};
  const std::optional<std::string> name = find_twin(id, old.path);
  const std::optional<HeldInode> found = name ? inode_at(*name, "") : std::nullopt;
  return found && old.generation != 0 && found->generation == old.generation ? name : std::nullopt;
}

}  // namespace

void HeldInodes::save(std::span<const HeldFile> held, NodeRecord& record) const {
  std::map<std::string, bool> is_written;
  for (const HeldFile& file : held) {
    if (file.node == record.node && (file.may_write || !file.is_mapped))
      is_written[file.path] |= file.may_write;
  }
  for (const auto& [path, writes] : is_written) {
    if (journals_.is_ignored(path) ||
        !(writes || cached_status_of(path).value_or(Status()).is_folder()))
      continue;
    std::optional<HeldInode> inode = inode_at(path, journals_.home().writer());
    if (inode) record.held.push_back(std::move(*inode));
  }
}

void HeldInodes::find_again(std::span<const NodeRecord> records, std::uint64_t version,
                            const Disks& disks) {
  places_.clear();
  made_by_undos_.reset();
  if (std::exchange(restored_version_, version) != version) restored_.clear();
  for (const NodeRecord& record : records) {
    for (const HeldInode& saved : record.held) {
      const std::string& path = saved.path;
      if (record.present_disks.differ_at(path, disks) || journals_.is_ignored(path) ||
          exemptions_.is_vouched_for(path) || places_.contains(path))
        continue;
      const HeldInode& old = restored_.contains(path) ? restored_.at(path) : saved;
      std::optional<HeldInode> present = inode_at(path, journals_.home().writer());
      if (!present && !old.is_folder) {
        for (const Journal& journal : journals_.opened() | std::views::values)
          put_back_unchanged(journal, path, old.inode, old.stamp);
        present = inode_at(path, journals_.home().writer());
      }
      if (old.writer.starts_with(job_name(job_))) find_again(old, present, version);
      if (present && !places_.contains(path)) restored_[path] = *present;
    }
  }
}

void HeldInodes::find_again(const HeldInode& old, const std::optional<HeldInode>& present,
                            std::uint64_t version) {
  // Each copy that Tocsin makes has its original's size and time.
  if (present && (present->inode == old.inode || (!old.is_folder && present->stamp == old.stamp) ||
                  is_made_by_undo(*present, version)))
    return;
  if (const std::optional<std::string> name = find_new_name(old)) {
    places_[old.path] = *name;
  } else if (present && !may_be_old_folder(old)) {
    throw Error(
        fmt::format("somebody else has replaced {}, which the job was {}\n"
                    "  To go on with the new one, name it with --same-files.",
                    old.path, old.is_folder ? "working in" : "writing"));
  }
}

// A job may fall back from a later version, to which it has undone the files already.
bool HeldInodes::is_made_by_undo(const HeldInode& present, std::uint64_t version) {
  if (!made_by_undos_) {
    std::set<std::uint64_t> made;
    for (const Journal& journal : journals_.opened() | std::views::values) {
      for (const std::string& folder : journal.versions(version)) {
        for (const image::Renewal& renewal :
             read_renewals(journal, std::stoull(folder.substr(folder.rfind('/') + 1)))) {
          if (renewal.has_new_inode()) made.insert(renewal.after.number);
        }
      }
    }
    made_by_undos_ = std::move(made);
  }
  return made_by_undos_->contains(present.inode);
}

// A FUSE file system need give a folder no lasting number. And a host that comes back with an empty
// disk gets its folders made anew.
bool HeldInodes::may_be_old_folder(const HeldInode& old) const {
  const Caching caching = caching_of(old.path);
  return old.is_folder && (caching == Caching::close_to_open ||
                           (caching == Caching::none && old.writer != journals_.home().writer()));
}

std::string HeldInodes::place_of(const std::string& path) const {
  for (const auto& [old, place] : places_ | std::views::reverse) {  // The deepest comes first.
    if (is_at_or_under(path, old)) return place + path.substr(old.size());
  }
  return path;
}

}  // namespace tocsin::snapshot::files
