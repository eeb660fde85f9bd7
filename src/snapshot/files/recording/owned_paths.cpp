#include "snapshot/files/recording/owned_paths.hpp"

#include <fcntl.h>
#include <fmt/format.h>

namespace tocsin::snapshot::files {
namespace {

bool has_file(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  return status && status->is_regular();
}

[[noreturn]] void refuse(const std::string& path) {
  throw Error(fmt::format(
      "it is using {}, but so does a rank that had another host's disk before the two came to "
      "share one\n"
      "  Put the rank's number in the name, or give the job spares. If they may share the file, "
      "name it with --same-files.",
      path));
}

}  // namespace

void OwnedPaths::before(const change::Change& change, NodeId node) {
  if (const auto* rename = std::get_if<change::Rename>(&change)) before_rename(*rename, node);
  if (!residents_.has_guests()) return;
  if (const auto* open = std::get_if<change::Open>(&change))
    check_use(open->file, node, (open->flags & O_CREAT) != 0);
  if (const auto* link = std::get_if<change::Create>(&change)) check_use(link->source, node, false);
}

// An owner that has removed a file of its own making has given up the name. But a file that was
// there before is missed by the other node, unless that makes it anew.
void OwnedPaths::check_use(const std::string& path, NodeId node, bool may_create) const {
  const auto found = owners_.find(path);
  if (found == owners_.end() || !residents_.are_apart(node, found->second.node, path) ||
      exemptions_.covers(path))
    return;
  if (has_file(path) || (found->second.was_there && !may_create)) refuse(path);
}

// A descriptor that is open already is read with no call that is trapped.
void OwnedPaths::check_not_held(const std::string& path, NodeId node) const {
  for (const HeldFile& held : list_held_()) {
    if (held.path == path && residents_.are_apart(node, held.node, path)) refuse(path);
  }
}

void OwnedPaths::on_change(const std::string& path, NodeId node) {
  if (!residents_.disks().is_local(path) || belongs_to(path, node) || exemptions_.covers(path))
    return;
  check_use(path, node, true);
  const bool is_there = residents_.has_guests() && has_file(path);
  if (is_there) check_not_held(path, node);
  owners_[path] = {node, is_there && residents_.is_guest(node, path)};
}

// The call may yet fail, so the old names keep their owners until `prune` finds them gone.
void OwnedPaths::before_rename(const change::Rename& rename, NodeId node) {
  std::vector<std::string> moved;
  const std::string folder = rename.path + "/";
  for (auto entry = owners_.lower_bound(folder);
       entry != owners_.end() && entry->first.starts_with(folder); ++entry) {
    check_use(entry->first, node, true);
    moved.push_back(rename.to + entry->first.substr(rename.path.size()));
  }
  for (const std::string& path : moved) owners_[path] = {node};
}

bool OwnedPaths::belongs_to(const std::string& path, NodeId node) const {
  const auto found = owners_.find(path);
  return found != owners_.end() && !residents_.are_apart(node, found->second.node, path);
}

void OwnedPaths::prune() {
  std::erase_if(
      owners_, [](const auto& entry) { return !entry.second.was_there && !has_file(entry.first); });
}

void OwnedPaths::save(NodeRecord& record) const {
  for (const auto& [path, owner] : owners_) {
    if (owner.node == record.node) record.owned.push_back({path, owner.was_there});
  }
}

void OwnedPaths::restore(std::span<const NodeRecord> records) {
  owners_.clear();
  for (const NodeRecord& record : records) {
    std::set<std::string_view> carried;
    for (const CarriedFile& file : record.carried) carried.insert(file.path);
    for (const auto& [path, was_there] : record.owned) {
      if (carried.contains(path) || !record.present_disks.differ_at(path, residents_.disks()))
        owners_[path] = {record.node, was_there};
    }
  }
  // A file that a guest has open may have the same bytes for now, but its owner may write again.
  for (const NodeRecord& record : records) {
    for (const Input& input : record.inputs) {
      if (input.use != Input::Use::closed) check_use(input.path, record.node, false);
    }
  }
}

}  // namespace tocsin::snapshot::files
