#include "snapshot/files/recording/own_views.hpp"

#include <fcntl.h>

#include <algorithm>
#include <ranges>

#include "base/overloaded.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/path_walk.hpp"
#include "snapshot/image/lookup_calls.hpp"

namespace tocsin::snapshot::files {
namespace {

using Kind = StagedEntry::Kind;

bool is_folder(const std::string& path) {
  return status_of(path).value_or(Status{}).is_folder() && !left_folders().is_hidden(path);
}

// The entry that `path` names, even if that is a symbolic link.
std::string entry_at(const std::string& path) {
  return join(walk_path(parent_of(path)).back(), path.substr(path.rfind('/') + 1));
}

bool opens_file(const Lookup& lookup) {
  const auto call = std::ranges::find(image::lookup_calls, lookup.call, &image::LookupCall::number);
  return call != image::lookup_calls.end() && call->opens && lookup.kind == Lookup::Kind::tests;
}

}  // namespace

bool OwnViews::begin(std::span<const NodeRecord> records) {
  staged_view_.begin();
  denied_.clear();
  is_needed_ = std::ranges::any_of(records, [&](const NodeRecord& record) {
    return record.first_disks.differ_anywhere(records.front().first_disks) ||
           staged_.differ_for(record);
  });
  return is_needed_;
}

bool OwnViews::is_hidden(const std::string& path, NodeId node) const {
  if (staged_.back_for(node).contains(path)) return true;
  if (const StagedEntry* staged = staged_.find(node, path))
    return staged->kind == Kind::removed_folder && !owned_.has_any_at_or_under(path, node);
  if (!owned_.belongs_to_stranger(path, node) || owned_.has_any_at_or_under(path, node) ||
      ledger_.origin_of(path) != Ledger::Origin::made || exemptions_.covers(path))
    return false;
  // A guest may count on a folder that its first host had, beyond what the survey has read.
  return !residents_.is_guest(node, path) || staged_.was_absent(node, path) ||
         owned_.belongs_to(parent_of(path), node) || !is_folder(path);
}

std::vector<std::string> OwnViews::visible_names(const std::string& folder, NodeId node) const {
  std::vector<std::string> names = list_folder(folder);
  std::erase_if(names, [&](const std::string& name) {
    return is_hidden_from_job(folder, name) || is_hidden(join(folder, name), node);
  });
  return names;
}

bool OwnViews::is_shared_folder(const std::string& path, NodeId node) const {
  if (!is_needed_ || !residents_.disks().is_local(path)) return false;
  const auto counts_on_it = [&](NodeId other) {
    const StagedEntry* staged = staged_.find(other, path);
    return residents_.are_apart(node, other, path) &&
           ((staged != nullptr && staged->is_folder()) || owned_.has_any_at_or_under(path, other));
  };
  return (is_hidden(path, node) ||
          std::ranges::any_of(residents_.first_disks() | std::views::keys, counts_on_it)) &&
         is_folder(path) && !exemptions_.covers(path);
}

// A link that seemed to be missing could not be made, and `ln -sf` would fail. local_links.hpp
// guards those. An open of a stranger's file goes on to be refused.
LookupAnswer OwnViews::answer(const Lookup& lookup, NodeId node) {
  if (lookup.kind == Lookup::Kind::lists)
    return {.added_files = staged_view_.on_listing(lookup.path, node, lookup.thread)};
  if (lookup.kind == Lookup::Kind::discards)
    return staged_view_.removes_missing(entry_at(lookup.path), node) ? LookupAnswer{.result = 0}
                                                                     : LookupAnswer{};
  const bool ends_at_link = !lookup.follows && read_link(lookup.path);
  std::vector<std::string> passed = walk_path(ends_at_link ? parent_of(lookup.path) : lookup.path);
  if (ends_at_link) passed.push_back(entry_at(lookup.path));
  for (const std::string& path : passed) {
    if (!is_hidden(path, node)) {
      if (&path == &passed.back()) return staged_view_.on_look(lookup, path, node);
      staged_view_.on_passing(path, node);
    } else if (!opens_file(lookup) && !read_link(path)) {
      denied_.insert(path);
      return {.result = -ENOENT};
    }
  }
  return {};
}

bool OwnViews::stands_in_for(const change::Change& change, NodeId node) {
  if (!is_needed_) return false;
  if (staged_view_.stands_in_for(change, node)) return true;
  const auto before_making = [&](const std::string& path) {
    require_visible(parent_of(path), node);
    // A node that has been told that a name is free must not then be told that it is taken.
    if (denied_.contains(path)) owned_.check_use(path, node, true);
  };
  const Overloaded visitor{
      [&](const change::Open& open) {
        if ((open.flags & O_CREAT) != 0) before_making(open.file);
        return false;
      },
      [&](const change::Create& create) {
        before_making(create.path);
        return create.folder_mode && makes_folder(create.path, node);
      },
      [&](const change::Remove& removal) {
        if (is_hidden(removal.path, node)) denied_.insert(removal.path);
        require_visible(removal.path, node);
        return removal.needs_folder && removes_folder(removal.path, node);
      },
      [&](const change::Rename& rename) {
        require_visible(rename.path, node);
        require_visible(parent_of(rename.to), node);
        // Nor the other way round: `mv` would next look at what is in its way.
        if (!rename.may_replace && is_hidden(rename.to, node) && status_of(rename.path))
          owned_.check_use(rename.to, node, true);
        return false;
      },
      [&]<typename Other>(const Other& other) {
        if constexpr (std::is_same_v<Other, change::SetAttributes> ||
                      std::is_same_v<Other, change::SetTimes>)
          require_visible(other.file, node);
        return false;
      }};
  return std::visit(visitor, change);
}

void OwnViews::require_visible(const std::string& path, NodeId node) const {
  if (is_hidden(path, node) && !read_link(path)) throw LookupError(path, ENOENT);
}

bool OwnViews::makes_folder(const std::string& path, NodeId node) {
  const bool was_hidden = is_hidden(path, node);
  if ((!was_hidden && !owned_.belongs_to_stranger(path, node)) || !is_folder(path)) return false;
  if (was_hidden) staged_.forget(node, path);
  share_folder(path, node);
  return was_hidden;
}

void OwnViews::share_folder(const std::string& path, NodeId node) {
  owned_.share(path, node);
  ledger_.share(path, node);
}

bool OwnViews::removes_folder(const std::string& path, NodeId node) {
  if (!residents_.disks().is_local(path) || !is_folder(path) || exemptions_.covers(path) ||
      ::access(path.c_str(), R_OK) != 0)
    return false;
  const auto is_strangers = [&](const std::string& name) {
    return !is_hidden_from_job(path, name);
  };
  if (!visible_names(path, node).empty() ||
      (!is_shared_folder(path, node) && std::ranges::none_of(list_folder(path), is_strangers)))
    return false;
  owned_.give_up(path, node);
  staged_view_.on_replaced(path, node);
  staged_.note(node, {path, Kind::removed_folder});
  return true;
}

void OwnViews::before(const change::Change& change, NodeId node) {
  if (const auto* open = std::get_if<change::Open>(&change); open != nullptr && is_needed_)
    staged_view_.check_open(*open, node);
  const auto* create = std::get_if<change::Create>(&change);
  if (create != nullptr && is_hidden(create->path, node)) staged_.forget(node, create->path);
  staged_view_.before(change, node);
}

void OwnViews::check() {
  std::erase_if(denied_, [this](const std::string& path) { return !owned_.has_owner(path); });
  staged_view_.check();
}

}  // namespace tocsin::snapshot::files
