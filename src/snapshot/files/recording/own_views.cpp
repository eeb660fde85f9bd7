#include "snapshot/files/recording/own_views.hpp"

#include <fcntl.h>

#include <algorithm>
#include <ranges>

#include "base/overloaded.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/path_walk.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr int links_max = 40;  // As the kernel allows.

bool is_folder(const std::string& path) {
  return status_of(path).value_or(Status{}).is_folder() && !left_folders().is_hidden(path);
}

// The entry that `path` names, even if that is a symbolic link.
std::string entry_at(const std::string& path) {
  return join(walk_path(parent_of(path)).back(), path.substr(path.rfind('/') + 1));
}

// An entry is made again as soon as the node names it, since `cp` compares the inode that `stat`
// has shown with the one that it opens. But `ls -l /tmp` must not take other users' names.
bool needs_real_entry(const Lookup& lookup, const StagedEntry& missing) {
  if (lookup.kind == Lookup::Kind::discards) return missing.is_folder();
  const bool is_used = lookup.opens_file || lookup.needs_folder ||
                       lookup.kind == Lookup::Kind::passes || missing.is_link();
  return is_used || missing.attributes.owner == ::geteuid() ||
         (status_of(parent_of(missing.path)).value_or(Status{}).attributes.mode & S_ISVTX) == 0;
}

}  // namespace

std::string interpreter_of(const std::string& path) {
  constexpr std::size_t line_size_max = 256;
  const Descriptor file = open_to_read(path);
  const Bytes head = file ? read_at(file.get(), 0, line_size_max, path) : Bytes();
  const std::string_view line(reinterpret_cast<const char*>(head.data()), head.size());
  const std::size_t start = line.find_first_not_of(" \t", 2);
  if (!line.starts_with("#!") || start == line.npos || line[start] != '/') return "";
  return std::string(line.substr(start, line.find_first_of(" \t\n", start) - start));
}

bool OwnViews::begin(std::span<const NodeRecord> records, bool has_cleaned_files) {
  staged_view_.begin(records);
  denied_.clear();
  is_needed_ = has_cleaned_files || std::ranges::any_of(records, [&](const NodeRecord& record) {
                 return record.first_disks.differ_anywhere(residents_.disks()) ||
                        std::ranges::any_of(record.staged, &StagedEntry::is_away);
               });
  return is_needed_;
}

bool OwnViews::is_hidden(const std::string& path, NodeId node) const {
  if (staged_view_.is_hidden(path, node)) return true;
  if (staged_.find(node, path) != nullptr) return false;
  if (!owned_.belongs_to_stranger(path, node) || owned_.has_any_at_or_under(path, node) ||
      ledger_.origin_of(path) != Ledger::Origin::made || exemptions_.covers(path))
    return false;
  // A guest may count on a folder that its first host had, beyond what the survey has read.
  return !residents_.is_guest(node, path) || owned_.belongs_to(parent_of(path), node) ||
         !is_folder(path);
}

bool OwnViews::is_unlisted(const std::string& path, NodeId node) const {
  return is_hidden(path, node) || staged_view_.find_missing(path, node) != nullptr;
}

// A stranger's link that seemed to be missing could not be made, and `ln -sf` would fail.
// local_links.hpp guards those.
bool OwnViews::is_denied(const std::string& path, NodeId node) const {
  return is_hidden(path, node) && !(owned_.belongs_to_stranger(path, node) && read_link(path));
}

std::vector<std::string> OwnViews::visible_names(const std::string& folder, NodeId node) const {
  std::vector<std::string> names = list_folder(folder);
  std::erase_if(names, [&](const std::string& name) {
    return is_hidden_from_job(folder, name) || is_unlisted(join(folder, name), node);
  });
  return names;
}

bool OwnViews::counts_on_folder(const std::string& path, NodeId node, NodeId other) const {
  const StagedEntry* staged = staged_.find(other, path);
  return residents_.are_apart(node, other, path) &&
         ((staged != nullptr && staged->is_folder() && !staged->is_removed()) ||
          owned_.has_any_at_or_under(path, other));
}

bool OwnViews::is_shared_folder(const std::string& path, NodeId node) const {
  if (!is_needed_ || !residents_.disks().is_local(path)) return false;
  const auto counts_on_it = [&](NodeId other) { return counts_on_folder(path, node, other); };
  return (is_hidden(path, node) ||
          std::ranges::any_of(residents_.first_disks() | std::views::keys, counts_on_it)) &&
         is_folder(path) && !exemptions_.covers(path);
}

