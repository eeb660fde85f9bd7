#include "snapshot/files/recording/owned_paths.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "snapshot/files/journal/left_folders.hpp"

namespace tocsin::snapshot::files {
namespace {

auto owners_of(auto& owners, const std::string& path) {
  const auto [first, last] = owners.equal_range(path);
  return std::ranges::subrange(first, last) | std::views::values;
}

// Data passes through these two kinds.
bool has_file(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  return status && (status->is_regular() || status->is_pipe());
}

bool has_entry(const std::string& path) {
  return status_of(path) && !left_folders().is_hidden(path);
}

}  // namespace

void refuse_contested(const std::string& path) {
  throw Error(fmt::format(
      "it is using {}, but so does a rank that had another host's disk before the two came to "
      "share one\n"
      "  Put the rank's number in the name, or give the job spares. If they may share the file, "
      "name it with --same-files.",
      path));
}

void OwnedPaths::before(const change::Change& change, NodeId node) {
  if (const auto* rename = std::get_if<change::Rename>(&change)) before_rename(*rename, node);
  if (!residents_.has_guests()) return;
  if (const auto* open = std::get_if<change::Open>(&change))
    check_use(open->file, node, (open->flags & O_CREAT) != 0);
  if (const auto* create = std::get_if<change::Create>(&change))
    check_use(create->source, node, false);
}

// What it had in there has gone already.
void OwnedPaths::give_up(const std::string& path, NodeId node) {
  for (auto each = owners_.lower_bound(path);
       each != owners_.end() && each->first.starts_with(path);) {
    const bool is_own = is_at_or_under(each->first, path) && !each->second.was_there &&
                        !residents_.are_apart(node, each->second.node, path);
    each = is_own ? owners_.erase(each) : std::next(each);
  }
}

// An owner that has removed a file of its own making has given up the name. But a file that was
// there before is missed by the other node, unless that makes it anew.
void OwnedPaths::check_use(const std::string& path, NodeId node, bool may_create) const {
  for (const Owner& owner : owners_of(owners_, path)) {
    if (owner.is_displaced || !residents_.are_apart(node, owner.node, path) ||
        exemptions_.covers(path))
      continue;
    if (has_file(path) || (owner.was_there && !may_create)) refuse_contested(path);
  }
}

// A descriptor that is open already is read with no call that is trapped.
void OwnedPaths::check_not_held(const std::string& path, NodeId node) const {
  for (const HeldFile& held : list_held_()) {
    if (held.path == path && residents_.are_apart(node, held.node, path)) refuse_contested(path);
  }
}

void OwnedPaths::on_change(const std::string& path, NodeId node) {
  if (!residents_.has_guests() || exemptions_.covers(path)) return add_owner(path, {node});
  check_use(path, node, true);
  const bool is_there = !belongs_to(path, node) && has_file(path);
  if (is_there) check_not_held(path, node);
  for (auto [each, end] = owners_.equal_range(path); each != end;) {
    Owner& owner = each->second;
    const bool is_stranger = residents_.are_apart(node, owner.node, path);
    owner.is_displaced = is_stranger && has_entry(path);
    each = is_stranger && !owner.is_displaced ? owners_.erase(each) : std::next(each);
  }
  add_owner(path, {node, is_there && residents_.is_guest(node, path)});
}

void OwnedPaths::add_owner(const std::string& path, Owner owner) {
  if (!belongs_to(path, owner.node)) owners_.emplace(path, owner);
}

// The call may yet fail, so the old names keep their owners until `prune` finds them gone.
void OwnedPaths::before_rename(const change::Rename& rename, NodeId node) {
  if (rename.to.starts_with(rename.path + '/')) return;  // It is sure to fail.
  std::vector<std::string> moved;
  const auto add_moved = [&](const std::string& from, const std::string& to) {
    const std::string folder = from + "/";
    for (auto entry = owners_.lower_bound(folder);
         entry != owners_.end() && entry->first.starts_with(folder); ++entry) {
      check_use(entry->first, node, true);
      moved.push_back(to + entry->first.substr(from.size()));
    }
    for (auto path = left_by_steps_.lower_bound(folder);
         path != left_by_steps_.end() && path->starts_with(folder); ++path)
      moved.push_back(to + path->substr(from.size()));
  };
  add_moved(rename.path, rename.to);
  if (rename.exchanges) add_moved(rename.to, rename.path);
  for (const std::string& path : moved) on_change(path, node);
}

bool OwnedPaths::belongs_to(const std::string& path, NodeId node) const {
  return std::ranges::any_of(owners_of(owners_, path), [&](const Owner& owner) {
    return !residents_.are_apart(node, owner.node, path);
  });
}

bool OwnedPaths::has_any_at_or_under(const std::string& path, NodeId node) const {
  if (belongs_to(path, node)) return true;
  const std::string folder = path + '/';
  for (auto each = owners_.lower_bound(folder);
       each != owners_.end() && each->first.starts_with(folder); ++each) {
    if (!residents_.are_apart(node, each->second.node, path) && has_entry(each->first)) return true;
  }
  return false;
}

bool OwnedPaths::belongs_to_stranger(const std::string& path, NodeId node) const {
  return std::ranges::any_of(owners_of(owners_, path), [&](const Owner& owner) {
    return residents_.are_apart(node, owner.node, path);
  });
}

void OwnedPaths::prune() {
  for (const std::string& path : left_by_steps_) {
    for (Owner& owner : owners_of(owners_, path)) owner.was_there |= !has_entry(path);
  }
  std::erase_if(owners_, [](const auto& entry) {
    const auto& [path, owner] = entry;
    if (owner.was_there) return false;
    return !has_entry(path) || (owner.is_displaced && has_file(path));
  });
}

void OwnedPaths::forget_files(const std::function<bool(const std::string&)>& is_common) {
  std::set<NodeId> with_file;
  std::erase_if(owners_, [&](const auto& entry) {
    const auto& [path, owner] = entry;
    return cached_status_of(path).value_or(Status{}).is_regular() && is_common(path) &&
           !with_file.insert(owner.node).second;
  });
}

void OwnedPaths::save(NodeRecord& record) const {
  for (const auto& [path, owner] : owners_) {
    if (owner.node == record.node) record.local.owned.push_back({path, owner.was_there});
  }
}

void OwnedPaths::restore(std::span<const NodeRecord> records) {
  owners_.clear();
  for (const NodeRecord& record : records) {
    std::set<std::string_view> carried;
    for (const CarriedEntry& entry : record.local.carried) carried.insert(entry.path);
    for (const auto& [path, was_there] : record.local.owned) {
      if (carried.contains(path) || (was_there && left_by_steps_.contains(path)) ||
          !record.present_disks.differ_at(path, residents_.disks()))
        owners_.emplace(path, Owner{record.node, was_there});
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