LookupAnswer OwnViews::answer(const Lookup& lookup, NodeId node) {
  if (lookup.kind == Lookup::Kind::lists)
    return {.added = staged_view_.missing_in(lookup.path, node)};
  if (lookup.kind == Lookup::Kind::examines) return {.status = shown_status(lookup.path, node)};
  if (lookup.kind != Lookup::Kind::maps) return answer(lookup, node, links_max);
  staged_view_.require_whole(lookup.path, node);
  return {};
}

std::optional<Status> OwnViews::shown_status(const std::string& path, NodeId node) const {
  const std::optional<Status> twin = staged_view_.status_of_twin(path, node);
  return twin ? twin : staged_view_.status_of_refilled(path);
}

LookupAnswer OwnViews::answer_execution(Lookup lookup, const std::string& program, NodeId node,
                                        int links_left) {
  if (const std::optional<Status> twin = staged_view_.status_of_twin(program, node)) {
    if (!is_allowed(twin->attributes, X_OK)) return {.result = -EACCES};
    if (!is_allowed(status_of(program).value_or(*twin).attributes, X_OK)) refuse_missing({program});
  }
  lookup.path = interpreter_of(program);
  lookup.follows = true;
  return lookup.path.empty() ? LookupAnswer{} : answer(lookup, node, links_left - 1);
}

// The last entry of a call that may change it is left to `stands_in_for`, and so is the open of a
// stranger's file, which goes on to be refused.
LookupAnswer OwnViews::answer(const Lookup& lookup, NodeId node, int links_left) {
  if (links_left == 0) return {.result = -ELOOP};
  const bool changes = lookup.kind == Lookup::Kind::passes || lookup.kind == Lookup::Kind::discards;
  const bool ends_at_link = !lookup.follows && read_link(lookup.path);
  std::vector<std::string> passed = walk_path(ends_at_link ? parent_of(lookup.path) : lookup.path);
  if (ends_at_link) passed.push_back(entry_at(lookup.path));
  for (const std::string& path : passed) {
    const bool is_last = &path == &passed.back();
    if (is_denied(path, node)) {
      if (is_last && (changes || lookup.opens_file)) return {};
      denied_.insert(path);
      return {.result = -ENOENT};
    }
    const StagedEntry* missing = staged_view_.find_missing(path, node);
    if (missing == nullptr && is_last && needs_only_status(lookup)) {
      if (const auto status = shown_status(path, node)) return {.status = status};
    }
    if (missing == nullptr) continue;
    if ((!is_last || needs_real_entry(lookup, *missing)) &&
        staged_view_.make_again(*missing, node)) {
      if (missing->is_link()) return answer(lookup, node, links_left - 1);
    } else if (missing->is_link() && (!is_last || lookup.follows)) {
      return answer_behind(*missing, lookup, node, links_left - 1);
    } else if (is_last) {
      if (lookup.opens_file) staged_view_.require_same_software(path, node);
      return StagedView::answer(lookup, *missing);
    } else if (!missing->is_folder() || !is_allowed(missing->attributes, X_OK)) {
      return {.result = missing->is_folder() ? -EACCES : -ENOTDIR};
    } else {
      refuse_missing(*missing);
    }
  }
  const std::string& end = passed.back();
  const bool executes = lookup.executes();
  if (residents_.disks().is_local(end)) {
    // Inputs has to prove a file that is opened. A program that is not found is sought elsewhere.
    if (!(changes || lookup.opens_file || executes) || !status_of(parent_of(end)) ||
        (lookup.opens_file && is_in_python(end)))
      staged_view_.require_known(executes ? parent_of(end) : end, node);
    if (executes || lookup.opens_file) staged_view_.require_same_software(end, node);
  }
  return executes ? answer_execution(lookup, end, node, links_left) : LookupAnswer{};
}

// For a staged link whose name something else has here. `ln -sf` looks at its target.
LookupAnswer OwnViews::answer_behind(const StagedEntry& link, Lookup lookup, NodeId node,
                                     int links_left) {
  if (lookup.opens_file && read_link(link.path) && !is_code_or_module(resolve_path(lookup.path)))
    return {};  // LocalLinks refuses that.
  if (entry_at(lookup.path) != link.path || !(needs_only_status(lookup) || lookup.needs_folder))
    refuse_missing(link);
  const std::string text = link.contents.value_or("");
  lookup.path = text.starts_with('/') ? text : join(parent_of(link.path), text);
  if (LookupAnswer found = answer(lookup, node, links_left); found.result || found.status)
    return found;
  const std::optional<Status> status = cached_status_of(lookup.path);
  if (!status) return {.result = -errno};
  if (!lookup.needs_folder) return {.status = status};
  if (status->is_folder()) refuse_missing(link);
  return {.result = -ENOTDIR};
}

bool OwnViews::stands_in_for(const change::Change& change, NodeId node, pid_t thread,
                             const StagedView::Perform& perform) {
  if (!is_needed_) return false;
  if (staged_view_.stands_in_for(change, node, thread, perform)) return true;
  const auto before_making = [&](const std::string& path) {
    require_visible(parent_of(path), node);
    // A node for which a name is free must not be told that it is taken. It may be electing a rank.
    if (denied_.contains(path) || is_hidden(path, node)) owned_.check_use(path, node, true);
  };
  const Overloaded visitor{
      [&](const change::Open& open) {
        if ((open.flags & O_CREAT) != 0) before_making(open.file);
        return false;
      },
      [&](const change::Create& create) {
        require_visible(create.source, node);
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
                      std::is_same_v<Other, change::SetTimes> ||
                      std::is_same_v<Other, change::Truncate>)
          require_visible(other.file, node);
        return false;
      }};
  return std::visit(visitor, change);
}

void OwnViews::require_visible(const std::string& path, NodeId node) const {
  if (is_denied(path, node)) throw LookupError(path, ENOENT);
}

bool OwnViews::makes_folder(const std::string& path, NodeId node) {
  const bool was_hidden = is_hidden(path, node);
  if ((!was_hidden && !owned_.belongs_to_stranger(path, node)) || !is_folder(path)) return false;
  if (was_hidden && status_of(path).value_or(Status{}).attributes.owner != ::geteuid() &&
      ::access(path.c_str(), W_OK) != 0)
    refuse_missing({path});
  share_folder(path, node);
  return was_hidden;
}

void OwnViews::share_folder(const std::string& path, NodeId node) {
  owned_.share(path, node);
  ledger_.share(path, node);
}

// Another host may have to make a staged folder for the node's files. It must then know whose that
// is, to hide it from its own ranks, and to remove it when the node moves on.
void OwnViews::adopt_staged_folders(NodeId node) {
  for (const auto& [path, entry] : staged_.of(node)) {
    if (!entry.is_folder() || !entry.is_shown() || entry.attributes.owner != ::geteuid() ||
        staged_.find(node, parent_of(path)) == nullptr || owned_.belongs_to(path, node) ||
        !owned_.has_any_at_or_under(path, node))
      continue;
    ledger_.origin_of(path) == Ledger::Origin::made ? share_folder(path, node)
                                                    : owned_.share(path, node);
  }
}

bool OwnViews::removes_folder(const std::string& path, NodeId node) {
  if (!residents_.disks().is_local(path) || !is_folder(path) || exemptions_.covers(path) ||
      ::access(path.c_str(), R_OK) != 0)
    return false;
  if (!staged_view_.missing_in(path, node).empty()) throw LookupError(path, ENOTEMPTY);
  const auto is_strangers = [&](const std::string& name) {
    return !is_hidden_from_job(path, name);
  };
  if (!visible_names(path, node).empty() ||
      (!is_shared_folder(path, node) && std::ranges::none_of(list_folder(path), is_strangers)))
    return false;
  // A folder that was made for this node stays hidden from the host's own only if it has an owner.
  for (const NodeId other : residents_.first_disks() | std::views::keys) {
    if (ledger_.origin_of(path) == Ledger::Origin::made && counts_on_folder(path, node, other))
      share_folder(path, other);
  }
  owned_.give_up(path, node);
  staged_view_.on_folder_left(path, node);
  return true;
}

void OwnViews::on_contents_moved(const std::string& from, const std::string& to, NodeId node) {
  share_folder(from, node);
  staged_view_.on_moved(from, to, node);
}

void OwnViews::check() {
  std::erase_if(denied_, [this](const std::string& path) { return !owned_.has_owner(path); });
  staged_view_.check();
}

}  // namespace tocsin::snapshot::files
